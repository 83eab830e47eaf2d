// Package antientropy keeps a node's indexes in sync with those of its peers. A round counts the peers whose
// records have been merged, until they make up a quorum.
package antientropy

import (
	"context"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/node/reconcile/assignment"
	"github.com/vanterra/gimbal/internal/node/reconcile/gc"
	"github.com/vanterra/gimbal/internal/node/store"
	"github.com/vanterra/gimbal/internal/wire"
)

const (
	// roundInterval, with its jitter, leaves a round at least a quarter of the freshness window.
	roundInterval = wire.FreshnessWindow * 3 / 5
	// minRefreshAge is the age from which a partition joins the periodic round of another.
	minRefreshAge = roundInterval / 4
)

// Config holds the dependencies of a Syncer.
type Config struct {
	*assignment.Node
	Collector *gc.Collector
	// OnRecordsMerged is called with the new records of partition, under its read lock.
	OnRecordsMerged func(partition int, records []blob.Record)
	// OnIndexCaughtUp is called when an index that is not fresh has received all the records of a peer.
	OnIndexCaughtUp func(partition int)
	// WaitForCommits delays the records of a peer until the announced commits that they would supersede have arrived.
	WaitForCommits func([]blob.Record)
}

// Syncer runs the rounds and polls of all partitions.
type Syncer struct {
	Config
	missedWrites      missedWrites
	wakeSignal        chan struct{}
	polls             sync.WaitGroup
	pulls             *pullTable
	isLossDeclared    atomic.Bool
	expeditedEpoch    atomic.Uint64
	refutationLog     rate.Sometimes
	replacements      chan blob.Record
	oldRecordOffers   chan oldRecordOffer
	verificationSlots *semaphore.Weighted
	verifier          committee.RecordVerifier
	removalChecks     *checkBatcher

	// mutex guards the fields below. It is never held during I/O, and is acquired after a partition's lock.
	mutex      sync.Mutex
	partitions []partitionState
	pollCount  uint64
	isPolling  map[committee.NodeID]bool
}

type partitionState struct {
	round *syncRound
	// peers is those of the latest round.
	peers *roundPeers
	// reportedEpoch is the last epoch in which the index sync of a new owner completed.
	reportedEpoch uint64
	// wasSynced means that the partition has had its marker during a recovery. Only Run uses it.
	wasSynced bool
	// partialRoundEndedAt is the time of the last finishPartialRound.
	partialRoundEndedAt time.Time
}

// New returns a Syncer that calls no peer until Run.
func New(config Config) *Syncer {
	s := &Syncer{
		Config: config, wakeSignal: make(chan struct{}, 1), pulls: newPullTable(),
		refutationLog: rate.Sometimes{Interval: time.Second}, replacements: make(chan blob.Record, maxQueuedReplacementCount),
		oldRecordOffers: make(chan oldRecordOffer, maxQueuedOfferCount), verificationSlots: semaphore.NewWeighted(maxVerificationCount),
		partitions: make([]partitionState, config.Params.PartitionCount), isPolling: map[committee.NodeID]bool{},
	}
	s.removalChecks = newCheckBatcher(s.sendRemovalChecks)
	return s
}

// Wake makes Run examine its rounds.
func (s *Syncer) Wake() { wait.SendSignal(s.wakeSignal) }

// ExpediteRounds starts the rounds of epoch before assignment.Roles.WorkStartAt, because a read waits for this node's
// vote.
func (s *Syncer) ExpediteRounds(epoch uint64) {
	if s.expeditedEpoch.Swap(epoch) != epoch {
		s.Wake()
	}
}

// Run keeps every followed partition's index in sync with its peers until ctx ends.
func (s *Syncer) Run(ctx context.Context) {
	var (
		epoch        uint64
		epochContext context.Context
		cancelEpoch  = func() {}
		roundAge     = assignment.DrawDelay(roundInterval)
		schedule     = pollSchedule{firstShard: rand.N(s.Params.ShardCount)}
	)
	defer s.polls.Wait()
	defer func() { cancelEpoch() }()
	s.polls.Go(func() { s.runReplacements(ctx) })
	s.polls.Go(func() { s.runRechecks(ctx) })
	s.polls.Go(func() { s.runOldRecordChecks(ctx) })
	s.loadTries()
	s.RunLoop(ctx, s.wakeSignal, func(ctx context.Context, current *assignment.Roles) time.Duration {
		if current.GetEpoch() != epoch {
			// Answers from another epoch are void, so a poll that waits for one only delays.
			cancelEpoch()
			epochContext, cancelEpoch = context.WithCancel(ctx)
			epoch = current.GetEpoch()
		}
		if delay := time.Until(current.WorkStartAt); delay > 0 && s.expeditedEpoch.Load() != epoch {
			return delay
		}
		if s.openRounds(current, roundAge) {
			roundAge = assignment.DrawDelay(roundInterval)
			schedule.restartPass()
		}
		if s.finishRounds(epochContext, current); s.finishRecovery(current) {
			s.finishRounds(epochContext, current)
		}
		return s.startDuePolls(epochContext, current, &schedule)
	})
}

// loadTries hashes the stored indexes in parallel. The first poll would otherwise hash them one after another.
func (s *Syncer) loadTries() {
	var loads errgroup.Group
	loads.SetLimit(runtime.GOMAXPROCS(0))
	for partition := range s.partitions {
		if s.Store.GetRecordCount(partition) > 0 {
			loads.Go(func() error {
				_, err := s.getDigest(s.GetRoles().View.Committee, partition)
				return err
			})
		}
	}
	_ = loads.Wait() // Each poll meets the error again.
}

// GetReportedPartitions returns the partitions whose sync in epoch lets the controller accept this node.
func (s *Syncer) GetReportedPartitions(epoch uint64) (partitions committee.PartitionSet) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for partition := range s.partitions {
		if s.partitions[partition].reportedEpoch == epoch {
			partitions = partitions.With(partition)
		}
	}
	return partitions
}

// DropIndex deletes the index of partition. The caller holds the partition's lock exclusively.
func (s *Syncer) DropIndex(partition int) {
	s.SetSyncTime(partition, nil)
	if err := s.Store.DropIndex(partition); err != nil {
		s.LogStoreFailure("cannot drop the index", "partition", partition, "error", err)
	}
	// A round that was open during the drop may have compared digests with the old index.
	s.mutex.Lock()
	s.partitions[partition].round = nil
	s.mutex.Unlock()
	s.Wake()
}

// isFollowing reports whether the node keeps the index of partition current. A former owner does
// so until it drops the index, so that it learns of deletions while it still serves slivers.
// A voter that has lost its index restores it.
func (s *Syncer) isFollowing(current *assignment.Roles, partition int) bool {
	own := &current.Partitions[partition]
	_, hasMarker := s.Store.GetMarker(partition)
	return !own.GetDesired().IsEmpty() || hasMarker ||
		!own.VoterShards.IsEmpty() && s.Store.GetRecency() != store.Current
}

// openRounds starts the rounds that are due and discards those of another epoch.
func (s *Syncer) openRounds(current *assignment.Roles, roundAge time.Duration) (hasNewRound bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	// Rounds that start together share one poll per peer.
	if s.hasDueRefresh(current, now.Add(-roundAge)) {
		roundAge = minRefreshAge
	}
	for partition := range s.partitions {
		state := &s.partitions[partition]
		isFollowing := s.isFollowing(current, partition)
		if state.round != nil && (state.round.epoch != current.GetEpoch() || !isFollowing) {
			state.round = nil
		}
		if state.round != nil || !isFollowing || s.isPausedAfterPartialRound(partition) {
			continue
		}
		syncedAt := s.GetSyncTime(partition)
		needsReport := current.Partitions[partition].NeedsAcceptance() && state.reportedEpoch != current.GetEpoch()
		if needsReport || syncedAt == nil || now.Sub(*syncedAt) >= roundAge {
			if state.peers == nil || state.peers.epoch != current.GetEpoch() {
				state.peers = newRoundPeers(current.View.Committee, partition, s.Self)
			}
			state.round = newSyncRound(state.peers, s.pollCount+1, now)
			if state.round.era = current.View.Committee.Era; state.round.era.GetFloor() > 0 && !s.Store.IsSynced(partition) {
				state.round.catchUp = catchUpMerging
			}
			hasNewRound = true
		}
	}
	return hasNewRound
}

// hasDueRefresh reports whether a followed partition without an open round was last synced at or
// before deadline. The caller holds s.mutex.
func (s *Syncer) hasDueRefresh(current *assignment.Roles, deadline time.Time) bool {
	for partition := range s.partitions {
		state := &s.partitions[partition]
		syncedAt := s.GetSyncTime(partition)
		if syncedAt != nil && !syncedAt.After(deadline) && state.round == nil && s.isFollowing(current, partition) {
			return true
		}
	}
	return false
}

// finishRounds makes the result of each round that has its quorum durable, and publishes it.
func (s *Syncer) finishRounds(ctx context.Context, current *assignment.Roles) {
	// Partitions are finished concurrently so that they share one fsync.
	var waitGroup sync.WaitGroup
	hasLostIndex := s.hasLostIndex(current)
	s.mutex.Lock()
	for partition := range s.partitions {
		state := &s.partitions[partition]
		round := state.round
		if round == nil {
			continue
		}
		hasAcceptance := current.View.AcceptedPartitions.Has(partition)
		round.addAnswer(round.selfIndex, indexAnswer{
			poll: round.firstPoll, epoch: round.epoch,
			isSynced: s.Store.IsSynced(partition), hasAcceptance: hasAcceptance,
		})
		round.advancePass(s.pollCount + 1)
		round.isLossDeclared = hasLostIndex && s.IsLossDeclared()
		isComplete := round.isComplete()
		if round.isPartial {
			if isComplete {
				s.finishPartialRound(partition)
			} else if !s.Store.IsIndexFull() {
				state.round = nil
				s.Wake()
			}
			continue
		}
		needsReport := current.Partitions[partition].NeedsAcceptance() && state.reportedEpoch != round.epoch
		// The voters' indexes lack what this node acknowledged in this epoch, before it lost its own.
		switch hasQuorum := isComplete || needsReport && round.isReportable() && !hasLostIndex; {
		case !hasQuorum, round.catchUp == catchUpVerifying:
		case round.catchUp == catchUpMerging:
			round.catchUp, round.verifyingPeers = catchUpVerifying, round.getVerifyingPeers()
			s.polls.Go(func() { s.runVerification(ctx, current.View.Committee, partition, round) })
		default:
			waitGroup.Go(func() { s.publishRound(partition, round, isComplete, needsReport) })
		}
	}
	s.mutex.Unlock()
	waitGroup.Wait()
}

func (s *Syncer) publishRound(partition int, round *syncRound, isComplete, needsReport bool) {
	state := &s.partitions[partition]
	lock := s.GetPartitionReadLock(partition)
	lock.Lock()
	defer lock.Unlock()
	s.mutex.Lock()
	wasDropped := state.round != round
	s.mutex.Unlock()
	// Under a higher floor, the round's polls may have ignored records that the marker would promise.
	if wasDropped || s.Agent.GetCommittee().Era.GetFloor() != round.era.GetFloor() {
		return
	}
	// A periodic round promises nothing durable, so it also completes on a failing disk.
	isFirst := s.GetSyncTime(partition) == nil
	isCurrent := s.Store.GetRecency() == store.Current
	marker := store.Marker{Era: s.getMarkerEra(partition, round), Epoch: round.epoch}
	if needsReport && isCurrent || !s.Store.IsSynced(partition) {
		if err := s.Store.MarkSynced(partition, marker); err != nil {
			s.LogStoreFailure("cannot mark the index as synced", "partition", partition, "error", err)
			return
		}
	} else {
		s.Store.RaiseMarker(partition, marker)
	}
	if !isCurrent { // the round stays open, and is published after finishRecovery
		return
	}
	s.mutex.Lock()
	if needsReport {
		state.reportedEpoch = round.epoch
	}
	if isComplete {
		s.SetSyncTime(partition, new(round.startedAt))
		state.round = nil
	}
	s.mutex.Unlock()
	if needsReport || isFirst {
		s.Agent.ReportNow()
	}
}

// countAnswers adds a peer's merged indexes to the open rounds.
func (s *Syncer) countAnswers(poll indexPoll, reply wire.DigestsReply, partitions committee.PartitionSet) {
	memberIndex := poll.committee.GetMemberIndex(poll.member.ID)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for partition := range partitions.All() {
		round := s.partitions[partition].round
		if round == nil {
			continue
		}
		wasComplete, wasReportable := round.isComplete(), round.isReportable()
		round.addAnswer(memberIndex, indexAnswer{
			poll: poll.number, epoch: reply.Epoch,
			isSynced: reply.Synced.Has(partition), hasAcceptance: reply.Accepted.Has(partition),
		})
		if round.isComplete() && !wasComplete || round.isReportable() != wasReportable {
			s.Wake()
		}
	}
}
