package wire

import "github.com/vanterra/gimbal/internal/blob"

// The methods of 'gimbal import', which only an operator may call.
const (
	MethodImportPair    uint8 = 47
	MethodImportRecords uint8 = 48
)

// ImportPairRequest offers a pair to the owner of its slot. Without a payload, it only asks for the pair's state.
// Otherwise the payload is one group, after the metadata if Group is 0. Groups are sent in order.
type ImportPairRequest struct {
	ID       blob.ID `cbor:"1,keyasint"`
	Shard    int     `cbor:"2,keyasint"`
	UploadID uint64  `cbor:"3,keyasint,omitempty"`
	Group    int     `cbor:"4,keyasint,omitempty"`
	// IsLean is the blob.Layout.IsLean of the pair.
	IsLean bool `cbor:"95,keyasint,omitempty"`
}

// PairState is what the owner of a slot knows of an offered pair.
type PairState uint8

// The states of an offered pair.
const (
	// PairNeeded means that the blob is live, and that the owner lacks the pair or its further groups.
	PairNeeded PairState = iota + 1
	// PairHeld means that the owner has the pair durably, and has just verified it.
	PairHeld
	// PairDeleted means that every reference of the blob is deleted or expired.
	PairDeleted
	// PairUnknown means that the owner's fresh index has no record of the blob.
	PairUnknown
	// PairInvalid means that the bytes do not match the blob's record.
	PairInvalid
)

// ImportPairReply answers an ImportPairRequest.
type ImportPairReply struct {
	Stamp
	State PairState `cbor:"1,keyasint"`
	// MayLackReferences qualifies PairDeleted: a loss may have taken the records of other references, which are still live.
	MayLackReferences bool `cbor:"2,keyasint,omitempty"`
}

// ImportRecordsRequest offers at most MaxPageRecords records of one partition, from the index of another store.
type ImportRecordsRequest struct {
	Partition int           `cbor:"1,keyasint"`
	Records   []blob.Record `cbor:"2,keyasint"`
	// IsMerged makes the node durably merge those that are new.
	IsMerged bool `cbor:"3,keyasint,omitempty"`
	// MarkerEra is at most the synced marker of each index that has supplied an old record.
	MarkerEra blob.Era `cbor:"110,keyasint,omitempty"`
}

// ImportRecordsReply comes only from an authoritative owner with a fresh index.
type ImportRecordsReply struct {
	Stamp
	// IsNew is set for each record that the index lacked, unless it has a higher one, or one from a later epoch.
	IsNew []bool `cbor:"1,keyasint"`
	// ShortenedIndexes has the live records that a loss may have taken, and whose reference has since got an earlier expiry.
	ShortenedIndexes []int `cbor:"2,keyasint,omitempty"`
}
