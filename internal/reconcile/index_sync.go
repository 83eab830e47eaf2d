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
	// roundInterval, with its jitter, leaves a round at least a quarter of the freshness window.
	roundInterval = wire.FreshnessWindow * 3 / 5
	// minRefreshAge is the age from which a partition joins the periodic round of another.
	minRefreshAge = roundInterval / 4
)

// runIndexSync keeps every followed partition's index in sync with its peers until ctx ends.
func (r *Reconciler) runIndexSync(ctx context.Context) {
	var (
		epoch        uint64
		epochContext context.Context
		cancelEpoch  = func() {}
		roundAge     = drawDelay(roundInterval)
		schedule     = pollSchedule{firstShard: rand.N(r.params.ShardCount)}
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
		if r.openRounds(current, roundAge) {
			roundAge = drawDelay(roundInterval)
			schedule.restartPass()
			schedule.runQueue = r.config.ReadRunQueueTotals()
		}
		r.finishRounds(current)
		// A node that has just started answers nothing until it has synced, so it does not pause.
		if !current.workStartAt.IsZero() {
			schedule.pauseAfterDials(time.Now(), r.config.ReadRunQueueTotals)
		}
		return r.startDuePolls(epochContext, current, &schedule)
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
	// Rounds that start together share one poll per peer.
	if r.hasDueRefresh(current, now.Add(-roundAge)) {
		roundAge = minRefreshAge
	}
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

// hasDueRefresh reports whether a followed partition without an open round was last synced at or
// before deadline. The caller holds r.mutex.
func (r *Reconciler) hasDueRefresh(current *roles, deadline time.Time) bool {
	for partition := range r.partitions {
		state := &r.partitions[partition]
		syncedAt := state.syncedAt.Load()
		if syncedAt != nil && !syncedAt.After(deadline) && state.round == nil && r.isFollowing(current, partition) {
			return true
		}
	}
	return false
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
			r.logStoreFailure("cannot mark the index as synced", "partition", partition, "error", err)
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
