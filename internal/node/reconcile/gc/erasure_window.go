package gc

import (
	"context"
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/node/reconcile/assignment"
)

const (
	// maxConfirmationWeight bounds the memory of the concurrent confirmations, and the records that wait for one peer. The weight of
	// each is the number of its blobs or of its peers, whichever is greater.
	maxConfirmationWeight = 4 * maxQueuedErasureCount
	minConfirmationWeight = 16
	// windowFactor divides the window after a timeout. Only a confirmation that would have met the timeout with that many
	// times its duration enlarges it.
	windowFactor = 4
)

// confirmationWindow limits the weight of the concurrent confirmations to what the node's link carries within their timeout.
// They share that link, so a greater weight would make all of them time out at every attempt.
type confirmationWindow struct {
	releaseSignal chan struct{}

	mutex             sync.Mutex
	limit, usedWeight int
	reductionTime     time.Time
}

func newConfirmationWindow() *confirmationWindow {
	return &confirmationWindow{releaseSignal: make(chan struct{}, 1), limit: maxConfirmationWeight}
}

func (w *confirmationWindow) getLimit() int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.limit
}

// acquireWeight waits until weight fits, or the window is empty. It returns false if ctx ends first. It has only one caller.
func (w *confirmationWindow) acquireWeight(ctx context.Context, weight int) bool {
	for {
		w.mutex.Lock()
		if w.usedWeight == 0 || w.usedWeight+weight <= w.limit {
			w.usedWeight += weight
			w.mutex.Unlock()
			return true
		}
		w.mutex.Unlock()
		select {
		case <-w.releaseSignal:
		case <-ctx.Done():
			return false
		}
	}
}

// releaseWeight ends a confirmation that began at startTime. isComplete means that it has confirmed all of its blobs.
func (w *confirmationWindow) releaseWeight(weight int, startTime time.Time, isComplete bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	switch duration := time.Since(startTime); {
	case startTime.Before(w.reductionTime): // It ran under the previous limit.
	case duration >= assignment.ControlCallTimeout && !isComplete:
		w.limit, w.reductionTime = max(min(w.limit, w.usedWeight)/windowFactor, minConfirmationWeight), time.Now()
	case duration < assignment.ControlCallTimeout/windowFactor:
		w.limit = min(w.limit+weight, maxConfirmationWeight)
	}
	w.usedWeight -= weight
	wait.SendSignal(w.releaseSignal)
}
