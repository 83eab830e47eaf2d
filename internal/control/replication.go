package control

import (
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/membership"
)

// replication tracks which nodes store the current checkpoint, and so what the leader may act on. It does no I/O.
// The mutex guards its fields.
type replication struct {
	*clusterView

	// checkpointed is the latest snapshot that a quorum of nodes stores, or nil.
	checkpointed *snapshot
	// committedAt is when current's checkpoint was published, and checkpointPendingSince when the first snapshot after checkpointed was.
	committedAt, checkpointPendingSince time.Time
	// replicatedAcceptances are those of the current epoch that every later leader will find, and that may be sent.
	replicatedAcceptances map[committee.NodeID]committee.PartitionSet
	// acceptanceSequences is, by partition, the sequence of the latest snapshot that added an acceptance.
	acceptanceSequences [blob.MaxPartitionCount]uint64
	// The owners of fallbackPartitions store checkpoints for their acceptances, and those of reservedPartitions for the
	// reservation.
	fallbackPartitions, reservedPartitions committee.PartitionSet
}

// isStoredLocked reports whether enough checkpoint replicas store a document. That takes a quorum, unless more
// than f shards are down or have no working disk, which is outside the fault model. The votes that satisfy
// isMinimum then suffice, so that the dead nodes can be evicted.
func (r *replication) isStoredLocked(checkpointReplicas voteWeights, hasDocument func(*session) bool, isMinimum func(voteCount) bool) bool {
	stored := r.countVotesLocked(checkpointReplicas, hasDocument)
	if stored.isQuorum() {
		return true
	}
	// A full disk usually has room for a document, so it counts as down only once it has had the time to store one.
	isDelayed := time.Since(r.committedAt) > recoveryGracePeriod/2
	canStore := func(s *session) bool {
		disk := s.report.Disk
		return s.isUp() && (hasDocument(s) || disk != membership.DiskFailed && (disk != membership.DiskFull || !isDelayed))
	}
	// A node gets downTimeout to find a new leader.
	return isMinimum(stored) && time.Since(r.startedAt) > downTimeout &&
		!r.countVotesLocked(checkpointReplicas, canStore).isQuorum()
}

// confirmCheckpoint reports whether a quorum stores the current checkpoint. The next leader then finds its
// acceptances and its reserved epoch even with an empty StateStore.
func (r *replication) confirmCheckpoint() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	current := r.current
	if r.checkpointed == current {
		return true
	}
	hasCheckpoint := func(s *session) bool { return s.checkpointHash == current.checkpointHash }
	// A majority still shares a sixth of the shards with the quorum of any recovery.
	if !r.isStoredLocked(r.checkpointReplicas, hasCheckpoint, voteCount.isMajority) {
		return false
	}
	// A leader that is rolled back to the previous epoch asks that epoch's checkpoint replicas.
	hasCommittee := func(s *session) bool { return s.epoch == current.getEpoch() }
	if len(current.PreviousReplicas) > 0 && !r.isStoredLocked(current.PreviousReplicas, hasCommittee, voteCount.isMajority) {
		return false
	}
	r.checkpointed = current
	r.replicateAllAcceptancesLocked()
	r.notifyLocked()
	return true
}

// isReplicatedLocked reports whether every quorum that must store the current checkpoint does.
func (r *replication) isReplicatedLocked() bool {
	return r.checkpointed == r.current && r.isReservationStoredLocked()
}

// canStoreReservationLocked reports whether the nodes that satisfy isUp suffice for isReplicatedLocked in the next epoch's reservation.
func (r *replication) canStoreReservationLocked(isUp func(*session) bool) bool {
	reserved := *r.current
	if !reserved.hasReservation() {
		reserved.reserveEpoch()
	}
	for partition := range reserved.getReservedPartitions().All() {
		if !r.countVotesLocked(getOwnerVotes(reserved.committee, partition), isUp).exceedsOneThird() {
			return false
		}
	}
	canStoreCommittee := func(s *session) bool { return isUp(s) || s.epoch == reserved.getEpoch() }
	return r.countVotesLocked(r.checkpointReplicas, isUp).isMajority() &&
		(len(reserved.PreviousReplicas) == 0 || r.countVotesLocked(reserved.PreviousReplicas, canStoreCommittee).isMajority())
}

// isEpochFinalLocked reports whether a leader that recovers from the checkpoint replicas would find the current committee, or
// too few are up and all of those with a working disk store it. Until then, that leader would sign the committee's revocations again in a
// later epoch, which voids a certificate that was issued in this one.
func (r *replication) isEpochFinalLocked() bool {
	isAwaited := func(s *session) bool {
		return s.isUp() && s.epoch < r.current.getEpoch() && s.report.Disk != membership.DiskFailed && s.report.Disk != membership.DiskFull
	}
	return r.checkpointed != nil && r.checkpointed.committee == r.current.committee ||
		!r.countVotesLocked(r.checkpointReplicas, (*session).isUp).isQuorum() && r.countSessionVotesLocked(r.checkpointReplicas, isAwaited).count == 0
}

// storesRestrictionsLocked reports whether node gets the policy and the checkpoint of a leader that has not recovered.
// A node that lacks either gets neither, since it could then confirm an outdated one.
func (r *replication) storesRestrictionsLocked(node committee.NodeID, poll membership.Heartbeat) bool {
	return r.current.Restrictions.UnixMilli != 0 && r.checkpointReplicas[node] > 0 && poll.CheckpointHash != blob.Hash{} && poll.PolicyVersion > 0
}

// getAcceptanceLocked returns the replicated acceptance of node, or nil if the sender of poll holds it.
func (r *replication) getAcceptanceLocked(node committee.NodeID, poll membership.Heartbeat) *membership.Acceptance {
	epoch, accepted := r.current.getEpoch(), r.replicatedAcceptances[node]
	// A leader that has not recovered sends no committee.
	if accepted.IsEmpty() || poll.Epoch != epoch && !r.current.isRecovered {
		return nil
	}
	if poll.Epoch == epoch {
		// An agent replaces its acceptance only with a larger one, and an earlier leader may have sent other partitions.
		accepted = accepted.Union(poll.AcceptedPartitions.Intersect(r.current.Acceptances[node]))
		if poll.AcceptedPartitions.Count() >= accepted.Count() {
			return nil
		}
	}
	return &membership.Acceptance{Epoch: epoch, Node: node, Partitions: accepted}
}
