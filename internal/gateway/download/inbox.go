package download

import (
	"sync"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

// event is a reply part, the end of a request, or the result of a background task.
type event struct {
	request *request
	part    rpc.Part
	status  *wire.ReadStatus  // the header of the first part
	sliver  wire.SliverHeader // the header of a later part
	isEnd   bool
	err     error
	// apply, if set, is the whole event.
	apply func() error
}

// inbox passes events to a fetch without blocking the sender. A read has about a hundred events and waking a
// goroutine costs more than handling one, so routine events wait until a stripe can be decoded or a timer fires.
type inbox struct {
	ready                        chan struct{}
	firstStripe, decodeThreshold int

	mutex        sync.Mutex
	buffers      *eventBuffers // nil once closed
	sliverCounts [wire.MaxReadStripes]uint16
}

type eventBuffers struct{ queued, drained []event }

var eventBufferPool = sync.Pool{New: func() any { return new(eventBuffers) }}

func (b *inbox) open(firstStripe, decodeThreshold int) {
	b.ready, b.buffers = make(chan struct{}, 1), eventBufferPool.Get().(*eventBuffers)
	b.firstStripe, b.decodeThreshold = firstStripe, decodeThreshold
}

func (b *inbox) pushEvent(e event) {
	b.mutex.Lock()
	if b.buffers == nil {
		b.mutex.Unlock()
		e.part.Release()
		return
	}
	b.buffers.queued = append(b.buffers.queued, e)
	isUrgent := b.countEvent(&e)
	b.mutex.Unlock()
	if isUrgent {
		wait.SendSignal(b.ready)
	}
}

// countEvent reports whether the fetch may be able to act on e. The caller holds the mutex.
func (b *inbox) countEvent(e *event) (isUrgent bool) {
	switch r := e.request; {
	case e.apply != nil:
		return true
	case e.isEnd:
		return e.err != nil
	case e.status != nil:
		return !r.meter.isTransfer || r.withRecord || r.withProof ||
			e.status.Record != nil || len(e.status.Missing) > 0 || !e.status.IsFresh
	}
	offset := e.sliver.Stripe - b.firstStripe
	if offset < 0 || offset >= len(b.sliverCounts) {
		return true
	}
	b.sliverCounts[offset]++
	return int(b.sliverCounts[offset]) >= b.decodeThreshold
}

// drainEvents returns the queued events, which are valid until the next call.
func (b *inbox) drainEvents() []event {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	buffers := b.buffers
	clear(buffers.drained)
	buffers.queued, buffers.drained = buffers.drained[:0], buffers.queued
	return buffers.drained
}

func (b *inbox) close() {
	b.mutex.Lock()
	buffers := b.buffers
	b.buffers = nil
	b.mutex.Unlock()
	for _, e := range buffers.queued {
		e.part.Release()
	}
	clear(buffers.queued)
	clear(buffers.drained)
	buffers.queued, buffers.drained = buffers.queued[:0], buffers.drained[:0]
	eventBufferPool.Put(buffers)
}
