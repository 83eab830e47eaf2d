// Package admission decides when a fetch may start. It is the only stage that delays a read on purpose.
//
// Each fetch has a cost, and belongs to the flow of its client address or to that of all streams (flow.go). Clients
// take turns at a shared window, which bounds the queue at the nodes (dispatch.go, window.go). Streams and a dominant
// client keep to their flow's own window, because their lower traffic class has no effect on the queue for a core. New
// streams are refused while the running ones have a backlog (streams.go). A memory budget bounds what reads hold
// (memory.go). Refusals yield the cores (refusal.go). The package does no I/O.
package admission

import (
	"container/list"
	"context"
	"errors"
	"net/netip"
	"runtime"
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/base/ewma"
)

const (
	// MinCost stands for the messages of a fetch that transfers little or nothing.
	MinCost         = 32 << 10
	initialMeanCost = 1 << 20
	// OverloadTimeout and overloadQueueLength apply from a refusal until there has been none for overloadDuration, so
	// that retries end soon after the load. Otherwise a ticket may wait until its deadline, which absorbs bursts.
	OverloadTimeout     = 50 * time.Millisecond
	overloadDuration    = 500 * time.Millisecond
	overloadQueueLength = 64 // per client
	maxQueueLength      = 16384
)

// ErrOverloaded is the refusal of a ticket.
var ErrOverloaded = errors.New("the read was not admitted")

// Limiter is safe for concurrent use.
type Limiter struct {
	Memory       Memory
	getCoreTime  func() time.Duration
	refusalSlots chan struct{} // see DelayRefusal

	mutex             sync.Mutex
	window            window // shared by the tickets that do not yield
	cores             coreMeter
	clients           map[netip.Addr]*flow
	streams           flow
	streamLoad        streamLoad
	waiting           list.List // of the clients' *flow, by their last admission
	started           list.List // of *Ticket that wait only for memory
	waitingCount      int
	clientTicketCount int
	deferredBytes     int64
	meanCost          int64 // the moving average of the true costs of estimated tickets
	refusalTime       time.Time
	roundTrip         time.Duration
	// lastClient sent the latest new ticket. It replaced another client at clientChangeTime.
	lastClient       netip.Addr
	clientChangeTime time.Time
	hasTimer         bool
}

// New returns a Limiter with a budget of memoryBytes. getCoreTime is GetProcessCoreTime, or nil for unlimited cores.
func New(memoryBytes int64, getCoreTime func() time.Duration) *Limiter {
	if getCoreTime == nil {
		getCoreTime = func() time.Duration { return 0 }
	}
	return &Limiter{
		Memory: Memory{Limit: memoryBytes}, getCoreTime: getCoreTime, refusalSlots: make(chan struct{}, runtime.GOMAXPROCS(0)),
		clients: map[netip.Addr]*flow{}, meanCost: initialMeanCost,
		streamLoad: streamLoad{clients: map[netip.Addr]streamShare{}},
	}
}

// updateState calls change under the mutex, and then admits the tickets that may start.
func (l *Limiter) updateState(change func(now time.Time)) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Now()
	change(now)
	l.dispatchTickets(now)
}

// Enqueue refuses t at once, or else requires a call of Wait.
func (l *Limiter) Enqueue(t *Ticket) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Now()
	l.attachTicket(t)
	if t.flow.offeredCount.AddTerm(now, TargetDelay, 1); !t.IsStarted {
		if t.Client != l.lastClient && l.lastClient.IsValid() {
			l.clientChangeTime = now
		}
		l.lastClient = t.Client
		isOverloaded := l.isOverloaded(now) || now.Sub(t.flow.refusalTime) < overloadDuration
		if l.waitingCount >= maxQueueLength || isOverloaded && t.flow.queue.Len() >= overloadQueueLength {
			l.detachTicket(t)
			return ErrOverloaded
		}
		if timeout := now.Add(OverloadTimeout); isOverloaded && timeout.Before(t.Deadline) {
			t.Deadline = timeout
		}
	}
	l.enqueueTicket(t)
	if l.dispatchTickets(now); t.queueElement != nil {
		t.decided = make(chan struct{})
	}
	return nil
}

// Wait returns nil once t is admitted, and then requires a call of Finish.
func (l *Limiter) Wait(ctx context.Context, t *Ticket) (Grant, error) {
	if t.HasWaited() {
		defer time.AfterFunc(time.Until(t.Deadline), func() { l.failTicket(t, ErrOverloaded) }).Stop()
		select {
		case <-t.decided:
		case <-ctx.Done():
			l.failTicket(t, ctx.Err())
		}
	}
	return t.grant, t.err
}

// failTicket ends the wait of t with err, unless t has been admitted or err would refuse a started ticket.
func (l *Limiter) failTicket(t *Ticket, err error) {
	l.updateState(func(now time.Time) {
		isRefusal := errors.Is(err, ErrOverloaded)
		if t.queueElement == nil || isRefusal && t.IsStarted {
			return
		}
		if isRefusal {
			if t.flow.refusalTime = now; !t.flow.isThrottled(now) {
				l.refusalTime = now
			}
		}
		l.dequeueTicket(t)
		l.detachTicket(t)
		t.err = err
		close(t.decided)
	})
}

// Share tells that another read waits for t. If t is waiting, it goes first in the queue of the client that has less
// in flight.
func (l *Limiter) Share(t *Ticket, address netip.Addr, isStarted bool) {
	l.updateState(func(time.Time) {
		if t.queueElement == nil || t.IsStarted {
			return
		}
		l.dequeueTicket(t)
		if other := l.clients[address]; other == nil || other.flightBytes < t.flow.flightBytes {
			l.detachTicket(t)
			t.Client = address
			l.attachTicket(t)
		}
		t.IsStarted = isStarted
		l.enqueueTicket(t)
		l.getQueue(t).MoveToFront(t.queueElement)
	})
}

// SetCost corrects the cost of an admitted ticket.
func (l *Limiter) SetCost(t *Ticket, cost int64) {
	l.updateState(func(time.Time) { l.setCost(t, cost) })
}

func (l *Limiter) setCost(t *Ticket, cost int64) {
	if t.IsEstimate {
		t.IsEstimate, l.meanCost = false, ewma.UpdateMean(l.meanCost, cost, 1.0/16)
	}
	l.chargeTicket(t, 0, cost-t.Cost)
	t.Cost = cost
}

// MarkLookup tells that an admitted ticket only waits for votes, which take no room on the nodes' links and may not
// decide. It leaves the shared window, and still counts against its flow.
func (l *Limiter) MarkLookup(t *Ticket) {
	l.updateState(func(now time.Time) {
		if l.setCost(t, MinCost); t.windowElement != nil {
			l.window.removeTicket(t)
			l.window.countDelivery(t, now, false, false)
		}
		t.isLookup = true
	})
}

// MarkDeferred tells that an admitted ticket now waits behind other reads at the nodes. It leaves the shared window, so
// that they do not wait for it here either.
func (l *Limiter) MarkDeferred(t *Ticket) {
	l.updateState(func(time.Time) {
		t.isDeferred, l.deferredBytes = true, l.deferredBytes+t.Cost
		l.window.removeTicket(t)
	})
}

// Finish ends an admitted ticket. nodeQueueDelay is the queue that the nodes last reported.
func (l *Limiter) Finish(t *Ticket, isDelivered bool, nodeQueueDelay time.Duration) {
	l.updateState(func(now time.Time) {
		l.window.nodeQueueDelay = nodeQueueDelay
		l.window.removeTicket(t)
		l.chargeTicket(t, -1, -t.Cost)
		if t.isDeferred {
			l.deferredBytes -= t.Cost
		}
		if isDelivered && !t.isLookup {
			t.flow.deliveredBytes.AddTerm(now, l.getFlowHorizon(), float64(t.Cost))
			if t.IsStream {
				l.streamLoad.countDelivery(t, now)
			} else if !t.grant.MustYield && !t.isDeferred {
				l.window.countDelivery(t, now, l.isOverloaded(now), l.waitingCount == 0)
			}
		}
		l.detachTicket(t)
	})
}

// State is a snapshot for metrics.
type State struct {
	WindowBytes               int64
	WaitingCount, ClientCount int
}

// GetState returns the current state.
func (l *Limiter) GetState() State {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return State{l.window.flightBytes, l.waitingCount, len(l.clients)}
}

func (l *Limiter) isOverloaded(now time.Time) bool { return now.Sub(l.refusalTime) < overloadDuration }
