package download

import (
	"sync"
	"time"
)

const (
	// Hedges and probes may add budgetShare to the bytes requested in about the last budgetHalfLife, plus
	// budgetFloorBytes so that a quiet gateway can hedge too.
	budgetShare      = 0.1
	budgetFloorBytes = 2 << 20
	budgetHalfLife   = 2 * time.Second
)

// budget is the gateway's one retry budget. It bounds the slivers that are requested although others may still arrive.
// Replacing a request that has failed is free, because it duplicates no bytes.
type budget struct {
	mutex   sync.Mutex
	balance decayingValue
}

// addRequestedBytes records that byteCount necessary bytes were requested.
func (b *budget) addRequestedBytes(now time.Time, byteCount int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.balance = decayingValue{b.balance.getValue(now, budgetHalfLife) + budgetShare*float64(byteCount), now}
}

// trySpend reports whether byteCount redundant bytes may be requested, and if so deducts them.
func (b *budget) trySpend(now time.Time, byteCount int) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	balance := b.balance.getValue(now, budgetHalfLife)
	if balance <= -budgetFloorBytes {
		return false
	}
	b.balance = decayingValue{balance - float64(byteCount), now}
	return true
}
