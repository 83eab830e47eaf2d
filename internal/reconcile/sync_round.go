package reconcile

import (
	"time"

	"github.com/vanterra/gimbal/internal/committee"
)

// exhaustivePassCount is how often every peer must answer before a round ends without a quorum.
// During one pass an index can move from a voter that is read late to an owner that was read
// early; the second pass finds it at the owner.
const exhaustivePassCount = 2

// syncRound counts the indexes that a node has merged for one partition in one epoch.
//
// A round is complete once it has the indexes of 2f + 1 accepted owners (invariant I8), or has
// heard from every owner and voter that is not declared lost. A new owner may report to the
// controller earlier, once voters make up the quorum.
type syncRound struct {
	epoch     uint64
	startedAt time.Time
	quorum    int
	self      committee.NodeID
	peers     map[committee.NodeID]*roundPeer

	// firstPoll is the number of the first poll that started after the round did.
	firstPoll uint64
	// byOwner is the shards whose index came from the accepted owner; byVoter adds those from the
	// voter, and those that have no voter.
	byOwner, byVoter committee.ShardSet

	passCount     int
	passFirstPoll uint64
}

// roundPeer is one owner or voter of the partition.
type roundPeer struct {
	owned, voted committee.ShardSet
	isLost       bool
	// firstShard is the lowest shard in owned or voted.
	firstShard int
	// lastPoll is the number of the latest poll that merged this peer's index.
	lastPoll uint64
}

// indexAnswer describes a peer's index that has been merged in full.
type indexAnswer struct {
	poll          uint64
	epoch         uint64
	isSynced      bool
	hasAcceptance bool
}

func newSyncRound(c *committee.Committee, partition int, self committee.NodeID, firstPoll uint64, now time.Time) *syncRound {
	round := &syncRound{
		epoch: c.Epoch, startedAt: now, quorum: c.Params.GetQuorum(), self: self,
		peers: map[committee.NodeID]*roundPeer{}, firstPoll: firstPoll, passFirstPoll: firstPoll,
	}
	getPeer := func(node committee.NodeID, shard int) *roundPeer {
		if round.peers[node] == nil {
			member, _ := c.GetMember(node)
			round.peers[node] = &roundPeer{isLost: member.Lost, firstShard: shard}
		}
		return round.peers[node]
	}
	for shard := range c.Params.ShardCount {
		slot := c.GetSlot(partition, shard)
		owner := getPeer(slot.Owner, shard)
		owner.owned = owner.owned.With(shard)
		if slot.Voter == "" {
			round.byVoter = round.byVoter.With(shard)
			continue
		}
		voter := getPeer(slot.Voter, shard)
		voter.voted = voter.voted.With(shard)
	}
	return round
}

// addAnswer counts the index of node, which may be this node.
func (s *syncRound) addAnswer(node committee.NodeID, answer indexAnswer) {
	peer := s.peers[node]
	if peer == nil || answer.epoch != s.epoch || answer.poll < s.firstPoll {
		return
	}
	peer.lastPoll = answer.poll
	if !answer.isSynced {
		return
	}
	accepted := peer.owned
	if !answer.hasAcceptance {
		accepted = accepted.Intersect(peer.voted)
	}
	s.byOwner = s.byOwner.Union(accepted)
	s.byVoter = s.byVoter.Union(accepted).Union(peer.voted)
}

// advancePass ends the current exhaustive pass if every needed peer has answered in it.
// nextPoll is the number of the next poll that will start.
func (s *syncRound) advancePass(nextPoll uint64) {
	for node, peer := range s.peers {
		if s.needsPeer(node) && !peer.isLost && peer.lastPoll < s.passFirstPoll {
			return
		}
	}
	s.passCount++
	s.passFirstPoll = nextPoll
}

// needsPeer reports whether node has a shard whose accepted owner has not been merged.
func (s *syncRound) needsPeer(node committee.NodeID) bool {
	peer := s.peers[node]
	return peer != nil && node != s.self && !peer.owned.Union(peer.voted).Subtract(s.byOwner).IsEmpty()
}

func (s *syncRound) isComplete() bool {
	return s.byOwner.Count() >= s.quorum || s.passCount >= exhaustivePassCount
}

// isReportable reports whether the index includes everything certified before this epoch.
func (s *syncRound) isReportable() bool {
	return s.byVoter.Count() >= s.quorum || s.isComplete()
}
