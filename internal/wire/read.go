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
	// WithState asks for ReadStatus.State. The node then sends no slivers if all its references are deleted or
	// expired, unless IsAllowed says that the gateway has already found the blob live.
	WithState, IsAllowed bool
	// Audience is the owner whose private references count, in every scope; see ReadStatus.ExceedsScope.
	Audience string
}

// StripeMask selects stripes of one shard: bit i is stripe FirstStripe + i.
type StripeMask struct {
	Shard   int
	Stripes uint64
}

// State is what a node's index says of a blob for one audience.
type State uint8

// The states.
const (
	// StateUnreported is that of a request without WithState.
	StateUnreported State = iota
	// StateUnknown means that the node has no live reference that the audience may see, but no authority to say so.
	StateUnknown
	// StateNone means the same, from a node that is authoritative for all its shards under invariant I1.
	StateNone
	// StatePublic and StatePrivate name the widest visibility among the live references that the audience may see.
	StatePublic
	StatePrivate
	// StatePrivateS3 is StatePrivate that rests on a reference of S3, which gives no right to some signed tokens.
	StatePrivateS3
)

// GetLiveState returns the state that a live record justifies in a cluster of the given format.
func GetLiveState(record *blob.Record, format int) State {
	switch {
	case !record.IsPrivate():
		return StatePublic
	case record.Reference.IsS3() && format >= committee.AccessFormat:
		return StatePrivateS3
	}
	return StatePrivate
}

// IsLive reports whether s is StatePublic or one of the narrower states, which have higher values.
func (s State) IsLive() bool { return s >= StatePublic }

// RecordDigest summarises all records of one blob on one node. It is zero if there are none.
type RecordDigest [16]byte

// ReadStatus is the first part of a read's reply. Its payload is the proof, if requested and the
// node holds any pair of the blob.
type ReadStatus struct {
	Stamp
	// Record is the live record behind State, if requested. With StateUnreported it is the legacy reference's, and is
	// also sent unrequested if it is not live.
	Record *blob.Record
	// IsFresh means that the node compared this partition's index with a quorum within
	// FreshnessWindow.
	IsFresh bool
	State   State
	// IsUnretained means that StatePrivateS3 rests on a reference that is not retained.
	IsUnretained bool
	// LiveUntil is the expiry behind a live State, in Unix milliseconds. Digest accompanies StateNone.
	LiveUntil int64
	Digest    RecordDigest
	// Missing lists the requested shards for which no slivers follow.
	Missing []int
}

// ExceedsScope reports whether State may rest on a private reference outside scope. It then says nothing of a read
// in that scope, which only votes can decide.
func (s *ReadStatus) ExceedsScope(scope blob.Scope) bool {
	switch {
	case s.State < StatePrivate || scope == blob.ScopeAll:
		return false
	case scope == blob.ScopeUnretained:
		return s.State == StatePrivateS3 && !s.IsUnretained
	case scope == blob.ScopeOutsideS3:
		return s.State == StatePrivateS3
	}
	return true
}

// SliverHeader precedes one primary sliver, which is the part's payload.
type SliverHeader struct{ Shard, Stripe int }
