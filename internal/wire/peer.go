package wire

import (
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/blob/merkle"
	"github.com/vanterra/gimbal/internal/committee"
)

// PartitionsRequest is the request of MethodGetDigests and MethodGetProgress.
type PartitionsRequest struct {
	// Epoch is the sender's epoch. A node that is behind waits briefly for that committee.
	Epoch      uint64                 `cbor:"1,keyasint"`
	Partitions committee.PartitionSet `cbor:"2,keyasint"`
	// DigestsHash, for MethodGetDigests, is the hash of the payload with which the sender would reply.
	DigestsHash *blob.Hash `cbor:"3,keyasint,omitempty"`
	// UndecidedAfter, for MethodGetDigests, is the last record of the previous DigestsReply.Undecided.
	UndecidedAfter *blob.Record `cbor:"20,keyasint,omitempty"`
	// IsExpedited means that a read may wait for an acceptance, so the receiver ends the deferral of its heartbeat.
	IsExpedited bool `cbor:"172,keyasint,omitempty"`
}

// DigestsReply describes a node's indexes. The payload has a digest of each requested partition, in ascending
// order: the root hash of its trie, or its XOR digest if the reply's epoch has format 1.
type DigestsReply struct {
	Stamp
	// Synced is the partitions whose index has the synced marker. Only those count toward a
	// quorum (invariant I8).
	Synced committee.PartitionSet `cbor:"1,keyasint"`
	// Accepted is the partitions for which the node holds an acceptance in this epoch.
	Accepted committee.PartitionSet `cbor:"2,keyasint"`
	// IsEqual means that the payload is omitted, because it has the request's DigestsHash.
	IsEqual bool `cbor:"3,keyasint,omitempty"`
	// Undecided is one page of the records of retired writer keys that the node has neither merged nor refuted.
	Undecided        []blob.Record `cbor:"20,keyasint,omitempty"`
	HasMoreUndecided bool          `cbor:"21,keyasint,omitempty"`
}

// ListRequest asks for records that the sender lacks.
type ListRequest struct {
	Queries []merkle.Query `cbor:"4,keyasint,omitempty"`
	// In format 1, 81d8f49 instead asks for the page of Partition that follows the position of After and AfterKey, in order
	// of bucket and then position. The payload is empty, or its bucket digests.
	Partition int            `cbor:"1,keyasint,omitempty"`
	After     *blob.ID       `cbor:"2,keyasint,omitempty"`
	AfterKey  blob.RecordKey `cbor:"3,keyasint,omitzero"`
}

// RecordPage answers a ListRequest.
type RecordPage struct {
	Stamp
	Records []blob.Record `cbor:"1,keyasint,omitempty"`
	// IsLast and IsSynced answer a request without Queries.
	IsLast   bool `cbor:"2,keyasint,omitempty"`
	IsSynced bool `cbor:"3,keyasint,omitempty"`
	// AnswerCount and Branches are those of the merkle.Reply. Unsynced is the queried partitions without the marker.
	AnswerCount int                    `cbor:"4,keyasint,omitempty"`
	Branches    []merkle.Branch        `cbor:"5,keyasint,omitempty"`
	Unsynced    committee.PartitionSet `cbor:"6,keyasint,omitzero"`
}

// PairPart selects what a PairRequest returns.
type PairPart uint8

// The parts of a pair. They can be combined, and appear in the payload in this order.
const (
	PartMetadata PairPart = 1 << iota
	PartPrimaries
)

// PairRequest asks for parts of one group of a stored pair.
type PairRequest struct {
	ID    blob.ID  `cbor:"1,keyasint"`
	Shard int      `cbor:"2,keyasint,omitempty"`
	Group int      `cbor:"3,keyasint,omitempty"`
	Parts PairPart `cbor:"4,keyasint"`
}

// PairReply answers a PairRequest.
type PairReply struct {
	Stamp
	IsMissing bool `cbor:"1,keyasint,omitempty"`
	// IsUnacknowledged means that the shard is known to have acknowledged no live record of the blob.
	IsUnacknowledged bool `cbor:"2,keyasint,omitempty"`
	// LacksRecord means that IsUnacknowledged rests only on the lack of a live record, which a loss can also cause.
	LacksRecord bool `cbor:"170,keyasint,omitempty"`
}

// GroupsRequest asks for whole groups of the pairs of Shard.
type GroupsRequest struct {
	Shard int         `cbor:"1,keyasint,omitempty"`
	Items []GroupItem `cbor:"2,keyasint"`
	// Lean has bit i set if item i is requested without its secondary slivers.
	Lean uint64 `cbor:"95,keyasint,omitempty"`
}

// SymbolsRequest asks the holder of Shard for the symbols that repair TargetShard.
type SymbolsRequest struct {
	Shard       int `cbor:"1,keyasint,omitempty"`
	TargetShard int `cbor:"2,keyasint,omitempty"`
	// WithSecondary also asks for the symbols of the target's secondary slivers.
	WithSecondary bool        `cbor:"3,keyasint,omitempty"`
	Items         []GroupItem `cbor:"4,keyasint"`
	// OmitsPrimary asks for only the symbols of WithSecondary, which a lean pair can supply too.
	OmitsPrimary bool `cbor:"95,keyasint,omitempty"`
}

// GroupItem names one group of a blob.
type GroupItem struct {
	_     struct{} `cbor:",toarray"`
	ID    blob.ID
	Group int
}

// GroupsReply answers a GroupsRequest or a SymbolsRequest. The payload covers the items that are not
// missing. For a GroupsRequest each has the metadata if it is group 0, the primary slivers and the
// secondary slivers. For a SymbolsRequest each has the symbols for the primary slivers and then, if
// requested, those for the secondary slivers.
type GroupsReply struct {
	Stamp
	// Missing has bit i set if the node lacks the pair of item i.
	Missing uint64 `cbor:"1,keyasint,omitempty"`
	// Lean has bit i set if item i of a GroupsRequest has no secondary slivers: as requested, or because the pair is lean.
	Lean uint64 `cbor:"95,keyasint,omitempty"`
}

// ProgressReply tells a source which slots it can start to release.
type ProgressReply struct {
	Stamp
	// Attempted is, by partition, the shards for which the node is authoritative and has tried to
	// obtain every missing pair at least once.
	Attempted map[int]committee.ShardSet `cbor:"1,keyasint,omitempty"`
}

// ConfirmRequest asks the owner of a slot which of the sender's pairs it no longer needs.
type ConfirmRequest struct {
	Partition int           `cbor:"1,keyasint,omitempty"`
	Shard     int           `cbor:"2,keyasint,omitempty"`
	Items     []ConfirmItem `cbor:"3,keyasint"`
	// Epoch is that of the sender, or 0 if that runs d74b435e.
	Epoch uint64 `cbor:"172,keyasint,omitempty"`
}

// ConfirmItem is one pair of the sender, with the record that keeps it longest, if there is any.
type ConfirmItem struct {
	_      struct{} `cbor:",toarray"`
	ID     blob.ID
	Record *blob.Record
}

// ConfirmReply answers a ConfirmRequest.
type ConfirmReply struct {
	Stamp
	// IsReleasable has one element per item: true if the owner durably holds the pair, or the blob
	// is deleted, collectable or was never committed. It is empty if the node is not
	// authoritative for the slot.
	IsReleasable []bool `cbor:"1,keyasint,omitempty"`
	// UnknownItems has the index of each item whose record is live, and which the owner may have lost. The
	// caller sets its pair aside before it releases it.
	UnknownItems []int `cbor:"170,keyasint,omitempty"`
}
