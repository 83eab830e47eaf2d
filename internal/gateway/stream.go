package gateway

import (
	"net"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/wait"
)

const (
	// streamTimeout limits the time without progress after the status line.
	streamTimeout = 10 * time.Second
	// initialReadAheadSize is small, because the first fetch of a stream has the priority of a small read.
	initialReadAheadSize = 1 << 20
	// maxReadAheadFetches bounds the read-ahead of a stream, in fetches of maxFetchSize.
	maxReadAheadFetches = 8
	unlimitedReadAhead  = 1 << 24
	// trimInterval is how often a response that is being written checks the memory budget.
	trimInterval = 250 * time.Millisecond
	// trimKeepIntervals is how much read-ahead a trimmed response keeps, in intervals at its client's rate.
	trimKeepIntervals = 2
	// maxStalledIntervals is how long a client may accept no stripe while memory is critical.
	maxStalledIntervals = 4
)

// streamState paces a response after its status line.
type streamState struct {
	// readAheadCount limits the reader's handles. It doubles whenever the client has to wait for the
	// nodes, so a slow or abandoned stream costs little, and it shrinks while memory is low.
	readAheadCount int

	trimTimer        *time.Timer // nil before the first write and after close
	isWriting        bool
	writtenCount     int // stripes since the last trim check
	stalledIntervals int
	isTimedOut       bool // trimReadAhead has expired the write deadline
}

// writeRange writes the next of the ranges that openBlob has planned.
func (r *blobReader) writeRange(part byteRange) error {
	for part.length > 0 {
		buffer, err := r.takeStripe()
		if err != nil {
			return err
		}
		data := buffer.data[part.offset%int64(r.demand.params.StripeSize):]
		data = data[:min(int64(len(data)), part.length)]
		part = byteRange{offset: part.offset + int64(len(data)), length: part.length - int64(len(data))}
		err = r.writeToClient(data)
		buffer.release()
		if err != nil {
			return err
		}
		r.stream.writtenCount++
	}
	return nil
}

func (r *blobReader) writeToClient(data []byte) error {
	r.setWriting(true)
	defer r.setWriting(false)
	_, err := r.w.Write(data)
	return err
}

func (r *blobReader) setWriting(isWriting bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.stream.isWriting = isWriting
	if r.stream.trimTimer == nil {
		r.stream.trimTimer = time.AfterFunc(trimInterval, r.trimReadAhead)
	}
}

// takeStripe returns a reference to the next stripe of the response.
func (r *blobReader) takeStripe() (*stripeBuffer, error) {
	if err := r.gateway.checkBlocklist(r.demand.id); err != nil {
		return nil, err
	}
	if r.isStreamed && time.Since(r.validationTime) >= maxRecordAge {
		if err := r.revalidateRecord(); err != nil {
			return nil, err
		}
	}
	isMemoryLow := r.fetcher.memory.isLow()
	if isMemoryLow {
		r.stream.readAheadCount = max(min(r.stream.readAheadCount-1, len(r.handles)), 1)
	}
	r.fillReadAhead()
	if f := r.handles[0].fetch; f != nil {
		if !wait.IsClosed(f.done) && !isMemoryLow {
			r.stream.readAheadCount = min(2*r.stream.readAheadCount, maxReadAheadFetches*r.getMaxFetchCount())
			r.fillReadAhead()
		}
		if err := r.waitFor(f, f.done); err != nil {
			return nil, err
		}
		r.fetcher.resolveHandles(f, r.handles)
	}
	buffer := r.handles[0].buffer
	r.handles[0], r.handles = stripeHandle{}, r.handles[1:]
	return buffer, nil
}

// revalidateRecord ends a long stream of a blob that has been deleted, even if all its stripes are cached.
func (r *blobReader) revalidateRecord() error {
	source, _ := r.fetcher.subscribeRecord(&r.demand, stripeRun{})
	if f := source.handle.fetch; f != nil {
		defer r.fetcher.releaseHandles([]stripeHandle{source.handle}, false)
		if err := r.waitFor(f, f.done); err != nil {
			return err
		}
	}
	r.setRecord(source)
	return nil
}

// trimReadAhead runs every trimInterval. If the response is waiting for its client and memory is low, it
// drops the stripes that are held for later, which are then fetched again as the client
// proceeds. So slow clients cannot take the memory that other reads need.
func (r *blobReader) trimReadAhead() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.stream.trimTimer == nil {
		return
	}
	r.stream.trimTimer.Reset(trimInterval)
	if !r.stream.isWriting {
		return
	}
	writtenCount := r.stream.writtenCount
	r.stream.writtenCount = 0
	if r.stream.stalledIntervals++; writtenCount > 0 {
		r.stream.stalledIntervals = 0
	}
	memory := &r.fetcher.memory
	if keptCount := trimKeepIntervals * writtenCount; memory.isLow() && keptCount < len(r.handles) {
		r.dropHandles(keptCount)
		r.gateway.metrics.trimmedResponses.Inc()
	} else if memory.isCritical() && r.stream.stalledIntervals >= maxStalledIntervals {
		r.disconnectClient()
	}
}

// disconnectClient ends a stalled write. On HTTP/2 a deadline only queues the reset of one stream, so if the
// write is still blocked after another maxStalledIntervals, the whole connection is stalled and is closed.
func (r *blobReader) disconnectClient() {
	if !r.stream.isTimedOut {
		r.stream.isTimedOut, r.stream.stalledIntervals = true, 0
		r.w.setWriteDeadline(time.Now())
		r.gateway.metrics.stalledClients.Inc()
	} else if connection, isKnown := r.ctx.Value(connectionKey{}).(net.Conn); isKnown {
		resetConnection(connection)
	}
}

// dropHandles returns the handles from keptCount on to the pending stripes.
func (r *blobReader) dropHandles(keptCount int) {
	for _, handle := range slices.Backward(r.handles[keptCount:]) {
		if len(r.pending) > 0 && r.pending[0].first == handle.index+1 {
			r.pending[0] = stripeRun{handle.index, r.pending[0].count + 1}
		} else {
			r.pending = slices.Insert(r.pending, 0, stripeRun{handle.index, 1})
		}
	}
	r.fetcher.releaseHandles(r.handles[keptCount:], false)
	r.handles = slices.Delete(r.handles, keptCount, len(r.handles))
	r.stream.readAheadCount = max(keptCount, 1)
}

func (r *blobReader) stopTrimming() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.stream.trimTimer != nil {
		r.stream.trimTimer.Stop()
		r.stream.trimTimer = nil
	}
}
