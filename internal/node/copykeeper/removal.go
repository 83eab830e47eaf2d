package copykeeper

import (
	"context"
	"time"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
)

const (
	// sweepPeriod is the time in which every partition's copies are checked once.
	sweepPeriod = 10 * time.Minute
	// maxRemovalCount bounds the copies that wait for removal. Beyond it, all copies are checked.
	maxRemovalCount = 1024
)

// removeCopyIfEnded keeps the copy of a blob without any record, which the sweep removes unless one arrives.
func (k *Keeper) removeCopyIfEnded(id blob.ID) {
	entry, err := k.node.Store.GetEntry(id)
	if err != nil || !k.holdsCopySlot(id) || entry.Record != nil && !entry.Record.IsReservation && !entry.Record.IsLive(k.node.Now()) {
		k.copies.RemoveCopy(id)
	}
}

// scheduleRemoval does not block.
func (k *Keeper) scheduleRemoval(id blob.ID) {
	select {
	case k.removals <- id:
	default:
		wait.SendSignal(k.removalOverflow)
	}
}

// runRemovals removes the copies of deleted, expired and moved blobs until ctx ends.
func (k *Keeper) runRemovals(ctx context.Context) {
	isKept := func(id blob.ID) bool {
		entry, err := k.node.Store.GetEntry(id)
		slot := k.getSlot(id)
		own := &k.node.GetRoles().Partitions[slot.Partition]
		isHeld := own.Owned.Union(own.SourceShards.Intersect(entry.GetShards())).Has(slot.Shard)
		return ctx.Err() != nil || isHeld && err == nil && entry.Record != nil && entry.Record.IsLive(k.node.Now())
	}
	sweepAll := func() {
		for partition := range k.node.Params.PartitionCount {
			k.copies.RemoveCopies(partition, isKept)
		}
	}
	// A short step also notices a filling disk in time.
	const stepCount = 64
	ticker := time.NewTicker(sweepPeriod / stepCount)
	defer ticker.Stop()
	changed, roles := k.node.Agent.GetChangeSignal(), k.node.GetRoles()
	// The previous process may have ended before a removal, or missed an epoch.
	sweepAll()
	for step, isEvicted := 0, false; ; {
		select {
		case <-ctx.Done():
			return
		case id := <-k.removals:
			if !isKept(id) {
				k.copies.RemoveCopy(id)
			}
		case <-k.removalOverflow:
			sweepAll()
		case <-changed:
			// A former source may never receive the tombstone, so its copies go with the slot.
			previous := roles
			changed, roles = k.node.Agent.GetChangeSignal(), k.node.GetRoles()
			for partition := range roles.Partitions {
				// In skipped epochs, the node may have gained and lost any slot.
				if roles.GetEpoch() > previous.GetEpoch()+1 ||
					!getHeldShards(previous, partition).Subtract(getHeldShards(roles, partition)).IsEmpty() {
					k.copies.RemoveCopies(partition, k.holdsCopySlot)
				}
			}
		case <-ticker.C:
			wasEvicted := isEvicted
			step, isEvicted = (step+1)%stepCount, !k.hasFreeSpace(evictionDivisor)
			for partition := range k.node.Params.PartitionCount {
				if isEvicted && !wasEvicted {
					k.copies.RemoveCopies(partition, func(blob.ID) bool { return false })
				} else if partition%stepCount == step {
					k.copies.RemoveCopies(partition, isKept)
				}
			}
		}
	}
}
