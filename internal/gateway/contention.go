package gateway

import (
	"sync"
	"sync/atomic"
	"time"
)

// maxLockWaiterCount bounds the convoy at the fetcher's mutex. A read takes it several times, and
// with thousands of waiters even a refusal would take seconds (journal/admission.md).
const maxLockWaiterCount = 64

// countingMutex is a mutex that knows how many goroutines hold it or wait for it.
type countingMutex struct {
	mutex     sync.Mutex
	userCount atomic.Int32
}

func (m *countingMutex) Lock() {
	m.userCount.Add(1)
	m.mutex.Lock()
}

func (m *countingMutex) Unlock() {
	m.mutex.Unlock()
	m.userCount.Add(-1)
}

// isContended reports, without the mutex, whether a new read must be refused before it is looked at.
// That also refuses cache hits, so it applies only while admission is refusing reads anyway.
func (s *fetcher) isContended() bool {
	return s.mutex.userCount.Load() > maxLockWaiterCount && time.Since(s.creationTime) < time.Duration(s.overloadEndTime.Load())
}
