package wire

import (
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
)

// StoreRequest carries one group of a blob to one node. The payload is MetadataSize bytes of
// metadata, then the pair group of each of Shards, in ascending order of shard.
//
// The request for group 0 carries the metadata and opens the upload. Once it has been answered,
// the other groups may follow in any order and concurrently, with the same UploadID and Shards.
// A node abandons an upload after an error, on MethodAbortUpload, or after UploadIdleTimeout without a request.
type StoreRequest struct {
	// UploadID is chosen at random for each attempt.
	UploadID uint64 `cbor:"1,keyasint"`
	// Reference and Generation are those of the record that will follow. The pairs are pending until then.
	Reference    blob.Reference     `cbor:"6,keyasint,omitempty"`
	Generation   uint32             `cbor:"2,keyasint,omitempty"`
	Shards       committee.ShardSet `cbor:"3,keyasint"`
	Group        int                `cbor:"4,keyasint,omitempty"`
	MetadataSize int                `cbor:"5,keyasint,omitempty"`
	// IsLean is the blob.Layout.IsLean of the pair groups.
	IsLean bool `cbor:"95,keyasint,omitempty"`
	// WithVote asks for StoreReply.Vote, which Reservation precedes as in a LookupRequest.
	WithVote    bool         `cbor:"7,keyasint,omitempty"`
	Reservation *blob.Record `cbor:"8,keyasint,omitempty"`
	// UnlessAbandoned asks a node that would vote with Vote.IsAbandoned to say so instead of opening the upload.
	UnlessAbandoned bool `cbor:"9,keyasint,omitempty"`
	// Lock precedes StoreReply.Vote as in a LookupRequest.
	Lock *CommitLock `cbor:"10,keyasint,omitempty"`
}

// StoreReply answers a StoreRequest.
type StoreReply struct {
	Stamp
	// IsComplete is set in the one reply after which all pairs of the upload are durable.
	IsComplete bool `cbor:"1,keyasint,omitempty"`
	// Vote accompanies IsComplete. It is the answer to a lookup of the upload's reference.
	Vote *Vote `cbor:"2,keyasint,omitempty"`
	// IsAbandoned answers StoreRequest.UnlessAbandoned. Nothing was stored.
	IsAbandoned bool `cbor:"3,keyasint,omitempty"`
}

// MethodKeepUpload restarts the UploadIdleTimeout of an open upload. The reply is a Stamp.
const MethodKeepUpload uint8 = 82

// MethodAbortUpload discards an open upload, unless it has all its groups. The reply is a Stamp.
const MethodAbortUpload uint8 = 84

// KeepUploadRequest names the upload of MethodKeepUpload or MethodAbortUpload.
type KeepUploadRequest struct {
	UploadID uint64 `cbor:"1,keyasint"`
}

// CommitRequest asks a node to store Record and to acknowledge it in Epoch.
type CommitRequest struct {
	Epoch  uint64      `cbor:"1,keyasint"`
	Record blob.Record `cbor:"2,keyasint"`
	// LockID is the ID of the CommitLock that announced Record, or 0.
	LockID uint64 `cbor:"3,keyasint,omitempty"`
	// Precondition is LookupRequest.Precondition. It is used only before format 3.
	Precondition *blob.Record `cbor:"20,keyasint,omitempty"`
	// IsResolution asks for CommitReply.IdleTime.
	IsResolution bool `cbor:"60,keyasint,omitempty"`
}

// CommitReply answers a CommitRequest. If it has no Acknowledgement and no other cause, the node
// is in another epoch or has not synced yet, and the request can be repeated.
type CommitReply struct {
	Stamp
	// Acknowledgement covers the shards for which the node is authoritative and, unless the
	// record is a tombstone, holds the pair.
	Acknowledgement *committee.Acknowledgement `cbor:"1,keyasint,omitempty"`
	// Missing is the owned shards whose pair the node lacks.
	Missing committee.ShardSet `cbor:"2,keyasint"`
	// Newer is the node's record if it replaces the request's. If its rank is higher, nothing is acknowledged.
	Newer *blob.Record `cbor:"3,keyasint,omitempty"`
	// Bound is set if another record or a reservation requires a higher rank. Nothing is acknowledged then.
	Bound *blob.Record `cbor:"4,keyasint,omitempty"`
	// RepairProgress is set while the node repairs a pair of Missing, and rises as that repair approaches its end.
	RepairProgress uint64 `cbor:"5,keyasint,omitempty"`
	// NeedsSettlement means that the settlement of the record would end an intent on the node, or free an index row.
	NeedsSettlement bool `cbor:"60,keyasint,omitempty"`
	// IdleTime is at most the time since the node last held a record of the reference that may still be unexpired.
	IdleTime time.Duration `cbor:"61,keyasint,omitempty"`
}
