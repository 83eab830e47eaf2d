package wire

import (
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
)

// MethodListHoldings tells an operator which pairs a node has.
const MethodListHoldings uint8 = 32

// HoldingsRequest asks for a page of a partition's live blobs, in ID order.
type HoldingsRequest struct {
	Partition int `cbor:"1,keyasint"`
	// After is the Next of the previous page.
	After *blob.ID `cbor:"2,keyasint,omitempty"`
	// Complete, unless empty, leaves out the blobs that have a pair for each of these shards.
	Complete committee.ShardSet `cbor:"3,keyasint"`
	// Clock, unless 0, decides in place of the node's clock which blobs have expired. It is in Unix milliseconds.
	Clock int64 `cbor:"4,keyasint,omitempty"`
}

// HoldingsPage answers a HoldingsRequest.
type HoldingsPage struct {
	Stamp
	Holdings []Holding `cbor:"1,keyasint,omitempty"`
	// Next is nil on the last page. An earlier page may have no holdings.
	Next *blob.ID `cbor:"2,keyasint,omitempty"`
	// IsSynced means that the index has the synced marker. Otherwise the request's Complete was ignored.
	IsSynced bool `cbor:"3,keyasint,omitempty"`
	// Digest is that of the partition's records before the page was read.
	Digest []byte `cbor:"4,keyasint,omitempty"`
	// IsStoreOld means that the node refuses reads, because its store is an earlier state that has not synced.
	IsStoreOld bool `cbor:"5,keyasint,omitempty"`
}

// Holding names the shards for which a node has the pairs of one blob.
type Holding struct {
	_      struct{} `cbor:",toarray"`
	ID     blob.ID
	Shards committee.ShardSet
}

// MethodListDenials tells an operator which blobs a node calls absent in spite of a live record. The reply is a
// HoldingsPage, in which Holding.Shards is the authoritative shards that do so.
const MethodListDenials uint8 = 81

// DenialsRequest asks for a page of those blobs of all partitions, in ID order.
type DenialsRequest struct {
	// After is the Next of the previous page.
	After *blob.ID `cbor:"1,keyasint,omitempty"`
}

// MethodListUnacknowledged tells an owner for which blobs a source of its slots got a record without a pair. The reply is a
// HoldingsPage, in which Holding.Shards is the caller's shards that have that source and whose pair it lacks.
const MethodListUnacknowledged uint8 = 83

// UnacknowledgedRequest asks for a page of those blobs of all partitions, in ID order.
type UnacknowledgedRequest struct {
	Epoch uint64 `cbor:"1,keyasint"`
	// After is the Next of the previous page.
	After *blob.ID `cbor:"2,keyasint,omitempty"`
}
