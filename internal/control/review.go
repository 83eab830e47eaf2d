package control

import (
	"maps"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

const (
	reviewInterval = 500 * time.Millisecond
	// replanInterval separates the attempts to plan deferred changes.
	replanInterval = 5 * time.Second
)

// reviewMembers makes the decisions that no operator asks for: quarantine, repair, and the
// early epoch that continues a split request or completes a removal.
func (t *term) reviewMembers() error {
	current := t.getSnapshot()
	if current.committee == nil || current.Changes.IsDue || current.hasReservation() ||
		time.Since(t.reviewedAt) < reviewInterval {
		return nil
	}
	if t.reviewedAt.IsZero() {
		t.monitor.RestoreFailures(current.History.FailureDurations, time.Now())
	}
	t.reviewedAt = time.Now()
	t.pruneSessions()
	observed := t.observeNodes(current)
	faultyNodes := t.findFaultyNodes(current)
	evicted, isRepairDue := t.planRepair(observed)
	isEpochDue := isRepairDue || observed.isFollowUpDue() || t.canPlanDeferredChanges(current)
	if err := t.saveHistory(observed); err != nil || len(faultyNodes) == 0 && !isEpochDue {
		return err
	}
	return t.commitState(func(next *snapshot) error {
		if next.committee != current.committee {
			return nil
		}
		for _, node := range slices.Sorted(maps.Keys(faultyNodes)) {
			t.config.Logger.Warn("quarantining a node", "node", node, "reason", faultyNodes[node])
			next.quarantineNode(node, quarantine{Reason: faultyNodes[node], StartTime: t.config.Now()})
		}
		for _, node := range evicted {
			t.config.Logger.Warn("evicting a node", "node", node)
		}
		t.monitor.RecordEvictions(evicted)
		next.Changes.Evict = append(next.Changes.Evict, evicted...)
		next.Changes.IsDue = next.Changes.IsDue || isEpochDue
		return nil
	})
}

// canPlanDeferredChanges reports whether current has deferred changes for which an epoch can now be planned.
func (t *term) canPlanDeferredChanges(current *snapshot) bool {
	if !current.Changes.IsDeferred || time.Since(t.replannedAt) < replanInterval {
		return false
	}
	t.replannedAt = time.Now()
	_, err := t.planEpoch(current, nil)
	return err == nil
}

// pruneSessions forgets processes that are neither members nor recently seen, unless their data awaits an import.
func (t *term) pruneSessions() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	forgottenNodes := t.getForgottenNodesLocked()
	maps.DeleteFunc(t.sessions, func(peer identity.Peer, s *session) bool {
		_, isMember := t.current.findMember(committee.NodeID(peer.ID))
		isKept := isMember || slices.Contains(forgottenNodes, committee.NodeID(peer.ID))
		return (!isKept || peer.Role != identity.RoleNode) && time.Since(s.seenAt) > t.config.EvictionTimeout
	})
}

// planRepair reports whether an early epoch would evict nodes, undo moves or fill a vacancy, and returns the nodes
// to evict.
func (t *term) planRepair(observed observation) (evicted []committee.NodeID, isDue bool) {
	cluster := t.describeCluster(observed)
	t.monitor.Observe(cluster, time.Now())
	t.mutex.Lock()
	t.stuckNodes = t.monitor.GetStuckNodes()
	if !t.countVotesLocked(t.witnesses, (*session).isUp).isMajority() {
		t.isolatedAt = time.Now()
	}
	t.mutex.Unlock()
	// Silence proves nothing if it was the controller that was cut off, or has just begun to lead.
	if time.Since(t.isolatedAt) < downTimeout {
		return nil, false
	}
	evicted, isProposed := t.monitor.ProposeRepair(cluster, observed.Vacancy.NodeCount)
	if !isProposed {
		return nil, false
	}
	trial := observed.clone()
	trial.Changes.Evict = evicted
	plan, err := t.planEpoch(trial, nil)
	if t.recordPlan(plan, err); err != nil || len(plan.Moves) == 0 {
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
