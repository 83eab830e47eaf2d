package reconcile

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/store"
)

const (
	minCopyRetryDelay = 250 * time.Millisecond
	maxCopyRetryDelay = 20 * time.Second
)

var (
	// errUnneeded ends the copy of a pair that is present, deleted or no longer desired.
	errUnneeded = errors.New("the pair is not needed")
	// errLost means that every holder answered, and together they have too few slivers.
	errLost = errors.New("fewer than f + 1 slivers exist")
)

type pairKey struct {
	id    blob.ID
	shard int
}

// copyState classifies the missing pairs of a slot.
type copyState int

const (
	stateUntried copyState = iota
	stateFailed
	stateLost
	stateCount
)

// pairCopy is one missing pair, from the scan that found it until it is stored or unneeded.
type pairCopy struct {
	id     blob.ID
	slot   slotKey
	layout blob.Layout

	state      copyState
	retryDelay time.Duration
	retryAt    time.Time
	// needsRecheck means that a scan found the pair missing during the current attempt, whose own
	// reason to end may be out of date.
	needsRecheck bool
	// isMissedWrite means that the blob may be on only 2f + 1 shards.
	isMissedWrite bool

	// The fields below belong to the current attempt. The worker of group 0 sets record, metadata
	// and writer before any other group is queued.
	record   blob.Record
	metadata *blob.Metadata
	writer   *store.PairWriter
	// openGroupCount is the groups that are queued or in progress.
	openGroupCount int
	err            error
}

// groupCopy is the unit of work: one group of one pair.
type groupCopy struct {
	pair  *pairCopy
	group int
	// sources are the nodes that have not failed this copy. With none left, it uses symbols.
	sources []committee.NodeID
	// isHandover means that the last source has the group, but was too slow.
	isHandover bool
	// err is the outcome of the latest transfer. It belongs to that transfer's worker.
	err error
}

func (g *groupCopy) getSize() int {
	size := g.pair.layout.GetPairGroupSize(g.group)
	if g.group == 0 {
		size += g.pair.layout.GetMetadataSize()
	}
	return size
}

// copyQueue tracks the missing pairs and the order in which to obtain them.
type copyQueue struct {
	pairs      map[pairKey]*pairCopy
	slotCounts map[slotKey][stateCount]int
	untried    map[int]int
	// waiting is the failed pairs whose next attempt has not started.
	waiting []*pairCopy

	sources map[committee.NodeID]*sourceQueue
	// repairs is the groups that have no source.
	repairs      []*groupCopy
	repairCount  int
	risk         riskEstimate
	offload      offloadPolicy
	inFlightSize int
	governor     cpuGovernor
	// meanLatency is a moving average over the copies from all sources.
	meanLatency time.Duration
	// meanServiceTime and meanBatchSize average the time between two deliveries of one source, and their bytes.
	meanServiceTime time.Duration
	meanBatchSize   int
	// medianLinkRate approaches the median of the sources' reported uplink rates, one step per reply.
	medianLinkRate int
}

func newCopyQueue() *copyQueue {
	return &copyQueue{
		pairs: map[pairKey]*pairCopy{}, slotCounts: map[slotKey][stateCount]int{}, untried: map[int]int{},
		sources: map[committee.NodeID]*sourceQueue{},
	}
}

func (q *copyQueue) getUntriedCount(partition int) int { return q.untried[partition] }

// isIdle reports whether no pair has an attempt in progress.
func (q *copyQueue) isIdle() bool { return len(q.pairs) == len(q.waiting) }

// recheckPair reports whether the pair is already tracked, and if so notes that it is still missing.
func (q *copyQueue) recheckPair(pair *pairCopy) (isTracked bool) {
	tracked := q.pairs[pairKey{pair.id, pair.slot.shard}]
	if tracked != nil {
		tracked.needsRecheck = true
	}
	return tracked != nil
}

// addPair tracks pair, unless it already is tracked.
func (q *copyQueue) addPair(pair *pairCopy) (isAdded bool) {
	if q.recheckPair(pair) {
		return false
	}
	q.pairs[pairKey{pair.id, pair.slot.shard}] = pair
	q.adjustCounts(pair, 1)
	return true
}

func (q *copyQueue) adjustCounts(pair *pairCopy, delta int) {
	counts := q.slotCounts[pair.slot]
	counts[pair.state] += delta
	q.slotCounts[pair.slot] = counts
	if counts == [stateCount]int{} {
		delete(q.slotCounts, pair.slot)
	}
	if pair.state == stateUntried {
		q.untried[pair.slot.partition] += delta
	}
}

// startAttempt queues group 0 of pair.
func (q *copyQueue) startAttempt(pair *pairCopy, sources []committee.NodeID, isUrgent bool) {
	pair.openGroupCount, pair.err, pair.needsRecheck = 1, nil, false
	q.pushGroups(isUrgent, &groupCopy{pair: pair, sources: sources})
}

// pushGroups queues groups, which have the same sources, at their first source or for repair.
func (q *copyQueue) pushGroups(isUrgent bool, groups ...*groupCopy) {
	queue := &q.repairs
	if sources := groups[0].sources; len(sources) > 0 {
		if q.sources[sources[0]] == nil {
			q.sources[sources[0]] = newSourceQueue()
		}
		queue = &q.sources[sources[0]].groups
	}
	if isUrgent {
		*queue = slices.Insert(*queue, 0, groups...)
	} else {
		*queue = append(*queue, groups...)
	}
}

// finishGroup records the final outcome of group, and reports whether it ended the attempt.
func (q *copyQueue) finishGroup(group *groupCopy, err error) (isAttemptOver bool) {
	pair := group.pair
	pair.openGroupCount--
	if pair.err == nil {
		pair.err = err
	}
	if groupCount := pair.layout.GetGroupCount(); group.group == 0 && groupCount > 1 && err == nil {
		remaining := make([]*groupCopy, groupCount-1)
		for index := range remaining {
			remaining[index] = &groupCopy{pair: pair, group: index + 1, sources: group.sources, isHandover: group.isHandover}
		}
		// Started pairs go first, which bounds the number of open writers.
		q.pushGroups(true, remaining...)
		pair.openGroupCount += len(remaining)
	}
	return pair.openGroupCount == 0
}

// finishAttempt forgets pair, or schedules its next attempt if err is a failure.
func (q *copyQueue) finishAttempt(pair *pairCopy, err error, now time.Time) {
	pair.metadata, pair.writer = nil, nil
	isFinished := err == nil || errors.Is(err, errUnneeded)
	if isFinished && pair.needsRecheck {
		pair.retryAt = now
		q.waiting = append(q.waiting, pair)
		return
	}
	q.adjustCounts(pair, -1)
	if isFinished {
		delete(q.pairs, pairKey{pair.id, pair.slot.shard})
		return
	}
	pair.state = stateFailed
	// One attempt can race with an upload or a release, so loss is reported after several.
	if errors.Is(err, errLost) && pair.retryDelay >= 4*minCopyRetryDelay {
		pair.state = stateLost
	}
	q.adjustCounts(pair, 1)
	pair.retryDelay = min(max(2*pair.retryDelay, minCopyRetryDelay), maxCopyRetryDelay)
	pair.retryAt = now.Add(pair.retryDelay/2 + rand.N(pair.retryDelay/2))
	q.waiting = append(q.waiting, pair)
}

// takeDuePairs removes and returns the waiting pairs whose retry time has come.
func (q *copyQueue) takeDuePairs(now time.Time) (due []*pairCopy) {
	q.waiting = slices.DeleteFunc(q.waiting, func(pair *pairCopy) bool {
		isDue := !pair.retryAt.After(now)
		if isDue {
			due = append(due, pair)
		}
		return isDue
	})
	return due
}

// abortWriters discards the partial pairs. No worker may be running.
func (q *copyQueue) abortWriters() {
	for _, pair := range q.pairs {
		if pair.writer != nil {
			pair.writer.Abort()
		}
	}
}
