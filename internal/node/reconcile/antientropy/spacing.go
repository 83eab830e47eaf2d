package antientropy

import (
	"context"
	"time"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/node/reconcile/assignment"
)

// All new owners start to sync at once, and on shared cores that burst delays reads. So they pause for a multiple of the
// core delay per poll, which usually needs a handshake, and per record. journal/design/epoch-start.md has the measurements.
const (
	pollSpacingRatio, maxPollSpacing     = 300, 50 * time.Millisecond
	recordSpacingRatio, maxRecordSpacing = 4, time.Millisecond
)

// getSpacingDelay returns the core delay during the first current.SyncDuration of a new owner's round, and otherwise 0. It is
// also 0 if a read waits for the node's vote. The caller holds s.mutex.
func (s *Syncer) getSpacingDelay(current *assignment.Roles) time.Duration {
	if s.expeditedEpoch.Load() == current.GetEpoch() {
		return 0
	}
	for partition := range s.partitions {
		round, own := s.partitions[partition].round, &current.Partitions[partition]
		if round != nil && time.Since(round.startedAt) < current.SyncDuration &&
			(own.NeedsAcceptance() || !own.Announced.IsEmpty() && s.GetSyncTime(partition) == nil) {
			return s.GetCoreDelay()
		}
	}
	return 0
}

// getPollSpacing returns the mean time between two polls. The caller holds s.mutex.
func (s *Syncer) getPollSpacing(current *assignment.Roles) time.Duration {
	return min(pollSpacingRatio*s.getSpacingDelay(current), maxPollSpacing,
		current.SyncDuration/time.Duration(len(current.View.Committee.Members)))
}

// waitBeforeMerge pauses one pull for recordCount records. The error is that of ctx.
func (s *Syncer) waitBeforeMerge(ctx context.Context, recordCount int) error {
	current := s.GetRoles()
	s.mutex.Lock()
	spacing := min(recordSpacingRatio*s.getSpacingDelay(current), maxRecordSpacing)
	s.mutex.Unlock()
	if spacing > 0 && !wait.Sleep(ctx, time.Duration(recordCount)*spacing) {
		return ctx.Err()
	}
	return nil
}
