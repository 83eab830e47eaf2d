package gateway

import (
	"sync/atomic"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/bufferpool"
)

// memoryBudget accounts for the stripes that the cache does not pay for: those of running
// fetches, and those that only responses hold. A stripe counts once, however many share it.
type memoryBudget struct {
	limit     int64
	usedBytes atomic.Int64
}

func (m *memoryBudget) hasRoom(size int64) bool { return m.usedBytes.Load()+size <= m.limit }

// isLow means that optional memory is given up: read-ahead, and results that are kept for a retry.
func (m *memoryBudget) isLow() bool { return !m.hasRoom(m.limit / 2) }

// isCritical means that the rest is reserved for started reads, and that stalled clients are disconnected.
func (m *memoryBudget) isCritical() bool { return !m.hasRoom(m.limit / 8) }

// stripeBuffer is the verified content of one stripe. It is recycled when its last holder releases it.
type stripeBuffer struct {
	data           []byte
	proof          *blob.RangeProof
	budget         *memoryBudget
	referenceCount atomic.Int32
}

// newStripeBuffer takes ownership of data, and returns the first reference.
func newStripeBuffer(data []byte, proof *blob.RangeProof, budget *memoryBudget) *stripeBuffer {
	buffer := &stripeBuffer{data: data, proof: proof, budget: budget}
	budget.usedBytes.Add(buffer.getSize())
	return buffer.retain()
}

func (b *stripeBuffer) getSize() int64 { return int64(cap(b.data)) }

func (b *stripeBuffer) retain() *stripeBuffer {
	b.referenceCount.Add(1)
	return b
}

func (b *stripeBuffer) release() {
	switch count := b.referenceCount.Add(-1); {
	case count < 0:
		panic("stripe buffer was released more often than it was retained")
	case count == 0:
		b.budget.usedBytes.Add(-b.getSize())
		bufferpool.Put(b.data)
		b.data = nil
	}
}
