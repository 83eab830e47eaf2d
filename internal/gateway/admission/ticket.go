package admission

import (
	"container/list"
	"net/netip"
	"time"
)

// Ticket is the admission of one fetch. After Enqueue, only the Limiter accesses its fields.
type Ticket struct {
	Client netip.Addr
	// Cost is the content length, at least MinCost. If IsEstimate, the size of the blob is unknown, and Cost is an
	// upper bound until SetCost.
	Cost       int64
	IsEstimate bool
	// IsStarted continues a read that has been admitted. It is never refused, and unless IsStream waits only for memory.
	IsStarted bool
	// IsStream puts a started ticket in the flow of streams, which nodes send only when no other read waits.
	IsStream bool
	// Deadline ends the wait for a window. A stream is then admitted, and a ticket that is not started is refused.
	Deadline time.Time

	flow          *flow
	queueElement  *list.Element // while it waits
	windowElement *list.Element // while it counts in the shared window
	admissionTime time.Time
	// enqueueTime, enqueuedCost and yieldTime are set for a stream.
	enqueueTime          time.Time
	enqueuedCost         int64
	yieldTime            time.Duration
	isDeferred, isLookup bool
	isUnqueued           bool // it was admitted with too few others to queue behind them

	decided chan struct{} // closed once grant and err are final; nil if the ticket never waited
	grant   Grant
	err     error
}

// Grant is the admission of a ticket.
type Grant struct {
	// MustYield says that the fetch must give way to other reads at the nodes.
	MustYield bool
	// YieldTime is how much later than its admission the fetch must rank among those that yield.
	YieldTime time.Duration
	// MayDefer lets it do so if it is large. That helps only while a backlog at the nodes is going to end.
	MayDefer bool
}

// HasWaited follows Enqueue, and reports whether t was not admitted at once.
func (t *Ticket) HasWaited() bool { return t.decided != nil }
