package control

import (
	"slices"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

// voteWeights holds the nodes of a quorum system, with their number of votes.
type voteWeights map[committee.NodeID]int

// getCheckpointReplicas returns the owners of partition 0, with a vote for each shard, so that their
// number does not grow with the cluster. The manual calls them witnesses. Before the first epoch, each serving node has one vote.
func (s *snapshot) getCheckpointReplicas() voteWeights {
	if s.committee != nil {
		return getOwnerVotes(s.committee, 0)
	}
	checkpointReplicas := voteWeights{}
	for _, node := range s.genesis.getServingNodes() {
		checkpointReplicas[node] = 1
	}
	return checkpointReplicas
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

// countVotesLocked counts the checkpoint replicas that have answered. A node that was declared lost counts as an answer.
func (v *clusterView) countVotesLocked(checkpointReplicas voteWeights, hasAnswered func(*session) bool) voteCount {
	return v.countNodeVotesLocked(checkpointReplicas, func(node committee.NodeID) bool {
		s := v.getNodeSessionLocked(node)
		return s != nil && hasAnswered(s)
	})
}

// countSessionVotesLocked is countVotesLocked for evidence, which a declaration of loss does not give.
func (v *clusterView) countSessionVotesLocked(voters voteWeights, condition func(*session) bool) (result voteCount) {
	for node, votes := range voters {
		result.total += votes
		if s := v.getNodeSessionLocked(node); s != nil && condition(s) {
			result.count += votes
		}
	}
	return result
}

// countNodeVotesLocked is countVotesLocked for a condition that needs no session.
func (v *clusterView) countNodeVotesLocked(checkpointReplicas voteWeights, hasAnswered func(committee.NodeID) bool) (result voteCount) {
	for node, votes := range checkpointReplicas {
		result.total += votes
		if hasAnswered(node) || v.isLostLocked(node) {
			result.count += votes
		}
	}
	return result
}

// buildQuorumCheckLocked returns a function, which also requires v.mutex, that reports whether callers and the lost
// nodes are a quorum.
func (v *clusterView) buildQuorumCheckLocked(callers []identity.Peer) func(voteWeights) bool {
	isCaller := map[committee.NodeID]bool{}
	for _, peer := range callers {
		if peer.Role == identity.RoleNode {
			isCaller[committee.NodeID(peer.ID)] = true
		}
	}
	return func(voters voteWeights) bool {
		return v.countNodeVotesLocked(voters, func(node committee.NodeID) bool { return isCaller[node] }).isQuorum()
	}
}

// hasVotingQuorumLocked reports whether the accepted owners of 2f + 1 shards of partition have installed the current
// committee. Otherwise its writes and 404s wait for the next acceptance.
func (v *clusterView) hasVotingQuorumLocked(partition int) bool {
	c, shardCount := v.current.committee, 0
	for shard := range c.Params.ShardCount {
		slot := c.GetSlot(partition, shard)
		s := v.getNodeSessionLocked(slot.Owner)
		if s != nil && s.epoch == c.Epoch && s.isUp() && (slot.Owner == slot.Voter || s.acceptedPartitions.Has(partition)) {
			shardCount++
		}
	}
	return shardCount >= c.Params.GetQuorum()
}
