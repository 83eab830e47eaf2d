package control

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/committee"
)

var errLossRefused = errors.New("a declaration of lost nodes was refused after quorums had counted it")

// declareLosses validates change and then makes quorums count its lost nodes, since recovery and the commit of change
// may have no quorum otherwise. It returns change without the running nodes, which keep their slots.
func (t *term) declareLosses(ctx context.Context, change Change) (Change, []*session, error) {
	isAwaited := func(node committee.NodeID) bool { return t.isMemberLocked(node) && t.getNodeSessionLocked(node) == nil }
	isKnown, err := t.pollUntil(ctx, callTimeout, func() bool {
		// An unlisted node is known only from its session, so it too needs the time to find this leader.
		return time.Since(t.startedAt) > downTimeout || !t.mayLackLaterEpochsLocked() && !slices.ContainsFunc(change.DeclareLost, isAwaited)
	})
	if err == nil && !isKnown {
		err = fmt.Errorf("%w: it has not led long enough to know which nodes are down", ErrUnavailable)
	}
	if err != nil {
		return change, nil, err
	}
	var recovering []*session
	declared := change.DeclareLost
	unlisted, members := t.splitUnlistedNodes(declared)
	change.namesUnlistedNode = len(unlisted) > 0
	if recovering, change.DeclareLost, err = t.splitDeclaredLosses(members); err != nil {
		return change, nil, err
	}
	err = t.validateChange(change)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	awaited := t.getAwaitedNodesLocked(declared)
	// Naming the awaited unlisted nodes can make change valid, so their refusal takes precedence.
	if err != nil && !slices.ContainsFunc(awaited, func(node committee.NodeID) bool { return !t.isMemberLocked(node) }) {
		// The caller ends the term for the nodes that remain, which quorums count since an earlier attempt.
		change.DeclareLost = slices.DeleteFunc(change.DeclareLost, func(node committee.NodeID) bool { return time.Now().After(t.lostNodes[node]) })
		return change, nil, err
	}
	if err := t.current.checkRevocableCaller(ctx, "declare nodes lost"); err != nil {
		return change, nil, err
	}
	if len(awaited) > 0 {
		// A declaration that outlived its failed command could later combine with another, and discard the real disks.
		return change, nil, fmt.Errorf("%w: nothing was declared lost, because recovery also awaits %v: "+
			"start them on their disks, or add them to the command", ErrUnavailable, awaited)
	}
	for _, node := range change.DeclareLost {
		t.lostNodes[node] = time.Now().Add(attemptTimeout)
	}
	for _, s := range recovering {
		if s.report.Disk.IsRecovering() {
			s.loss = lossDeclared
		}
	}
	for _, s := range unlisted {
		s.loss = lossUnlisted
	}
	return change, recovering, nil
}

// mayLackLaterEpochsLocked reports whether recovery awaits disks that may hold later enrollments or revocations.
func (t *term) mayLackLaterEpochsLocked() bool {
	return t.checkGenesisLocked() != nil || t.needsEveryMemberLocked()
}

// splitUnlistedNodes separates the sessions of unlisted nodes that hold no later state from the other nodes.
// After an interrupted declaration such a node has a committee again, and no longer reports an empty store.
func (t *term) splitUnlistedNodes(nodes []committee.NodeID) (unlisted []*session, others []committee.NodeID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	unlistedNodes := t.getUnlistedNodesLocked()
	for _, node := range nodes {
		s := t.getNodeSessionLocked(node)
		if slices.Contains(unlistedNodes, node) && (s.isCollected || s.report.Disk.IsRecovering() || s.loss != lossUndeclared) {
			unlisted = append(unlisted, s)
		} else {
			others = append(others, node)
		}
	}
	return unlisted, others
}

// getAwaitedNodesLocked returns the nodes that would prevent recovery even if those in declared were lost.
func (t *term) getAwaitedNodesLocked(declared []committee.NodeID) []committee.NodeID {
	isDeclared := func(node committee.NodeID) bool { return slices.Contains(declared, node) }
	votes := t.countVotesLocked(t.witnesses, (*session).isIntact)
	for node, weight := range t.witnesses {
		if s := t.getNodeSessionLocked(node); isDeclared(node) && !t.isLostLocked(node) && (s == nil || s.isDown() && !s.isIntact()) {
			votes.count += weight
		}
	}
	hasCommittee, isConfirmed := t.current.committee != nil, t.isCommitteeConfirmedLocked()
	if t.current.isRecovered || hasCommittee && isConfirmed && votes.isQuorum() {
		return nil
	}
	var awaited []committee.NodeID
	if !votes.isQuorum() || t.needsEveryMemberLocked() {
		awaited = t.getUncollectedNodesLocked()
	}
	if t.checkGenesisLocked() != nil || hasCommittee && !isConfirmed {
		awaited = append(awaited, t.getUndeclaredEmptyNodesLocked()...)
	}
	slices.Sort(awaited)
	return slices.DeleteFunc(slices.Compact(awaited), isDeclared)
}

// forgetCommittedLossesLocked leaves a committed declaration to the state, where it ends with the node's removal.
func (t *term) forgetCommittedLossesLocked() {
	maps.DeleteFunc(t.lostNodes, func(node committee.NodeID, _ time.Time) bool {
		member, _ := t.current.findMember(node)
		return member.Lost && t.current.isRecovered
	})
}

func (t *term) isMemberLocked(node committee.NodeID) bool {
	if t.current.committee == nil {
		return slices.ContainsFunc(t.config.Genesis.Members, func(member committee.Member) bool { return member.ID == node })
	}
	_, isMember := t.current.findMember(node)
	return isMember
}

// splitDeclaredLosses separates the running nodes with an empty or old store from the nodes that are down.
// Any other node is an error.
func (t *term) splitDeclaredLosses(nodes []committee.NodeID) (recovering []*session, down []committee.NodeID, _ error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, node := range nodes {
		switch s := t.getNodeSessionLocked(node); {
		case !t.isMemberLocked(node):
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

// validateChange returns the error with which the current state would refuse change.
func (t *term) validateChange(change Change) error {
	next := t.getSnapshot().clone()
	if next.committee != nil {
		next.isRecovered = true
		return t.queueChange(next, change)
	}
	remaining := Genesis{Params: t.config.Genesis.Params, Members: slices.DeleteFunc(t.getMembers(next), func(member committee.Member) bool {
		return slices.Contains(change.DeclareLost, member.ID)
	})}
	if _, err := remaining.planFirstEpoch(1); err != nil {
		return newInvalidError("%v; without a backup, only the members from 'gimbal init' can start anew: start one of them, "+
			"run 'gimbal restore', or create another cluster with 'gimbal init'", err)
	}
	return nil
}

// waitForLossDelivery returns once the nodes of sessions know that they may sync from whatever indexes remain.
func (t *term) waitForLossDelivery(ctx context.Context, sessions []*session) error {
	isUnaware := func(s *session) bool { return s.loss == lossDeclared && !s.report.IsLossDeclared }
	isMet, err := t.pollUntil(ctx, callTimeout, func() bool { return !slices.ContainsFunc(sessions, isUnaware) })
	if err == nil && !isMet {
		return fmt.Errorf("%w: a node has not yet received the declaration", ErrUnavailable)
	}
	return err
}
