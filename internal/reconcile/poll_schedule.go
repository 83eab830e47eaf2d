package reconcile

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/rpc"
	"github.com/vanterra/gimbal/internal/wait"
	"github.com/vanterra/gimbal/internal/wire"
)

// journal/idle-node.md has the measurements behind these values.
const (
	// Polls start in batches, which spreads the work of a new epoch and takes few timer wake-ups.
	pollBatchSize    = 8
	pollBatchSpacing = 80 * time.Millisecond
	// gossipInterval separates the polls of random peers, which find missed writes early.
	gossipInterval = 2 * time.Second
	maxGossipPeers = 2
)

// A new owner dials about 100 peers. Where many nodes share cores, the handshakes of a rotation would take
// them from reads for seconds. journal/scale.md has the measurements behind these values.
const (
	// saturatedRunQueueWait is the mean wait for a core above which a batch that dialed is followed by a pause.
	saturatedRunQueueWait = 400 * time.Microsecond
	// dialPauseFactor converts the excess wait to the pause.
	dialPauseFactor = 4000
	maxDialPause    = 4 * time.Second
)

// pollSchedule is the progress of the polls for the open rounds. A pass goes over the peers that they need.
type pollSchedule struct {
	// firstShard is where each pass starts. With a fixed order, the rounds of all partitions reach
	// their quorum through the same peers, and the remaining third is not polled.
	firstShard int
	queue      []committee.NodeID

	// hasDialed means that the last batch needed a handshake. runQueue is the totals before that batch.
	hasDialed bool
	runQueue  RunQueueTotals

	nextPassAt, nextBatchAt, nextGossipAt time.Time
}

// pauseAfterDials postpones the next batch if the last one dialed while the cores were saturated.
func (s *pollSchedule) pauseAfterDials(now time.Time, readTotals func() RunQueueTotals) {
	if !s.hasDialed || now.Before(s.nextBatchAt) {
		return
	}
	before := s.runQueue
	s.hasDialed, s.runQueue = false, readTotals()
	s.nextBatchAt = now.Add(min(dialPauseFactor*(s.runQueue.getMeanWait(before)-saturatedRunQueueWait), maxDialPause))
}

func (s *pollSchedule) restartPass() { s.queue, s.nextPassAt = nil, time.Time{} }

// startDuePolls returns the delay until more are due.
func (r *Reconciler) startDuePolls(ctx context.Context, current *roles, s *pollSchedule) time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now, c := time.Now(), current.view.Committee
	isConnected := func(node committee.NodeID) bool {
		member, _ := c.GetMember(node)
		return r.config.Client.Endpoint.IsConnected(wire.GetTarget(member), rpc.ClassRepair)
	}
	var rounds []*syncRound
	var latestStartTime time.Time
	for partition := range r.partitions {
		if round := r.partitions[partition].round; round != nil {
			rounds = append(rounds, round)
			latestStartTime = wait.GetLaterTime(latestStartTime, round.startedAt)
		}
	}
	if len(rounds) == 0 {
		if !now.Before(s.nextGossipAt) {
			s.nextGossipAt = now.Add(drawDelay(gossipInterval))
			for peer, partitions := range r.getGossipTargets(current) {
				r.startPoll(ctx, c, peer, partitions)
			}
		}
		return s.nextGossipAt.Sub(now)
	}
	if now.Before(s.nextBatchAt) {
		return s.nextBatchAt.Sub(now)
	}
	if len(s.queue) == 0 {
		if now.Before(s.nextPassAt) {
			return s.nextPassAt.Sub(now)
		}
		s.queue = listNeededPeers(rounds, s.firstShard, r.params.ShardCount, isConnected)
		s.nextPassAt = now.Add(min(now.Sub(latestStartTime)/2, gossipInterval))
	}
	for startedCount := 0; startedCount < pollBatchSize && len(s.queue) > 0; s.queue = s.queue[1:] {
		needsDial := !isConnected(s.queue[0])
		if r.startPoll(ctx, c, s.queue[0], r.getNeededPartitions(s.queue[0])) {
			startedCount++
			s.hasDialed = s.hasDialed || needsDial
		}
	}
	s.nextBatchAt = now.Add(pollBatchSpacing)
	return pollBatchSpacing
}

// listNeededPeers returns the peers that rounds need, in the cyclic order of their shards from firstShard.
// Those that need a handshake are last, since the others usually make up the quorum.
func listNeededPeers(rounds []*syncRound, firstShard, shardCount int, isConnected func(committee.NodeID) bool) []committee.NodeID {
	ranks := map[committee.NodeID]int{}
	for _, round := range rounds {
		for node, peer := range round.peers {
			if _, isListed := ranks[node]; !isListed && round.needsPeer(node) {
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

// getNeededPartitions returns the partitions whose round lacks its quorum and needs node. The caller holds r.mutex.
func (r *Reconciler) getNeededPartitions(node committee.NodeID) (partitions committee.ShardSet) {
	for partition := range r.partitions {
		if round := r.partitions[partition].round; round != nil && !round.isComplete() && round.needsPeer(node) {
			partitions = partitions.With(partition)
		}
	}
	return partitions
}

// getGossipTargets returns up to maxGossipPeers random owners, and the partitions to compare with each.
func (r *Reconciler) getGossipTargets(current *roles) map[committee.NodeID]committee.ShardSet {
	targets, c := map[committee.NodeID]committee.ShardSet{}, current.view.Committee
	var remaining committee.ShardSet
	for partition := range r.partitions {
		if r.isFollowing(current, partition) {
			remaining = remaining.With(partition)
		}
	}
	for _, partition := range rand.Perm(len(r.partitions)) {
		if !remaining.Has(partition) || len(targets) == maxGossipPeers {
			continue
		}
		if peer := c.GetSlot(partition, rand.N(r.params.ShardCount)).Owner; peer != r.config.Self {
			targets[peer] = remaining.Intersect(c.GetOwnedPartitions(peer))
			remaining = remaining.Subtract(targets[peer])
		}
	}
	return targets
}

// startPoll returns false if partitions is empty or node has a poll in progress. The caller holds r.mutex.
func (r *Reconciler) startPoll(ctx context.Context, c *committee.Committee, node committee.NodeID, partitions committee.ShardSet) bool {
	if partitions.IsEmpty() || r.polling[node] {
		return false
	}
	r.polling[node] = true
	r.pollCount++
	member, _ := c.GetMember(node)
	poll := indexPoll{number: r.pollCount, committee: c, member: member}
	r.waitGroup.Go(func() {
		if err := r.pollPeer(ctx, poll, partitions); err != nil && ctx.Err() == nil {
			r.config.Logger.Debug("index poll failed", "peer", node, "error", err)
		}
		r.mutex.Lock()
		defer r.mutex.Unlock()
		delete(r.polling, node)
	})
	return true
}
