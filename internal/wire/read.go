package wire

import (
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
)

// ReadRequest asks for primary slivers. The reply is one ReadStatus part, then one SliverHeader
// part for each requested sliver that the node holds. Stripes past the end of the blob are
// ignored. With no Masks, it only fetches the status.
type ReadRequest struct {
	ID          blob.ID
	FirstStripe int
	// StripeCount bounds Masks and is the range that the proof covers, after clamping to the blob.
	StripeCount int
	Masks       []StripeMask
	WithRecord  bool
	WithProof   bool
}

// StripeMask selects stripes of one shard: bit i is stripe FirstStripe + i.
type StripeMask struct {
	Shard   int
	Stripes uint64
}

// ReadStatus is the first part of a read's reply. Its payload is the proof, if requested and the
// node holds any pair of the blob.
type ReadStatus struct {
	Stamp
	// Record is set if requested, and always if it is a tombstone or has expired.
	Record *blob.Record
	// IsFresh means that the node compared this partition's index with a quorum within
	// FreshnessWindow.
	IsFresh bool
	// Missing lists the requested shards for which no slivers follow.
	Missing []int
}

// SliverHeader precedes one primary sliver, which is the part's payload.
type SliverHeader struct{ Shard, Stripe int }

// LookupRequest asks for a node's Vote on a blob.
type LookupRequest struct {
	ID blob.ID `cbor:"1,keyasint"`
	// Reservation, if set, is made durable before the node reads its vote; see blob.NewReservation.
	Reservation *blob.Record `cbor:"2,keyasint,omitempty"`
}

// Vote is what one node knows of a blob.
type Vote struct {
	Stamp
	Record *blob.Record `cbor:"1,keyasint,omitempty"`
	// IsLive means that Record is not a tombstone and has not expired by the node's clock.
	IsLive  bool `cbor:"2,keyasint,omitempty"`
	IsFresh bool `cbor:"3,keyasint,omitempty"`
	// Authoritative is the shards for which the node may answer "absent" under invariant I1.
	Authoritative committee.ShardSet `cbor:"4,keyasint"`
	// Held is the shards whose pair the node stores.
	Held committee.ShardSet `cbor:"5,keyasint"`
	// Clock is the node's wall clock, in Unix milliseconds.
	Clock int64 `cbor:"6,keyasint"`
}
