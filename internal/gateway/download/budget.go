package download

import (
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/base/ewma"
)

const (
	// Hedges and probes may add budgetShare to the bytes requested in about the last budgetTimeConstant, plus
	// budgetFloorBytes so that a quiet gateway can hedge too.
	budgetShare        = 0.1
	budgetFloorBytes   = 2 << 20
	budgetTimeConstant = 2900 * time.Millisecond
)

// budget is the gateway's one retry budget. It bounds the slivers that are requested although others may still arrive.
// Replacing a request that has failed is free, because it duplicates no bytes.
type budget struct {
	mutex   sync.Mutex
	balance ewma.DecayingValue
}

// addRequestedBytes records that byteCount necessary bytes were requested.
func (b *budget) addRequestedBytes(now time.Time, byteCount int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.balance.AddTerm(now, budgetTimeConstant, budgetShare*float64(byteCount))
}

// trySpend reports whether byteCount redundant bytes may be requested, and if so deducts them.
func (b *budget) trySpend(now time.Time, byteCount int) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	balance := b.balance.GetValue(now, budgetTimeConstant)
	if balance <= -budgetFloorBytes {
		return false
	}
	b.balance.SetValue(now, balance-float64(byteCount))
	return true
}
