package control

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control/planner"
	"github.com/vanterra/gimbal/internal/control/rotation"
)

// epochStarter reserves and signs epochs. Only the term's goroutine uses it.
type epochStarter struct {
	*leaderState

	planner   *epochPlanner
	prober    *prober
	scheduler *rotationScheduler

	// examinedSequence is that of the latest replicated snapshot on which advanceEpoch has acted.
	examinedSequence atomic.Uint64
	// latestSetting is nil before the first commit of editSetting.
	latestSetting atomic.Pointer[settingCommit]
}

// advanceEpoch starts an epoch in two steps, with a quorum of checkpoint replicas between them: it
// reserves the number, then plans and signs the committee.
func (e *epochStarter) advanceEpoch() error {
	e.mutex.Lock()
	current, isReplicated := e.current, e.replication.isReplicatedLocked()
	isRotationDue, areNodesObserved := e.isRotationDueLocked(current), e.areNodesObservedLocked()
	e.mutex.Unlock()
	if isReplicated {
		defer e.examinedSequence.Store(current.sequence)
	}
	switch {
	case !isReplicated || current.committee != nil && !areNodesObserved:
		return nil
	case current.hasReservation():
		return e.startEpoch(current.reservedEpoch)
	case current.committee == nil || current.Changes.IsDue || isRotationDue && e.prober.areStandbyNodesProbed(current) ||
		e.isRenewalDue(current):
		return e.commitState(func(next *snapshot) error {
			if next.isRecovered && !next.hasReservation() {
				next.reserveEpoch()
			}
			return nil
		})
	}
	return e.scheduler.advanceSchedule(current)
}

// isRenewalDue reports whether the next epoch is due only to advance the start time of s's committee.
func (e *epochStarter) isRenewalDue(s *snapshot) bool {
	return (s.Schedule.IsPaused || e.config.EpochDuration == 0) && s.Rotation == nil && !s.Changes.IsDue &&
		rotation.IsRenewalDue(s.committee, e.config.Now())
}

// startEpoch signs the committee of the checkpointed reservation epoch. It signs inside a commit,
// whose failure ends the term, and the next leader skips the number. So no number is signed twice.
func (e *epochStarter) startEpoch(epoch uint64) error {
	return e.commitState(func(next *snapshot) error {
		if !next.isRecovered || next.reservedEpoch != epoch || !next.hasReservation() {
			return nil
		}
		var plan *planner.PlanResult
		err := e.runPlanner(next, func() (err error) {
			plan, err = e.prepareEpoch(next, e.config.Now())
			return err
		})
		if err != nil {
			return err
		}
		if next.isEpochSkipDue() {
			e.editor.outrankLostState(next)
		}
		signed, err := e.editor.signDraft(next, plan.Draft)
		if err != nil {
			return fmt.Errorf("sign the committee of epoch %d: %w", epoch, err)
		}
		if next.committee != nil {
			next.PreviousReplicas = next.getCheckpointReplicas()
			next.updateEraExtension(signed, e.config.TombstoneRetention)
			e.recordEpochStart(next, signed)
			next.History.updateConfirmations(e.observeNodes(next))
		}
		next.setCommittee(signed)
		next.signedEpoch = epoch
		e.prober.probeRound.requestedAt = time.Time{}
		e.endSessions(next.Changes.Revoke)
		next.Changes, next.Remainder, next.Vacancy = next.Changes.getDeferred(), getRemainder(plan), plan.Vacancy
		next.forgetRemovedNodes()
		e.config.Logger.Info("starting an epoch", "epoch", epoch, "mode", plan.Mode, "moved_slot_count", len(plan.Moves))
		return nil
	})
}

// prepareEpoch plans the reserved epoch with its times, and records in next the rotation that it performs.
func (e *epochStarter) prepareEpoch(next *snapshot, now time.Time) (*planner.PlanResult, error) {
	interval := e.config.EpochDuration
	if next.committee == nil {
		plan, err := e.config.Genesis.planFirstEpoch(next.reservedEpoch)
		if err == nil {
			next.Schedule = next.Schedule.Update(now, now, interval)
			plan.Draft.StartTime, plan.Draft.Deadline = now, next.Schedule.GetDeadline(now, interval, rotation.Handover{})
		}
		return plan, err
	}
	var due *pendingRotation
	e.mutex.Lock()
	if e.isRotationDueLocked(next) {
		due = next.Rotation
	}
	e.mutex.Unlock()
	plan := e.planReservedEpoch(next, due)
	_, unfinishedCount := plan.cluster.CountUnfinishedSlots()
	handover := rotation.Handover{
		PreviousDeadline: rotation.GetCorrectedDeadline(next.committee, now), IsUnfinished: unfinishedCount > 0,
		IsScheduled: due.isScheduled(), HasNewMoves: len(plan.Moves) > 0,
	}
	hasPassedDeadline := now.After(handover.PreviousDeadline) ||
		due.isScheduled() && !due.StartTime.Before(handover.PreviousDeadline)
	next.IsOverdue = handover.IsUnfinished && (next.IsOverdue || hasPassedDeadline)
	next.IsRemainderStalled = (due.isScheduled() || due == nil && next.IsRemainderStalled) && !handover.IsUnfinished && !handover.HasNewMoves
	if due != nil {
		next.Schedule = next.Schedule.RecordRotation(now, interval, due.isScheduled())
		next.finishRotation(plan)
	} else if next.hasDeferredReplacement() && plan.IsShort() {
		// The nodes that the last rotation awaited could not take part after all.
		next.LastRotation = new(plan.Summarize())
	}
	next.forgetEndedMaintenance(now)
	plan.Draft.StartTime, plan.Draft.Deadline = now, next.Schedule.GetDeadline(now, interval, handover)
	return plan.PlanResult, nil
}

// planReservedEpoch cannot fail: the reservation blocks acceptances, so an epoch must start even if it moves nothing.
func (e *epochStarter) planReservedEpoch(next *snapshot, due *pendingRotation) epochPlan {
	if e.isRenewalDue(next) {
		return e.planner.planUnchangedEpoch(next)
	}
	plan, err := e.planner.planEpoch(next, due)
	hasMemberEdits := next.Changes.IsDeferred || len(next.Changes.Members) > 0
	next.Changes.IsDeferred = false
	if e.planner.recordPlan(plan, err); err == nil {
		return plan
	}
	// The pending changes must not fail with the rotation.
	var fallback epochPlan
	if due != nil {
		fallback, err = e.planner.planEpoch(next, nil)
		e.planner.recordPlan(fallback, err)
	}
	if err != nil {
		fallback, next.Changes.IsDeferred = e.planner.planUnchangedEpoch(next), hasMemberEdits
	}
	plan.PlanResult, plan.cluster = fallback.PlanResult, fallback.cluster
	return plan
}

// getRemainder returns the remainder of plan, or nil if waiting for releases cannot help it.
func getRemainder(plan *planner.PlanResult) *planner.Request {
	isMoving := func(slot committee.Slot) bool { return len(slot.GetHolders()) > 1 }
	hasMovingSlot := func(slots []committee.Slot) bool { return slices.ContainsFunc(slots, isMoving) }
	if slices.ContainsFunc(plan.Draft.Slots, hasMovingSlot) {
		return plan.Remainder
	}
	return nil
}
