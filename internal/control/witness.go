package control

import (
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/committee"
)

// witnessGracePeriod is how long a checkpoint waits for 2f+1 shards before a majority suffices.
const witnessGracePeriod = time.Second

// witnessSet holds the nodes that store an epoch's checkpoints, with their number of votes.
type witnessSet map[committee.NodeID]int

// getWitnesses returns the owners of partition 0, with a vote for each shard, so that their
// number does not grow with the cluster. Before the first epoch, each serving node has one vote.
func (t *term) getWitnesses(s *snapshot) witnessSet {
	witnesses := witnessSet{}
	if s.committee == nil {
		for _, node := range t.config.Genesis.getServingNodes() {
			witnesses[node] = 1
		}
		return witnesses
	}
	for shard := range s.committee.Params.ShardCount {
		witnesses[s.committee.GetSlot(0, shard).Owner]++
	}
	return witnesses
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

// hasQuorumLocked reports whether more than two thirds of the votes have answered, or more than
// half if allowMajority is set. Two quorums of the first kind share an honest node with an intact
// disk; two of the second kind share a node. A node that was declared lost counts as an answer.
func (t *term) hasQuorumLocked(witnesses witnessSet, allowMajority bool, hasAnswered func(*session) bool) bool {
	answerCount, voteCount := 0, 0
	for node, votes := range witnesses {
		voteCount += votes
		if s := t.getNodeSessionLocked(node); s != nil && hasAnswered(s) || t.isLostLocked(node) {
			answerCount += votes
		}
	}
	return 3*answerCount > 2*voteCount || allowMajority && 2*answerCount > voteCount
}

func (t *term) isLostLocked(node committee.NodeID) bool {
	member, _ := t.current.findMember(node)
	return member.Lost || t.lostNodes[node]
}

// countWitnesses reports whether a quorum stores the current checkpoint. Only then may its
// acceptances be sent and its reserved epoch be signed, because only then would the next
// leader find them even with an empty StateStore.
func (t *term) countWitnesses() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	current := t.current
	if t.witnessed == current {
		return true
	}
	allowMajority := time.Since(t.committedAt) > witnessGracePeriod
	hasCheckpoint := func(s *session) bool { return s.checkpointHash == current.checkpointHash }
	if !t.hasQuorumLocked(t.witnesses, allowMajority, hasCheckpoint) {
		return false
	}
	// A leader that is rolled back to the previous epoch asks that epoch's witnesses.
	hasCommittee := func(s *session) bool { return s.epoch == current.getEpoch() }
	if len(current.PreviousWitnesses) > 0 && !t.hasQuorumLocked(current.PreviousWitnesses, allowMajority, hasCommittee) {
		return false
	}
	t.witnessed = current
	t.notifyLocked()
	return true
}

// isStalledLocked reports whether recovery or a checkpoint has long lacked a majority.
func (t *term) isStalledLocked() bool {
	isFinishingRecovery := !t.current.isRecovered && !t.majorityCollectedAt.IsZero()
	return t.witnessed != t.current && !isFinishingRecovery && time.Since(t.committedAt) > recoveryGracePeriod
}
