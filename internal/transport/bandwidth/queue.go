package bandwidth

import "slices"

// defaultFloors gives each class its share of a link that more urgent classes would fill.
var defaultFloors = [ClassCount]float64{ClassStream: 0.1, ClassWrite: 0.1, ClassRepair: 0.05, ClassHandover: 0.02}

const maxHandoverFloor = 0.5

type waiter[Flow any] struct {
	flow    *Flow
	urgency Urgency
}

// waitQueue orders the flows that wait for a link: by urgency and then by arrival, except that a class that is behind
// its floor goes first.
type waitQueue[Flow any] struct {
	waiters []waiter[Flow] // sorted
	floors  [ClassCount]float64
	// deficits is the bytes that each class is owed under its floor. It grows only while the class waits.
	deficits [ClassCount]float64
}

// putWaiter adds flow, or changes its urgency. An unchanged urgency keeps its position.
func (q *waitQueue[Flow]) putWaiter(flow *Flow, urgency Urgency) {
	added := waiter[Flow]{flow, urgency}
	if slices.Contains(q.waiters, added) {
		return
	}
	q.removeWaiter(flow)
	index := len(q.waiters)
	for index > 0 && urgency.Compare(q.waiters[index-1].urgency) < 0 {
		index--
	}
	q.waiters = slices.Insert(q.waiters, index, added)
}

func (q *waitQueue[Flow]) removeWaiter(flow *Flow) {
	q.waiters = slices.DeleteFunc(q.waiters, func(w waiter[Flow]) bool { return w.flow == flow })
}

func (q *waitQueue[Flow]) isBehindFloor(class Class, quantum int) bool {
	return q.deficits[class] >= float64(quantum)
}

// getNext returns the eligible waiter to serve, or a zero one.
func (q *waitQueue[Flow]) getNext(quantum int, isEligible func(waiter[Flow]) bool) (first waiter[Flow]) {
	for _, w := range q.waiters {
		switch {
		case !isEligible(w):
		case q.isBehindFloor(w.urgency.Class, quantum):
			return w
		case first.flow == nil:
			first = w
		}
	}
	return first
}

// chargeBytes records that class was given size bytes of the link.
func (q *waitQueue[Flow]) chargeBytes(class Class, size int) {
	previous := class
	for _, w := range q.waiters {
		if other := w.urgency.Class; other > previous {
			q.deficits[other] += float64(size) * q.floors[other] / (1 - q.floors[other])
			previous = other
		}
	}
	q.deficits[class] = max(0, q.deficits[class]-float64(size))
}

func (q *waitQueue[Flow]) setHandoverFloor(share float64) {
	q.floors[ClassHandover] = min(max(share, defaultFloors[ClassHandover]), maxHandoverFloor)
}
