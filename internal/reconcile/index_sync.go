package reconcile

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/wire"
)

const (
	// roundInterval leaves time for a second round within the freshness window.
	roundInterval = wire.FreshnessWindow * 2 / 5
	// gossipInterval separates the polls of one random peer, which find missed writes early.
	gossipInterval = 2 * time.Second
	minRepollDelay = 50 * time.Millisecond
)

// runIndexSync keeps every followed partition's index in sync with its peers until ctx ends.
func (r *Reconciler) runIndexSync(ctx context.Context) {
	var (
		epoch                  uint64
		epochContext           context.Context
		cancelEpoch            = func() {}
		nextPollAt, nextGossip time.Time
		roundAge               = drawDelay(roundInterval)
	)
	defer func() { cancelEpoch() }()
	r.runLoop(ctx, r.syncSignal, func(ctx context.Context, current *roles) time.Duration {
		if current.getEpoch() != epoch {
			// Answers from another epoch are void, so a poll that waits for one only delays.
			cancelEpoch()
			epochContext, cancelEpoch = context.WithCancel(ctx)
			epoch = current.getEpoch()
		}
		if delay := time.Until(current.workStartAt); delay > 0 {
			return delay
		}
		hasNewRound := r.openRounds(current, roundAge)
		if hasNewRound {
			roundAge = drawDelay(roundInterval)
		}
		r.finishRounds(current)

		now := time.Now()
		youngestAge, hasOpenRound := r.getYoungestRoundAge(now)
		if !hasOpenRound {
			if !now.Before(nextGossip) {
				nextGossip = now.Add(drawDelay(gossipInterval))
				if peer, shared := r.getGossipTarget(current); !shared.IsEmpty() {
					r.startPoll(epochContext, current, peer, shared)
				}
			}
			return nextGossip.Sub(now)
		}
		if hasNewRound || !now.Before(nextPollAt) {
			nextPollAt = now.Add(min(max(youngestAge/2, minRepollDelay), gossipInterval))
			for peer := range r.getRoundPeers() {
				r.startPoll(epochContext, current, peer, committee.ShardSet{})
			}
		}
		return nextPollAt.Sub(now)
	})
}

// drawDelay returns a random duration within a quarter of mean. Nodes that start together would
// otherwise run their rounds at the same instant, and that burst delays reads.
func drawDelay(mean time.Duration) time.Duration { return mean*3/4 + rand.N(mean/2) }

// isFollowing reports whether the node keeps the index of partition current. A former owner does
// so until it drops the index, so that it learns of deletions while it still serves slivers.
func (r *Reconciler) isFollowing(current *roles, partition int) bool {
	return !current.partitions[partition].getDesired().IsEmpty() || r.config.Store.IsSynced(partition)
}

// openRounds starts the rounds that are due and discards those of another epoch.
func (r *Reconciler) openRounds(current *roles, roundAge time.Duration) (hasNewRound bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := time.Now()
	for partition := range r.partitions {
		state := &r.partitions[partition]
		isFollowing := r.isFollowing(current, partition)
		if state.round != nil && (state.round.epoch != current.getEpoch() || !isFollowing) {
			state.round = nil
		}
		if state.round != nil || !isFollowing {
			continue
		}
		syncedAt := state.syncedAt.Load()
		needsReport := current.partitions[partition].needsAcceptance() && state.reportedEpoch != current.getEpoch()
		if needsReport || syncedAt == nil || now.Sub(*syncedAt) >= roundAge {
			state.round = newSyncRound(current.view.Committee, partition, r.config.Self, r.pollCount+1, now)
			hasNewRound = true
		}
	}
	return hasNewRound
}

// finishRounds makes the result of each round that has its quorum durable, and publishes it.
func (r *Reconciler) finishRounds(current *roles) {
	// Partitions are finished concurrently so that they share one fsync.
	var waitGroup sync.WaitGroup
	r.mutex.Lock()
	for partition := range r.partitions {
		state := &r.partitions[partition]
		round := state.round
		if round == nil {
			continue
		}
		hasAcceptance := current.view.AcceptedPartitions.Has(partition)
		round.addAnswer(r.config.Self, indexAnswer{
			poll: round.firstPoll, epoch: round.epoch,
			isSynced: r.config.Store.IsSynced(partition), hasAcceptance: hasAcceptance,
		})
		round.advancePass(r.pollCount + 1)
		isComplete := round.isComplete()
		needsReport := current.partitions[partition].needsAcceptance() && state.reportedEpoch != round.epoch
		if isComplete || needsReport && round.isReportable() {
			waitGroup.Go(func() { r.publishRound(partition, round, isComplete, needsReport) })
		}
	}
	r.mutex.Unlock()
	waitGroup.Wait()
}

func (r *Reconciler) publishRound(partition int, round *syncRound, isComplete, needsReport bool) {
	state := &r.partitions[partition]
	state.guard.RLock()
	defer state.guard.RUnlock()
	r.mutex.Lock()
	wasDropped := state.round != round
	r.mutex.Unlock()
	if wasDropped {
		return
	}
	// A periodic round promises nothing durable, so it also completes on a failing disk.
	isFirst := state.syncedAt.Load() == nil
	if needsReport || !r.config.Store.IsSynced(partition) {
		if err := r.config.Store.MarkSynced(partition); err != nil {
			r.config.Logger.Warn("cannot mark the index as synced", "partition", partition, "error", err)
			return
		}
	}
	r.mutex.Lock()
	if needsReport {
		state.reportedEpoch = round.epoch
	}
	if isComplete {
		startedAt := round.startedAt
		state.syncedAt.Store(&startedAt)
		state.round = nil
	}
	r.mutex.Unlock()
	if needsReport || isFirst {
		r.scanSignal.notify()
		r.config.Agent.ReportNow()
	}
}

func (r *Reconciler) getYoungestRoundAge(now time.Time) (age time.Duration, hasOpenRound bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	age = wire.FreshnessWindow
	for partition := range r.partitions {
		if round := r.partitions[partition].round; round != nil {
			age, hasOpenRound = min(age, now.Sub(round.startedAt)), true
		}
	}
	return age, hasOpenRound
}

// getRoundPeers returns the peers that an open round needs.
func (r *Reconciler) getRoundPeers() map[committee.NodeID]bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	peers := map[committee.NodeID]bool{}
	for partition := range r.partitions {
		round := r.partitions[partition].round
		if round == nil {
			continue
		}
		for node := range round.peers {
			if !r.polling[node] && !peers[node] && round.needsPeer(node) {
				peers[node] = true
			}
		}
	}
	return peers
}

// getGossipTarget returns one random owner and the partitions that this node shares with it.
func (r *Reconciler) getGossipTarget(current *roles) (peer committee.NodeID, shared committee.ShardSet) {
	c := current.view.Committee
	for _, partition := range rand.Perm(len(r.partitions)) {
		if !r.isFollowing(current, partition) {
			continue
		}
		if peer == "" || peer == r.config.Self {
			peer = c.GetSlot(partition, rand.N(r.params.ShardCount)).Owner
		}
		if peer != r.config.Self && !c.GetOwnedShards(peer, partition).IsEmpty() {
			shared = shared.With(partition)
		}
	}
	return peer, shared
}

// startPoll queues a poll of node, unless it has one. The poll covers partitions, and those for
// which a round still needs node when the pacer admits it.
func (r *Reconciler) startPoll(ctx context.Context, current *roles, node committee.NodeID, partitions committee.ShardSet) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.polling[node] {
		return
	}
	r.polling[node] = true
	r.waitGroup.Go(func() {
		if err := r.runPoll(ctx, current.view.Committee, node, partitions); err != nil && ctx.Err() == nil {
			r.config.Logger.Debug("index poll failed", "peer", node, "error", err)
		}
		r.mutex.Lock()
		defer r.mutex.Unlock()
		delete(r.polling, node)
	})
}

func (r *Reconciler) runPoll(ctx context.Context, c *committee.Committee, node committee.NodeID, partitions committee.ShardSet) error {
	if err := r.pacer.polls.Wait(ctx); err != nil {
		return err
	}
	member, _ := c.GetMember(node)
	r.mutex.Lock()
	for partition := range r.partitions {
		if round := r.partitions[partition].round; round != nil && !round.isComplete() && round.needsPeer(node) {
			partitions = partitions.With(partition)
		}
	}
	r.pollCount++
	poll := indexPoll{number: r.pollCount, committee: c, member: member}
	r.mutex.Unlock()
	if partitions.IsEmpty() {
		return nil
	}
	return r.pollPeer(ctx, poll, partitions)
}

// countAnswers adds a peer's merged indexes to the open rounds.
func (r *Reconciler) countAnswers(poll indexPoll, reply wire.DigestsReply, partitions committee.ShardSet) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for partition := range partitions.All() {
		round := r.partitions[partition].round
		if round == nil {
			continue
		}
		wasReportable := round.isReportable()
		round.addAnswer(poll.member.ID, indexAnswer{
			poll: poll.number, epoch: reply.Epoch,
			isSynced: reply.Synced.Has(partition), hasAcceptance: reply.Accepted.Has(partition),
		})
		if round.isComplete() || round.isReportable() != wasReportable {
			r.syncSignal.notify()
		}
	}
}
