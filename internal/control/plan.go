package control

import (
	"fmt"
	"maps"
	"runtime/debug"
	"slices"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control/planner"
	"github.com/vanterra/gimbal/internal/control/rotation"
)

func (g Genesis) planFirstEpoch(epoch uint64) (*planner.PlanResult, error) {
	return planner.Plan(planner.PlanInput{
		Epoch: epoch, Params: g.Params, Members: g.Members, Request: planner.Request{Activate: g.getServingNodes()},
	})
}

// describeCluster returns observed as the input of package rotation.
func (t *term) describeCluster(observed observation) rotation.Cluster {
	cluster := rotation.Cluster{
		Input:   t.buildHealthInput(observed),
		Details: make(map[committee.NodeID]rotation.NodeDetails, len(observed.nodes)),
	}
	now, isNeeded := t.config.Now(), observed.findFormerHolders()
	for id, node := range observed.nodes {
		_, isDrained := observed.DrainedNodes[id]
		cluster.Details[id] = rotation.NodeDetails{
			Reachability:         observed.verdicts[id],
			IsNeeded:             isNeeded[id],
			IsDrained:            isDrained,
			IsInMaintenance:      observed.isInMaintenance(id, now),
			IsAddressUnconfirmed: observed.isAddressUnconfirmed(id, now),
			StoredBytes:          node.report.StoredBytes,
			LiveBytes:            node.report.LiveBytes,
			FreeBytes:            node.report.FreeBytes,
		}
	}
	return cluster
}

// epochPlan is a planned successor of a committee, with the observation that it rests on.
type epochPlan struct {
	rotation.Result
	cluster rotation.Cluster
}

// planEpoch plans the successor of s's committee for the pending changes, and for request unless that is nil.
// s must have a committee.
func (t *term) planEpoch(s *snapshot, request *pendingRotation) (plan epochPlan, err error) {
	// The request is stored, so a bug that it triggers in the planner would crash each leader in turn.
	defer func() {
		if cause := recover(); cause != nil {
			t.config.Logger.Error("the planner panicked", "cause", cause, "stack", string(debug.Stack()))
			err = fmt.Errorf("the planner panicked: %v", cause)
		}
	}()
	observed := t.observeNodes(s)
	blockedRemovals := observed.findBlockedRemovals()
	input := planner.PlanInput{
		Previous: s.committee, Epoch: max(s.reservedEpoch, s.getEpoch()+1), Vacancy: s.Vacancy,
		IsAccepted: observed.isAccepted, IsReleased: observed.isReleased,
		// The planner copies an omitted member from the previous committee, which would undo a pending edit.
		Members: slices.DeleteFunc(t.getMembers(s), func(member committee.Member) bool {
			return s.isRemovalDue(member.ID, blockedRemovals)
		}),
	}
	if request.isScheduled() && s.hasDeferredReplacement() {
		// The schedule yields to the operator's rotation.
		request = nil
	}
	switch {
	case request != nil:
		input.Request, input.Announced = request.getRequest(), request.Announced
	case s.Remainder != nil && s.Remainder.Mode != planner.ModeRebalance:
		input.Request = *s.Remainder
	case s.Rotation != nil:
		input.Announced = s.Rotation.Announced
	}
	input.Request = s.addNodeLists(input.Request)
	t.mutex.Lock()
	options := rotation.Options{
		IsScheduled: request.isScheduled(),
		StuckNodes:  t.stuckNodes,
		IgnoresRoom: s.Changes.IgnoresRoom,
	}
	t.mutex.Unlock()
	plan.cluster = t.describeCluster(observed)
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
func (t *term) planUnchangedEpoch(s *snapshot) epochPlan {
	observed, draft := t.observeNodes(s), s.committee.GetDraft()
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
	draft.Members = slices.DeleteFunc(t.getMembers(s), func(member committee.Member) bool {
		return !isNamed[member.ID] && s.isRemovalDue(member.ID, blockedRemovals)
	})
	result := &planner.PlanResult{Draft: draft, Vacancy: s.Vacancy, Remainder: s.Remainder}
	return epochPlan{Result: rotation.Result{PlanResult: result}, cluster: t.describeCluster(observed)}
}
