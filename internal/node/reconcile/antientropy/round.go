package antientropy

import (
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
)

// exhaustivePassCount is how often every peer must answer before a round ends without a quorum.
// During one pass an index can move from a voter that is read late to an owner that was read
// early; the second pass finds it at the owner.
const exhaustivePassCount = 2

// syncRound counts the indexes that a node has merged for one partition in one epoch.
//
// A round is complete once it has the indexes of 2f + 1 accepted owners (invariant I8). It is also
// complete once it has heard from every owner and voter that is not declared lost, provided that 2f + 1
// shards have a synced marker or are declared lost (invariant I9). A new owner may report to the
// controller earlier, once voters make up the quorum.
type syncRound struct {
	*roundPeers
	startedAt time.Time
	// lastPolls is, by index in peers, the number of the latest poll that merged the peer's index.
	lastPolls []uint64

	// firstPoll is the number of the first poll that started after the round did.
	firstPoll uint64
	// byOwner is the shards whose index came from the accepted owner; byVoter adds those from the
	// voter, and those that have no voter.
	byOwner, byVoter committee.ShardSet
	// withoutIndex is the shards whose accepted owner has answered without a marker.
	withoutIndex committee.ShardSet
	// isLossDeclared means that the operator has given up this node's earlier store. Its index is then
	// whatever the peers still have.
	isLossDeclared bool
	// isPartial means that a full index has skipped records of blobs without pairs.
	isPartial bool
	era       blob.Era
	catchUp   catchUpState
	// verifyingPeers is set from catchUpVerifying on.
	verifyingPeers *roundPeers

	passCount     int
	passFirstPoll uint64
}

// roundPeers is the owners and voters of one partition in one epoch. It is immutable, so rounds share it.
type roundPeers struct {
	epoch     uint64
	quorum    int
	selfIndex int // in the committee's members
	peers     []roundPeer
	// positions is, by member index, 1 plus the index in peers, or 0.
	positions []uint16
	// withoutVoter is the shards that have no voter; declaredLost, those whose voter the operator has given up.
	withoutVoter, declaredLost committee.ShardSet
}

// roundPeer is one owner or voter of the partition.
type roundPeer struct {
	node         committee.NodeID
	memberIndex  int
	owned, voted committee.ShardSet
	isLost       bool
	// isSilent is set only by syncRound.getVerifyingPeers.
	isSilent bool
	// firstShard is the lowest shard in owned or voted.
	firstShard int
}

// indexAnswer describes a peer's index that has been merged in full.
type indexAnswer struct {
	poll          uint64
	epoch         uint64
	isSynced      bool
	hasAcceptance bool
}

func newRoundPeers(c *committee.Committee, partition int, self committee.NodeID) *roundPeers {
	result := &roundPeers{
		epoch: c.Epoch, quorum: c.Params.GetQuorum(), selfIndex: c.GetMemberIndex(self),
		peers:     make([]roundPeer, 0, min(len(c.Members), c.Params.ShardCount*5/4)),
		positions: make([]uint16, len(c.Members)),
	}
	getPeer := func(memberIndex, shard int) *roundPeer {
		if result.positions[memberIndex] == 0 {
			member := &c.Members[memberIndex]
			result.peers = append(result.peers, roundPeer{
				node: member.ID, memberIndex: memberIndex, isLost: member.Lost, firstShard: shard,
			})
			result.positions[memberIndex] = uint16(len(result.peers))
		}
		return &result.peers[result.positions[memberIndex]-1]
	}
	for shard := range c.Params.ShardCount {
		slot := c.GetSlot(partition, shard)
		memberIndex := c.GetOwnerIndex(partition, shard)
		owner := getPeer(memberIndex, shard)
		owner.owned = owner.owned.With(shard)
		if slot.Voter == "" {
			result.withoutVoter = result.withoutVoter.With(shard)
			continue
		}
		if slot.Voter != slot.Owner {
			memberIndex = c.GetMemberIndex(slot.Voter)
		}
		voter := getPeer(memberIndex, shard)
		if voter.voted = voter.voted.With(shard); voter.isLost {
			result.declaredLost = result.declaredLost.With(shard)
		}
	}
	return result
}

// findPeer returns the index in peers of a member. memberIndex may be out of range.
func (r *roundPeers) findPeer(memberIndex int) (index int, isPeer bool) {
	if memberIndex < 0 || memberIndex >= len(r.positions) {
		return 0, false
	}
	return int(r.positions[memberIndex]) - 1, r.positions[memberIndex] > 0
}

func newSyncRound(peers *roundPeers, firstPoll uint64, now time.Time) *syncRound {
	return &syncRound{
		roundPeers: peers, startedAt: now, lastPolls: make([]uint64, len(peers.peers)),
		firstPoll: firstPoll, passFirstPoll: firstPoll, byVoter: peers.withoutVoter,
	}
}

// addAnswer counts the index of a member of the committee of answer.epoch, which may be this node.
func (s *syncRound) addAnswer(memberIndex int, answer indexAnswer) {
	index, isPeer := s.findPeer(memberIndex)
	if !isPeer || answer.epoch != s.epoch || answer.poll < s.firstPoll {
		return
	}
	peer := &s.peers[index]
	s.lastPolls[index] = answer.poll
	accepted := peer.owned
	if !answer.hasAcceptance {
		accepted = accepted.Intersect(peer.voted)
	}
	if !answer.isSynced {
		s.withoutIndex = s.withoutIndex.Union(accepted)
		return
	}
	s.byOwner = s.byOwner.Union(accepted)
	s.byVoter = s.byVoter.Union(accepted).Union(peer.voted)
}

// getVerifyingPeers returns a copy of the peers in which those that have not answered the round are silent.
func (s *syncRound) getVerifyingPeers() *roundPeers {
	result := *s.roundPeers
	result.peers = slices.Clone(s.peers)
	for index, lastPoll := range s.lastPolls {
		result.peers[index].isSilent = lastPoll == 0
	}
	return &result
}

// advancePass ends the current exhaustive pass if every needed peer has answered in it.
// nextPoll is the number of the next poll that will start.
func (s *syncRound) advancePass(nextPoll uint64) {
	for index, lastPoll := range s.lastPolls {
		if peer := &s.peers[index]; lastPoll < s.passFirstPoll && !peer.isLost && s.needsPeer(peer) {
			return
		}
	}
	s.passCount++
	s.passFirstPoll = nextPoll
}

// needsPeer reports whether peer has a shard whose accepted owner has not been merged.
func (s *syncRound) needsPeer(peer *roundPeer) bool {
	return !peer.owned.Union(peer.voted).Subtract(s.byOwner).IsEmpty() && peer.memberIndex != s.selfIndex
}

func (s *syncRound) needsMember(memberIndex int) bool {
	index, isPeer := s.findPeer(memberIndex)
	return isPeer && s.needsPeer(&s.peers[index])
}

func (s *syncRound) isComplete() bool {
	if s.passCount < exhaustivePassCount {
		return s.byOwner.Count() >= s.quorum
	}
	// The owner of a shard without a voter may have been accepted and have lost its acceptance with its disk.
	marked := s.byVoter.Subtract(s.withoutVoter).Subtract(s.withoutIndex).Union(s.byOwner).Union(s.declaredLost)
	hasMarkers := marked.Count() >= s.quorum || s.isLossDeclared
	return s.byOwner.Count() >= s.quorum || hasMarkers
}

// isReportable reports whether the index includes everything certified before this epoch.
func (s *syncRound) isReportable() bool {
	return s.byVoter.Count() >= s.quorum || s.isComplete()
}
