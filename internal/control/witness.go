package control

import (
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/membership"
)

// voteWeights holds the nodes of a quorum system, with their number of votes.
type voteWeights map[committee.NodeID]int

// getWitnesses returns the owners of partition 0, with a vote for each shard, so that their
// number does not grow with the cluster. Before the first epoch, each serving node has one vote.
func (t *term) getWitnesses(s *snapshot) voteWeights {
	if s.committee != nil {
		return getOwnerVotes(s.committee, 0)
	}
	witnesses := voteWeights{}
	for _, node := range t.config.Genesis.getServingNodes() {
		witnesses[node] = 1
	}
	return witnesses
}

// getOwnerVotes returns the owners of partition, with a vote for each shard.
func getOwnerVotes(c *committee.Committee, partition int) voteWeights {
	owners := voteWeights{}
	for shard := range c.Params.ShardCount {
		owners[c.GetSlot(partition, shard).Owner]++
	}
	return owners
}

func (g Genesis) getServingNodes() []committee.NodeID {
	var serving []committee.NodeID
	for _, member := range g.Members {
		if !slices.Contains(g.Standby, member.ID) {
			serving = append(serving, member.ID)
		}
	}
	return serving
}

// voteCount is the votes of a voteWeights that satisfy a condition.
type voteCount struct{ count, total int }

// isQuorum reports whether the count exceeds two thirds. Two quorums share an honest node with an intact disk.
func (v voteCount) isQuorum() bool        { return 3*v.count > 2*v.total }
func (v voteCount) isMajority() bool      { return 2*v.count > v.total }
func (v voteCount) exceedsOneThird() bool { return 3*v.count > v.total }

// countVotesLocked counts the witnesses that have answered. A node that was declared lost counts as an answer.
func (t *term) countVotesLocked(witnesses voteWeights, hasAnswered func(*session) bool) voteCount {
	return t.countNodeVotesLocked(witnesses, func(node committee.NodeID) bool {
		s := t.getNodeSessionLocked(node)
		return s != nil && hasAnswered(s)
	})
}

// countSessionVotesLocked is countVotesLocked for evidence, which a declaration of loss does not give.
func (t *term) countSessionVotesLocked(voters voteWeights, condition func(*session) bool) (result voteCount) {
	for node, votes := range voters {
		result.total += votes
		if s := t.getNodeSessionLocked(node); s != nil && condition(s) {
			result.count += votes
		}
	}
	return result
}

// countNodeVotesLocked is countVotesLocked for a condition that needs no session.
func (t *term) countNodeVotesLocked(witnesses voteWeights, hasAnswered func(committee.NodeID) bool) (result voteCount) {
	for node, votes := range witnesses {
		result.total += votes
		if hasAnswered(node) || t.isLostLocked(node) {
			result.count += votes
		}
	}
	return result
}

// isStoredLocked reports whether enough witnesses store a document. That takes a quorum, unless more
// than f shards are down or have no working disk, which is outside the fault model. The votes that satisfy
// isMinimum then suffice, so that the dead nodes can be evicted.
func (t *term) isStoredLocked(witnesses voteWeights, hasDocument func(*session) bool, isMinimum func(voteCount) bool) bool {
	stored := t.countVotesLocked(witnesses, hasDocument)
	if stored.isQuorum() {
		return true
	}
	// A full disk usually has room for a document, so it counts as down only once it has had the time to store one.
	isDelayed := time.Since(t.committedAt) > recoveryGracePeriod/2
	canStore := func(s *session) bool {
		disk := s.report.Disk
		return s.isUp() && (hasDocument(s) || disk != membership.DiskFailed && (disk != membership.DiskFull || !isDelayed))
	}
	// A node gets downTimeout to find a new leader.
	return isMinimum(stored) && time.Since(t.startedAt) > downTimeout &&
		!t.countVotesLocked(witnesses, canStore).isQuorum()
}

func (t *term) isLostLocked(node committee.NodeID) bool {
	member, _ := t.current.findMember(node)
	return member.Lost || time.Now().Before(t.lostNodes[node])
}

// countWitnesses reports whether a quorum stores the current checkpoint. The next leader then finds its
// acceptances and its reserved epoch even with an empty StateStore.
func (t *term) countWitnesses() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	current := t.current
	if t.witnessed == current {
		return true
	}
	hasCheckpoint := func(s *session) bool { return s.checkpointHash == current.checkpointHash }
	// A majority still shares a sixth of the shards with the quorum of any recovery.
	if !t.isStoredLocked(t.witnesses, hasCheckpoint, voteCount.isMajority) {
		return false
	}
	// A leader that is rolled back to the previous epoch asks that epoch's witnesses.
	hasCommittee := func(s *session) bool { return s.epoch == current.getEpoch() }
	if len(current.PreviousWitnesses) > 0 && !t.isStoredLocked(current.PreviousWitnesses, hasCommittee, voteCount.isMajority) {
		return false
	}
	t.witnessed = current
	t.replicateAllAcceptancesLocked()
	t.notifyLocked()
	return true
}

// isReplicatedLocked reports whether every quorum that must store the current checkpoint does.
func (t *term) isReplicatedLocked() bool {
	return t.witnessed == t.current && t.isReservationStoredLocked()
}

// isStalledLocked reports whether recovery or a checkpoint has long lacked its witnesses.
func (t *term) isStalledLocked() bool {
	isFinishingRecovery := !t.current.isRecovered && !t.quorumCollectedAt.IsZero()
	return !t.isReplicatedLocked() && !isFinishingRecovery && time.Since(t.committedAt) > recoveryGracePeriod
}
