package reconcile

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/store"
	"github.com/vanterra/gimbal/internal/wait"
	"github.com/vanterra/gimbal/internal/wire"
)

const (
	// releaseGrace separates a confirmation from the deletion, so that gateways first learn to
	// read from the owner (invariant I3).
	releaseGrace = 3 * time.Second
	// releaseInterval is the polling interval while there is something to release.
	releaseInterval     = 500 * time.Millisecond
	idleReleaseInterval = 10 * time.Second
	blindOfferInterval  = 3 * time.Second
	// maxReleaseCount bounds the confirmed pairs that wait for one grace period.
	maxReleaseCount = 65536
)

// confirmedPair is a pair that its slot's owner no longer needs from this node.
type confirmedPair struct {
	item wire.ConfirmItem
	pair store.Pair
}

// IsDraining reports whether the node will release its pairs of a slot.
func (r *Reconciler) IsDraining(partition, shard int) bool {
	return !r.getRoles().partitions[partition].getDesired().Has(shard)
}

func (r *Reconciler) hasIndex(partition int) bool {
	return r.config.Store.IsSynced(partition) || r.config.Store.GetRecordCount(partition) > 0
}

// getUnreleasedShards returns the shards of other owners for which the node must keep pairs or
// the index until the owner confirms. The caller holds r.mutex.
func (r *Reconciler) getUnreleasedShards(current *roles, partition int) committee.ShardSet {
	own, state := &current.partitions[partition], &r.partitions[partition]
	shards := r.config.Store.GetStoredShards(partition)
	if own.owned.IsEmpty() && r.hasIndex(partition) {
		voted := own.voted
		if state.releasedEpoch == current.getEpoch() {
			voted = voted.Subtract(state.released)
		}
		shards = shards.Union(voted)
	}
	return shards.Subtract(own.owned)
}

// releaseSlots asks the owner of each former slot for confirmations, and drops unneeded indexes.
func (r *Reconciler) releaseSlots(ctx context.Context, current *roles) time.Duration {
	slotsByOwner := map[committee.NodeID][]slotKey{}
	for partition := range r.partitions {
		r.mutex.Lock()
		shards := r.getUnreleasedShards(current, partition)
		r.mutex.Unlock()
		for shard := range shards.Subtract(current.partitions[partition].announced).All() {
			owner := current.view.Committee.GetSlot(partition, shard).Owner
			slotsByOwner[owner] = append(slotsByOwner[owner], slotKey{partition, shard})
		}
		if shards.IsEmpty() && current.partitions[partition].getDesired().IsEmpty() && r.hasIndex(partition) {
			r.dropIndex(partition)
		}
	}
	if len(slotsByOwner) == 0 {
		return idleReleaseInterval
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	maps.DeleteFunc(r.nextOfferAt, func(owner committee.NodeID, _ time.Time) bool { return slotsByOwner[owner] == nil })
	for owner, slots := range slotsByOwner {
		if r.releasingTo[owner] || !r.claimOffer(current, owner, slots) {
			continue
		}
		r.releasingTo[owner] = true
		r.waitGroup.Go(func() {
			if err := r.releaseToOwner(ctx, current, owner, slots); err != nil && ctx.Err() == nil {
				r.config.Logger.Debug("release failed", "owner", owner, "error", err)
			}
			r.mutex.Lock()
			defer r.mutex.Unlock()
			delete(r.releasingTo, owner)
		})
	}
	return releaseInterval
}

// claimOffer reports whether to ask owner about slots now: when the controller advises that one is
// complete, and otherwise about every blindOfferInterval. The caller holds r.mutex.
func (r *Reconciler) claimOffer(current *roles, owner committee.NodeID, slots []slotKey) bool {
	now := time.Now()
	dueAt, isKnown := r.nextOfferAt[owner]
	isDue := isKnown && !now.Before(dueAt)
	if isDue || !isKnown {
		r.nextOfferAt[owner] = now.Add(drawDelay(blindOfferInterval))
	}
	return isDue || slices.ContainsFunc(slots, func(slot slotKey) bool { return current.view.Advice.IsSlotComplete(slot.partition, slot.shard) })
}

// releaseToOwner deletes the pairs of slots that owner confirms.
func (r *Reconciler) releaseToOwner(ctx context.Context, current *roles, owner committee.NodeID, slots []slotKey) error {
	if err := r.pacer.releases.Wait(ctx); err != nil {
		return err
	}
	member, _ := current.view.Committee.GetMember(owner)
	slots, err := r.getSettledSlots(ctx, current.getEpoch(), member, slots)
	if err != nil || len(slots) == 0 {
		return err
	}
	confirmed, confirmedCount := make([][]confirmedPair, len(slots)), 0
	for index, slot := range slots {
		if confirmedCount >= maxReleaseCount {
			slots = slots[:index]
			break
		}
		if confirmed[index], err = r.listHeldPairs(slot); err == nil {
			confirmed[index], err = r.selectConfirmedPairs(ctx, current, slot, confirmed[index])
		}
		// What was confirmed before an epoch change can be confirmed again after the grace period.
		if err != nil && confirmedCount == 0 {
			return err
		} else if err != nil {
			slots = slots[:index]
			break
		}
		confirmedCount += len(confirmed[index])
	}
	if !wait.Sleep(ctx, releaseGrace) {
		return ctx.Err()
	}
	for index, slot := range slots {
		if err := r.releasePairs(ctx, current.getEpoch(), slot, confirmed[index]); err != nil {
			return err
		}
	}
	r.mutex.Lock()
	for _, slot := range slots {
		state := &r.partitions[slot.partition]
		if state.releasedEpoch < current.getEpoch() {
			state.releasedEpoch, state.released = current.getEpoch(), committee.ShardSet{}
		}
		if state.releasedEpoch == current.getEpoch() {
			state.released = state.released.With(slot.shard)
		}
	}
	r.mutex.Unlock()
	for _, slot := range slots {
		r.dropIndex(slot.partition)
	}
	r.config.Agent.ReportNow()
	return nil
}

// releasePairs deletes pairs of slot that were confirmed in epoch. A confirmation is void in a later
// epoch, so it is then requested again. The grace period is not repeated, or epochs shorter than it
// would prevent every release.
func (r *Reconciler) releasePairs(ctx context.Context, epoch uint64, slot slotKey, confirmed []confirmedPair) (err error) {
	for page := range slices.Chunk(confirmed, wire.MaxPageRecords) {
		current := r.getRoles()
		if current.getEpoch() != epoch && !r.IsDraining(slot.partition, slot.shard) {
			return nil
		} else if current.getEpoch() != epoch {
			if page, err = r.selectConfirmedPairs(ctx, current, slot, page); err != nil {
				return err
			}
		}
		for _, candidate := range page {
			r.releasePair(current.getEpoch(), candidate)
		}
	}
	return nil
}

// releasePair deletes a pair that was confirmed in epoch, unless the epoch, the record or the
// pair has changed since (invariant I7).
func (r *Reconciler) releasePair(epoch uint64, candidate confirmedPair) {
	id, shard := candidate.item.ID, candidate.pair.Shard
	partition := r.params.GetPartition(id)
	guard := &r.partitions[partition].guard
	guard.Lock()
	defer guard.Unlock()
	current := r.getRoles()
	if current.getEpoch() != epoch || current.partitions[partition].getDesired().Has(shard) {
		return
	}
	entry, err := r.config.Store.GetEntry(id)
	pair, isHeld := entry.GetPair(shard)
	if err != nil || !isHeld || !pair.UpdatedAt.Equal(candidate.pair.UpdatedAt) {
		return
	}
	if before := candidate.item.Record; entry.Record == nil || before != nil && *before == *entry.Record {
		r.deletePair(id, shard, "released")
	}
}

// dropIndex deletes the index of partition if the node has no role and no pair left in it.
func (r *Reconciler) dropIndex(partition int) {
	state := &r.partitions[partition]
	state.guard.Lock()
	defer state.guard.Unlock()
	current := r.getRoles()
	r.mutex.Lock()
	isNeeded := !current.partitions[partition].getDesired().IsEmpty() || !r.getUnreleasedShards(current, partition).IsEmpty()
	r.mutex.Unlock()
	if isNeeded || !r.hasIndex(partition) {
		return
	}
	state.syncedAt.Store(nil)
	if err := r.config.Store.DropIndex(partition); err != nil {
		r.logStoreFailure("cannot drop the index", "partition", partition, "error", err)
	}
	// A round that was open during the drop may have compared digests with the old index.
	r.mutex.Lock()
	state.round = nil
	r.mutex.Unlock()
	r.syncSignal.notify()
	r.config.Agent.ReportNow()
}
