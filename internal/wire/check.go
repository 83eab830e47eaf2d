package wire

import (
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
)

// MethodCheckRecords exists from format 2 on.
const MethodCheckRecords uint8 = 40

// CheckRequest asks which of at most MaxPageRecords records of a partition a node's index lacks.
type CheckRequest struct {
	Partition int           `cbor:"1,keyasint"`
	Records   []blob.Record `cbor:"2,keyasint"`
	// IsRefuted means that the caller has found 2f + 1 shards to lack Records. A node that holds one checks that itself.
	IsRefuted bool `cbor:"3,keyasint,omitempty"`
	// WithReplaced asks for CheckReply.Replaced.
	WithReplaced bool `cbor:"4,keyasint,omitempty"`
	// NeedsAcknowledgement asks that a record which a synced index does not lack is durable, and was held in the reply's epoch.
	NeedsAcknowledgement bool `cbor:"5,keyasint,omitempty"`
	// BatchedRequests is further checks, of any partitions. MaxPageRecords bounds the records of the whole call.
	BatchedRequests []CheckRequest `cbor:"6,keyasint,omitempty"`
	// AreOld means that Records are below the floor, and asks for CheckReply.HasKey instead of IsLacking.
	AreOld bool `cbor:"110,keyasint,omitempty"`
}

// CheckReply answers a CheckRequest.
type CheckReply struct {
	Stamp
	// IsLacking is true for each record unless the index holds it or one that replaces it.
	IsLacking []bool `cbor:"1,keyasint"`
	// IsSynced and IsAccepted are the partition's bits of DigestsReply.
	IsSynced   bool `cbor:"2,keyasint,omitempty"`
	IsAccepted bool `cbor:"3,keyasint,omitempty"`
	// Replaced is the records of the index that the lacking ones would replace, if HasReplaced is set.
	Replaced    []blob.Record `cbor:"4,keyasint,omitempty"`
	HasReplaced bool          `cbor:"5,keyasint,omitempty"`
	// LackingShards limits IsLacking, by index of the record, to some shards. An earlier owner of any other may have
	// acknowledged that record.
	LackingShards map[int]committee.ShardSet `cbor:"6,keyasint,omitempty"`
	// BatchedReplies answers CheckRequest.BatchedRequests by index. A node of d74b435e omits it.
	BatchedReplies []CheckReply `cbor:"7,keyasint,omitempty"`
	// HasKey is true for each record if the index has one with its key that is not obsolete. OtherRecords has, by index,
	// those that differ from the request's.
	HasKey       []bool              `cbor:"110,keyasint,omitempty"`
	OtherRecords map[int]blob.Record `cbor:"111,keyasint,omitempty"`
	// Removals is the obsolete records that replace some of the request's, and that the index has not yet deleted.
	Removals []blob.Record `cbor:"190,keyasint,omitempty"`
}
