package upload

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/gateway/upload/spool"
	"github.com/vanterra/gimbal/internal/wire"
)

// maxPlanAge keeps plan.preconditionDeadline within the range of the monotonic clock.
const maxPlanAge = 24 * time.Hour

// plan is one record to commit, and the content to store first.
type plan struct {
	// record is unsigned, and gets a generation of kind. If ttl is set, its expiry is raised to that long after the commit.
	record blob.Record
	kind   blob.Kind
	ttl    *time.Duration
	// isExpiryFixed means that ttl counts from the lock instead; see prepareIntent.
	isExpiryFixed bool
	// nodeClock replaces the gateway's clock if that is behind, since the nodes decide on expiry.
	nodeClock wire.ClockReading
	// highest is the reference's highest record, or nil. current is the same if it has the plan's generation, or nil.
	highest, current *blob.Record
	// lossEpoch is that of the lookup's committee. The generation ends with it.
	lossEpoch uint64
	// lock, if set, is acquired before the record is signed.
	lock *wire.CommitLock
	// checkAccess, confirmCaller and onSigned are those of Target, or nil.
	onSigned      func(blob.Record)
	checkAccess   func() error
	confirmCaller func(context.Context) error
	// hasCallerClosed is that of PutRequest, or nil.
	hasCallerClosed func() bool
	// onResolved is set for the tombstone of a resolution, which is not settled at once. After its certificate and its last
	// commit, it gets the remaining settlementDelay.
	onResolved func(time.Duration)
	// effects is shared by all plans of an operation.
	effects *effects
	// isPublicByDefault means that the record creates a public reference because the caller named no visibility.
	isPublicByDefault bool
	// changesState means that the record creates, deletes or publishes a reference.
	changesState bool
	// precondition, unless nil, is the live record that the plan requires. preconditionDeadline is its expiry by
	// the monotonic clock, or zero. The record is not signed after it.
	precondition         *blob.Record
	preconditionDeadline time.Time
	// replacesPublicReservation means that the record is not public, and hasPublicReservation held for its lookup.
	replacesPublicReservation bool
	// ignoresRetiredBounds is set after maxRetiredBoundLookupCount lookups.
	ignoresRetiredBounds bool
	// held is the shards whose pairs the first phase verifies instead of sending them.
	held committee.ShardSet
	// storedShards is, by node, the pairs that the previous attempt has sent or verified. They need no verification, which could
	// outlast the next era too. A node that has lost one since does not acknowledge it, and gets it again.
	storedShards map[committee.NodeID]committee.ShardSet
	// verifiesPairs makes a plan without content count only the shards whose pairs were verified before their commit.
	verifiesPairs bool
	// firstVotes is set if no lookup has preceded the plan; see tryFirstWrite. firstReservation may be nil.
	firstVotes       *wire.Tally
	firstReservation *blob.Record
	// content and metadata are nil if the operation has no content.
	content  *spool.Content
	metadata *blob.Metadata
}

// chooseGeneration addresses the record to the tally's reference of blob id, and gives it the lowest rank of the
// plan's kind that the votes and minRank allow.
func (p *plan) chooseGeneration(id blob.ID, tally *wire.Tally, minRank blob.Rank) error {
	reference, highest := tally.GetReference(), tally.Record
	if tally.Committee.GetFormat() < committee.ReferenceFormat && (!reference.IsLegacy() || p.kind == blob.KindPrivate) {
		return fmt.Errorf("%w: epoch %d has format 1", ErrUnavailable, tally.Committee.Epoch)
	}
	undecidedRank, err := p.replaceUndecidedRecords(tally)
	if err != nil {
		return err
	}
	if minRank = max(minRank, undecidedRank, tally.TrustedMinRank); !p.ignoresRetiredBounds {
		minRank = max(minRank, tally.MinRank)
	}
	if highest != nil && !tally.HasOwnRecord() {
		minRank = max(minRank, highest.GetRank()+1) // The tombstone of all references replaces its own rank too.
	}
	if p.lossEpoch = tally.Committee.LossEpoch; !reference.IsLegacy() && tally.Committee.PrecedesLoss(highest) {
		minRank = max(minRank, highest.GetRank()+1) // See blob.Losses.Invalidates.
	}
	p.record.ID, p.record.Reference, p.record.Epoch = id, reference, 0
	rank := chooseRank(tally, minRank, p.kind)
	if p.followsDeletion(tally) {
		rank = rank.RaiseToRecreation()
	}
	p.record = p.record.WithRank(rank)
	if tally.HasOwnRecord() {
		p.highest = highest
	}
	if tally.HasOwnRecord() && highest.Generation == p.record.Generation {
		p.current, p.record.Epoch = highest, highest.Epoch
		if reference == blob.AllReferences {
			p.record.MetadataHash = highest.MetadataHash // Votes have no blob.AbsenceFilter without a reservation.
		}
	}
	p.replacesPublicReservation = p.kind != blob.KindPublic && hasPublicReservation(tally)
	isLive := p.highest != nil && p.highest.IsLive(tally.GetNodeTime())
	if p.kind == blob.KindTombstone {
		p.changesState = isLive || reference == blob.AllReferences && p.current == nil
	} else {
		p.changesState = !isLive || p.highest.GetRank().GetKind() != p.kind
	}
	return nil
}

// followsDeletion reports whether the record of p will have an expiry, and its reference has been deleted before.
func (p *plan) followsDeletion(tally *wire.Tally) bool {
	if p.kind == blob.KindTombstone || p.record.ExpiresAt == blob.NoExpiry || p.ttl != nil && *p.ttl == blob.NoTTL {
		return false
	}
	isAfterDeletion := func(record blob.Record) bool { return record.IsTombstone() || record.MayFollowDeletion() }
	return tally.Record != nil && isAfterDeletion(*tally.Record) || slices.ContainsFunc(tally.ListUndecidedRecords(), isAfterDeletion)
}

// chooseRank returns the lowest rank of kind, from minRank on, that the owners acknowledge in the tally's era. A reference
// with a record or reservation of an earlier era skips the first ranks, which end no lease and need no named reservation. One
// vote with an old record suffices: that of a failed write can have a lease although only one shard of this quorum holds it.
func chooseRank(tally *wire.Tally, minRank blob.Rank, kind blob.Kind) blob.Rank {
	rank := max(minRank, tally.Committee.Era.GetBase()).RaiseToKind(kind)
	shown := tally.GetShownRecord()
	hasEarlierRecord := shown != nil && shown.GetRank().GetEra() < rank.GetEra()
	if rank.IsFirst() && (hasEarlierRecord || minRank > 0 && tally.TrustedMinRank.GetEra() < rank.GetEra()) {
		return (rank + 1).RaiseToKind(kind)
	}
	return rank
}

// setPreconditionDeadline sets p.preconditionDeadline from the clocks of a lookup that started at lookupTime.
func (p *plan) setPreconditionDeadline(tally *wire.Tally, lookupTime time.Time) {
	if p.precondition != nil && p.precondition.ExpiresAt != blob.NoExpiry {
		p.preconditionDeadline = lookupTime.Add(min(time.UnixMilli(p.precondition.ExpiresAt).Sub(tally.GetNodeTime()), maxPlanAge))
	}
}

// getRevivablePrecondition returns the precondition if the record could outlive it and prepareIntent has not taken over.
func (p *plan) getRevivablePrecondition() *blob.Record {
	if p.ttl == nil || p.isExpiryFixed {
		return nil
	}
	return p.precondition
}

// limitPreconditionDeadline makes p.preconditionDeadline no later than deadline.
func (p *plan) limitPreconditionDeadline(deadline time.Time) {
	if p.preconditionDeadline.IsZero() || deadline.Before(p.preconditionDeadline) {
		p.preconditionDeadline = deadline
	}
}

// mayChangeRecord reports whether the record to commit may differ from current in its generation or expiry.
func (p *plan) mayChangeRecord() bool {
	return p.current == nil || p.ttl != nil && p.current.ExpiresAt != blob.NoExpiry
}

// needsReservation reports whether the record starts a generation other than the one that the lookup
// reserved. reservation may be nil.
func (p *plan) needsReservation(reservation *blob.Record) bool {
	rank := p.record.GetRank()
	// A base replaces the failed write of an earlier era without a revocation. Only a reservation keeps that write from getting a
	// lease meanwhile, which could outlast an expiry of this record.
	isUnreserved := rank == 0 || rank == rank.GetEra().GetBase() && p.ttl != nil && *p.ttl == blob.NoTTL
	// A private upload must learn of a failed public one, which has no intent; see deleteAbandonedRecords.
	isUnreserved = isUnreserved && (p.content == nil || p.record.Reference.IsLegacy())
	isStarted := isUnreserved || p.current != nil
	return !isStarted && (reservation == nil || reservation.GetBound(p.record.ID, p.record.Reference) != rank)
}

// signReservation returns the reservation of p's generation, for a client that has obtained earlierCount before.
func (u *Uploader) signReservation(p plan, earlierCount int) *blob.Record {
	reservation := blob.NewReservation(p.record.ID, p.record.Reference, p.record.GetRank())
	reservation.MediaType = uint8(min(earlierCount, maxTimeoutExponent)) // See getReservationTimeout.
	if p.replacesPublicReservation && reservation.IsReservation {
		reservation.Size = blob.ReplacingReservationSize
	}
	return new(reservation.Sign(u.config.WriterKey))
}

// computeExpiry returns the expiry that the record of p gets if it is signed now.
func (u *Uploader) computeExpiry(p plan) int64 {
	switch {
	case p.ttl == nil:
		return p.record.ExpiresAt
	case *p.ttl == blob.NoTTL:
		return blob.NoExpiry
	}
	now := max(u.config.Now().UnixMilli(), p.nodeClock.GetTimeAt(time.Now()).UnixMilli())
	return max(p.record.ExpiresAt, now+p.ttl.Milliseconds())
}

// signRecord returns the record to commit. It reuses an equivalent current record, so that the
// nodes' indexes do not change.
func (u *Uploader) signRecord(p plan, c *committee.Committee) blob.Record {
	record := p.record
	if !p.isExpiryFixed {
		record.ExpiresAt = u.computeExpiry(p)
	}
	if current := p.current; current != nil && current.ExpiresAt == record.ExpiresAt && c.IsWriterKeyActive(current.WriterKey) {
		return *current
	}
	if p.current == nil && !record.Reference.IsLegacy() {
		record.Epoch = c.Epoch // The owners may have changed during the transfer.
	}
	return record.Sign(u.config.WriterKey)
}
