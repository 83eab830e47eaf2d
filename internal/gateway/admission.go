package gateway

import (
	"container/list"
	"math"
	"time"
)

// journal/admission.md has the measurements behind these values.
const (
	// targetDelay is the time that a fetch queues at the nodes when demand exceeds capacity.
	targetDelay = 200 * time.Millisecond
	// maxBaseDelay bounds the escalation of gateways that take each other's queues for base delay.
	maxBaseDelay = 300 * time.Millisecond
	// baseDelayRiseTime is long beside the onset of an overload, whose queue must not count as base delay.
	baseDelayRiseTime = 5 * time.Second
	// baseDelayCorrectionTime applies while the window is closed or the nodes report too long a queue. It is long beside
	// a pause of the gateway itself.
	baseDelayCorrectionTime = 500 * time.Millisecond
	// baseDelayFallTime corrects a base delay that includes a queue. In overload no fetch would show that.
	baseDelayFallTime = 2 * time.Second
	// minFetchCount fetches start the growth of the window. They are admitted unless the nodes' links are full.
	minFetchCount = 4
	// probeInterval is the longest time without an admission, in case the window holds only stuck fetches.
	probeInterval = 250 * time.Millisecond
	// burstQueueTimeout absorbs bursts. Once a fetch has exceeded it, overloadQueueTimeout applies
	// until nothing has been refused for overloadDuration, so that retries end soon after the overload.
	burstQueueTimeout    = 520 * time.Millisecond
	overloadQueueTimeout = 50 * time.Millisecond
	overloadDuration     = 500 * time.Millisecond
	maxQueueLength       = 16384
	// minFetchCost stands for the messages of a fetch that transfers little or nothing.
	minFetchCost = 32 << 10
)

// priority orders the fetches that wait for admission.
type priority int

const (
	// priorityStarted continues a read that has been admitted. It waits for memory only, and is never refused.
	priorityStarted priority = iota
	// priorityShared is a new fetch that more than one read waits for.
	priorityShared
	priorityNew
	priorityCount
)

// ticket is the admission state of one fetch.
type ticket struct {
	fetch    *fetch
	priority priority
	// cost is the content length. If isEstimated, the size of the blob is unknown: cost is then an
	// upper bound while the ticket waits, and an estimate from admission until setCost.
	cost        int64
	isEstimated bool
	// isStream keeps the fetch out of the window, because nodes send it only when no other read waits.
	isStream bool
	// isAlone means that it was admitted with too few others to queue behind them.
	isAlone bool

	queueElement  *list.Element // while it waits
	windowElement *list.Element // while it counts in the window
	enqueueTime   time.Time
	admissionTime time.Time
}

// admission decides when a fetch may start. Its window allows as many bytes in flight as were
// delivered during the last baseDelay + targetDelay. By Little's law that holds the queue at the
// nodes to targetDelay, whatever their capacity, and the window grows every round trip while they
// are faster. Deliveries are forgotten within a second.
//
// It has no goroutine or timer, and the caller serializes all calls.
type admission struct {
	memory *memoryBudget
	queues [priorityCount]list.List // of *ticket, oldest first
	window list.List                // of *ticket, by admission time

	windowBytes int64
	// baseDelay is the part of a fetch's duration that is not a queue of this gateway's fetches. It is a mean
	// by bytes, like the delay in Little's law: on slow links, a large fetch takes long even when they are idle.
	baseDelay  time.Duration
	finishTime time.Time // of the last fetch that updated baseDelay
	// nodeQueueDelay is what the nodes last reported. It includes the fetches of other gateways.
	nodeQueueDelay time.Duration
	// meanCost is the moving average of the true costs of estimated tickets.
	meanCost int64
	// deliveredBytes, and the sum of each delivery's bytes times its duration, decay with the time constant
	// baseDelay + targetDelay. They were last updated at decayTime.
	deliveredBytes, deliveredByteSeconds float64
	decayTime                            time.Time
	admissionTime                        time.Time
	refusalTime                          time.Time
}

func (a *admission) getQueueLength() (length int) {
	for index := range a.queues {
		length += a.queues[index].Len()
	}
	return length
}

func (a *admission) isOverloaded(now time.Time) bool {
	return now.Sub(a.refusalTime) < overloadDuration
}

// areLinksFull is how a gateway with few fetches of its own tells the queue of the others from latency.
func (a *admission) areLinksFull() bool { return a.nodeQueueDelay > targetDelay/2 }

func (a *admission) enqueueTicket(t *ticket, now time.Time) {
	t.enqueueTime = now
	t.queueElement = a.queues[t.priority].PushBack(t)
}

func (a *admission) dequeueTicket(t *ticket) {
	a.queues[t.priority].Remove(t.queueElement)
	t.queueElement = nil
}

// promoteTicket raises the priority of t if it is waiting. Its queue timeout starts again.
func (a *admission) promoteTicket(t *ticket, to priority, now time.Time) {
	if t.queueElement != nil && to < t.priority {
		a.dequeueTicket(t)
		t.priority = to
		a.enqueueTicket(t, now)
	}
}

// admitNext returns a ticket whose fetch must now start, or nil. The order is first in, first out,
// except in overload: most tickets then time out, and the newest has waited least.
func (a *admission) admitNext(now time.Time) *ticket {
	for index := range a.queues {
		element := a.queues[index].Front()
		if element == nil {
			continue
		}
		isStarted := priority(index) == priorityStarted
		if !isStarted && a.isOverloaded(now) {
			element = a.queues[index].Back()
		}
		t := element.Value.(*ticket)
		if !a.memory.hasRoom(t.cost) || (!isStarted && (a.memory.isCritical() || !a.hasWindowRoom(now))) {
			return nil
		}
		a.dequeueTicket(t)
		if t.isEstimated {
			t.cost = min(t.cost, a.meanCost)
		}
		a.memory.usedBytes.Add(t.cost)
		t.admissionTime = now
		if !t.isStream {
			t.isAlone = a.window.Len() < minFetchCount
			t.windowElement = a.window.PushBack(t)
			a.windowBytes += t.cost
			a.admissionTime = now
		}
		return t
	}
	return nil
}

func (a *admission) hasWindowRoom(now time.Time) bool {
	a.decayDeliveredBytes(now)
	return a.window.Len() == 0 || a.window.Len() < minFetchCount && !a.areLinksFull() ||
		float64(a.windowBytes) < a.deliveredBytes || now.Sub(a.admissionTime) >= probeInterval
}

// refuseNext returns a ticket whose fetch must now be refused, or nil.
func (a *admission) refuseNext(now time.Time) *ticket {
	timeout := burstQueueTimeout
	if a.isOverloaded(now) {
		timeout = overloadQueueTimeout
	}
	for _, level := range []priority{priorityNew, priorityShared} {
		if element := a.queues[level].Front(); element != nil {
			if t := element.Value.(*ticket); now.Sub(t.enqueueTime) >= timeout || a.queues[level].Len() > maxQueueLength {
				a.dequeueTicket(t)
				a.refusalTime = now
				return t
			}
		}
	}
	return nil
}

// setCost corrects the estimate of an admitted ticket.
func (a *admission) setCost(t *ticket, cost int64) {
	a.memory.usedBytes.Add(cost - t.cost)
	if t.windowElement != nil {
		a.windowBytes += cost - t.cost
	}
	t.cost = cost
	if t.isEstimated {
		a.meanCost += (cost - a.meanCost) / 16
	}
}

// finishTicket ends an admitted ticket whose fetch delivered that many bytes, or 0 if it failed.
func (a *admission) finishTicket(t *ticket, deliveredBytes int64, now time.Time) {
	a.memory.usedBytes.Add(-t.cost)
	a.leaveWindow(t)
	if t.isStream || deliveredBytes == 0 {
		return
	}
	a.decayDeliveredBytes(now)
	a.deliveredBytes += float64(deliveredBytes)
	a.deliveredByteSeconds += float64(deliveredBytes) * min(now.Sub(t.admissionTime), firstByteTimeout).Seconds()
	if deliveredBytes <= minFetchCost {
		return // It may be only a record, which has priority at the nodes and so says nothing of their queues.
	}
	a.updateBaseDelay(t, now)
	// Nodes serve reads in order. A much older fetch is therefore stuck on a fault, not in a
	// queue, and must not keep healthy reads out.
	for a.window.Len() > 0 {
		oldest := a.window.Front().Value.(*ticket)
		if t.admissionTime.Sub(oldest.admissionTime) < targetDelay {
			break
		}
		a.leaveWindow(oldest)
	}
}

// updateBaseDelay follows the mean duration down at once, and up slowly while the window has room. In
// overload with a queue it falls. If the window then closes, the fetches that run nearly alone restore it.
func (a *admission) updateBaseDelay(t *ticket, now time.Time) {
	mean := min(time.Duration(a.deliveredByteSeconds/a.deliveredBytes*float64(time.Second)), maxBaseDelay)
	moveBaseDelay := func(target, timeConstant time.Duration) {
		a.baseDelay += time.Duration(min(float64(now.Sub(a.finishTime))/float64(timeConstant), 1) * float64(target-a.baseDelay))
	}
	switch duration := now.Sub(t.admissionTime); {
	case duration >= firstByteTimeout: // A pause or a fault delayed it.
	case mean < a.baseDelay:
		a.baseDelay = mean
	case a.isOverloaded(now) && a.nodeQueueDelay > targetDelay:
		moveBaseDelay(0, baseDelayCorrectionTime)
	case t.isAlone && !a.areLinksFull():
		moveBaseDelay(min(max(a.baseDelay, duration), mean), baseDelayCorrectionTime)
	case a.isOverloaded(now) && a.deliveredByteSeconds > a.deliveredBytes*(a.baseDelay+targetDelay/2).Seconds():
		moveBaseDelay(0, baseDelayFallTime)
	case !a.isOverloaded(now) && a.getQueueLength() == 0:
		moveBaseDelay(mean, baseDelayRiseTime)
	}
	a.finishTime = now
}

func (a *admission) leaveWindow(t *ticket) {
	if t.windowElement != nil {
		a.window.Remove(t.windowElement)
		t.windowElement = nil
		a.windowBytes -= t.cost
	}
}

func (a *admission) decayDeliveredBytes(now time.Time) {
	factor := math.Exp(-float64(now.Sub(a.decayTime)) / float64(a.baseDelay+targetDelay))
	a.deliveredBytes, a.deliveredByteSeconds = factor*a.deliveredBytes, factor*a.deliveredByteSeconds
	a.decayTime = now
}
