package control

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/committee"
)

// defaultHandoverDuration sets an epoch's deadline when rotations are not scheduled.
const defaultHandoverDuration = time.Hour

// advanceEpoch starts an epoch in two steps, with a quorum of witnesses between them: it
// reserves the number, then plans and signs the committee.
func (t *term) advanceEpoch() error {
	t.mutex.Lock()
	current, isWitnessed := t.current, t.current == t.witnessed
	isDue := current.committee == nil || current.Changes.IsDue || t.isRotationDueLocked(current)
	t.mutex.Unlock()
	switch {
	case !isWitnessed:
		return nil
	case current.hasReservation():
		return t.startEpoch(current.reservedEpoch)
	case isDue:
		return t.commitState(func(next *snapshot) error {
			if next.isRecovered && !next.hasReservation() {
				next.reserveEpoch()
			}
			return nil
		})
	}
	return t.scheduleRotation(current)
}

// startEpoch signs the committee of the witnessed reservation epoch. It signs inside a commit,
// whose failure ends the term, and the next leader skips the number. So no number is signed twice.
func (t *term) startEpoch(epoch uint64) error {
	return t.commitState(func(next *snapshot) error {
		if !next.isRecovered || next.reservedEpoch != epoch || !next.hasReservation() {
			return nil
		}
		t.mutex.Lock()
		isRotation := t.isRotationDueLocked(next)
		t.mutex.Unlock()
		var request committee.Request
		if isRotation {
			request = next.Rotation.getRequest()
		} else if next.Remainder != nil {
			request = *next.Remainder
		}
		plan, err := t.planEpoch(next, request)
		t.setPlanError(err)
		if err != nil && next.committee != nil {
			// The reservation blocks acceptances, so an epoch must start even if it moves nothing.
			plan, err = &committee.PlanResult{Draft: t.observeNodes(next).buildUnchangedDraft()}, nil
		}
		if err != nil {
			return err
		}
		signed, err := t.signDraft(next, plan.Draft)
		if err != nil {
			return fmt.Errorf("sign the committee of epoch %d: %w", epoch, err)
		}
		if next.committee != nil {
			next.PreviousWitnesses = t.getWitnesses(next)
			// A scheduled epoch starts at the deadline, give or take a tick.
			status := t.buildStatus()
			isScheduled := isRotation && len(next.Rotation.RequestIDs) == 0
			next.IsOverdue = status.IsOverdue || isScheduled && status.AwaitedSlotCount > 0
		}
		next.setCommittee(signed)
		t.endSessions(next.Changes.Revoke)
		next.Changes, next.Remainder = pendingChanges{}, getRemainder(plan)
		if isRotation {
			next.finishRotation()
		}
		next.forgetRemovedNodes()
		t.config.Logger.Info("starting an epoch", "epoch", epoch, "mode", plan.Mode, "moved_slot_count", plan.MovedSlotCount)
		return nil
	})
}

func (t *term) setPlanError(err error) {
	if err != nil {
		t.config.Logger.Error("cannot plan the next epoch", "error", err)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.planError = err
}

func (t *term) signDraft(s *snapshot, draft committee.Draft) (*committee.Committee, error) {
	draft.Epoch, draft.WriterKeys = s.reservedEpoch, t.getWriterKeys(s)
	draft.Revocations = s.getRevocations(draft)
	draft.StartTime = t.config.Now()
	draft.Deadline = draft.StartTime.Add(cmp.Or(t.config.EpochDuration, defaultHandoverDuration))
	return committee.Sign(draft, t.config.ClusterKey)
}

func (g Genesis) planFirstEpoch(epoch uint64) (*committee.PlanResult, error) {
	return committee.Plan(committee.PlanInput{
		Epoch: epoch, Params: g.Params, Members: g.Members, Request: committee.Request{Activate: g.getServingNodes()},
	})
}

// planEpoch plans the successor of s's committee for request and the pending changes.
func (t *term) planEpoch(s *snapshot, request committee.Request) (*committee.PlanResult, error) {
	epoch := max(s.reservedEpoch, s.getEpoch()+1)
	if s.committee == nil {
		return t.config.Genesis.planFirstEpoch(epoch)
	}
	observed := t.observeNodes(s)
	input := committee.PlanInput{
		Previous: s.committee, Epoch: epoch, Members: t.getMembers(s), Request: s.addNodeLists(request),
		IsAccepted: observed.isAccepted, IsReleased: observed.isReleased, Unavailable: map[committee.NodeID]bool{},
	}
	for id, node := range observed.nodes {
		_, isQuarantined := s.QuarantinedNodes[id]
		_, isDrained := s.DrainedNodes[id]
		if node.isDown || isQuarantined || isDrained {
			input.Unavailable[id] = true
		}
	}
	// The planner copies an omitted member from the previous committee, which would undo a pending edit.
	input.Members = slices.DeleteFunc(input.Members, func(member committee.Member) bool {
		return s.DrainedNodes[member.ID] && !s.Changes.Members[member.ID].Lost
	})
	return committee.Plan(input)
}

// addNodeLists returns request with the nodes that start or stop serving for other reasons:
// a pending change, the operator's drain, or the remainder of an earlier request.
func (s *snapshot) addNodeLists(request committee.Request) committee.Request {
	var remainder committee.Request
	if s.Remainder != nil {
		remainder = *s.Remainder
	}
	selectMembers := func(excluded []committee.NodeID, lists ...[]committee.NodeID) []committee.NodeID {
		nodes := slices.DeleteFunc(slices.Concat(lists...), func(node committee.NodeID) bool {
			_, isMember := s.findMember(node)
			return !isMember || slices.Contains(excluded, node)
		})
		slices.Sort(nodes)
		return slices.Compact(nodes)
	}
	drained := slices.Collect(maps.Keys(s.DrainedNodes))
	request.Evict = selectMembers(s.Changes.Activate, s.Changes.Evict)
	request.Drain = selectMembers(nil, drained, selectMembers(s.Changes.Activate, remainder.Drain))
	request.Activate = selectMembers(drained, remainder.Activate, s.Changes.Activate)
	return request
}

// getRemainder returns the remainder of plan, or nil if waiting for releases cannot help it.
func getRemainder(plan *committee.PlanResult) *committee.Request {
	isMoving := func(slot committee.Slot) bool { return len(slot.GetHolders()) > 1 }
	if slices.ContainsFunc(plan.Draft.Slots, func(slots []committee.Slot) bool { return slices.ContainsFunc(slots, isMoving) }) {
		return plan.Remainder
	}
	return nil
}

// buildUnchangedDraft returns the committee's content with only the voters brought up to date.
func (o observation) buildUnchangedDraft() committee.Draft {
	draft := o.committee.GetDraft()
	for partition, slots := range draft.Slots {
		for shard, slot := range slots {
			if o.isAccepted(slot.Owner, partition) {
				slots[shard].Voter = slot.Owner
			}
		}
	}
	return draft
}
