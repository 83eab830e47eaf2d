package control

import (
	"fmt"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control/planner"
	"github.com/vanterra/gimbal/internal/control/rotation"
)

// advanceEpoch starts an epoch in two steps, with a quorum of witnesses between them: it
// reserves the number, then plans and signs the committee.
func (t *term) advanceEpoch() error {
	t.mutex.Lock()
	current, isReplicated := t.current, t.isReplicatedLocked()
	isRotationDue, areNodesObserved := t.isRotationDueLocked(current), t.areNodesObservedLocked()
	t.mutex.Unlock()
	switch {
	case !isReplicated || current.committee != nil && !areNodesObserved:
		return nil
	case current.hasReservation():
		return t.startEpoch(current.reservedEpoch)
	case current.committee == nil || current.Changes.IsDue || isRotationDue && t.areStandbyNodesProbed(current) ||
		t.isRenewalDue(current):
		return t.commitState(func(next *snapshot) error {
			if next.isRecovered && !next.hasReservation() {
				next.reserveEpoch()
			}
			return nil
		})
	}
	return t.advanceSchedule(current)
}

// isRenewalDue reports whether the next epoch is due only to advance the start time of s's committee.
func (t *term) isRenewalDue(s *snapshot) bool {
	return (s.Schedule.IsPaused || t.config.EpochDuration == 0) && s.Rotation == nil && !s.Changes.IsDue &&
		rotation.IsRenewalDue(s.committee, t.config.Now())
}

// areNodesObservedLocked reports whether the nodes have had the time to find this leader. Until one has, it is not
// eligible, so a plan would drop the moves to it.
func (t *term) areNodesObservedLocked() bool {
	isAwaited := func(member committee.Member) bool { return t.getNodeSessionLocked(member.ID) == nil }
	return time.Since(t.startedAt) > recoveryGracePeriod/2 || !slices.ContainsFunc(t.getMembers(t.current), isAwaited)
}

// startEpoch signs the committee of the witnessed reservation epoch. It signs inside a commit,
// whose failure ends the term, and the next leader skips the number. So no number is signed twice.
func (t *term) startEpoch(epoch uint64) error {
	return t.commitState(func(next *snapshot) error {
		if !next.isRecovered || next.reservedEpoch != epoch || !next.hasReservation() {
			return nil
		}
		plan, err := t.prepareEpoch(next, t.config.Now())
		if err != nil {
			return err
		}
		signed, err := t.signDraft(next, plan.Draft)
		if err != nil {
			return fmt.Errorf("sign the committee of epoch %d: %w", epoch, err)
		}
		if next.committee != nil {
			next.PreviousWitnesses = t.getWitnesses(next)
			t.recordEpochStart(next, signed)
			next.History.updateConfirmations(t.observeNodes(next))
		}
		next.setCommittee(signed)
		t.probeRound.requestedAt = time.Time{}
		t.endSessions(next.Changes.Revoke)
		next.Changes, next.Remainder, next.Vacancy = next.Changes.getDeferred(), getRemainder(plan), plan.Vacancy
		next.forgetRemovedNodes()
		t.config.Logger.Info("starting an epoch", "epoch", epoch, "mode", plan.Mode, "moved_slot_count", len(plan.Moves))
		return nil
	})
}

// prepareEpoch plans the reserved epoch with its times, and records in next the rotation that it performs.
func (t *term) prepareEpoch(next *snapshot, now time.Time) (*planner.PlanResult, error) {
	interval := t.config.EpochDuration
	if next.committee == nil {
		plan, err := t.config.Genesis.planFirstEpoch(next.reservedEpoch)
		if err == nil {
			next.Schedule = next.Schedule.Update(now, now, interval)
			plan.Draft.StartTime, plan.Draft.Deadline = now, next.Schedule.GetDeadline(now, interval, rotation.Handover{})
		}
		return plan, err
	}
	var due *pendingRotation
	t.mutex.Lock()
	if t.isRotationDueLocked(next) {
		due = next.Rotation
	}
	t.mutex.Unlock()
	plan := t.planReservedEpoch(next, due)
	_, unfinishedCount := plan.cluster.CountUnfinishedSlots()
	handover := rotation.Handover{
		PreviousDeadline: rotation.GetCorrectedDeadline(next.committee, now), IsUnfinished: unfinishedCount > 0,
		IsScheduled: due.isScheduled(), HasNewMoves: len(plan.Moves) > 0,
	}
	hasPassedDeadline := now.After(handover.PreviousDeadline) ||
		due.isScheduled() && !due.StartTime.Before(handover.PreviousDeadline)
	next.IsOverdue = handover.IsUnfinished && (next.IsOverdue || hasPassedDeadline)
	if due != nil {
		next.Schedule = next.Schedule.RecordRotation(now, interval, due.isScheduled())
		next.finishRotation(plan)
	} else if len(plan.Reasons) > 0 && plan.DeferredFraction == 0 && next.hasDeferredReplacement() {
		// The nodes that the last rotation awaited could not take part after all.
		next.LastRotation = new(plan.Summarize())
	}
	next.forgetEndedMaintenance(now)
	plan.Draft.StartTime, plan.Draft.Deadline = now, next.Schedule.GetDeadline(now, interval, handover)
	return plan.PlanResult, nil
}

// planReservedEpoch cannot fail: the reservation blocks acceptances, so an epoch must start even if it moves nothing.
func (t *term) planReservedEpoch(next *snapshot, due *pendingRotation) epochPlan {
	if t.isRenewalDue(next) {
		return t.planUnchangedEpoch(next)
	}
	plan, err := t.planEpoch(next, due)
	hasMemberEdits := next.Changes.IsDeferred || len(next.Changes.Members) > 0
	next.Changes.IsDeferred = false
	if t.recordPlan(plan, err); err == nil {
		return plan
	}
	// The pending changes must not fail with the rotation.
	var fallback epochPlan
	if due != nil {
		fallback, err = t.planEpoch(next, nil)
		t.recordPlan(fallback, err)
	}
	if err != nil {
		fallback, next.Changes.IsDeferred = t.planUnchangedEpoch(next), hasMemberEdits
	}
	plan.PlanResult, plan.cluster = fallback.PlanResult, fallback.cluster
	return plan
}

// recordPlan keeps for the status what the latest plan could not do.
func (t *term) recordPlan(plan epochPlan, err error) {
	var kept []committee.NodeID
	if err != nil {
		t.config.Logger.Error("cannot plan the next epoch", "error", err)
	} else {
		kept = plan.KeptNodes
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.planError, t.keptNodes = err, kept
}

func (t *term) signDraft(s *snapshot, draft committee.Draft) (*committee.Committee, error) {
	draft.Epoch, draft.WriterKeys = s.reservedEpoch, t.getWriterKeys(s)
	draft.Revocations = s.getRevocations(draft)
	nextFormats := t.getNextFormats(s)
	draft.Format, draft.ConfirmedFormat = nextFormats.Active, nextFormats.Confirmed
	draft.PolicyVersion = s.policy.Version
	return committee.Sign(draft, t.config.ClusterKey)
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
