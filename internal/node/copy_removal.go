package node

import (
	"context"
	"time"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
)

const (
	// copySweepPeriod is the time in which every partition's copies are checked once.
	copySweepPeriod = 10 * time.Minute
	// maxCopyRemovalCount bounds the copies that wait for removal. Beyond it, all copies are checked.
	maxCopyRemovalCount = 1024
)

// removeCopyIfEnded follows the write of a copy, which the blob's deletion or the slot's move may have overtaken.
func (s *service) removeCopyIfEnded(id blob.ID) {
	entry, err := s.store.GetEntry(id)
	if err != nil || !s.ownsCopy(id) || entry.Record != nil && !entry.Record.IsLive(s.config.Now()) {
		s.copies.RemoveCopy(id)
	}
}

// scheduleCopyRemoval does not block.
func (s *service) scheduleCopyRemoval(id blob.ID) {
	if s.ownsCopy(id) {
		select {
		case s.copyRemovals <- id:
		default:
			wait.SendSignal(s.copyRemovalOverflow)
		}
	}
}

// runCopySweep removes the copies of deleted, expired and moved blobs until ctx ends.
func (s *service) runCopySweep(ctx context.Context) {
	isKept := func(id blob.ID) bool {
		entry, err := s.store.GetEntry(id)
		return ctx.Err() != nil || s.ownsCopy(id) && err == nil && entry.Record != nil && entry.Record.IsLive(s.config.Now())
	}
	sweepAll := func() {
		for partition := range s.params.PartitionCount {
			s.copies.RemoveCopies(partition, isKept)
		}
	}
	// A short step also notices a filling disk in time.
	const stepCount = 64
	ticker := time.NewTicker(copySweepPeriod / stepCount)
	defer ticker.Stop()
	changed, roles := s.config.Agent.GetChangeSignal(), s.reconciler.GetRoles()
	// The previous process may have ended before a removal, or missed an epoch.
	sweepAll()
	for step, isEvicted := 0, false; ; {
		select {
		case <-ctx.Done():
			return
		case id := <-s.copyRemovals:
			s.copies.RemoveCopy(id)
		case <-s.copyRemovalOverflow:
			sweepAll()
		case <-changed:
			// A former owner may never receive the tombstone, so its copies go with the slot.
			previous := roles
			changed, roles = s.config.Agent.GetChangeSignal(), s.reconciler.GetRoles()
			for partition := range roles.Partitions {
				// In skipped epochs, the node may have gained and lost any slot.
				if roles.GetEpoch() > previous.GetEpoch()+1 ||
					!previous.Partitions[partition].Owned.Subtract(roles.Partitions[partition].Owned).IsEmpty() {
					s.copies.RemoveCopies(partition, s.ownsCopy)
				}
			}
		case <-ticker.C:
			wasEvicted := isEvicted
			step, isEvicted = (step+1)%stepCount, !s.hasFreeSpace(copyEvictionDivisor)
			for partition := range s.params.PartitionCount {
				if isEvicted && !wasEvicted {
					s.copies.RemoveCopies(partition, func(blob.ID) bool { return false })
				} else if partition%stepCount == step {
					s.copies.RemoveCopies(partition, isKept)
				}
			}
		}
	}
}
