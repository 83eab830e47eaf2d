package backfill

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/node/reconcile/assignment"
	"github.com/vanterra/gimbal/internal/node/reconcile/repair"
	"github.com/vanterra/gimbal/internal/node/store"
)

const (
	minRetryDelay = 250 * time.Millisecond
	maxRetryDelay = 20 * time.Second
	// maxUntriedPairs stops the scans, and maxFailedPairs bounds the failed pairs. A later scan finds the others.
	maxUntriedPairs = 65536
	maxFailedPairs  = 65536
)

// errUnneeded ends the attempt of a pair that is present, deleted or no longer desired.
var errUnneeded = errors.New("the pair is not needed")

type pairKey struct {
	id    blob.ID
	shard int
}

// pairState classifies the missing pairs of a slot.
type pairState uint8

const (
	stateUntried pairState = iota
	stateFailed
	stateLost
	stateAbandoned // lost, but never certified; see repair.Repairer.IsUncertified
	stateCount
)

// missingPair is one pair, from the scan that found it until it is stored or unneeded.
type missingPair struct {
	id     blob.ID
	slot   assignment.Slot
	layout blob.Layout

	state pairState
	// isMissedWrite means that the blob may be on only 2f + 1 shards.
	isMissedWrite bool
	// needsRecheck means that a scan found the pair missing during the current attempt, whose own
	// reason to end may be out of date.
	needsRecheck bool
	// isRecordCurrent means that the attempt may use the record that the scan read.
	isRecordCurrent bool
	retryDelay      time.Duration
	retryAt         time.Time
	// lackedSlivers means that the last attempt failed with repair.ErrLost.
	lackedSlivers bool
	// failedEpoch is the epoch in which the last failed attempt began.
	failedEpoch uint64
	// awaitSequence orders the pairs for which commits wait; see PrioritizePairs.
	awaitSequence int
	lastCommitAt  time.Time
	// firstYieldAt is when an attempt first ended with repair.ErrClaimed, and lastSharedAt when another node last sent a valid group.
	firstYieldAt, lastSharedAt time.Time
	// wasLost means that an attempt has ended with repair.ErrLost.
	wasLost bool

	// The fields below belong to the current attempt. The worker of group 0 sets record and epoch.
	record *blob.Record
	epoch  uint64
	// sources are the nodes that have not failed this attempt. With none left, it is a repair.
	sources []committee.NodeID
	// hasSlowSource means that the last source may have the pair, but was slow or silent.
	hasSlowSource bool
	// stalledSource, unless empty, is a source that may have the pair, but has stalled.
	stalledSource committee.NodeID
	isUncertified bool
	isShared      bool // see repair.Pair.IsShared
	repair        *repair.Pair
	// openGroupCount is the groups of the repair that are queued or in progress.
	openGroupCount int
	err            error
}

// slotCounts counts the tracked pairs of a slot.
type slotCounts struct {
	byState [stateCount]int
	// olderCount is those that are not missed writes.
	olderCount int
}

// pairQueue tracks the missing pairs and the order in which to obtain them. It does no I/O.
type pairQueue struct {
	pairs map[pairKey]*missingPair
	slots map[assignment.Slot]slotCounts
	// untriedCounts is, by partition, the untried pairs that are not missed writes, and untriedCount their sum.
	untriedCounts map[int]int
	untriedCount  int
	// failedCount is the pairs in any other state.
	failedCount int
	// refusedPairs is the tracked pairs of which an attempt has failed with store.ErrFull, until one starts with room.
	refusedPairs map[*missingPair]bool
	// waiting is the pairs whose next attempt has not started.
	waiting []*missingPair

	sources map[committee.NodeID]*source
	// probeTimes has the sources that have stalled and not delivered since, with the time of their next probe.
	probeTimes map[committee.NodeID]time.Time
	// stallTime is the time since any source has made progress.
	stallTime time.Duration
	// usualRate and usualLinkRate are those of the sources, in bytes per second.
	usualRate, usualLinkRate runningMedian
	// repairs is the groups that have no source.
	repairs     []queuedGroup
	repairCount int
	risk        riskEstimate
	// repairDueAt is when maxRepairPause ends.
	repairDueAt time.Time
	// awaitsSlowLinks means that Config.SlowSourceTimeout applies to all pairs.
	awaitsSlowLinks bool
	// hasLeanSources means that a source has delivered a lean pair since the queue was last empty. During a conversion to
	// the layout full, the helpers of a repair may then lack their secondary slivers too.
	hasLeanSources bool
	// slowBatchLength is the most pairs that one repair takes from a slow source.
	slowBatchLength int
	// awaitSequence is the highest of any pair.
	awaitSequence int
}

func newPairQueue() *pairQueue {
	return &pairQueue{
		pairs: map[pairKey]*missingPair{}, slots: map[assignment.Slot]slotCounts{}, untriedCounts: map[int]int{},
		sources: map[committee.NodeID]*source{}, probeTimes: map[committee.NodeID]time.Time{}, slowBatchLength: 1,
		refusedPairs: map[*missingPair]bool{},
	}
}

// isIdle reports whether no pair has an attempt in progress.
func (q *pairQueue) isIdle() bool { return len(q.pairs) == len(q.waiting) }

// addPair tracks pair. If it already is tracked, addPair notes that it is still missing.
func (q *pairQueue) addPair(pair *missingPair) (isAdded bool) {
	key := pairKey{pair.id, pair.slot.Shard}
	if tracked := q.pairs[key]; tracked != nil {
		tracked.needsRecheck = true
		return false
	}
	q.pairs[key] = pair
	q.adjustCounts(pair, 1)
	return true
}

func (q *pairQueue) adjustCounts(pair *missingPair, delta int) {
	counts := q.slots[pair.slot]
	if counts.byState[pair.state] += delta; pair.state != stateUntried {
		q.failedCount += delta
	}
	// A backlog of missed writes must not hold up the scan of a handover.
	if !pair.isMissedWrite {
		counts.olderCount += delta
		if pair.state == stateUntried {
			q.untriedCounts[pair.slot.Partition] += delta
			q.untriedCount += delta
		}
	}
	if q.slots[pair.slot] = counts; counts == (slotCounts{}) {
		delete(q.slots, pair.slot)
	}
}

// splitBySlot sorts pairs by slot, and returns those of each, in their previous order.
func splitBySlot(pairs []*missingPair) (runs [][]*missingPair) {
	slices.SortStableFunc(pairs, func(a, b *missingPair) int {
		return cmp.Or(a.slot.Partition-b.slot.Partition, a.slot.Shard-b.slot.Shard)
	})
	for len(pairs) > 0 {
		count := 1
		for count < len(pairs) && pairs[count].slot == pairs[0].slot {
			count++
		}
		runs, pairs = append(runs, pairs[:count:count]), pairs[count:]
	}
	return runs
}

// pushPairs queues pairs, which are of one slot, at the first of sources, or for repair if there is none.
func (q *pairQueue) pushPairs(pairs []*missingPair, sources []committee.NodeID, isUrgent bool) {
	for _, pair := range pairs {
		pair.sources = sources
	}
	if len(sources) == 0 {
		q.pushRepairs(startRepairs(pairs), isUrgent)
		return
	}
	if q.sources[sources[0]] == nil {
		q.sources[sources[0]] = newSource(sources[0])
	}
	q.sources[sources[0]].pushStream(&stream{pairs: pairs}, isUrgent)
}

// finishAttempt forgets pair, or schedules its next attempt if its err is a failure. It reports whether the pair is
// still missing, but was forgotten because too many have failed.
func (q *pairQueue) finishAttempt(pair *missingPair, now time.Time) (isForgotten bool) {
	err, isUncertified := pair.err, pair.isUncertified
	pair.repair, pair.err, pair.isRecordCurrent, pair.hasSlowSource, pair.isUncertified = nil, nil, false, false, false
	pair.stalledSource = ""
	isFinished := err == nil || errors.Is(err, errUnneeded)
	if isFinished && pair.needsRecheck {
		pair.retryAt, pair.needsRecheck = now, false
		q.waiting = append(q.waiting, pair)
		return false
	}
	q.adjustCounts(pair, -1)
	if isFinished || q.failedCount >= maxFailedPairs {
		delete(q.pairs, pairKey{pair.id, pair.slot.Shard})
		delete(q.refusedPairs, pair)
		return !isFinished
	}
	if errors.Is(err, store.ErrFull) {
		q.refusedPairs[pair] = true
	}
	lacksSlivers := errors.Is(err, repair.ErrLost)
	if pair.wasLost = pair.wasLost || lacksSlivers; errors.Is(err, repair.ErrClaimed) {
		pair.firstYieldAt = cmp.Or(pair.firstYieldAt, now)
	}
	if lacksSlivers && !pair.lackedSlivers {
		pair.retryDelay = 0
	}
	switch pair.failedEpoch, pair.lackedSlivers = pair.epoch, lacksSlivers; {
	// One attempt can race with an upload or a release, so loss is reported after several consecutive ones.
	case !lacksSlivers || pair.retryDelay < 4*minRetryDelay:
		pair.state = stateFailed
	case isUncertified:
		pair.state = stateAbandoned
	default:
		pair.state = stateLost
	}
	q.adjustCounts(pair, 1)
	pair.retryDelay = wait.Backoff{MinDelay: minRetryDelay, MaxDelay: maxRetryDelay}.GetNextDelay(pair.retryDelay)
	pair.retryAt = now.Add(wait.ApplyJitter(pair.retryDelay))
	q.waiting = append(q.waiting, pair)
	return false
}

// takeDuePairs removes and returns the waiting pairs whose retry time has come, or that were abandoned before epoch.
func (q *pairQueue) takeDuePairs(now time.Time, epoch uint64) (due []*missingPair) {
	q.waiting = slices.DeleteFunc(q.waiting, func(pair *missingPair) bool {
		isDue := !pair.retryAt.After(now) || pair.state == stateAbandoned && pair.failedEpoch < epoch
		if isDue {
			due = append(due, pair)
		}
		return isDue
	})
	return due
}
