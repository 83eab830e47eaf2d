package gateway

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/rpc"
	"github.com/vanterra/gimbal/internal/wait"
	"github.com/vanterra/gimbal/internal/wire"
)

const (
	// firstByteTimeout limits the time without progress before the status line. The rest of the
	// promised second is for a busy gateway to accept the connection and send the refusal.
	firstByteTimeout = 800 * time.Millisecond
	// maxBufferedSize is the largest response that is complete and verified before its status line.
	maxBufferedSize = 16 << 20
	// maxFetchSize is the most content in one fetch.
	maxFetchSize = 4 << 20
)

// errStaleFailure is the failure of a fetch that began before the read arrived. It says nothing
// about a blob that was certified in between (invariant I5).
var errStaleFailure = errors.New("a joined fetch failed")

// blobReader supplies the verified content of one response: openBlob, then writeRange for each range.
type blobReader struct {
	gateway *Gateway
	fetcher *fetcher
	ctx     context.Context
	w       *responseWriter // nil in a fill
	demand  demand
	// arrivalSequence is the sequence of the last fetch that began before the read arrived.
	arrivalSequence uint64
	// recordHandles holds the fetch that supplies the record, until openBlob returns.
	recordHandles  []stripeHandle
	validationTime time.Time
	initialTimeout time.Duration // replaces firstByteTimeout until there is progress
	isStreamed     bool
	isMiss         bool
	isOpen         bool // openBlob has succeeded, so the response has begun

	// mutex guards stream.isWriting and stream.trimTimer. The fields below it belong to trimReadAhead while
	// isWriting is set, and to the response's goroutine otherwise.
	mutex   sync.Mutex
	handles []stripeHandle // requested and not yet written, in response order
	pending []stripeRun    // not yet requested
	stream  streamState
}

func (g *Gateway) newBlobReader(ctx context.Context, w *responseWriter, id blob.ID, params blob.Params, startTime time.Time) *blobReader {
	return &blobReader{
		gateway: g, fetcher: g.fetcher, ctx: ctx, w: w, arrivalSequence: g.fetcher.sequence.Load(),
		initialTimeout: time.Duration(g.fetcher.shedder.initialTimeout.Load()),
		demand:         demand{id: id, params: params, startTime: startTime, class: rpc.ClassRead, priority: priorityNew},
	}
}

func (r *blobReader) close() {
	r.releaseHandles(!r.isOpen && !r.demand.isFill)
	r.stopTrimming()
}

func (r *blobReader) releaseHandles(isRetryLikely bool) {
	r.fetcher.releaseHandles(r.handles, isRetryLikely)
	r.fetcher.releaseHandles(r.recordHandles, isRetryLikely)
	r.handles, r.recordHandles, r.pending = nil, nil, nil
}

// openBlob returns the record once the response may start: with all its stripes if it has at most
// maxBufferedSize bytes, and otherwise with the first ones.
func (r *blobReader) openBlob(specs []rangeSpec, hasBody bool) (blob.Record, error) {
	if r.fetcher.shedder.shouldRefuse(r.demand.id) {
		wait.Sleep(r.ctx, overloadQueueTimeout) // It paces blind retries, as the queue does.
		return blob.Record{}, errOverloaded
	}
	err := r.prepareResponse(specs, hasBody)
	if errors.Is(err, errStaleFailure) {
		r.releaseHandles(false)
		r.demand.minSequence, r.demand.record = r.arrivalSequence+1, nil
		r.demand.class, r.demand.priority = rpc.ClassRead, priorityNew
		err = r.prepareResponse(specs, hasBody)
	}
	if err != nil {
		return blob.Record{}, err
	}
	r.isOpen = true
	return *r.demand.record, nil
}

func (r *blobReader) prepareResponse(specs []rangeSpec, hasBody bool) error {
	var expected byteRange
	if hasBody {
		expected = predictRange(specs)
	}
	if expected.offset > 0 && expected.length > maxBufferedSize {
		expected.length = initialReadAheadSize / 2 // A seek in a large blob, which the player may abandon.
	}
	if err := r.obtainRecord(r.getStripes(expected)); err != nil {
		return err
	}
	var ranges []byteRange
	if hasBody {
		ranges, _ = resolveRanges(specs, r.demand.record.Size)
	}
	var runs []stripeRun
	for _, part := range ranges {
		runs = append(runs, r.getStripes(part))
	}
	r.planStripes(runs)
	if r.isStreamed = sumLengths(ranges) > maxBufferedSize; r.isStreamed {
		r.stream.readAheadCount = max(initialReadAheadSize/r.demand.params.StripeSize, 1)
	}

	// The first fetch of stripes is admitted or refused for the whole read.
	r.requestWhile(func() bool { return getFirstFetch(r.handles) == nil })
	if first := getFirstFetch(r.handles); first != nil {
		r.isMiss = true
		if err := r.waitFor(first, first.hasRecord); err != nil {
			return err
		}
	}
	r.demand.priority = priorityStarted
	if r.isStreamed {
		r.demand.class = rpc.ClassStream
	} else {
		r.fillReadAhead()
	}
	return r.waitForStripes()
}

// waitForStripes gives every handle its buffer, and makes the record final.
func (r *blobReader) waitForStripes() error {
	// Nothing is resolved before all has arrived, so that a retry can still join every fetch.
	for _, handle := range slices.Concat(r.recordHandles, r.handles) {
		if f := handle.fetch; f != nil {
			if err := r.waitFor(f, f.done); err != nil {
				return err
			}
		}
	}
	for f := getFirstFetch(r.handles); f != nil; f = getFirstFetch(r.handles) {
		r.fetcher.resolveHandles(f, r.handles)
	}
	r.fetcher.releaseHandles(r.recordHandles, false)
	r.recordHandles = nil
	return nil
}

// obtainRecord sets the record, which is provisional until the fetch in recordHandles has
// succeeded. It asks for the start of expected with it, so that a small read takes one round trip.
func (r *blobReader) obtainRecord(expected stripeRun) error {
	expected.count = min(expected.count, r.getMaxFetchCount())
	source, handles := r.fetcher.subscribeRecord(&r.demand, expected)
	r.handles, r.isMiss = handles, source.isMiss
	if f := source.handle.fetch; f != nil {
		r.recordHandles = []stripeHandle{source.handle}
		if err := r.waitFor(f, f.hasRecord); err != nil {
			return err
		}
	}
	r.setRecord(source)
	return nil
}

// setRecord takes the record of source, whose fetch must have received it.
func (r *blobReader) setRecord(source recordSource) {
	record := source.cached
	if record == nil {
		record = new(source.handle.fetch.record) // A copy, so that the read does not retain the fetch.
	}
	r.demand.record, r.validationTime = &record.Record, record.validationTime
}

// predictRange returns the bytes that the response starts with if the blob is large enough, so
// that they can be requested together with the record. Its length is 0 if they depend on the size.
func predictRange(specs []rangeSpec) byteRange {
	switch {
	case len(specs) == 0:
		return byteRange{length: blob.MaxSize}
	case len(specs) > 1 || specs[0].isSuffix || specs[0].first >= blob.MaxSize:
		return byteRange{}
	default:
		return byteRange{offset: specs[0].first, length: min(specs[0].last, blob.MaxSize) - specs[0].first + 1}
	}
}

// planStripes makes runs pending, and keeps those of the predicted handles that they start with.
func (r *blobReader) planStripes(runs []stripeRun) {
	r.pending = slices.DeleteFunc(runs, func(run stripeRun) bool { return run.count <= 0 })
	keptCount := 0
	if len(r.pending) > 0 {
		keptCount = min(len(r.handles), r.pending[0].count)
		r.consumePending(keptCount)
	}
	r.fetcher.releaseHandles(r.handles[keptCount:], false)
	r.handles = r.handles[:keptCount]
	r.stream.readAheadCount = unlimitedReadAhead
}

func (r *blobReader) getStripes(part byteRange) stripeRun {
	if part.length == 0 {
		return stripeRun{}
	}
	stripeSize := int64(r.demand.params.StripeSize)
	first := int(part.offset / stripeSize)
	return stripeRun{first: first, count: int((part.offset+part.length-1)/stripeSize) - first + 1}
}

func (r *blobReader) getMaxFetchCount() int {
	return min(maxFetchSize/r.demand.params.StripeSize, wire.MaxReadStripes)
}

// requestWhile requests further stripes while isNeeded and the read-ahead allow. It waits for room
// for a whole fetch, because small ones cost more messages per byte.
func (r *blobReader) requestWhile(isNeeded func() bool) {
	for len(r.pending) > 0 && isNeeded() {
		run, previousCount := r.pending[0], len(r.handles)
		run.count = min(run.count, r.getMaxFetchCount(), (r.stream.readAheadCount+1)/2)
		if previousCount+run.count > r.stream.readAheadCount {
			return
		}
		r.handles = r.fetcher.subscribeStripes(&r.demand, run, r.handles)
		r.consumePending(len(r.handles) - previousCount)
	}
}

func (r *blobReader) fillReadAhead() { r.requestWhile(func() bool { return true }) }

func (r *blobReader) consumePending(count int) {
	run := r.pending[0]
	if r.pending[0] = (stripeRun{run.first + count, run.count - count}); run.count == count {
		r.pending = r.pending[1:]
	}
}

// waitFor waits for event or the end of f. It fails if no fetch of the reader makes progress for
// initialTimeout at first, then for firstByteTimeout, or for streamTimeout after the status line.
func (r *blobReader) waitFor(f *fetch, event <-chan struct{}) error {
	progressTime, timeout := r.demand.startTime, firstByteTimeout
	if r.isOpen {
		progressTime, timeout = time.Now(), streamTimeout
	}
	for !wait.IsClosed(event) && !wait.IsClosed(f.done) {
		for _, handles := range [][]stripeHandle{r.recordHandles, r.handles} {
			for _, handle := range handles {
				if handle.fetch != nil {
					progressTime = wait.GetLaterTime(progressTime, handle.fetch.getProgressTime())
				}
			}
		}
		var remaining time.Duration
		if r.isOpen || progressTime.After(r.demand.startTime) {
			if remaining = timeout - time.Since(progressTime); remaining <= 0 {
				return errNoProgress
			}
		} else if remaining = r.initialTimeout - time.Since(progressTime); remaining <= 0 {
			return r.fetcher.describeTimeout(f)
		}
		select {
		case <-event:
		case <-f.done:
		case <-r.ctx.Done():
			return r.ctx.Err()
		case <-time.After(remaining):
		}
	}
	if !wait.IsClosed(f.done) || f.err == nil {
		return nil
	}
	if f.sequence != 0 && f.sequence <= r.arrivalSequence {
		return errStaleFailure
	}
	return f.err
}
