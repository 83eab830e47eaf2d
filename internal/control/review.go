package control

import (
	"maps"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control/rotation"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

const (
	reviewInterval = 500 * time.Millisecond
	// replanInterval separates the attempts to plan deferred changes.
	replanInterval = 5 * time.Second
)

// memberReviewer acts on what the members report, and saves what a successor could not observe again. Only the term's
// goroutine uses it.
type memberReviewer struct {
	*leaderState

	planner                                                  *epochPlanner
	monitor                                                  *rotation.Monitor
	reviewedAt, replannedAt, countersSavedAt, historySavedAt time.Time
	// isolatedAt is the latest time at which most checkpoint replicas were down, or the leader was stalled.
	isolatedAt time.Time
}

// reviewMembers makes the decisions that no operator asks for: quarantine, repair, and the
// early epoch that continues a split request or completes a removal.
func (r *memberReviewer) reviewMembers() error {
	current := r.getSnapshot()
	if current.committee == nil || current.Changes.IsDue || current.hasReservation() ||
		time.Since(r.reviewedAt) < reviewInterval {
		return nil
	}
	if r.reviewedAt.IsZero() {
		r.monitor.RestoreFailures(current.History.FailureDurations, time.Now(), 2*downTimeout)
	}
	r.reviewedAt = time.Now()
	r.pruneSessions()
	observed := r.observeNodes(current)
	faultyNodes := r.findFaultyNodes(current)
	evicted, isRepairDue := r.planRepair(observed)
	isEpochDue := isRepairDue || observed.isFollowUpDue() || r.canPlanDeferredChanges(current)
	if err := r.saveHistory(observed); err != nil || len(faultyNodes) == 0 && !isEpochDue {
		return err
	}
	return r.commitState(func(next *snapshot) error {
		if next.committee != current.committee {
			return nil
		}
		for _, node := range slices.Sorted(maps.Keys(faultyNodes)) {
			r.config.Logger.Warn("quarantining a node", "node", node, "reason", faultyNodes[node])
			next.quarantineNode(node, quarantine{Reason: faultyNodes[node], StartTime: r.config.Now()})
		}
		for _, node := range evicted {
			r.config.Logger.Warn("evicting a node", "node", node)
		}
		r.monitor.RecordEvictions(evicted)
		next.Changes.Evict = append(next.Changes.Evict, evicted...)
		next.Changes.IsDue = next.Changes.IsDue || isEpochDue
		return nil
	})
}

// canPlanDeferredChanges reports whether current has deferred changes for which an epoch can now be planned.
func (r *memberReviewer) canPlanDeferredChanges(current *snapshot) bool {
	if !current.Changes.IsDeferred || time.Since(r.replannedAt) < replanInterval {
		return false
	}
	r.replannedAt = time.Now()
	_, err := r.planner.planEpoch(current, nil)
	return err == nil
}

// pruneSessions forgets processes that are neither members nor recently seen, unless their data awaits an import.
func (r *memberReviewer) pruneSessions() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	forgottenNodes := r.getForgottenNodesLocked()
	maps.DeleteFunc(r.sessions, func(peer identity.Peer, s *session) bool {
		_, isMember := r.current.findMember(committee.NodeID(peer.ID))
		isKept := isMember || slices.Contains(forgottenNodes, committee.NodeID(peer.ID))
		return (!isKept || peer.Role != identity.RoleNode) && time.Since(s.seenAt) > r.config.EvictionTimeout
	})
}

// planRepair reports whether an early epoch would evict nodes, undo moves, fill a vacancy or relieve a failure domain
// with over f shards, and returns the nodes to evict.
func (r *memberReviewer) planRepair(observed observation) (evicted []committee.NodeID, isDue bool) {
	cluster := r.describeCluster(observed)
	r.monitor.Observe(cluster, time.Now())
	r.mutex.Lock()
	r.planner.stuckNodes = r.monitor.GetStuckNodes()
	if !r.countVotesLocked(r.checkpointReplicas, (*session).isUp).isMajority() {
		r.isolatedAt = time.Now()
	}
	r.mutex.Unlock()
	// Silence proves nothing if it was the controller that was cut off, or has just begun to lead.
	if time.Since(r.isolatedAt) < downTimeout {
		return nil, false
	}
	evicted, isProposed := r.monitor.ProposeRepair(cluster, observed.Vacancy.NodeCount)
	if !isProposed {
		return nil, false
	}
	trial := observed.clone()
	trial.Changes.Evict = evicted
	plan, err := r.planner.planEpoch(trial, nil)
	if r.planner.recordPlan(plan, err); err != nil || len(plan.Moves) == 0 {
		return nil, false
	}
	return slices.DeleteFunc(evicted, func(node committee.NodeID) bool { return slices.Contains(plan.KeptNodes, node) }), true
}

// isFollowUpDue reports whether an epoch now would continue a split request, unregister a node, or end the drain of one
// that cannot release its slots.
func (o observation) isFollowUpDue() bool {
	blockedRemovals := o.findBlockedRemovals()
	isRemovable := func(node committee.NodeID) bool { return o.isRemovalDue(node, blockedRemovals) }
	awaitsEpoch := func(node committee.NodeID) bool {
		observed := o.nodes[node]
		return isRemovable(node) || observed != nil && !observed.isDown && (!observed.hasCurrentReport || len(observed.report.HeldSlots) > 0)
	}
	if o.Remainder == nil && !slices.ContainsFunc(slices.Collect(maps.Keys(o.DrainedNodes)), awaitsEpoch) {
		return false
	}
	isNeeded := o.findFormerHolders()
	for node := range o.DrainedNodes {
		isStillNeeded, isNamed := isNeeded[node]
		if !isStillNeeded && o.committee.GetSlotCount(node) == 0 && (isRemovable(node) || isNamed && awaitsEpoch(node)) {
			return true
		}
	}
	return o.Remainder != nil && !slices.Contains(slices.Collect(maps.Values(isNeeded)), true)
}

// findFormerHolders has an entry for each voter or source of another node's slot, which is true until it has released them all.
func (o observation) findFormerHolders() map[committee.NodeID]bool {
	isNeeded := map[committee.NodeID]bool{}
	for partition, shards := range o.committee.SelectSlots(isMoved) {
		for shard := range shards.All() {
			for _, holder := range o.committee.GetSlot(partition, shard).GetHolders()[1:] {
				isNeeded[holder] = isNeeded[holder] || !o.isReleased(holder, partition, shard)
			}
		}
	}
	return isNeeded
}
