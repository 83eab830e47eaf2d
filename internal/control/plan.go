package control

import (
	"fmt"
	"maps"
	"runtime/debug"
	"slices"
	"strings"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control/health"
	"github.com/vanterra/gimbal/internal/control/planner"
	"github.com/vanterra/gimbal/internal/control/rotation"
)

func (g Genesis) planFirstEpoch(epoch uint64) (*planner.PlanResult, error) {
	return planner.Plan(planner.PlanInput{
		Epoch: epoch, Params: g.Params, Members: g.Members, Request: planner.Request{Activate: g.getServingNodes()},
	})
}

// epochPlan is a planned successor of a committee, with the observation that it rests on.
type epochPlan struct {
	rotation.Result
	cluster rotation.Cluster
}

// epochPlanner plans successors of a committee from the current sessions. The mutex guards its fields.
type epochPlanner struct {
	*clusterView

	// planError is why the latest plan failed, and keptNodes are those for whose slots it found no room.
	planError error
	keptNodes []committee.NodeID
	// stuckNodes is the latest result of Monitor.GetStuckNodes. It is immutable.
	stuckNodes map[committee.NodeID]bool
}

// planEpoch plans the successor of s's committee for the pending changes, and for request unless that is nil.
// s must have a committee.
func (p *epochPlanner) planEpoch(s *snapshot, request *pendingRotation) (plan epochPlan, err error) {
	// The request is stored, so a bug that it triggers in the planner would crash each leader in turn.
	defer func() {
		if cause := recover(); cause != nil {
			p.config.Logger.Error("the planner panicked", "cause", cause, "stack", string(debug.Stack()))
			err = fmt.Errorf("the planner panicked: %v", cause)
		}
	}()
	observed := p.observeNodes(s)
	blockedRemovals := observed.findBlockedRemovals()
	input := planner.PlanInput{
		Previous: s.committee, Epoch: max(s.reservedEpoch, s.getEpoch()+1), Vacancy: s.Vacancy,
		IsAccepted: observed.isAccepted, IsReleased: observed.isReleased,
		// The planner copies an omitted member from the previous committee, which would undo a pending edit.
		Members: slices.DeleteFunc(s.getMembers(), func(member committee.Member) bool {
			return observed.isRemovalDue(member.ID, blockedRemovals)
		}),
	}
	if request.isScheduled() && s.hasDeferredRotation() && !s.IsRemainderStalled {
		// The schedule yields to the rest of a split rotation, unless that has made no progress for a whole interval.
		request = nil
	}
	switch {
	case request != nil:
		input.Request, input.Announced = request.getRequest(), request.Announced
	case s.hasDeferredRotation():
		input.Request, input.IsReplacementDeferred = *s.Remainder, s.hasDeferredReplacement()
	case s.Rotation != nil:
		input.Announced = s.Rotation.Announced
	}
	input.Request = s.addNodeLists(input.Request)
	slowNodes := p.findSlowNodes()
	p.mutex.Lock()
	options := rotation.Options{
		SlowNodes:   slowNodes,
		IsScheduled: request.isScheduled(),
		StuckNodes:  p.stuckNodes,
		IgnoresRoom: s.Changes.IgnoresRoom,
	}
	p.mutex.Unlock()
	plan.cluster = p.describeCluster(observed)
	if plan.Result, err = plan.cluster.Plan(input, options); err != nil {
		return plan, err
	}
	// The planner gives an omitted member the weight 0, but its removal may still be cancelled.
	for index, planned := range plan.Draft.Members {
		if member, isMember := s.findMember(planned.ID); isMember {
			plan.Draft.Members[index].Weight = member.Weight
		}
	}
	return plan, nil
}

func (s *state) hasDeferredRotation() bool {
	return s.Remainder != nil && s.Remainder.Mode != planner.ModeRebalance
}

func (s *state) hasDeferredReplacement() bool {
	return s.Remainder != nil && s.Remainder.Mode == planner.ModeReplace
}

// addNodeLists returns request with the nodes that start or stop serving for other reasons:
// a pending change, the operator's drain, or the remainder of an earlier request.
func (s *snapshot) addNodeLists(request planner.Request) planner.Request {
	var remainder planner.Request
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
	request.Drain, request.Activate = selectMembers(nil, drained), selectMembers(drained, s.Changes.Activate)
	// The remainder of a format 1 controller has only Drain and Activate.
	request.Leave = selectMembers(s.Changes.Activate, remainder.Leave, remainder.Drain)
	request.Join = selectMembers(drained, remainder.Join, remainder.Activate)
	return request
}

// planUnchangedEpoch returns the committee of s with only the members, voters and sources brought up to date.
func (p *epochPlanner) planUnchangedEpoch(s *snapshot) epochPlan {
	observed, draft := p.observeNodes(s), s.committee.GetDraft()
	isNamed, blockedRemovals := map[committee.NodeID]bool{}, observed.findBlockedRemovals()
	for partition, slots := range draft.Slots {
		for shard, slot := range slots {
			if observed.isAccepted(slot.Owner, partition) {
				slots[shard].Voter = slot.Owner
			}
			slots[shard].Sources = slices.DeleteFunc(slices.Clone(slot.Sources), func(source committee.NodeID) bool {
				return observed.isReleased(source, partition, shard)
			})
			for _, holder := range slots[shard].GetHolders() {
				isNamed[holder] = true
			}
		}
	}
	draft.Members = slices.DeleteFunc(s.getMembers(), func(member committee.Member) bool {
		return !isNamed[member.ID] && observed.isRemovalDue(member.ID, blockedRemovals)
	})
	result := &planner.PlanResult{Draft: draft, Vacancy: s.Vacancy, Remainder: s.Remainder}
	return epochPlan{Result: rotation.Result{PlanResult: result}, cluster: p.describeCluster(observed)}
}

// planRequestedRotation lets requested take over the announcement of an equal rotation, whose copies it can use.
func (p *epochPlanner) planRequestedRotation(s *snapshot, requested *pendingRotation) (epochPlan, error) {
	if pending := s.Rotation; pending != nil && pending.Mode == requested.Mode &&
		pending.Fraction == requested.Fraction {
		requested.Announced = pending.Announced
	}
	plan, err := p.planEpoch(s, requested)
	if err != nil {
		return plan, newInvalidError("%v", err)
	}
	return plan, nil
}

// recordPlan keeps for the status what the latest plan could not do.
func (p *epochPlanner) recordPlan(plan epochPlan, err error) {
	var kept []committee.NodeID
	if err != nil {
		p.config.Logger.Error("cannot plan the next epoch", "error", err)
	} else {
		kept = plan.KeptNodes
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.planError, p.keptNodes = err, kept
}

func (p *epochPlanner) getPlanWarnings(status RotationStatus, observed observation) (warnings []string) {
	if last := status.LastRotation; status.wasLastRotationLimited() {
		warnings = append(warnings, fmt.Sprintf("the rotation of epoch %d moved %d slots instead of %d: %s",
			last.Epoch, last.MovedSlotCount, last.RequestedSlotCount, strings.Join(last.Reasons, "; ")))
	}
	if observed.Vacancy.NodeCount > 0 && observed.Remainder == nil {
		warnings = append(warnings, fmt.Sprintf(
			"failed nodes without a replacement: %d; the next eligible standby nodes take over",
			observed.Vacancy.NodeCount,
		))
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	kept := slices.DeleteFunc(slices.Clone(p.keptNodes), func(node committee.NodeID) bool {
		_, isDrained := observed.DrainedNodes[node]
		return !isDrained && !p.stuckNodes[node]
	})
	if len(kept) > 0 {
		warnings = append(warnings, health.FormatNames("node", kept)+": keeping slots for which no other disk has room")
	}
	if p.planError != nil {
		warnings = append(warnings, "slots cannot move: "+p.planError.Error())
	}
	return warnings
}
