package blob

import "encoding/binary"

// intentDomain separates the keys of intents and settlements from every other hash.
const intentDomain = "gimbal intent key\x00"

// Purpose distinguishes the records that announce a write, or end that announcement, from all others. They need format 3.
// Each has IsReservation, bounds no rank, and neither replaces nor is replaced by a record with PurposeNone.
type Purpose uint8

const (
	// PurposeNone is that of commit records and reservations.
	PurposeNone Purpose = iota
	// PurposeIntent says that a record with this reference, rank and expiry may be signed.
	PurposeIntent
	// PurposeWithdrawal says that the record of one intent will never be signed.
	PurposeWithdrawal
	// PurposeSettlement ends the intents of its reference with at most its rank and at most its expiry.
	PurposeSettlement
)

// ownerAudience is the MediaType of an intent whose audience is only the reference's owner.
const ownerAudience = 1

// NewIntent returns the unsigned intent of record, which is written under the commit lock lockID. The audience of a public
// record's intent is the public, unless isPublication: a late publication revives nothing that the public could read.
func NewIntent(record Record, lockID uint64, isPublication bool) Record {
	intent := NewSettlement(record)
	intent.Purpose = PurposeIntent
	binary.BigEndian.PutUint64(intent.MetadataHash[:], lockID)
	if isPublication || record.IsPrivate() {
		intent.MediaType = ownerAudience
	}
	return intent
}

// NewWithdrawal returns the unsigned withdrawal of intent.
func NewWithdrawal(intent Record) Record {
	intent.Purpose = PurposeWithdrawal
	return intent
}

// NewSettlement returns the unsigned settlement with the reference, rank and expiry of certified.
func NewSettlement(certified Record) Record {
	return Record{
		ID: certified.ID, Reference: certified.Reference, Generation: certified.Generation, ExpiresAt: certified.ExpiresAt,
		IsReservation: true, Purpose: PurposeSettlement,
	}
}

// GetIntentAudience returns the owner to whom an intent forbids a 404, or "" if it does so to everyone.
func (r Record) GetIntentAudience() string {
	if r.MediaType == ownerAudience {
		return r.Reference.Owner
	}
	return ""
}

// IntentKeyPrefixSize is how many bytes the keys of a reference's intents share with the result of GetSettlementKeys.
const IntentKeyPrefixSize = 8

// GetSettlementKeys returns the key of the reference's settlements with a private rank, and that of its others. They
// differ because a private settlement ends no public intent, and so must not replace one that does.
func (r Reference) GetSettlementKeys() (private, other RecordKey) {
	hash := Sum(r.appendBinary([]byte(intentDomain)))
	other = RecordKey(hash[:])
	private = other
	private[len(private)-1] ^= 1
	return private, other
}

// getIntentKey is GetKey for a record with a Purpose. An intent and its withdrawal share a key.
func (r Record) getIntentKey() RecordKey {
	private, key := r.Reference.GetSettlementKeys()
	if r.Purpose != PurposeSettlement {
		copy(key[IntentKeyPrefixSize:], r.MetadataHash[:])
	} else if r.GetRank().GetKind() == KindPrivate {
		return private
	}
	return key
}

// settles is Obsoletes for two records of related references, of which one has a Purpose. Only the settlement of
// AllReferences replaces another settlement.
func (r Record) settles(other Record) bool {
	switch {
	case r.Purpose != PurposeSettlement || other.Purpose == PurposeNone:
		return false
	case other.Purpose == PurposeSettlement && r.Reference == other.Reference:
		return false
	case r.GetRank().GetKind() == KindPrivate && other.GetRank().GetKind() != KindPrivate:
		return false
	}
	return r.GetRank() >= other.GetRank() && r.ExpiresAt >= other.ExpiresAt
}
