package discovery

import (
	"errors"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/transport/identity"
	"github.com/vanterra/gimbal/internal/transport/rpc"
)

// heldDocuments are the documents with which replies are compared.
type heldDocuments struct {
	committee     *committee.Committee // may be nil
	policyVersion uint64
}

func (m *Monitor) getHeldDocuments() heldDocuments {
	version, _ := m.config.Agent.GetSignedPolicy()
	return heldDocuments{m.config.Agent.GetCommittee(), version}
}

func (h heldDocuments) getEpoch() uint64 {
	if h.committee == nil {
		return 0
	}
	return h.committee.Epoch
}

// isBehind reports whether reply announces a newer committee or policy.
func (h heldDocuments) isBehind(reply versionReply) bool {
	return reply.err == nil && (reply.epoch > h.getEpoch() || reply.policyVersion > h.policyVersion)
}

// isSupportedBy reports whether the sender of reply has nothing newer. A node without a policy may have lost the newest one.
func (h heldDocuments) isSupportedBy(reply versionReply) bool {
	return reply.err == nil && reply.policyVersion > 0 && !h.isBehind(reply)
}

// isConfirmedBy reports whether replies renew the policy. A change is complete once every gateway has it, or 2f + 1 shards
// of every partition, so any f + 1 shards of one partition include one that has it. They are also the fewest that serve a read.
// Lying nodes could deny the change, but the f + 1 honest shards that announce it outweigh them.
func (h heldDocuments) isConfirmedBy(replies []versionReply) bool {
	return h.hasDecodeThreshold(replies, h.isSupportedBy) && !h.hasDecodeThreshold(replies, h.isBehind)
}

// hasDecodeThreshold reports whether the nodes whose replies satisfy condition own f + 1 shards of one partition.
func (h heldDocuments) hasDecodeThreshold(replies []versionReply, condition func(versionReply) bool) bool {
	if h.committee == nil {
		return false
	}
	nodes := map[committee.NodeID]bool{}
	for _, reply := range replies {
		if reply.target.Role == identity.RoleNode && condition(reply) {
			nodes[committee.NodeID(reply.target.ID)] = true
		}
	}
	return len(nodes) > 0 && h.committee.HasDecodeThreshold(func(slot committee.Slot) bool { return nodes[slot.Owner] })
}

// witnessVotes counts the shards of checkpointPartition by the replies of their owners.
type witnessVotes struct {
	reachedCount int
	// rejectedCount is for the owners that run, but reject this gateway's connections.
	rejectedCount int
	// currentCount is for those that are in the held epoch and have no newer policy, and newerCount for those with a newer document.
	currentCount, newerCount int
}

func countWitnessVotes(held heldDocuments, replies []versionReply) (votes witnessVotes) {
	for _, reply := range replies {
		votes.addReply(held, reply)
	}
	return votes
}

func (v *witnessVotes) addReply(held heldDocuments, reply versionReply) {
	if held.committee == nil || reply.target.Role != identity.RoleNode {
		return
	}
	shardCount := held.committee.GetOwnedShards(committee.NodeID(reply.target.ID), checkpointPartition).Count()
	switch {
	case reply.err == nil:
		v.reachedCount += shardCount
	case errors.Is(reply.err, rpc.ErrRejected):
		v.rejectedCount += shardCount
	}
	switch {
	case held.isBehind(reply):
		v.newerCount += shardCount
	case held.isSupportedBy(reply) && reply.epoch == held.committee.Epoch:
		v.currentCount += shardCount
	}
}

func (v witnessVotes) hasQuorum(held heldDocuments) bool {
	return held.committee != nil && v.currentCount >= held.committee.Params.GetQuorum()
}

// isDecisive reports whether the held documents are current, or whether 2f + 1 shards have answered and an honest one has a newer document.
func (v witnessVotes) isDecisive(held heldDocuments) bool {
	return v.hasQuorum(held) || held.committee != nil &&
		v.reachedCount >= held.committee.Params.GetQuorum() && v.newerCount >= held.committee.Params.GetDecodeThreshold()
}
