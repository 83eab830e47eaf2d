package download

import (
	"time"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/transport/rpc"
)

const (
	// A request is hedged when its node has been silent for the hedge delay, or when it has taken that much longer
	// than overrunFactor times the prediction.
	overrunFactor = 3
	// Once all but a sixth of a fetch's requests have ended, the delay is not the gateway's own. The rest is then
	// hedged when it exceeds its prediction by a third of the hedge delay.
	stragglerDivisor, stragglerDelayDivisor = 6, 3
	// maxPredictedTime keeps the penalties of a last-resort node from postponing its hedge.
	maxPredictedTime = time.Second
	// streamDelayFactor stretches both limits for streams, which wait behind all other reads.
	streamDelayFactor = 5
	hedgeRoundCount   = 3
	// Two checks of a request are at least its age beyond maxHedgeDelay, over checkAgeDivisor, apart. The checks of a
	// backlog would otherwise take the cores that it needs to drain.
	checkAgeDivisor = 4
	// requestTimeout is the silence after which a request is replaced even if the budget is spent.
	requestTimeout = 600 * time.Millisecond
)

// hedgeRequests marks the requests that have fallen behind as late, and cancels those that are no longer needed.
func (f *fetch) hedgeRequests() {
	var delay time.Duration
	for _, r := range f.requests {
		switch {
		case r.isEnded:
		case r.isLate:
			if len(r.pending) > 0 && f.countPendingBytes(r) == 0 {
				r.call.Cancel()
				f.endRequest(r, nil)
			} else {
				f.wakeAt(f.now.Add(requestTimeout)) // Its end does not wake the fetch.
			}
		case f.now.Before(r.checkTime):
			f.wakeAt(r.checkTime)
		default:
			if delay == 0 {
				delay = f.getHedgeDelay(f.getQueueSeconds())
			}
			f.checkRequest(r, delay)
		}
	}
}

// skipSilentNode marks the new request r as late if an earlier one to its node is overdue. A silent node would
// otherwise cost one hedge delay for each of its shards.
func (f *fetch) skipSilentNode(r *request) {
	for _, earlier := range f.requests {
		if earlier.peer.node == r.peer.node && earlier.isOverdue() {
			f.markLate(r)
			f.wakeAt(f.now)
			return
		}
	}
}

// getQueueSeconds returns the time that the median holder's uplink needs for its present queue.
func (f *fetch) getQueueSeconds() float64 {
	typical, queues := f.downloader.stats.Load(), make([]float64, len(f.placement.peers))
	for i, candidate := range f.placement.peers {
		queues[i] = candidate.node.getEstimate(f.now, rpc.ClassRead, typical).queueSeconds
	}
	return getMedian(queues)
}

// getHedgeDelay grows with queueSeconds, because a hedge would wait in such a queue too, and lengthen it. It leaves
// time for hedgeRoundCount rounds between the start of the fetch and its deadline.
func (f *fetch) getHedgeDelay(queueSeconds float64) time.Duration {
	limit := maxHedgeDelay
	if !f.Deadline.IsZero() {
		limit = min(limit, max(f.Deadline.Sub(f.beginTime)/hedgeRoundCount, minHedgeDelay))
	}
	delay := max(f.downloader.stats.Load().hedgeDelay, hedgeDelayResponses*f.downloader.responseTimes.getMedian())
	return min(delay+toDuration(overrunFactor*queueSeconds), limit)
}

// checkRequest marks r as late, or sets the time of its next check.
func (f *fetch) checkRequest(r *request, delay time.Duration) {
	overrunTime := overrunFactor*r.predicted + delay
	if f.Class == rpc.ClassStream && r.meter.isTransfer {
		delay, overrunTime = streamDelayFactor*delay, streamDelayFactor*overrunTime
	}
	isStraggler := stragglerDivisor*len(f.requests) <= f.sentCount && f.Class != rpc.ClassStream
	if isStraggler {
		overrunTime = r.predicted + delay/stragglerDelayDivisor
	}
	silence := f.now.Sub(wait.GetLaterTime(r.meter.sendTime, r.peer.node.getArrivalTime()))
	remaining := min(delay-silence, overrunTime-f.now.Sub(r.meter.sendTime))
	if remaining <= 0 {
		// If no node at all has answered since the fetch began, other nodes would be no faster.
		hasRecentReply := f.downloader.arrivalNanoseconds.Load() >= int64(f.beginTime.Sub(f.downloader.creationTime))
		isTimedOut := silence >= requestTimeout || f.now.Sub(r.progressTime) >= requestTimeout+overrunTime
		if isTimedOut || hasRecentReply && f.trySpend(f.countPendingBytes(r)) {
			if silence >= delay {
				r.peer.node.markStalled()
			}
			if isStraggler {
				f.downloader.reportLateNode(r.peer, f.now)
			}
			f.markLate(r)
			return
		}
		remaining = min(delay, requestTimeout-silence)
	}
	if f.Class != rpc.ClassStream {
		remaining = min(remaining, f.getHedgeDelay(0)/stragglerDelayDivisor) // The queue may end sooner.
	}
	r.checkTime = f.now.Add(max(remaining, (f.now.Sub(r.meter.sendTime)-maxHedgeDelay)/checkAgeDivisor))
	f.wakeAt(r.checkTime)
}

func (f *fetch) trySpend(byteCount int) bool {
	isAllowed := byteCount == 0 || f.downloader.budget.trySpend(f.now, byteCount)
	if !isAllowed {
		f.downloader.metrics.budgetRefusals.Inc()
	}
	return isAllowed
}

// countPendingBytes returns the size of the slivers that r has not delivered and that the fetch can still use.
func (f *fetch) countPendingBytes(r *request) (byteCount int) {
	for _, mask := range r.pending {
		for offset := range iterateBits(mask.Stripes & f.incomplete) {
			byteCount += f.estimateSliverSize(offset)
		}
	}
	return byteCount
}
