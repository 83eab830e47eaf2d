package antientropy

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob/merkle"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/node/reconcile/assignment"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

const (
	// Polls start in batches, so that a round stops at its quorum and dials no more peers than it needs. A batch
	// follows when the previous one has ended, or after pollBatchTimeout if that has a slow or silent peer.
	pollBatchSize    = 8
	pollBatchTimeout = 40 * time.Millisecond
	// gossipInterval separates the polls of random peers, which find missed writes early.
	gossipInterval = 2 * time.Second
	maxGossipPeers = 2
)

// pollSchedule is the progress of the polls for the open rounds. A pass goes over the peers that they need.
type pollSchedule struct {
	// firstShard is where each pass starts. With a fixed order, the rounds of all partitions reach
	// their quorum through the same peers, and the remaining third is not polled.
	firstShard int
	queue      []committee.NodeID

	// batch is the latest one, or nil.
	batch *pollBatch

	nextPassAt, nextGossipAt time.Time
}

// pollBatch is polls that started together. Syncer.mutex guards it.
type pollBatch struct {
	openCount, pollCount int
	startedAt            time.Time
}

func (s *pollSchedule) restartPass() { s.queue, s.nextPassAt = nil, time.Time{} }

// startDuePolls returns the delay until more are due.
func (s *Syncer) startDuePolls(ctx context.Context, current *assignment.Roles, schedule *pollSchedule) time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now, c := time.Now(), current.View.Committee
	isConnected := func(node committee.NodeID) bool {
		member, _ := c.GetMember(node)
		return s.Client.Endpoint.IsConnected(wire.GetTarget(member), rpc.ClassRepair)
	}
	var rounds []*syncRound
	var latestStartTime time.Time
	for partition := range s.partitions {
		if round := s.partitions[partition].round; round != nil {
			rounds = append(rounds, round)
			latestStartTime = wait.GetLaterTime(latestStartTime, round.startedAt)
		}
	}
	if len(rounds) == 0 {
		if !now.Before(schedule.nextGossipAt) {
			schedule.nextGossipAt = now.Add(assignment.DrawDelay(gossipInterval))
			for peer, partitions := range s.getGossipTargets(current) {
				s.startPoll(ctx, c, peer, partitions, nil)
			}
		}
		return schedule.nextGossipAt.Sub(now)
	}
	if batch := schedule.batch; batch != nil {
		interval := time.Duration(batch.pollCount) * s.getPollSpacing(current)
		if batch.openCount > 0 {
			interval = max(interval, pollBatchTimeout)
		}
		if delay := batch.startedAt.Add(interval).Sub(now); delay > 0 {
			return delay
		}
	}
	if len(schedule.queue) == 0 {
		if now.Before(schedule.nextPassAt) {
			return schedule.nextPassAt.Sub(now)
		}
		schedule.queue = listNeededPeers(rounds, schedule.firstShard, s.Params.ShardCount, isConnected)
		schedule.nextPassAt = now.Add(min(max(now.Sub(latestStartTime)/4, pollBatchTimeout), gossipInterval))
	}
	schedule.batch = &pollBatch{startedAt: now}
	for ; schedule.batch.openCount < pollBatchSize && len(schedule.queue) > 0; schedule.queue = schedule.queue[1:] {
		node := schedule.queue[0]
		s.startPoll(ctx, c, node, s.getNeededPartitions(c.GetMemberIndex(node)), schedule.batch)
	}
	return pollBatchTimeout
}

// listNeededPeers returns the peers that rounds need, in the cyclic order of their shards from firstShard.
// Those that need a handshake are last, since the others usually make up the quorum. rounds is not empty, and of one
// epoch.
func listNeededPeers(
	rounds []*syncRound,
	firstShard, shardCount int,
	isConnected func(committee.NodeID) bool,
) []committee.NodeID {
	ranks, isListed := map[committee.NodeID]int{}, make([]bool, len(rounds[0].positions))
	for _, round := range rounds {
		for index := range round.peers {
			peer, node := &round.peers[index], round.peers[index].node
			if !isListed[peer.memberIndex] && round.needsPeer(peer) {
				isListed[peer.memberIndex] = true
				ranks[node] = (peer.firstShard + shardCount - firstShard) % shardCount
				if !isConnected(node) {
					ranks[node] += shardCount
				}
			}
		}
	}
	return slices.SortedFunc(maps.Keys(ranks), func(a, b committee.NodeID) int {
		return cmp.Or(cmp.Compare(ranks[a], ranks[b]), cmp.Compare(a, b))
	})
}

// getNeededPartitions returns the partitions whose round lacks its quorum and needs a member. The caller holds
// s.mutex.
func (s *Syncer) getNeededPartitions(memberIndex int) (partitions committee.PartitionSet) {
	for partition := range s.partitions {
		round := s.partitions[partition].round
		if round != nil && !round.isComplete() && round.needsMember(memberIndex) {
			partitions = partitions.With(partition)
		}
	}
	return partitions
}

// getGossipTargets returns up to maxGossipPeers random owners, and the partitions to compare with each.
func (s *Syncer) getGossipTargets(current *assignment.Roles) map[committee.NodeID]committee.PartitionSet {
	targets, c := map[committee.NodeID]committee.PartitionSet{}, current.View.Committee
	var remaining committee.PartitionSet
	for partition := range s.partitions {
		if s.isFollowing(current, partition) {
			remaining = remaining.With(partition)
		}
	}
	for _, partition := range rand.Perm(len(s.partitions)) {
		if !remaining.Has(partition) || len(targets) == maxGossipPeers {
			continue
		}
		if peer := c.GetSlot(partition, rand.N(s.Params.ShardCount)).Owner; peer != s.Self {
			targets[peer] = remaining.Intersect(c.GetOwnedPartitions(peer))
			remaining = remaining.Subtract(targets[peer])
		}
	}
	return targets
}

// startPoll does nothing if partitions is empty or node has a poll in progress. batch may be nil. The caller
// holds s.mutex.
func (s *Syncer) startPoll(
	ctx context.Context, c *committee.Committee, node committee.NodeID, partitions committee.PartitionSet, batch *pollBatch,
) {
	if partitions.IsEmpty() || s.isPolling[node] {
		return
	}
	s.isPolling[node] = true
	if s.pollCount++; batch != nil {
		batch.openCount++
		batch.pollCount++
	}
	member, _ := c.GetMember(node)
	poll := indexPoll{number: s.pollCount, committee: c, member: member}
	s.polls.Go(func() {
		err := s.pollPeer(ctx, poll, partitions)
		if errors.Is(err, assignment.ErrInvalidData) || errors.Is(err, merkle.ErrInvalidReply) {
			s.QuarantinePeer(node, err)
		} else if err != nil && ctx.Err() == nil {
			s.Logger.Debug("index poll failed", "peer", node, "error", err)
		}
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if delete(s.isPolling, node); batch != nil {
			if batch.openCount--; batch.openCount == 0 {
				s.Wake()
			}
		}
	})
}
