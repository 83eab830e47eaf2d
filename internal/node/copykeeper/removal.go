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

// getKeptSize returns the disk space of the copy of blob id, or 0 if the copy must go.
func (k *Keeper) getKeptSize(id blob.ID) int64 {
	if !k.holdsCopySlot(id) {
		return 0
	}
	entry, err := k.node.Store.GetEntry(id)
	if err != nil || entry.Record == nil || !entry.Record.IsLive(k.node.Now()) {
		return 0
	}
	return getFileSize(entry.Record.Size)
}

// sweepPartition removes the copies that must go, or all with isEviction, and counts the space of the others.
func (k *Keeper) sweepPartition(ctx context.Context, partition int, isEviction bool) {
	excessBytes := k.copyBytes[partition].Load()
	k.copies.RemoveCopies(partition, func(id blob.ID) (isKept bool) {
		if isEviction || wait.IsClosed(ctx.Done()) {
			return !isEviction
		}
		size := k.getKeptSize(id)
		excessBytes -= size
		return size > 0
	})
	k.copyBytes[partition].Add(-excessBytes)
}

// runRemovals removes the copies of deleted, expired and moved blobs until ctx ends.
func (k *Keeper) runRemovals(ctx context.Context) {
	sweepAll := func() {
		for partition := range k.node.Params.PartitionCount {
			k.sweepPartition(ctx, partition, false)
		}
	}
	// A short step also notices a filling disk in time.
	const stepCount = 64
	ticker := time.NewTicker(sweepPeriod / stepCount)
	defer ticker.Stop()
	changed, roles := k.node.Agent.GetChangeSignal(), k.node.GetRoles()
	// The previous process may have ended before a removal, or missed an epoch.
	sweepAll()
	for step := 0; ; {
		select {
		case <-ctx.Done():
			return
		case id := <-k.removals:
			if k.getKeptSize(id) == 0 {
				k.copies.RemoveCopy(id)
			}
		case <-k.removalOverflow:
			sweepAll()
		case <-changed:
			// A former owner may never receive the tombstone, so its copies go with the slot.
			previous := roles
			changed, roles = k.node.Agent.GetChangeSignal(), k.node.GetRoles()
			for partition := range roles.Partitions {
				// In skipped epochs, the node may have gained and lost any slot.
				if roles.GetEpoch() > previous.GetEpoch()+1 ||
					!getHeldShards(previous, partition).Subtract(getHeldShards(roles, partition)).IsEmpty() {
					k.sweepPartition(ctx, partition, false)
				}
			}
		case <-ticker.C:
			step = (step + 1) % stepCount
			isEviction := !k.hasRoom(evictionLimits, k.node.Store.GetUsage())
			for partition := range k.node.Params.PartitionCount {
				if isEviction && k.copyBytes[partition].Load() > 0 || partition%stepCount == step {
					k.sweepPartition(ctx, partition, isEviction)
				}
			}
		}
	}
}
