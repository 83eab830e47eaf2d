package httpserver

import (
	"math"
	"sync"
	"time"
)

const (
	// maxBufferedBodySize is the receive window of an HTTP/2 stream without a grant from the windowBudget.
	maxBufferedBodySize = 192 << 10
	windowBudgetSize    = 32 << 20
	// A stream requests windowGrowthFactor times its recently consumed bytes, a sum that decays with
	// consumptionTimeConstant. That is 1 s of a steady rate, so a slow client holds little of the budget.
	windowGrowthFactor      = 8
	consumptionTimeConstant = time.Second / windowGrowthFactor
)

// windowBudget limits the sum of the grants of all streams to windowBudgetSize.
type windowBudget struct {
	mutex       sync.Mutex
	grantedSize int
}

// resizeGrant replaces a grant of currentSize, and returns its new size: requestedSize, but at most half of what the other
// grants leave, and at least minSize, which does not exceed currentSize.
func (b *windowBudget) resizeGrant(currentSize, minSize, requestedSize int) int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	size := max(min(requestedSize, (windowBudgetSize-b.grantedSize+currentSize)/2), minSize)
	b.grantedSize += size - currentSize
	return size
}

func (b *windowBudget) releaseGrant(size int) { b.resizeGrant(size, 0, 0) }

// streamWindow is the receive window of one request body. Its size is maxBufferedBodySize plus grantedSize.
type streamWindow struct {
	grantedSize int
	// unreturnedSize is the received DATA bytes that net/http has not reported as consumed.
	unreturnedSize int
	// recentSize is the decayed sum of the consumed bytes at consumptionTime.
	recentSize      float64
	consumptionTime time.Time
}

// admitData counts size received bytes, and reports whether they are within the window.
func (w *streamWindow) admitData(size int) bool {
	w.unreturnedSize += size
	return w.unreturnedSize <= maxBufferedBodySize+w.grantedSize
}

// adjustIncrement returns the increment to send for consumedSize bytes. The window shrinks by withholding them, except
// one, since an increment of 0 is invalid.
func (w *streamWindow) adjustIncrement(consumedSize int, budget *windowBudget) int {
	now, previousSize := time.Now(), w.grantedSize
	decay := math.Exp(-float64(now.Sub(w.consumptionTime)) / float64(consumptionTimeConstant))
	w.recentSize, w.consumptionTime = w.recentSize*decay+float64(consumedSize), now
	requestedSize := min(int(windowGrowthFactor*w.recentSize), uploadWindowSize) - maxBufferedBodySize
	w.grantedSize = budget.resizeGrant(previousSize, max(previousSize-consumedSize+1, 0), requestedSize)
	w.unreturnedSize -= consumedSize
	return consumedSize + w.grantedSize - previousSize
}
