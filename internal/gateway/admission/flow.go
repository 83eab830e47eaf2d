package admission

import (
	"container/list"
	"time"

	"github.com/vanterra/gimbal/internal/base/ewma"
)

const (
	// A dominant flow has over dominanceFactor times the mean ticket count of the other clients.
	dominanceFactor = 3
	// minFlowHorizon covers the scheduling noise that a base delay near zero leaves out.
	minFlowHorizon = 2 * time.Millisecond
	// utilizationMargin is the share of its demand that a flow may have waiting or refused, and still use all cores.
	utilizationMargin = 0.3
)

// flow holds the tickets of one client address, or those of all streams.
type flow struct {
	ticketCount                                 int           // waiting or admitted
	queue                                       list.List     // of *Ticket
	waitingElement                              *list.Element // in Limiter.waiting, while a client's queue is not empty
	flightCount                                 int
	flightBytes                                 int64
	offeredCount, admittedCount, deliveredBytes ewma.DecayingValue
	// throttleTime is when a ticket last waited for this flow's window.
	throttleTime, refusalTime time.Time
}

func (f *flow) isThrottled(now time.Time) bool { return now.Sub(f.throttleTime) < TargetDelay }

// isDominant reports whether f has to keep to its own window, since filling the shared one would delay other clients.
func (l *Limiter) isDominant(f *flow, now time.Time) bool {
	meanTicketCount := max((l.clientTicketCount-f.ticketCount)/max(len(l.clients)-1, 1), 1)
	return f.ticketCount > dominanceFactor*meanTicketCount && now.Sub(l.clientChangeTime) < TargetDelay
}

// getFlowHorizon returns the duration of a fetch at which the window of a flow is full.
func (l *Limiter) getFlowHorizon() time.Duration { return 2*l.window.baseDelay + minFlowHorizon }

// hasFlowRoom allows minCount fetches, or as many bytes in flight as were delivered to f during getFlowHorizon. Only idle
// time keeps other reads from queueing for a core, so the utilization is limited too, by the admitted share of f's
// demand. A fixed limit would also bind a flow whose demand fits the cores.
func (l *Limiter) hasFlowRoom(f *flow, minCount int, now time.Time) bool {
	admittedShare := f.admittedCount.GetValue(now, TargetDelay) / (f.offeredCount.GetValue(now, TargetDelay) + float64(f.queue.Len()))
	hasRoom := f.flightCount < minCount || float64(f.flightBytes) < f.deliveredBytes.GetValue(now, l.getFlowHorizon())
	return hasRoom && l.cores.utilization <= admittedShare+utilizationMargin
}

// attachTicket sets the flow of t, until detachTicket.
func (l *Limiter) attachTicket(t *Ticket) {
	if t.flow = &l.streams; t.IsStream {
		l.streamLoad.addTicket(t, time.Now())
		return
	}
	if t.flow = l.clients[t.Client]; t.flow == nil {
		t.flow = &flow{}
		l.clients[t.Client] = t.flow
	}
	t.flow.ticketCount++
	l.clientTicketCount++
}

func (l *Limiter) detachTicket(t *Ticket) {
	if t.IsStream {
		l.streamLoad.removeTicket(t)
		return
	}
	l.clientTicketCount--
	if t.flow.ticketCount--; t.flow.ticketCount == 0 {
		delete(l.clients, t.Client)
	}
}

func (l *Limiter) getQueue(t *Ticket) *list.List {
	if t.IsStarted && !t.IsStream {
		return &l.started
	}
	return &t.flow.queue
}

func (l *Limiter) enqueueTicket(t *Ticket) {
	t.queueElement = l.getQueue(t).PushBack(t)
	if l.waitingCount++; !t.IsStarted && t.flow.queue.Len() == 1 {
		t.flow.waitingElement = l.waiting.PushBack(t.flow)
	}
}

func (l *Limiter) dequeueTicket(t *Ticket) {
	l.getQueue(t).Remove(t.queueElement)
	t.queueElement = nil
	if l.waitingCount--; !t.IsStarted && t.flow.queue.Len() == 0 {
		l.waiting.Remove(t.flow.waitingElement)
	}
}
