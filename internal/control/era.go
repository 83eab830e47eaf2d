package control

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
)

const (
	// DefaultTombstoneRetention is the least time for which the nodes keep the tombstone of a deleted reference.
	DefaultTombstoneRetention = 7 * 24 * time.Hour
	// MinTombstoneRetention exceeds the time for which a deleted blob may be served.
	MinTombstoneRetention = 2 * time.Minute

	eraCheckInterval = time.Second
	// maxUnsyncedEraCount keeps the floor at or below the markers that the latest wait for the holders has shown.
	maxUnsyncedEraCount = blob.RetainedEraCount - 2
)

// FloorStatus describes which tombstones the nodes drop.
type FloorStatus struct {
	// Era advances once per seventh of the retention. The tombstones of the eras before FloorEra are dropped.
	Era      blob.Era `json:"era"`
	FloorEra blob.Era `json:"floor_era"`
	// NextEraTime is when the next era is due. It is zero until format 3 is confirmed.
	NextEraTime time.Time `json:"next_era_time,omitzero"`
	// EraOverdueSeconds is the time since then, and EraAwaitedNodes the nodes that delay it since their indexes have not
	// synced in Era.
	EraOverdueSeconds float64            `json:"era_overdue_seconds"`
	EraAwaitedNodes   []committee.NodeID `json:"era_awaited_nodes,omitempty"`
}

// ValidateTombstoneRetention returns an error for a value of --tombstone-retention that is too short.
func ValidateTombstoneRetention(retention time.Duration) error {
	if retention < MinTombstoneRetention {
		return fmt.Errorf("--tombstone-retention is %s, expected at least %s", retention, MinTombstoneRetention)
	}
	return nil
}

// eraStarter advances the era. Only the term's goroutine uses it.
type eraStarter struct {
	*leaderState
	checkedAt time.Time
}

// advanceEra requests the next era once it is due, and every holder's indexes have synced in the present one. So only an old
// disk or a former member is ever behind the floor, and no write is certified in an earlier era than the previous one.
func (e *eraStarter) advanceEra() error {
	current := e.getSnapshot()
	if current.committee == nil || current.Changes.IsDue || time.Since(e.checkedAt) < eraCheckInterval {
		return nil
	}
	e.checkedAt = time.Now()
	isUntracked := current.committee.GetConfirmedFormat() >= committee.AccessFormat && current.committee.FirstTrackedEpoch == 0
	if isUntracked && time.Since(e.startedAt) > downTimeout {
		// A leader of d74b435e has signed the committee, so the nodes know of no loss or skip until the next one.
		return e.commitState(func(next *snapshot) error {
			next.Changes.IsDue = true
			return nil
		})
	}
	if status := e.describeFloor(current); status.EraOverdueSeconds == 0 || len(status.EraAwaitedNodes) > 0 {
		return nil
	}
	era := current.committee.Era + 1
	e.config.Logger.Info("advancing the era", "era", era, "floor_era", era.GetFloorEra())
	return e.commitState(func(next *snapshot) error {
		next.MinEra, next.UnsyncedEraCount, next.Changes.IsDue = max(next.MinEra, era), 0, true
		return nil
	})
}

func (v *clusterView) describeFloor(s *snapshot) FloorStatus {
	current := s.committee
	status := FloorStatus{Era: current.Era, FloorEra: current.Era.GetFloorEra()}
	if current.EraStartTime.IsZero() {
		return status
	}
	status.NextEraTime = s.getNextEraTime(v.config.TombstoneRetention)
	if status.EraOverdueSeconds = max(v.config.Now().Sub(status.NextEraTime).Seconds(), 0); status.EraOverdueSeconds > 0 {
		status.EraAwaitedNodes = v.listAwaitedHolders(current, func(s *session) bool { return s.report.SyncedEra >= current.Era })
	}
	return status
}

func (s *snapshot) getNextEraTime(retention time.Duration) time.Time {
	return s.committee.EraStartTime.Add(retention/blob.RetainedEraCount + min(s.EraExtension, retention))
}

// updateEraExtension precedes the change to the committee signed. An era that starts early ends no earlier than it would have,
// so a series of declarations does not shorten the time in which the lost disks can be imported.
func (s *snapshot) updateEraExtension(signed *committee.Committee, retention time.Duration) {
	if signed.Era > s.committee.Era {
		s.EraExtension = max(s.getNextEraTime(retention).Sub(signed.StartTime), 0)
	}
}

// getNextEraState returns the era of the committee that follows that of s, and that draft describes.
func (s *snapshot) getNextEraState(draft committee.Draft) (state committee.EraState) {
	if draft.ConfirmedFormat < committee.AccessFormat {
		return state
	} else if s.committee != nil {
		state = s.committee.EraState
	}
	era := s.MinEra
	if s.isEpochSkipDue() {
		era = max(era, state.Era+1)
		state.LossState = state.WithEpochSkip(committee.EpochSkip{Epoch: draft.Epoch, Era: state.Era + 1})
	} else if s.MinEpoch > state.GetSkipEpoch() {
		// An earlier format or a leader of d74b435e has left the skip unrecorded. Its era is unknown, so every era counts as reused.
		state.LossState = state.WithEpochSkip(committee.EpochSkip{Epoch: s.MinEpoch})
	}
	if s.isEpochSkipDue() || s.Changes.HasLoss {
		state.LossEpoch = draft.Epoch
		state.Losses = state.Losses.WithLoss(blob.Loss{Epoch: draft.Epoch, Era: max(era, state.Era)})
	}
	state.FirstTrackedEpoch = cmp.Or(state.FirstTrackedEpoch, draft.Epoch)
	return state.AdvanceEra(era, draft.Epoch, draft.StartTime)
}

// queueLoss makes the next epoch record a loss of indexes, and start an era. No quorum may show the ranks that those
// indexes had, so only a new base lets later writes outrank them. The era cannot wait for the holders, which may need the
// declaration to sync. areHoldersSynced means that it would not have had to.
func (s *snapshot) queueLoss(areHoldersSynced bool) {
	if s.Changes.HasLoss = true; areHoldersSynced {
		s.UnsyncedEraCount = 0
	}
	if s.committee != nil && s.MinEra <= s.committee.Era && s.UnsyncedEraCount < maxUnsyncedEraCount {
		s.MinEra = s.committee.Era + 1
		s.UnsyncedEraCount++
	}
}

// listAwaitedHolders returns the owners, voters and sources that are not declared lost and do not satisfy condition.
func (v *clusterView) listAwaitedHolders(current *committee.Committee, condition func(*session) bool) []committee.NodeID {
	holders := map[committee.NodeID]bool{}
	for slot := range current.ListDistinctSlots() {
		for _, node := range slot.GetHolders() {
			holders[node] = true
		}
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(holders)), func(node committee.NodeID) bool {
		s := v.getNodeSessionLocked(node)
		return s != nil && condition(s) || v.isLostLocked(node)
	})
}
