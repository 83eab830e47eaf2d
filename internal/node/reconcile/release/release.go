// Package release deletes the pairs and indexes of former slots once their owners confirm them (invariant I3).
package release

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/node/reconcile/antientropy"
	"github.com/vanterra/gimbal/internal/node/reconcile/assignment"
	"github.com/vanterra/gimbal/internal/node/reconcile/backfill"
	"github.com/vanterra/gimbal/internal/node/reconcile/gc"
	"github.com/vanterra/gimbal/internal/node/store"
)

const (
	// releaseInterval is the polling interval while there is something to release.
	releaseInterval      = 500 * time.Millisecond
	idleReleaseInterval  = 10 * time.Second
	requestRetryInterval = 3 * time.Second
	// disconnectionTimeout is how long an owner must fail every request before its slots count as disconnected.
	disconnectionTimeout = time.Minute
)

// Config holds the dependencies of a Releaser.
type Config struct {
	*assignment.Node
	Collector  *gc.Collector
	Syncer     *antientropy.Syncer
	Backfiller *backfill.Backfiller
}

// Releaser is both sides of a release: the source that asks, and the owner that confirms.
type Releaser struct {
	Config
	workers sync.WaitGroup

	// mutex guards the fields below. It is never held during I/O, and is acquired after a partition's lock.
	mutex         sync.Mutex
	isReleasingTo map[committee.NodeID]bool
	nextRequestAt map[committee.NodeID]time.Time
	// failureStartTimes has the owners that have not answered the latest request, with the time of the first such failure.
	failureStartTimes map[committee.NodeID]time.Time
	// releasedShards is, by partition, the former slots all of whose pairs were deleted in releasedEpoch.
	releasedShards map[int]committee.ShardSet
	releasedEpoch  uint64
	// retentionCounts is, by slot, the number of pairs that RetainPairs has returned.
	retentionCounts map[assignment.Slot]uint64
}

// New returns a Releaser that deletes nothing until Run.
func New(config Config) *Releaser {
	return &Releaser{
		Config: config, isReleasingTo: map[committee.NodeID]bool{}, nextRequestAt: map[committee.NodeID]time.Time{},
		retentionCounts: map[assignment.Slot]uint64{}, failureStartTimes: map[committee.NodeID]time.Time{},
	}
}

// Run releases until ctx ends.
func (r *Releaser) Run(ctx context.Context) {
	r.RunLoop(ctx, nil, r.releaseSlots)
	r.workers.Wait()
}

func (r *Releaser) hasIndex(partition int) bool {
	return r.Store.IsSynced(partition) || r.Store.GetRecordCount(partition) > 0
}

func (r *Releaser) getReleasedShards(epoch uint64, partition int) committee.ShardSet {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.releasedEpoch != epoch {
		return committee.ShardSet{}
	}
	return r.releasedShards[partition]
}

func (r *Releaser) markReleased(epoch uint64, slot assignment.Slot) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.releasedEpoch < epoch {
		r.releasedEpoch, r.releasedShards = epoch, map[int]committee.ShardSet{}
	}
	if r.releasedEpoch == epoch {
		r.releasedShards[slot.Partition] = r.releasedShards[slot.Partition].With(slot.Shard)
	}
}

// RetainPairs returns those of shards that have a pair of blob id. None of them is released on a confirmation that
// preceded the blob's present records, so the owner may acknowledge those (invariant I2).
func (r *Releaser) RetainPairs(id blob.ID, shards committee.ShardSet) (committee.ShardSet, error) {
	partition := r.Params.GetPartition(id)
	lock := r.GetPartitionReadLock(partition)
	lock.Lock()
	defer lock.Unlock()
	entry, err := r.Store.GetEntry(id)
	held := shards.Intersect(entry.GetShards())
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for shard := range held.All() {
		r.retentionCounts[assignment.Slot{Partition: partition, Shard: shard}]++
	}
	return held, err
}

func (r *Releaser) getRetentionCount(slot assignment.Slot) uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.retentionCounts[slot]
}

// getUnreleasedShards returns the shards of other owners for which the node must keep pairs or the index until the
// owner confirms. That includes a slot without pairs, since its owner may need the evidence against a failed upload.
func (r *Releaser) getUnreleasedShards(current *assignment.Roles, partition int) committee.ShardSet {
	own, shards := &current.Partitions[partition], r.Store.GetHeldShards(partition)
	if former := own.SourceShards.Union(own.VoterShards); !former.IsEmpty() && r.hasIndex(partition) {
		shards = shards.Union(former.Subtract(r.getReleasedShards(current.GetEpoch(), partition)))
	}
	return shards.Subtract(own.Owned)
}

// GetHeldShards returns the unreleased shards of partition, without those that the node only copies early.
func (r *Releaser) GetHeldShards(current *assignment.Roles, partition int) committee.ShardSet {
	own := &current.Partitions[partition]
	// The real disk may return with its pairs (invariant I10).
	if recency := r.Store.GetRecency(); recency == store.Empty || recency == store.Old {
		return own.SourceShards.Union(own.VoterShards).Union(r.getUnreleasedShards(current, partition).Subtract(own.Announced))
	}
	former := own.SourceShards.Union(own.VoterShards).Subtract(r.getReleasedShards(current.GetEpoch(), partition))
	return r.getUnreleasedShards(current, partition).Subtract(own.Announced.Subtract(former))
}

// recordAnswer notes whether owner has answered a request.
func (r *Releaser) recordAnswer(owner committee.NodeID, hasAnswered bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	// The failures of an owner that is down say nothing of the link.
	if hasAnswered || r.GetRoles().View.RoutingState.IsDown(owner) {
		delete(r.failureStartTimes, owner)
	} else if r.failureStartTimes[owner].IsZero() {
		r.failureStartTimes[owner] = time.Now()
	}
}

// GetDisconnectedShards returns those of held whose owner in partition has answered no request for disconnectionTimeout.
func (r *Releaser) GetDisconnectedShards(current *assignment.Roles, partition int, held committee.ShardSet) (shards committee.ShardSet) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for shard := range held.All() {
		owner := current.View.Committee.GetSlot(partition, shard).Owner
		startTime, isFailing := r.failureStartTimes[owner]
		if isFailing && time.Since(startTime) >= disconnectionTimeout {
			shards = shards.With(shard)
		}
	}
	return shards
}

// releaseSlots asks the owner of each former slot for confirmations, and drops unneeded indexes.
func (r *Releaser) releaseSlots(ctx context.Context, current *assignment.Roles) time.Duration {
	slotsByOwner := map[committee.NodeID][]assignment.Slot{}
	for partition := range current.Partitions {
		shards := r.getUnreleasedShards(current, partition)
		for shard := range shards.Subtract(current.Partitions[partition].Announced).All() {
			owner := current.View.Committee.GetSlot(partition, shard).Owner
			slotsByOwner[owner] = append(slotsByOwner[owner], assignment.Slot{Partition: partition, Shard: shard})
		}
		if shards.IsEmpty() {
			r.dropIndex(partition)
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	isUnneeded := func(owner committee.NodeID, _ time.Time) bool { return slotsByOwner[owner] == nil }
	maps.DeleteFunc(r.nextRequestAt, isUnneeded)
	maps.DeleteFunc(r.failureStartTimes, isUnneeded)
	if len(slotsByOwner) == 0 {
		return idleReleaseInterval
	}
	for owner, slots := range slotsByOwner {
		if r.isReleasingTo[owner] || r.isReleaseDeferred(owner) || !r.scheduleReleaseRequest(current, owner, slots) {
			continue
		}
		r.isReleasingTo[owner] = true
		r.workers.Go(func() {
			if err := r.releaseToOwner(ctx, current, owner, slots); err != nil && ctx.Err() == nil {
				r.Logger.Debug("release failed", "owner", owner, "error", err)
			}
			r.mutex.Lock()
			defer r.mutex.Unlock()
			delete(r.isReleasingTo, owner)
		})
	}
	return releaseInterval
}

// isReleaseDeferred reports whether most gateways reach this node but not owner, so that reads need its copies.
func (r *Releaser) isReleaseDeferred(owner committee.NodeID) bool {
	routingState := r.GetRoles().View.RoutingState
	return routingState.UnreachableNodes[owner] && !routingState.UnreachableNodes[r.Self] && !routingState.IsDown(r.Self)
}

// scheduleReleaseRequest reports whether to ask owner about slots now: when the controller advises that one is
// complete, and otherwise about every requestRetryInterval. The caller holds r.mutex.
func (r *Releaser) scheduleReleaseRequest(
	current *assignment.Roles,
	owner committee.NodeID,
	slots []assignment.Slot,
) bool {
	now := time.Now()
	dueAt, isKnown := r.nextRequestAt[owner]
	isDue := isKnown && !now.Before(dueAt)
	if isDue || !isKnown {
		r.nextRequestAt[owner] = now.Add(assignment.DrawDelay(requestRetryInterval))
	}
	return isDue || slices.ContainsFunc(slots, func(slot assignment.Slot) bool {
		return current.View.RoutingState.IsSlotComplete(slot.Partition, slot.Shard)
	})
}

// dropIndex deletes the index of partition if the node has no role and no pair left in it.
func (r *Releaser) dropIndex(partition int) {
	isUnneeded := func() bool {
		current := r.GetRoles()
		return current.Partitions[partition].GetDesired().IsEmpty() && r.hasIndex(partition) &&
			r.getUnreleasedShards(current, partition).IsEmpty()
	}
	if !isUnneeded() {
		return
	}
	lock := r.GetPartitionLock(partition)
	lock.Lock()
	defer lock.Unlock()
	if isUnneeded() {
		r.Syncer.DropIndex(partition)
		r.Agent.ReportNow()
	}
}
