package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/committee"
)

var errLossRefused = errors.New("a declaration of lost nodes was refused after quorums had counted it")

// declareLosses validates change and then makes quorums count its lost nodes, since recovery and the commit of change
// may have no quorum otherwise. It returns change without the running nodes, which keep their slots.
func (q *changeQueue) declareLosses(ctx context.Context, change Change) (Change, []*session, error) {
	isAwaited := func(node committee.NodeID) bool { return q.isMemberLocked(node) && q.getNodeSessionLocked(node) == nil }
	isKnown, err := q.pollUntil(ctx, callTimeout, func() bool {
		// An unlisted node is known only from its session, so it too needs the time to find this leader.
		return time.Since(q.startedAt) > downTimeout || !q.recovery.mayLackLaterEpochsLocked() && !slices.ContainsFunc(change.DeclareLost, isAwaited)
	})
	if err == nil && !isKnown {
		err = fmt.Errorf("%w: it has not led long enough to know which nodes are down", ErrUnavailable)
	}
	if err != nil {
		return change, nil, err
	}
	var recovering []*session
	declared := change.DeclareLost
	unlisted, members := q.splitUnlistedNodes(declared)
	change.namesUnlistedNode = len(unlisted) > 0
	if recovering, change.DeclareLost, err = q.splitDeclaredLosses(members); err != nil {
		return change, nil, err
	}
	err = q.validateChange(change)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	awaited := q.recovery.getAwaitedNodesLocked(declared)
	// Naming the awaited unlisted nodes can make change valid, so their refusal takes precedence.
	if err != nil && !slices.ContainsFunc(awaited, func(node committee.NodeID) bool { return !q.isMemberLocked(node) }) {
		// The caller ends the term for the nodes that remain, which quorums count since an earlier attempt.
		change.DeclareLost = slices.DeleteFunc(change.DeclareLost, func(node committee.NodeID) bool { return time.Now().After(q.lostNodes[node]) })
		return change, nil, err
	}
	if err := q.current.checkRevocableCaller(ctx, "declare nodes lost"); err != nil {
		return change, nil, err
	}
	if len(awaited) > 0 {
		// A declaration that outlived its failed command could later combine with another, and discard the real disks.
		return change, nil, fmt.Errorf("%w: nothing was declared lost, because recovery also awaits %v: "+
			"start them on their disks, or add them to the command", ErrUnavailable, awaited)
	}
	for _, node := range change.DeclareLost {
		q.lostNodes[node] = time.Now().Add(attemptTimeout)
	}
	for _, s := range recovering {
		if s.report.Disk.IsRecovering() && (s.loss != lossDeclared || s.lossEpoch == 0) {
			s.loss, s.lossEpoch, change.namesRecoveringNode = lossDeclared, 0, true
		}
	}
	for _, s := range unlisted {
		s.loss = lossUnlisted
	}
	return change, recovering, nil
}

// splitUnlistedNodes separates the sessions of unlisted nodes that hold no later state from the other nodes.
// After an interrupted declaration such a node has a committee again, and no longer reports an empty store.
func (q *changeQueue) splitUnlistedNodes(nodes []committee.NodeID) (unlisted []*session, others []committee.NodeID) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	unlistedNodes := q.getUnlistedNodesLocked()
	for _, node := range nodes {
		s := q.getNodeSessionLocked(node)
		if slices.Contains(unlistedNodes, node) && (s.isCollected || s.report.Disk.IsRecovering() || s.loss != lossUndeclared) {
			unlisted = append(unlisted, s)
		} else {
			others = append(others, node)
		}
	}
	return unlisted, others
}

// splitDeclaredLosses separates the running nodes with an empty or old store from the nodes that are down.
// Any other node is an error.
func (q *changeQueue) splitDeclaredLosses(nodes []committee.NodeID) (recovering []*session, down []committee.NodeID, _ error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, node := range nodes {
		switch s := q.getNodeSessionLocked(node); {
		case !q.isMemberLocked(node):
			return nil, nil, newInvalidError("node %q is not a member", node)
		case s == nil || s.isDown():
			down = append(down, node)
		case s.report.Disk.IsRecovering() || s.loss != lossUndeclared:
			recovering = append(recovering, s)
		default:
			return nil, nil, newInvalidError("node %q is up and has its data; stop it before declaring it lost", node)
		}
	}
	return recovering, down, nil
}

func (s *snapshot) isLost(node committee.NodeID) bool {
	member, _ := s.findMember(node)
	return member.Lost
}

// exceedsTolerableLoss reports whether a round of some partition may do without the indexes of more than f shards.
func (s *snapshot) exceedsTolerableLoss() bool {
	if s.committee == nil {
		return false
	}
	for _, shards := range s.committee.SelectSlots(func(slot committee.Slot) bool {
		return s.isLost(slot.Voter) || s.isLost(slot.Owner)
	}) {
		if shards.Count() >= s.committee.Params.GetDecodeThreshold() {
			return true
		}
	}
	return false
}

// areRemainingHoldersSynced reports whether the holders have markers of the era of s, except those that are declared lost.
func (v *clusterView) areRemainingHoldersSynced(s *snapshot) bool {
	return s.committee != nil && len(v.listAwaitedHolders(s.committee, func(holder *session) bool {
		return holder.report.SyncedEra >= s.committee.Era || holder.loss == lossDeclared
	})) == 0
}

// deliverLosses returns once the nodes of sessions know that they may sync from whatever indexes remain. epoch includes
// the declaration.
func (q *changeQueue) deliverLosses(ctx context.Context, sessions []*session, epoch uint64) error {
	q.mutex.Lock()
	for _, s := range sessions {
		s.lossEpoch = cmp.Or(s.lossEpoch, epoch)
	}
	q.mutex.Unlock()
	isUnaware := func(s *session) bool { return s.loss == lossDeclared && !s.report.IsLossDeclared }
	isMet, err := q.pollUntil(ctx, callTimeout, func() bool { return !slices.ContainsFunc(sessions, isUnaware) })
	if err == nil && !isMet {
		return fmt.Errorf("%w: a node has not yet received the declaration", ErrUnavailable)
	}
	return err
}
