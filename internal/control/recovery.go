package control

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/vanterra/gimbal/internal/committee"
)

// recoveryGracePeriod is how long a new leader that has its quorum and finds a reserved epoch waits
// for the other nodes. It exceeds an agent's time to fail over.
const recoveryGracePeriod = 8 * time.Second

// recovery decides whether a new leader has collected enough of the nodes' state, and what it may do until then.
// It does no I/O.
type recovery struct {
	*clusterView

	// quorumCollectedAt is zero until the leader has heard a quorum of the current checkpoint replicas. The mutex guards it.
	quorumCollectedAt time.Time
}

// hasCollectedEnough reports whether the leader has heard a quorum of intact checkpoint replicas, or every
// member. No timeout lowers that: a leader cannot tell slow nodes from those with the newest state.
func (r *recovery) hasCollectedEnough() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.checkGenesisLocked() != nil {
		return false
	}
	if len(r.getUncollectedNodesLocked()) == 0 {
		return true
	}
	if r.needsEveryMemberLocked() || !r.countVotesLocked(r.checkpointReplicas, (*session).isIntact).isQuorum() {
		r.quorumCollectedAt = time.Time{}
		return false
	}
	if r.quorumCollectedAt.IsZero() {
		r.quorumCollectedAt = time.Now()
	}
	// Any node may hold the committee of a reserved epoch. Finding it saves abandoning that epoch.
	return !r.current.hasReservation() || time.Since(r.quorumCollectedAt) > recoveryGracePeriod
}

// getUncollectedNodesLocked returns the members that have not sent their state and are not declared lost.
func (r *recovery) getUncollectedNodesLocked() (nodes []committee.NodeID) {
	for _, member := range r.current.getMembers() {
		if s := r.getNodeSessionLocked(member.ID); (s == nil || !s.isCollected) && !r.isLostLocked(member.ID) {
			nodes = append(nodes, member.ID)
		}
	}
	return nodes
}

// isCommitteeConfirmedLocked reports whether the intact checkpoint replicas intersect every majority, which suffices to start an epoch.
func (r *recovery) isCommitteeConfirmedLocked() bool {
	intact := r.countSessionVotesLocked(r.checkpointReplicas, (*session).isIntact)
	return 2*intact.count >= intact.total
}

// needsEveryMemberLocked reports whether the committee is neither the leader's own nor confirmed. Its checkpoint replicas may
// have been replaced long ago, so a quorum of lost ones does not complete the recovery.
func (r *recovery) needsEveryMemberLocked() bool {
	return (r.current.IsRestored || r.current.IsCollected) && !r.isCommitteeConfirmedLocked()
}

// mayPrecedeUnmountedStateLocked reports whether the real disks of nodes on empty directories may hold a later committee.
func (r *recovery) mayPrecedeUnmountedStateLocked() bool {
	switch current := r.current; {
	case current.isRecovered:
		return false
	case current.committee == nil:
		return true
	case current.IsRestored:
		return !r.isCommitteeConfirmedLocked() || !r.countVotesLocked(r.checkpointReplicas, (*session).isIntact).isQuorum()
	}
	// The leader's own store may be outdated too.
	isRecovering := func(s *session) bool { return s.report.Disk.IsRecovering() }
	return !r.isCommitteeConfirmedLocked() && r.countVotesLocked(r.checkpointReplicas, isRecovering).exceedsOneThird()
}

// isCommitteeWithheldLocked reports whether gateways must not get the committee. They would forward it to nodes on
// empty directories, whose real stores would then count as old.
func (r *recovery) isCommitteeWithheldLocked() bool {
	return r.mayPrecedeUnmountedStateLocked() && !r.countSessionVotesLocked(r.checkpointReplicas, (*session).isIntact).exceedsOneThird() &&
		!r.hasReadablePartitionLocked()
}

// hasReadablePartitionLocked reports whether the owners of f + 1 shards of any partition use the committee on intact disks.
func (r *recovery) hasReadablePartitionLocked() bool {
	current := r.current.committee
	if current == nil {
		return false
	}
	usesCommittee := func(s *session) bool { return s.report.Epoch == current.Epoch && !s.report.Disk.IsRecovering() }
	for partition := range current.Params.PartitionCount {
		if r.countSessionVotesLocked(getOwnerVotes(current, partition), usesCommittee).exceedsOneThird() {
			return true
		}
	}
	return false
}

// checkGenesisLocked returns an error while nodes that have run before are on empty directories, and the committee is
// unknown, only restored, or confirmed by too few. The next epoch would reuse epoch numbers, or outrank the committee
// on disks that are merely unmounted, so it needs the operator's declaration.
func (r *recovery) checkGenesisLocked() error {
	current := r.current
	if !r.mayPrecedeUnmountedStateLocked() {
		return nil
	}
	var nodes []string
	for _, node := range r.getUndeclaredEmptyNodesLocked() {
		nodes = append(nodes, string(node))
	}
	switch {
	case len(nodes) == 0:
		return nil
	case current.IsRestored:
		return fmt.Errorf("%w: the restored state is not in use, because unmounted disks may hold a later one; mount them, or "+
			"give up their data with 'gimbal nodes declare-lost %s'", ErrUnavailable, strings.Join(nodes, " "))
	case current.committee != nil:
		return fmt.Errorf("%w: the running processes have the state of epoch %d, but unmounted disks may hold a later one; mount them, "+
			"or run 'gimbal restore' if a backup exists, and give up their data with 'gimbal nodes declare-lost %s'",
			ErrUnavailable, current.getEpoch(), strings.Join(nodes, " "))
	}
	return fmt.Errorf("%w: the cluster has run before, but no running process has its state; mount the disks, or run "+
		"'gimbal restore', or start anew with 'gimbal nodes declare-lost %s'", ErrUnavailable, strings.Join(nodes, " "))
}

// getUndeclaredEmptyNodesLocked returns the members and unlisted nodes with an empty or old store that are not declared lost.
func (r *recovery) getUndeclaredEmptyNodesLocked() []committee.NodeID {
	var nodes []committee.NodeID
	for _, member := range r.current.getMembers() {
		nodes = append(nodes, member.ID)
	}
	return slices.DeleteFunc(append(nodes, r.getUnlistedNodesLocked()...), func(node committee.NodeID) bool {
		s := r.getNodeSessionLocked(node)
		return s == nil || !s.report.Disk.IsRecovering() || s.loss != lossUndeclared || r.isLostLocked(node)
	})
}

// mayHaveLostEpochs reports whether the disks that the operator has declared lost may have held the only later committee.
func (r *recovery) mayHaveLostEpochs() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.current.committee != nil && r.isCommitteeConfirmedLocked() {
		return false
	}
	for _, member := range r.current.getMembers() {
		if r.isLostLocked(member.ID) && (!member.Lost || r.checkpointReplicas[member.ID] > 0) {
			return true
		}
	}
	for _, s := range r.sessions {
		if s.loss != lossUndeclared {
			return true
		}
	}
	return false
}

// mayLackLaterEpochsLocked reports whether recovery awaits disks that may hold later enrollments or revocations.
func (r *recovery) mayLackLaterEpochsLocked() bool {
	return r.checkGenesisLocked() != nil || r.needsEveryMemberLocked()
}

// getAwaitedNodesLocked returns the nodes that would prevent recovery even if those in declared were lost.
func (r *recovery) getAwaitedNodesLocked(declared []committee.NodeID) []committee.NodeID {
	isDeclared := func(node committee.NodeID) bool { return slices.Contains(declared, node) }
	votes := r.countVotesLocked(r.checkpointReplicas, (*session).isIntact)
	for node, weight := range r.checkpointReplicas {
		if s := r.getNodeSessionLocked(node); isDeclared(node) && !r.isLostLocked(node) && (s == nil || s.isDown() && !s.isIntact()) {
			votes.count += weight
		}
	}
	hasCommittee, isConfirmed := r.current.committee != nil, r.isCommitteeConfirmedLocked()
	if r.current.isRecovered || hasCommittee && isConfirmed && votes.isQuorum() {
		return nil
	}
	var awaited []committee.NodeID
	if !votes.isQuorum() || r.needsEveryMemberLocked() {
		awaited = r.getUncollectedNodesLocked()
	}
	if r.checkGenesisLocked() != nil || hasCommittee && !isConfirmed {
		awaited = append(awaited, r.getUndeclaredEmptyNodesLocked()...)
	}
	slices.Sort(awaited)
	return slices.DeleteFunc(slices.Compact(awaited), isDeclared)
}

// allowsRestrictionsLocked reports whether a call may proceed to restrictPolicy. A restriction signs no committee, so
// beside f + 1 intact shards it need not wait for unmounted disks.
func (r *recovery) allowsRestrictionsLocked() bool {
	return r.checkGenesisLocked() == nil || r.countSessionVotesLocked(r.checkpointReplicas, (*session).isIntact).exceedsOneThird()
}
