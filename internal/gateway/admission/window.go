package admission

import (
	"container/list"
	"time"

	"github.com/vanterra/gimbal/internal/base/ewma"
)

const (
	// TargetDelay is the time that a fetch queues at the nodes when demand exceeds capacity.
	TargetDelay = 200 * time.Millisecond
	// maxBaseDelay bounds the escalation of gateways that take each other's queues for base delay.
	maxBaseDelay = 300 * time.Millisecond
	// maxSampleDuration separates a queue from a pause or a fault.
	maxSampleDuration = 800 * time.Millisecond
	// baseDelayRiseTime is much longer than the onset of an overload, whose queue must not count as base delay.
	baseDelayRiseTime = 5 * time.Second
	// baseDelayCorrectionTime applies while the window is closed or the nodes report too long a queue.
	baseDelayCorrectionTime = 500 * time.Millisecond
	// baseDelayFallTime corrects a base delay that includes a queue. In overload no fetch would show that.
	baseDelayFallTime = 2 * time.Second
	// minFetchCount fetches start the growth of the window. They are admitted unless the nodes' links are full.
	minFetchCount = 4
	// A distant origin gets one more of them per roundTripPerFetch, up to maxDistantFetchCount.
	roundTripPerFetch, maxDistantFetchCount = 2 * time.Millisecond, 128
	// probeInterval is the longest time without an admission, in case the window holds only stuck fetches.
	probeInterval = 250 * time.Millisecond
)

// window allows as many bytes in flight as were delivered during the last baseDelay + TargetDelay. By Little's law
// that holds the queue at the nodes to TargetDelay, whatever their capacity, and the window grows every round trip
// while they are faster.
type window struct {
	tickets       list.List // of *Ticket, by admission time
	flightBytes   int64
	admissionTime time.Time
	// deliveredByteSeconds sums each delivery's bytes times its duration.
	deliveredBytes, deliveredByteSeconds ewma.DecayingValue
	// baseDelay is the part of a fetch's duration that is not a queue of this gateway's fetches. It is a mean by bytes,
	// like the delay in Little's law: on slow links, a large fetch takes long even when they are idle.
	baseDelay  time.Duration
	sampleTime time.Time // of the last update of baseDelay
	// nodeQueueDelay is what the nodes last reported. It includes the fetches of other gateways.
	nodeQueueDelay time.Duration
}

// SetRoundTrip tells the time that the link to the origin adds to every fetch.
func (l *Limiter) SetRoundTrip(roundTrip time.Duration) {
	l.updateState(func(time.Time) { l.roundTrip = roundTrip })
}

// getMinFetchCount spares a burst the round trips in which the window would grow, unless reads are being refused.
func (l *Limiter) getMinFetchCount(now time.Time) int {
	if l.isOverloaded(now) {
		return minFetchCount
	}
	return minFetchCount + min(int(l.roundTrip/roundTripPerFetch), maxDistantFetchCount)
}

// areLinksFull is how a gateway with few fetches of its own tells the queue of the others from latency.
func (w *window) areLinksFull() bool { return w.nodeQueueDelay > TargetDelay/2 }

func (w *window) hasRoom(now time.Time, cost int64, minCount int) bool {
	count, size := w.tickets.Len(), w.flightBytes
	if w.areLinksFull() {
		size += cost // Otherwise fetches that finish together admit as many or one more, however long they took.
	}
	return count == 0 || count < minCount && !w.areLinksFull() || now.Sub(w.admissionTime) >= probeInterval ||
		float64(size) < w.getLimit(now)
}

func (w *window) getLimit(now time.Time) float64 {
	return w.deliveredBytes.GetValue(now, w.baseDelay+TargetDelay)
}

func (w *window) addTicket(t *Ticket, now time.Time) {
	t.isUnqueued = w.tickets.Len() < minFetchCount
	t.windowElement = w.tickets.PushBack(t)
	w.flightBytes += t.Cost
	w.admissionTime = now
}

func (w *window) removeTicket(t *Ticket) {
	if t.windowElement != nil {
		w.tickets.Remove(t.windowElement)
		t.windowElement = nil
		w.flightBytes -= t.Cost
	}
}

// countDelivery counts the cost of t as delivered.
func (w *window) countDelivery(t *Ticket, now time.Time, isOverloaded, isQueueEmpty bool) {
	duration, horizon := now.Sub(t.admissionTime), w.baseDelay+TargetDelay
	byteCount := w.deliveredBytes.AddTerm(now, horizon, float64(t.Cost))
	byteSeconds := w.deliveredByteSeconds.AddTerm(now, horizon, float64(t.Cost)*min(duration, maxSampleDuration).Seconds())
	if t.Cost <= MinCost {
		return // It may be only a record, which has priority at the nodes and so says nothing of their queues.
	}
	// Nodes serve reads in order. A much older fetch is therefore stuck on a fault, and must not keep healthy reads out.
	// But t may have come from a peer's cache, and so have overtaken the nodes' queue.
	for w.tickets.Len() > 0 {
		oldest := w.tickets.Front().Value.(*Ticket)
		if t.admissionTime.Sub(oldest.admissionTime) < TargetDelay+2*w.nodeQueueDelay {
			break
		}
		w.removeTicket(oldest)
	}

	// The base delay follows the mean duration down at once, and up slowly while the window has room. In overload with
	// a queue it falls. If the window then closes, the fetches that run nearly alone restore it.
	mean := time.Duration(byteSeconds / byteCount * float64(time.Second))
	moveBaseDelay := func(target, timeConstant time.Duration) {
		weight := min(float64(now.Sub(w.sampleTime))/float64(timeConstant), 1)
		w.baseDelay = ewma.UpdateMean(w.baseDelay, min(target, maxBaseDelay), weight)
	}
	switch {
	case duration >= maxSampleDuration:
	case mean < w.baseDelay:
		w.baseDelay = mean
	case isOverloaded && w.nodeQueueDelay > TargetDelay:
		moveBaseDelay(0, baseDelayCorrectionTime)
	case t.isUnqueued && !w.areLinksFull():
		moveBaseDelay(min(max(w.baseDelay, duration), mean), baseDelayCorrectionTime)
	case isOverloaded && mean > w.baseDelay+TargetDelay/2:
		moveBaseDelay(0, baseDelayFallTime)
	case !isOverloaded && isQueueEmpty:
		moveBaseDelay(mean, baseDelayRiseTime)
	}
	w.sampleTime = now
}
