package backfill

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/vanterra/gimbal/internal/base/ewma"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/node/reconcile/repair"
	"github.com/vanterra/gimbal/internal/wire"
)

const (
	// A source's window is the bytes that may be requested from it. It grows from minWindow while calls take under
	// targetCallLatency, and so limits no rate. A large one from the start would make every source read a whole
	// epoch's data in its first second.
	minWindow         = 64 << 10
	targetCallLatency = 250 * time.Millisecond
	// Beyond windowPerStream it grows only while calls take less than maxQueueDelay longer than the fastest. Calls that
	// queue for a disk hold buffers at both ends, and add no throughput.
	maxQueueDelay = 25 * time.Millisecond
	// maxTotalWindow bounds the windows of all sources together.
	maxTotalWindow = 32 << 20
	// A source has one stream for each windowPerStream of its window, up to maxStreamCount.
	windowPerStream = (callsPerStream - 1) * maxCallSize
	maxStreamCount  = 8
	// callsPerStream includes the call whose groups are being appended.
	callsPerStream = 4
	// A call ends with its slot. A stream has up to maxSmallCalls of those, until they have windowPerStream bytes.
	maxSmallCalls = 32
	maxCallSize   = wire.MaxGroupsSize / 2

	// A source is slow if its bytes arrive slowRateRatio times slower than is usual, during a
	// rateWindow with calls in flight, or if it reports an uplink that is slowLinkRatio times slower.
	rateWindow    = 2 * time.Second
	slowRateRatio = 8
	slowLinkRatio = 3
	// An only source sets the usual rate itself. It is slow if over maxSilentShare of a window passes without a byte,
	// since a link delivers steadily, and a slow disk or process does not.
	maxSilentShare = 0.5
	// A source fills its uplink if it delivers minLinkShare of the rate that it reports.
	minLinkShare = 2.0 / 3
	// A late source is outpaced if a repair is minTrialRatio times as fast as its full link. Such trials run one at a time, for maxTrialTime.
	minTrialRatio = 2
	maxTrialTime  = 2 * rateWindow
	// A lost trial is repeated after trialDelayRatio times the duration of all trials so far, so their share of the time falls.
	trialDelayRatio = 3
	// busyTimeoutRatio extends the timeout of a silent source while repairs keep this node busy.
	busyTimeoutRatio = 10
)

// The causes with which a call is cancelled.
var (
	errSourceSlow   = errors.New("the source is slow")
	errSourceSilent = errors.New("the source is silent")
)

// source is the work for one node that holds missing pairs.
type source struct {
	node                 committee.NodeID
	waiting, running     []*stream
	window, inFlightSize int
	calls                map[*copyCall]bool // in flight
	minLatency           time.Duration      // of the calls that delivered
	// deliveredAt is when a call last ended with data, or zero.
	deliveredAt time.Time
	// stallTime is the time without progress; see measureStalls. Meanwhile progressSize bytes have arrived from this
	// source, and overtakingSize bytes from the others.
	stallTime                    time.Duration
	progressSize, overtakingSize int64
	// isUnavailable means that the latest attempt of a call has failed with wire.IsNodeUnavailable.
	isStalled, isUnavailable bool
	// receivedBytes counts the frames of all calls since the last tick. The current window has received windowBytes
	// in windowTime, of which silentTime is the ticks without any.
	receivedBytes            atomic.Int64
	windowBytes              int64
	windowTime, silentTime   time.Duration
	hasSlowRate, hasSlowLink bool
	// The usual rates approach those of a slow source once the others have finished. So wasSlow stays set, and
	// hasSlowedLink does until the source reports slowLinkRatio times slowedLinkRate, its rate when it became slow.
	wasSlow, hasSlowedLink bool
	slowedLinkRate         int
	// uncomparedLinkRate is the source's uplink rate while that of this node is unknown, and otherwise 0. saturatedRate is its
	// highest delivered rate in a window that filled such a link, or 0. If the source is late, only a trial shows whether repairs
	// are faster. trialTime is the duration of the repairs of the current one.
	uncomparedLinkRate, saturatedRate int
	trialTime                         time.Duration
	hasTrialBegun, isOutpaced         bool
	// totalTrialTime includes the groups that followed a trial's result. timeSinceTrial has passed since the last of them,
	// and recentSaturatedRate is the saturatedRate of that time.
	totalTrialTime, timeSinceTrial time.Duration
	recentSaturatedRate            int
	// meanRate is a moving average of the windows, in bytes per second.
	meanRate float64
	// isLate means that the source would not deliver its pairs in time; see findLateSources.
	isLate bool
}

// stream is pairs of one slot that are copied in order. A running stream that has requested all of them takes over
// the next waiting one, so that small slots share a file and its syncs.
type stream struct {
	// pairs have not been requested. open, unless nil, has been requested up to nextGroup.
	pairs     []*missingPair
	open      *transfer
	nextGroup int
}

func newSource(node committee.NodeID) *source {
	return &source{node: node, window: minWindow, minLatency: targetCallLatency, calls: map[*copyCall]bool{}}
}

func (s *source) pushStream(added *stream, isUrgent bool) {
	if isUrgent {
		s.waiting = slices.Insert(s.waiting, 0, added)
	} else {
		s.waiting = append(s.waiting, added)
	}
}

func (s *source) getStreamLimit() int { return min(max(s.window/windowPerStream, 1), maxStreamCount) }

func (s *source) canContinueStream() bool {
	return len(s.waiting) > 0 && len(s.running) <= s.getStreamLimit()
}

// hasWork reports whether takeCall may return a call for running.
func (s *source) hasWork(running *stream) bool {
	return running.open != nil || len(running.pairs) > 0 || s.canContinueStream()
}

// canAddCall reports whether a stream with the calls open may start another.
func (s *source) canAddCall(open []*copyCall) bool {
	size := 0
	for _, call := range open {
		size += call.size
	}
	return len(open) == 0 ||
		s.inFlightSize < s.window && (len(open) < callsPerStream || len(open) < maxSmallCalls && size < windowPerStream)
}

// takeStreams returns the waiting streams of from that may start.
func (q *pairQueue) takeStreams(from *source) []*stream {
	count := min(len(from.waiting), max(from.getStreamLimit()-len(from.running), 0))
	started := slices.Clone(from.waiting[:count])
	from.waiting, from.running = slices.Delete(from.waiting, 0, count), append(from.running, started...)
	if len(from.running) == 0 {
		delete(q.sources, from.node)
	}
	return started
}

// takeCall returns the next call of a running stream, or nil at its end. The call's context derives from ctx.
func (q *pairQueue) takeCall(ctx context.Context, from *source, running *stream, now time.Time) *copyCall {
	maxSize := min(maxCallSize, from.window/((callsPerStream-1)*from.getStreamLimit()))
	call := &copyCall{startedAt: now, isProbe: q.hasStalled(from.node), done: make(chan struct{})}
	for call.size < maxSize && len(call.items) < wire.MaxGroupItems {
		if running.open == nil || running.open.hasFailed {
			if len(running.pairs)+len(call.items) == 0 && from.canContinueStream() {
				running.pairs, from.waiting = from.waiting[0].pairs, from.waiting[1:]
			}
			if running.open = nil; len(running.pairs) == 0 {
				break
			}
			running.open, running.nextGroup, running.pairs = &transfer{pair: running.pairs[0]}, 0, running.pairs[1:]
		}
		item := copyItem{transfer: running.open, group: running.nextGroup}
		call.items, call.size = append(call.items, item), call.size+item.getSize()
		call.hasRetry = call.hasRetry || item.pair.state != stateUntried
		if running.nextGroup++; item.isLast() {
			running.open = nil
		}
	}
	if len(call.items) == 0 {
		return nil
	}
	from.calls[call], from.inFlightSize = true, from.inFlightSize+call.size
	call.ctx, call.cancel = context.WithCancelCause(ctx)
	return call
}

// releaseCall returns the window of a finished call, whose reply of deliveredSize bytes has been appended.
func (q *pairQueue) releaseCall(from *source, call *copyCall, deliveredSize int, now time.Time) {
	if from.inFlightSize -= call.size; deliveredSize == 0 {
		return
	}
	latency, latencyLimit := now.Sub(call.startedAt), targetCallLatency
	if from.minLatency = min(from.minLatency, latency); from.window > windowPerStream {
		latencyLimit = from.minLatency + maxQueueDelay
	}
	if latency < latencyLimit {
		from.window += deliveredSize
	} else {
		from.window -= deliveredSize / 2
	}
	from.window = max(min(from.window, maxTotalWindow/len(q.sources)), minWindow)
}

// setLinkRates records the uplink rates of a source and of this node. 0 is unknown. The source is also
// compared with the others, because this node's own uplink may be slow too.
func (q *pairQueue) setLinkRates(from *source, sourceRate, ownRate int) {
	if sourceRate > 0 {
		q.usualLinkRate.addSample(sourceRate)
	}
	from.hasSlowLink = sourceRate > 0 && sourceRate < max(ownRate, int(q.usualLinkRate))/slowLinkRatio
	if from.uncomparedLinkRate = 0; ownRate == 0 {
		from.uncomparedLinkRate = sourceRate
	}
	if from.hasSlowLink && !from.hasSlowedLink {
		from.wasSlow, from.slowedLinkRate = true, sourceRate
	}
	from.hasSlowedLink = from.hasSlowLink || from.hasSlowedLink && sourceRate > 0 && sourceRate < slowLinkRatio*from.slowedLinkRate
}

// runningMedian approaches the median of its samples by an eighth for each, so that no single peer can move it far.
type runningMedian int

func (m *runningMedian) addSample(sample int) {
	if *m == 0 {
		*m = runningMedian(sample)
	}
	*m += runningMedian(cmp.Compare(sample, int(*m))) * (*m/8 + 1)
}

// measureRates adds elapsed to the window of each source with a call in flight, and judges those whose window is over.
func (q *pairQueue) measureRates(elapsed time.Duration) {
	q.measureStalls(elapsed)
	for _, from := range q.sources {
		q.scheduleTrial(from, elapsed)
		if len(from.calls) == 0 {
			continue
		}
		size := from.receivedBytes.Swap(0)
		if from.windowBytes += size; size == 0 {
			from.silentTime += elapsed
		}
		if from.windowTime += elapsed; from.windowTime < rateWindow {
			continue
		}
		rate := int(float64(from.windowBytes) / from.windowTime.Seconds())
		from.hasSlowRate = rate <= int(q.usualRate)/slowRateRatio ||
			len(q.sources) == 1 && from.silentTime.Seconds() > maxSilentShare*from.windowTime.Seconds()
		from.wasSlow = from.wasSlow || from.hasSlowRate
		if from.uncomparedLinkRate > 0 && float64(rate) >= minLinkShare*float64(from.uncomparedLinkRate) {
			from.saturatedRate, from.recentSaturatedRate = max(from.saturatedRate, rate), max(from.recentSaturatedRate, rate)
		}
		from.meanRate = ewma.UpdateMean(cmp.Or(from.meanRate, float64(rate)), float64(rate), 1.0/8)
		if from.windowBytes, from.windowTime, from.silentTime = 0, 0, 0; rate > 0 {
			q.usualRate.addSample(rate)
		}
	}
}

func (s *source) getLargestCallSize() (size int) {
	for call := range s.calls {
		size = max(size, call.size)
	}
	return size
}

func (s *source) isSlow() bool { return s.hasSlowRate || s.hasSlowLink }

// shouldBypass reports whether repair should take over pairs of s. If all sources are late, the cause is elsewhere.
// After a trial has begun, only its result counts: it can take the whole downlink, which makes the source seem slow.
func (s *source) shouldBypass() bool {
	return s.isLate && (s.isOutpaced || s.isSlow() && !s.hasTrialBegun)
}

func (s *source) needsTrial() bool {
	return s.isLate && s.saturatedRate > 0 && s.trialTime < maxTrialTime
}

// recordTrial takes a repair that has restored size bytes in place of a copy.
func (q *pairQueue) recordTrial(size int, duration time.Duration) {
	for _, from := range q.sources {
		if from.hasTrialBegun && from.needsTrial() {
			from.trialTime += duration
			from.isOutpaced = from.isOutpaced || float64(size) > minTrialRatio*float64(from.saturatedRate)*duration.Seconds()
		}
	}
}

// scheduleTrial adds elapsed to the trial of from, or to the delay after a lost one, at whose end it allows the next.
// The helpers may have been congested only briefly, and the source's link may have become slower.
func (q *pairQueue) scheduleTrial(from *source, elapsed time.Duration) {
	switch {
	case !from.hasTrialBegun || from.isOutpaced:
	case from.timeSinceTrial == 0 && len(q.repairs)+q.repairCount > 0:
		from.totalTrialTime, from.recentSaturatedRate = from.totalTrialTime+elapsed, 0
	case from.trialTime >= maxTrialTime:
		if from.timeSinceTrial += elapsed; from.timeSinceTrial >= trialDelayRatio*max(from.totalTrialTime, maxTrialTime) {
			from.trialTime, from.timeSinceTrial = 0, 0
			from.saturatedRate = cmp.Or(from.recentSaturatedRate, from.saturatedRate)
		}
	}
}

func isAnyPair(*missingPair) bool { return true }

// hasSymbols reports whether the repair of pair transfers about its size, and not f + 1 times that.
func (q *pairQueue) hasSymbols(pair *missingPair) bool {
	return !pair.layout.WithLean(pair.layout.IsLean || q.hasLeanSources).IsLean
}

// findUnrequestedStream returns the last stream with an unrequested pair that matches, or nil.
func (s *source) findUnrequestedStream(matches func(*missingPair) bool) *stream {
	for _, streams := range [][]*stream{s.waiting, s.running} {
		for _, candidate := range slices.Backward(streams) {
			if slices.ContainsFunc(candidate.pairs, matches) {
				return candidate
			}
		}
	}
	return nil
}

// takeSlowPairs removes and returns unrequested pairs of one slot, until their first groups fill a batch. They are
// any pairs of a slow and late source or of a trial, or those with symbols of a source whose link is slow.
func (q *pairQueue) takeSlowPairs() (pairs []*missingPair) {
	for _, from := range q.sources {
		matches := isAnyPair
		switch {
		case from.shouldBypass():
		case from.needsTrial() && q.repairCount == 0:
			from.hasTrialBegun = true
		default:
			if matches = q.hasSymbols; !from.hasSlowedLink || q.awaitsSlowLinks {
				continue
			}
		}
		last, size := from.findUnrequestedStream(matches), 0
		if last == nil {
			continue
		}
		last.pairs = slices.DeleteFunc(slices.Clone(last.pairs), func(pair *missingPair) bool {
			isTaken := size < maxRepairBatchSize && len(pairs) < q.slowBatchLength && matches(pair)
			if isTaken {
				pair.hasSlowSource = true
				pairs, size = append(pairs, pair), size+repair.GetGroupSize(pair.layout, 0)
			}
			return isTaken
		})
		if len(last.pairs) == 0 {
			from.waiting = slices.DeleteFunc(from.waiting, func(other *stream) bool { return other == last })
		}
		return pairs
	}
	return nil
}

// adaptSlowBatchLength takes the duration of a repair of a slow source's pairs. If the other holders are slow too, few
// pairs are taken from the source, which reads once for each where a repair reads 2f + 1 times.
func (q *pairQueue) adaptSlowBatchLength(duration time.Duration) {
	if q.slowBatchLength = min(2*q.slowBatchLength, wire.MaxGroupItems); duration > rateWindow {
		q.slowBatchLength = 1
	}
}
