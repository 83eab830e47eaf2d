package reconcile

import (
	"context"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/wire"
)

const (
	minSourceWindow = 256 << 10
	maxInFlightSize = 48 << 20
	// minGroupCharge bounds the number of concurrent copies of very small pairs.
	minGroupCharge = 32 << 10
	// targetCopyLatency sizes a source's window: it grows while copies are faster than this.
	targetCopyLatency = 250 * time.Millisecond
	// stallTimeout is how long a source may deliver nothing before its queue goes to symbol repair.
	stallTimeout = 2 * time.Second

	// slowLinkRatio is how many times slower a source's uplink must be to skip the offload trial.
	slowLinkRatio = 3

	maxRepairCount     = 4
	maxRepairBatchSize = 1 << 20
	batchSearchLength  = 256
)

// sourceQueue is the groups to copy from one source.
type sourceQueue struct {
	groups       []*groupCopy
	window       int
	inFlightSize int
	// cancels ends the copies in flight that are their pair's first attempt.
	cancels map[*groupCopy]context.CancelFunc
	// progressAt is when the source last delivered, or its first request was sent.
	progressAt time.Time
	// deliveredSize is the bytes delivered in the current offloadInterval; rate, in the previous.
	deliveredSize, rate int
	// hasSlowLink means that the source reports an uplink much slower than this node's.
	hasSlowLink bool
}

func newSourceQueue() *sourceQueue {
	return &sourceQueue{window: minSourceWindow, cancels: map[*groupCopy]context.CancelFunc{}}
}

func (s *sourceQueue) isSlow(now time.Time) bool {
	return s.hasSlowLink || now.Sub(s.progressAt) > stallTimeout
}

// getBacklog estimates how long the source needs for its queue.
func (s *sourceQueue) getBacklog() time.Duration {
	size := 0
	for _, group := range s.groups[:min(len(s.groups), batchSearchLength)] {
		size += group.getSize()
	}
	if size == 0 {
		return 0
	}
	queuedSize := float64(size) * max(1, float64(len(s.groups))/batchSearchLength)
	return time.Duration(queuedSize / float64(max(s.rate, 1024)) * float64(offloadInterval))
}

// takeCopies removes and returns the groups that the sources' windows have room for.
func (q *copyQueue) takeCopies(now time.Time) (groups []*groupCopy) {
	for node, source := range q.sources {
		if source.inFlightSize == 0 {
			source.progressAt = now
		}
		for len(source.groups) > 0 && source.inFlightSize < source.window &&
			(q.inFlightSize < maxInFlightSize || source.inFlightSize == 0) {
			group := source.groups[0]
			source.groups = source.groups[1:]
			charge := max(group.getSize(), minGroupCharge)
			source.inFlightSize += charge
			q.inFlightSize += charge
			groups = append(groups, group)
		}
		if source.inFlightSize == 0 {
			delete(q.sources, node)
		}
	}
	return groups
}

// getCopyContext returns the context for a group from takeCopies. A retry is never cancelled for
// slowness, because the slow source may be the only way to obtain it.
func (q *copyQueue) getCopyContext(ctx context.Context, group *groupCopy) context.Context {
	if group.pair.state == stateUntried {
		ctx, q.sources[group.sources[0]].cancels[group] = context.WithCancel(ctx)
	}
	return ctx
}

// cancelSlowCopies passes on the last copies of each slow source, so that they do not set the
// duration of the whole handover.
func (q *copyQueue) cancelSlowCopies(now time.Time) {
	for _, source := range q.sources {
		if len(source.groups) == 0 && source.isSlow(now) {
			for _, cancel := range source.cancels {
				cancel()
			}
		}
	}
}

// finishCopy returns the window share of a group from takeCopies.
func (q *copyQueue) finishCopy(group *groupCopy, isDelivered bool, latency time.Duration, now time.Time) {
	source, size := q.sources[group.sources[0]], group.getSize()
	if cancel := source.cancels[group]; cancel != nil {
		cancel()
		delete(source.cancels, group)
	}
	charge := max(size, minGroupCharge)
	source.inFlightSize -= charge
	q.inFlightSize -= charge
	if !isDelivered {
		return
	}
	source.progressAt = now
	source.deliveredSize += size
	q.offload.deliveredSize += size
	if latency < targetCopyLatency {
		source.window = min(source.window+charge, maxInFlightSize)
	} else {
		source.window = max(source.window-charge/2, minSourceWindow)
	}
}

// setLinkRates records the uplink rates of a source with a copy in flight and of this node. 0 is unknown.
func (q *copyQueue) setLinkRates(node committee.NodeID, sourceRate, ownRate int) {
	q.sources[node].hasSlowLink = sourceRate > 0 && slowLinkRatio*sourceRate < ownRate
}

// updateOffload ends the measuring interval if it is due.
func (q *copyQueue) updateOffload(now time.Time) {
	if !q.offload.isIntervalOver(now) {
		return
	}
	hasBacklog := false
	for _, source := range q.sources {
		source.rate, source.deliveredSize = source.deliveredSize, 0
		hasBacklog = hasBacklog || source.getBacklog() > minOffloadBacklog
	}
	q.offload.endInterval(now, hasBacklog)
}

// takeRepairBatch removes and returns groups of one slot to rebuild from symbols, or nil. They
// are groups without a source, or else groups of a source that is too slow.
func (q *copyQueue) takeRepairBatch(now time.Time) (batch []*groupCopy) {
	if q.repairCount >= maxRepairCount {
		return nil
	}
	queue := &q.repairs
	if len(q.repairs) == 0 {
		source := q.getSlowestSource(now)
		if source == nil {
			return nil
		}
		queue = &source.groups
	}
	slot, size := (*queue)[0].pair.slot, 0
	searchLength := min(len(*queue), batchSearchLength)
	kept := slices.DeleteFunc(slices.Clone((*queue)[:searchLength]), func(group *groupCopy) bool {
		isTaken := group.pair.slot == slot && size < maxRepairBatchSize && len(batch) < wire.MaxSymbolItems
		if isTaken {
			batch = append(batch, group)
			size += group.getSize()
		}
		return isTaken
	})
	*queue = (*queue)[len(batch):]
	copy(*queue, kept)
	q.repairCount++
	return batch
}

// getSlowestSource returns the source whose queue should go to symbol repair, or nil.
func (q *copyQueue) getSlowestSource(now time.Time) (slowest *sourceQueue) {
	longestBacklog := offloadInterval
	for _, source := range q.sources {
		if len(source.groups) > 0 && source.isSlow(now) {
			return source
		}
		if !q.offload.isActive() {
			continue
		}
		if backlog := source.getBacklog(); backlog > longestBacklog {
			slowest, longestBacklog = source, backlog
		}
	}
	return slowest
}
