package rpc

import (
	"cmp"
	"slices"
)

// getLane returns the class that names the connection on which class travels. Bytes in the kernel
// block everything behind them, so most classes have their own. Repair and handover, which is all that
// nodes send each other, share one: credits keep those bytes few, and a handshake is expensive.
func getLane(class Class) Class { return min(max(class, ClassRead), ClassRepair) }

// usesCredits reports whether the receiver paces the lane.
func usesCredits(lane Class) bool { return lane >= ClassWrite }

// urgency orders outgoing data, lowest first.
type urgency struct {
	class    Class
	priority int64
}

func (u urgency) compare(other urgency) int {
	return cmp.Or(cmp.Compare(u.class, other.class), cmp.Compare(u.priority, other.priority))
}

// defaultFloors gives each class its share of a link that more urgent classes would saturate.
var defaultFloors = [classCount]float64{ClassStream: 0.1, ClassWrite: 0.1, ClassRepair: 0.05, ClassHandover: 0.02}

type waiter struct {
	connection *connection
	urgency    urgency
}

// waitQueue orders the connections that wait for a link: by urgency and then by arrival, except that
// a class that is behind its floor goes first.
type waitQueue struct {
	waiters []waiter // sorted
	floors  [classCount]float64
	// deficits is the bytes that each class is owed under its floor. It grows only while the class waits.
	deficits [classCount]float64
}

// putWaiter adds c, or changes its urgency. An unchanged urgency keeps its position.
func (q *waitQueue) putWaiter(c *connection, u urgency) {
	if slices.Contains(q.waiters, waiter{c, u}) {
		return
	}
	q.removeWaiter(c)
	index := len(q.waiters)
	for index > 0 && u.compare(q.waiters[index-1].urgency) < 0 {
		index--
	}
	q.waiters = slices.Insert(q.waiters, index, waiter{c, u})
}

func (q *waitQueue) removeWaiter(c *connection) {
	q.waiters = slices.DeleteFunc(q.waiters, func(w waiter) bool { return w.connection == c })
}

func (q *waitQueue) isBehindFloor(class Class, quantum int) bool {
	return q.deficits[class] >= float64(quantum)
}

// getNext returns the eligible waiter to serve, or a zero one.
func (q *waitQueue) getNext(quantum int, isEligible func(*connection) bool) (first waiter) {
	for _, w := range q.waiters {
		switch {
		case !isEligible(w.connection):
		case q.isBehindFloor(w.urgency.class, quantum):
			return w
		case first.connection == nil:
			first = w
		}
	}
	return first
}

// chargeBytes records that class was given size bytes of the link.
func (q *waitQueue) chargeBytes(class Class, size int) {
	previous := class
	for _, w := range q.waiters {
		if other := w.urgency.class; other > previous {
			q.deficits[other] += float64(size) * q.floors[other] / (1 - q.floors[other])
			previous = other
		}
	}
	q.deficits[class] = max(0, q.deficits[class]-float64(size))
}

// SetHandoverFloor sets the share of each link direction that handover gets even when more urgent
// classes could use it. share is clamped to [0.02, 0.5]; the default is the minimum.
func (e *Endpoint) SetHandoverFloor(share float64) {
	share = min(max(share, defaultFloors[ClassHandover]), 0.5)
	e.uplink.mutex.Lock()
	e.uplink.queue.floors[ClassHandover] = share
	e.uplink.mutex.Unlock()
	e.downlink.mutex.Lock()
	e.downlink.queue.floors[ClassHandover] = share
	e.downlink.mutex.Unlock()
}
