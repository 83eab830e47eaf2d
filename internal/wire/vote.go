package wire

import (
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
)

// LookupRequest asks for a node's Vote on one reference of a blob.
type LookupRequest struct {
	ID blob.ID `cbor:"1,keyasint"`
	// Reservation, if set, is made durable before the node reads its vote; see blob.NewReservation.
	Reservation *blob.Record   `cbor:"2,keyasint,omitempty"`
	Reference   blob.Reference `cbor:"3,keyasint,omitempty"`
	// Audience, if set, also asks for Vote.Visible. It is an owner, or empty for the public.
	Audience *string `cbor:"4,keyasint,omitempty"`
	// Scope and ScopeName narrow Audience; see GetAudience. A node of d74b435e ignores them.
	Scope     blob.Scope `cbor:"171,keyasint,omitempty"`
	ScopeName string     `cbor:"172,keyasint,omitempty"`
	// IsPending makes the node keep its pairs of the blob for a commit of Reference that may follow.
	IsPending bool `cbor:"5,keyasint,omitempty"`
	// NeedsLiveRecord limits IsPending to a node that has a live record of Reference, or one that Audience can read.
	// The write has no content of its own, so it is refused without such a record.
	NeedsLiveRecord bool `cbor:"6,keyasint,omitempty"`
	// Lock, if set, is acquired before the node reads its vote. ReleasedLockID names one whose commit will not follow.
	Lock           *CommitLock `cbor:"7,keyasint,omitempty"`
	ReleasedLockID uint64      `cbor:"8,keyasint,omitempty"`
	// Precondition, if set, is the live record that allows the commit of Lock. A node on which it has ended grants no lock.
	Precondition *blob.Record `cbor:"20,keyasint,omitempty"`
	// Intent accompanies Precondition. The node makes it durable before it checks that; see blob.NewIntent.
	Intent *blob.Record `cbor:"60,keyasint,omitempty"`
	// Ending, if set, is a withdrawal or a settlement that the node merges first.
	Ending *blob.Record `cbor:"61,keyasint,omitempty"`
	// WriteBack has records from other votes, which the node makes durable before it reads its own; see write_back.go.
	WriteBack []blob.Record `cbor:"190,keyasint,omitempty"`
	// NeedsRemovals raises the limit of Vote.Removals from DefaultRemovalCount to MaxRemovalCount.
	NeedsRemovals bool `cbor:"194,keyasint,omitempty"`
	// WithPublicWrites asks for Vote.PublicWriteEvidence and Vote.IsUnreferenced.
	WithPublicWrites bool `cbor:"240,keyasint,omitempty"`
	// MinExpiresAt replaces Intent before format 3, and is at most the expiry of the record to commit.
	MinExpiresAt int64 `cbor:"21,keyasint,omitempty"`
	// IsUnsigned replaces a withdrawal before format 3: no record was signed under ReleasedLockID.
	IsUnsigned bool `cbor:"22,keyasint,omitempty"`
}

// GetAudience requires Audience.
func (r *LookupRequest) GetAudience() blob.Audience {
	return blob.Audience{Owner: *r.Audience, Scope: r.Scope, ReferenceName: r.ScopeName}
}

// CommitLockTimeout is the longest time for which a node keeps a CommitLock.
const CommitLockTimeout = time.Second

// CommitLock announces a commit of Rank. A node that knows of no higher rank delays higher records, and its votes on
// higher reservations, until that commit has arrived. It then acknowledges the commit in spite of those reservations.
type CommitLock struct {
	// ID is random and not 0.
	ID   uint64    `cbor:"1,keyasint"`
	Rank blob.Rank `cbor:"2,keyasint,omitempty"`
}

// Vote is what one node knows of a blob.
type Vote struct {
	Stamp
	// Record is that of the reference, or else the tombstone of blob.AllReferences.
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
	// Bound is the record or reservation that most restricts the rank of a commit, unless that is Record.
	Bound *blob.Record `cbor:"7,keyasint,omitempty"`
	// Visible is the live record that lets the audience read the blob, unless that is Record.
	Visible *blob.Record `cbor:"8,keyasint,omitempty"`
	// Digest was read together with Visible.
	Digest RecordDigest `cbor:"9,keyasint,omitzero"`
	// IsAbandoned means that IsLive and Visible apply only to Held. The other shards call the blob absent.
	IsAbandoned bool `cbor:"10,keyasint,omitempty"`
	// IsUndecided means that Record has a retired writer key and is not in the index, although an earlier owner of the
	// node's shards may have acknowledged it.
	IsUndecided bool `cbor:"31,keyasint,omitempty"`
	// HasPreconditionEnded means that LookupRequest.Precondition has expired or is deleted.
	HasPreconditionEnded bool `cbor:"32,keyasint,omitempty"`
	// OpenIntent, if set, is why the vote supports no 404, although the node has no record for the request's Audience or,
	// with only NeedsLiveRecord, no live Record.
	OpenIntent *blob.Record `cbor:"60,keyasint,omitempty"`
	// AbsenceFilter covers every record of the blob. It is zero unless the request reserves a rank of blob.AllReferences.
	AbsenceFilter blob.AbsenceFilter `cbor:"33,keyasint,omitzero"`
	// ReferenceBound accompanies it, and exceeds the rank of every record that is no tombstone. It is 0 if the node does not report it.
	ReferenceBound blob.Rank `cbor:"192,keyasint,omitempty"`
	// HasLiveReference means that the node has a live record of some reference to the blob.
	HasLiveReference bool `cbor:"50,keyasint,omitempty"`
	// PublicWriteEvidence, if set, is a record of the blob which suggests that some node may hold a live public one.
	PublicWriteEvidence *blob.Record `cbor:"240,keyasint,omitempty"`
	// IsUnreferenced means that the node has no record of the blob that is live by its own clock or the controller's.
	IsUnreferenced bool `cbor:"241,keyasint,omitempty"`
	// VisibilityVersion was read before Visible. Unlike Digest, it changes only when the node gains a record that the
	// audience may see. It is comparable only with the same node's, and 0 if the node does not report it.
	VisibilityVersion uint64 `cbor:"30,keyasint,omitempty"`
	// Removals is the records that may have replaced one which the audience could read, if the vote calls the blob absent.
	Removals []blob.Record `cbor:"190,keyasint,omitempty"`
	// UnlistedDigest covers such records that are not in Removals, because their key is retired or the request lacks NeedsRemovals.
	UnlistedDigest RecordDigest `cbor:"191,keyasint,omitzero"`
	// RecentDigests replaces both if they are too many. It has the latest values of Digest, the oldest first.
	RecentDigests []RecordDigest `cbor:"193,keyasint,omitempty"`
}

// hasSameRecords reports whether the node that sent earlier and then v has gained no record for the audience in between.
func (v *Vote) hasSameRecords(earlier *Vote) bool {
	return v.Digest == earlier.Digest || v.VisibilityVersion != 0 && v.VisibilityVersion == earlier.VisibilityVersion
}

// GetVisibleRecord returns the unverified record under which the vote lets audience read the blob, or nil.
func (v *Vote) GetVisibleRecord(audience blob.Audience) *blob.Record {
	switch {
	case v.Visible != nil && audience.CanRead(v.Visible):
		return v.Visible
	case v.IsLive && v.Record != nil && audience.CanRead(v.Record):
		return v.Record
	}
	return nil
}
