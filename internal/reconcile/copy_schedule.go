package reconcile

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/wire"
)

const (
	// minSourceWindow is small because a node may start with dozens of sources at once.
	minSourceWindow = 64 << 10
	maxInFlightSize = 48 << 20
	// batchesPerWindow keeps a source busy while one of its batches is stored and replaced.
	batchesPerWindow = 3
	// minBatchCharge bounds the number of concurrent calls for very small pairs.
	minBatchCharge = 32 << 10
	// targetCopyLatency sizes a source's window: it grows while copies are faster than this.
	targetCopyLatency = 250 * time.Millisecond
	// A source that delivers nothing for stallRatio times what the others need for a batch of that size, and
	// for twice the mean latency of a copy, within these bounds, loses its queue to symbol repair.
	stallRatio      = 4
	minStallTimeout = 2 * time.Second
	maxStallTimeout = 5 * time.Second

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
	batches      map[*copyBatch]bool // in flight
	// progressAt is when the source last delivered, or its first request was sent.
	progressAt time.Time
	// deliveredSize is the bytes delivered in the current offloadInterval; rate, in the previous.
	deliveredSize, rate int
	// hasSlowLink means that the source reports an uplink much slower than is usual.
	hasSlowLink bool
}

// copyBatch is one call to a source, for groups of one slot.
type copyBatch struct {
	node   committee.NodeID
	source *sourceQueue
	groups []*groupCopy
	size   int
	// cancel is nil if the batch must not be cancelled for slowness.
	cancel context.CancelFunc
}

func (b *copyBatch) getCharge() int { return max(b.size, minBatchCharge) }

// getContext returns the context for the batch's call. A retry is never cancelled for slowness,
// because the slow source may be the only way to obtain it.
func (b *copyBatch) getContext(ctx context.Context) context.Context {
	if !slices.ContainsFunc(b.groups, func(group *groupCopy) bool { return group.pair.state != stateUntried }) {
		ctx, b.cancel = context.WithCancel(ctx)
	}
	return ctx
}

func newSourceQueue() *sourceQueue {
	return &sourceQueue{window: minSourceWindow, batches: map[*copyBatch]bool{}}
}

// setLinkRates records the uplink rates of source and of this node. 0 is unknown. The source is also
// compared with the others, because this node's own uplink may be slow too.
func (q *copyQueue) setLinkRates(source *sourceQueue, sourceRate, ownRate int) {
	switch {
	case sourceRate <= 0:
	case q.medianLinkRate == 0:
		q.medianLinkRate = sourceRate
	default:
		q.medianLinkRate += cmp.Compare(sourceRate, q.medianLinkRate) * (q.medianLinkRate / 8)
	}
	source.hasSlowLink = sourceRate > 0 && sourceRate < max(ownRate, q.medianLinkRate)/slowLinkRatio
}

func (q *copyQueue) isSlow(source *sourceQueue, now time.Time) bool {
	return source.hasSlowLink || source.inFlightSize > 0 && now.Sub(source.progressAt) > q.getStallTimeout(source)
}

// getStallTimeout returns how long source may complete no batch. It follows the size of the largest batch
// in flight, because one group of a large blob takes many times longer than the average batch.
func (q *copyQueue) getStallTimeout(source *sourceQueue) time.Duration {
	size := 0
	for batch := range source.batches {
		size = max(size, batch.size)
	}
	expectedTime := time.Duration(float64(q.meanServiceTime) * float64(size) / float64(max(q.meanBatchSize, 1)))
	return min(max(stallRatio*expectedTime, 2*q.meanLatency, minStallTimeout), maxStallTimeout)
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

// takeBatch removes and returns groups of the first group's slot from queue, until they have maxSize bytes.
func takeBatch(queue *[]*groupCopy, maxSize int) (batch []*groupCopy, size int) {
	slot := (*queue)[0].pair.slot
	var skipped []*groupCopy
	for _, group := range (*queue)[:min(len(*queue), batchSearchLength)] {
		if size >= maxSize || len(batch) == wire.MaxGroupItems {
			break
		}
		if group.pair.slot == slot {
			batch, size = append(batch, group), size+group.getSize()
		} else {
			skipped = append(skipped, group)
		}
	}
	*queue = (*queue)[len(batch):]
	copy(*queue, skipped)
	return batch, size
}

// takeCopies removes and returns the batches that the sources' windows have room for.
func (q *copyQueue) takeCopies(now time.Time) (batches []*copyBatch) {
	for node, source := range q.sources {
		if source.inFlightSize == 0 {
			source.progressAt = now
		}
		for len(source.groups) > 0 && source.inFlightSize < source.window &&
			(q.inFlightSize < maxInFlightSize || source.inFlightSize == 0) && q.governor.mayStart() {
			batch := &copyBatch{node: node, source: source}
			batch.groups, batch.size = takeBatch(&source.groups, min(source.window/batchesPerWindow, wire.MaxGroupsSize))
			source.batches[batch] = true
			q.governor.chargeBytes(batch.size)
			source.inFlightSize += batch.getCharge()
			q.inFlightSize += batch.getCharge()
			batches = append(batches, batch)
		}
		if source.inFlightSize == 0 && len(source.groups) == 0 {
			delete(q.sources, node)
		}
	}
	return batches
}

// cancelSlowCopies passes on the last copies of each slow source, so that they do not set the
// duration of the whole handover.
func (q *copyQueue) cancelSlowCopies(now time.Time) {
	for _, source := range q.sources {
		if len(source.groups) > 0 || !q.isSlow(source, now) {
			continue
		}
		for batch := range source.batches {
			if batch.cancel != nil {
				batch.cancel()
			}
		}
	}
}

// finishCopy returns the window share of a batch whose groups have their outcomes.
func (q *copyQueue) finishCopy(batch *copyBatch, latency time.Duration, now time.Time) {
	source, charge := batch.source, batch.getCharge()
	if batch.cancel != nil {
		batch.cancel()
	}
	delete(source.batches, batch)
	source.inFlightSize -= charge
	q.inFlightSize -= charge
	deliveredSize := 0
	for _, group := range batch.groups {
		if group.err == nil {
			deliveredSize += group.getSize()
		}
	}
	if deliveredSize == 0 {
		return
	}
	q.meanServiceTime += (now.Sub(source.progressAt) - q.meanServiceTime) / 16
	q.meanBatchSize += (deliveredSize - q.meanBatchSize) / 16
	source.progressAt = now
	source.deliveredSize += deliveredSize
	q.offload.deliveredSize += deliveredSize
	q.meanLatency += (latency - q.meanLatency) / 8
	if latency < targetCopyLatency {
		source.window = min(source.window+charge, maxInFlightSize)
	} else {
		source.window = max(source.window-charge/2, minSourceWindow)
	}
}

// updateOffload ends the measuring interval if it is due.
func (q *copyQueue) updateOffload(now time.Time, hasIdlePeers func() bool) {
	if !q.offload.isIntervalOver(now) {
		return
	}
	hasBacklog := false
	for _, source := range q.sources {
		source.rate, source.deliveredSize = source.deliveredSize, 0
		hasBacklog = hasBacklog || source.getBacklog() > minOffloadBacklog
	}
	q.offload.endInterval(now, hasBacklog && q.governor.limit == 0 && hasIdlePeers())
}

// takeRepairBatch removes and returns groups of one slot to rebuild from symbols, or nil. They
// are groups without a source, closest to loss first, or else groups of a source that is too slow.
func (q *copyQueue) takeRepairBatch(now time.Time) (batch []*groupCopy) {
	if q.repairCount >= maxRepairCount || !q.governor.mayStart() {
		return nil
	}
	if len(q.repairs) > 0 {
		batch = q.risk.takeRiskiestBatch(&q.repairs, maxRepairBatchSize)
	} else if source := q.getSlowestSource(now); source != nil {
		batch, _ = takeBatch(&source.groups, maxRepairBatchSize)
	} else {
		return nil
	}
	for _, group := range batch {
		q.governor.chargeBytes(symbolCostFactor * group.getSize())
	}
	q.repairCount++
	return batch
}

// getSlowestSource returns the source whose queue should go to symbol repair, or nil.
func (q *copyQueue) getSlowestSource(now time.Time) (slowest *sourceQueue) {
	longestBacklog := offloadInterval / 2
	for _, source := range q.sources {
		if len(source.groups) > 0 && q.isSlow(source, now) {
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
