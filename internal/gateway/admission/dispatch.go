package admission

import (
	"container/list"
	"time"
)

const (
	// dispatchInterval is how often waiting tickets are checked for freed memory and cores.
	dispatchInterval = 10 * time.Millisecond
	// maxDeferredWindows times the shared window bounds the cost of the deferred fetches.
	maxDeferredWindows = 3
	// minStreamFetchCount fetches are one client's read-ahead, and are always admitted.
	minStreamFetchCount = 8
)

// dispatchTickets admits every ticket that may start.
func (l *Limiter) dispatchTickets(now time.Time) {
	for t := l.selectTicket(now); t != nil; t = l.selectTicket(now) {
		t.grant = Grant{
			MustYield: t.IsStream || t.flow.isThrottled(now) && !t.IsStarted,
			MayDefer:  !l.isOverloaded(now) && float64(l.deferredBytes) < maxDeferredWindows*l.window.getLimit(now),
		}
		if t.grant.YieldTime = t.yieldTime; t.grant.MustYield && !t.IsStream {
			t.grant.YieldTime = throttledYieldTime
		}
		if !t.IsStarted {
			l.waiting.MoveToBack(t.flow.waitingElement)
		}
		l.dequeueTicket(t)
		t.Cost, t.admissionTime = l.estimateCost(t), now
		t.flow.admittedCount.AddTerm(now, TargetDelay, 1)
		if l.chargeTicket(t, 1, t.Cost); !t.grant.MustYield {
			l.window.addTicket(t, now)
		}
		if t.decided != nil {
			close(t.decided)
		}
	}
	if l.waitingCount > 0 && !l.hasTimer {
		l.hasTimer = true
		time.AfterFunc(dispatchInterval, func() {
			coreTime := l.getCoreTime()
			l.updateState(func(now time.Time) {
				l.hasTimer = false
				l.cores.addSample(now, coreTime)
			})
		})
	}
}

func (l *Limiter) estimateCost(t *Ticket) int64 {
	if t.IsEstimate {
		return min(t.Cost, l.meanCost)
	}
	return t.Cost
}

// selectTicket returns a ticket that may start now, or nil.
func (l *Limiter) selectTicket(now time.Time) *Ticket {
	for _, queue := range []*list.List{&l.started, &l.streams.queue} {
		if queue.Len() == 0 {
			continue
		}
		switch t := queue.Front().Value.(*Ticket); {
		case !l.Memory.HasRoom(useStarted, 0): // The room that new responses leave may be less than t.Cost.
			return nil
		case !t.IsStream || !now.Before(t.Deadline) || l.hasFlowRoom(t.flow, minStreamFetchCount, now):
			return t
		}
	}
	if f := l.selectClient(now); f != nil && l.Memory.HasRoom(useNewRead, 0) {
		if t := f.queue.Front().Value.(*Ticket); l.window.hasRoom(now, l.estimateCost(t), l.getMinFetchCount(now)) {
			return t
		}
	}
	return nil
}

// selectClient returns the first waiting flow with the least cost in flight, or nil. So clients that all wait get equal
// shares, and one that asks for less than its share waits for nobody else. It visits at most one flow without a fetch.
func (l *Limiter) selectClient(now time.Time) (selected *flow) {
	for element := l.waiting.Front(); element != nil; element = element.Next() {
		switch f := element.Value.(*flow); {
		case f.flightBytes == 0:
			return f
		case l.isDominant(f, now) && !l.hasFlowRoom(f, l.getMinFetchCount(now), now):
			f.throttleTime = now
		case selected == nil || f.flightBytes < selected.flightBytes:
			selected = f
		}
	}
	return selected
}

// chargeTicket adds count fetches of size bytes to what t holds.
func (l *Limiter) chargeTicket(t *Ticket, count int, size int64) {
	l.Memory.UsedBytes.Add(size)
	t.flow.flightCount += count
	if t.flow.flightBytes += size; t.windowElement != nil {
		l.window.flightBytes += size
	}
}
