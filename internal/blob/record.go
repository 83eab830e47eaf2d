package blob

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"time"

	cofactored "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

const (
	// NoExpiry is the ExpiresAt of a reference that never expires.
	NoExpiry int64 = math.MaxInt64

	// recordDomain separates record signatures from every other signature.
	recordDomain = "gimbal commit record\x00"
)

// Record is a commit record: a gateway's signed statement that a reference to a blob exists, or that it was deleted.
type Record struct {
	ID        ID
	Reference Reference
	// Size, MetadataHash and MediaType describe the content. They are zero in the tombstone of a reference that never
	// existed, and in a reservation, except that its MediaType is the exponent of its timeout and its Size may be
	// ReplacingReservationSize. In a tombstone of AllReferences, MetadataHash is an AbsenceFilter.
	Size         int64
	MetadataHash Hash
	// Generation is numbered as in the record's format; see GetRank.
	Generation uint32
	ExpiresAt  int64  // Unix milliseconds, or NoExpiry
	MediaType  uint8  // index into the gateway's append-only table
	WriterKey  uint32 // GetWriterKeyID of the signer
	// IsReservation and Epoch are zero for the legacy reference, except in a record with a Purpose. Epoch is that in which the
	// generation began.
	IsReservation bool
	Purpose       Purpose
	Epoch         uint64
	Signature     [ed25519.SignatureSize]byte
}

// GetWriterKeyID returns the short name by which a record refers to its signer.
func GetWriterKeyID(key ed25519.PublicKey) uint32 {
	digest := sha256.Sum256(key)
	return binary.BigEndian.Uint32(digest[:])
}

// GetKey returns the key under which the record merges with others of its blob.
func (r Record) GetKey() RecordKey {
	if r.Purpose != PurposeNone {
		return r.getIntentKey()
	}
	if r.IsReservation {
		return r.Reference.GetKey().GetReservationKey()
	}
	return r.Reference.GetKey()
}

// GetPosition returns the record's address in an index.
func (r Record) GetPosition() Position { return Position{r.ID, r.GetKey()} }

// IsTombstone reports whether the record makes no claim on the content: it is a deletion or a reservation.
func (r Record) IsTombstone() bool { return r.IsReservation || r.GetRank().GetKind() == KindTombstone }

// IsRemoval reports whether the record may have replaced a certified one of another generation.
func (r Record) IsRemoval() bool {
	return !r.IsReservation && r.Purpose == PurposeNone && !r.GetRank().IsFirst()
}

// IsPrivate reports whether only the reference's owner may read the blob under this record.
func (r Record) IsPrivate() bool { return !r.IsReservation && r.GetRank().GetKind() == KindPrivate }

// IsVisibleTo reports whether the record lets audience read the blob until it expires. The audience is an owner, or
// empty for the public.
func (r Record) IsVisibleTo(audience string) bool {
	return !r.IsTombstone() && (!r.IsPrivate() || r.Reference.Owner == audience)
}

// IsExpired reports whether now is at or after the expiry.
func (r Record) IsExpired(now time.Time) bool { return now.UnixMilli() >= r.ExpiresAt }

// IsLive reports whether the record is neither a tombstone nor expired.
func (r Record) IsLive(now time.Time) bool { return !r.IsTombstone() && !r.IsExpired(now) }

// GetExpiryTime returns ExpiresAt in UTC, or nil if it is NoExpiry.
func (r Record) GetExpiryTime() *time.Time {
	if r.ExpiresAt == NoExpiry {
		return nil
	}
	return new(time.UnixMilli(r.ExpiresAt).UTC())
}

// Supersedes is the strict total order by which two records of one key merge: rank, expiry, purpose, signature.
func (r Record) Supersedes(other Record) bool {
	return cmp.Or(
		cmp.Compare(r.GetRank(), other.GetRank()),
		cmp.Compare(r.ExpiresAt, other.ExpiresAt),
		cmp.Compare(r.Purpose, other.Purpose),
		bytes.Compare(r.Signature[:], other.Signature[:]),
	) > 0
}

// Obsoletes reports whether an index that holds r has no use for other, a record of the same blob with another key.
// A tombstone of AllReferences replaces everything up to its rank, and a commit record the reservation that led to it.
func (r Record) Obsoletes(other Record) bool {
	isRelated := r.Reference == AllReferences || r.Reference == other.Reference
	if r.Purpose != PurposeNone || other.Purpose != PurposeNone {
		return isRelated && r.settles(other)
	}
	isSameKey := r.Reference == other.Reference && r.IsReservation == other.IsReservation
	return isRelated && !isSameKey && !r.IsReservation && r.GetRank() >= other.GetRank()
}

// Includes reports whether an index that holds r would ignore other, a record of the same blob.
func (r Record) Includes(other Record) bool {
	isSameKey := r.Reference == other.Reference && r.IsReservation == other.IsReservation
	if r.Purpose != PurposeNone || other.Purpose != PurposeNone {
		isSameKey = r.GetKey() == other.GetKey()
	}
	return r.Obsoletes(other) || isSameKey && !other.Supersedes(r)
}

// Sign returns the record with WriterKey and Signature set for key.
func (r Record) Sign(key ed25519.PrivateKey) Record {
	r.WriterKey = GetWriterKeyID(key.Public().(ed25519.PublicKey))
	copy(r.Signature[:], ed25519.Sign(key, r.getSignedMessage()))
	return r
}

// Verify reports whether key signed the record. It uses the cofactored equation, as VerifyRecords must. Otherwise a
// stolen key could sign a record that one node accepts in a batch and another rejects alone.
func (r Record) Verify(key ed25519.PublicKey) bool {
	return len(key) == ed25519.PublicKeySize &&
		cofactored.Verify(cofactored.PublicKey(key), r.getSignedMessage(), r.Signature[:])
}

func (r Record) getSignedMessage() []byte {
	return r.appendSignedMessage(make([]byte, 0, len(recordDomain)+r.GetEncodedSize()))
}

func (r Record) appendSignedMessage(data []byte) []byte {
	return r.appendBody(append(data, recordDomain...))
}
