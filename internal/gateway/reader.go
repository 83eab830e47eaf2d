package gateway

import (
	"context"
	"io"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/download"
	"github.com/vanterra/gimbal/internal/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

const (
	// firstByteTimeout and streamTimeout limit the time without progress before and after the status line.
	firstByteTimeout = 900 * time.Millisecond
	streamTimeout    = 10 * time.Second
	// maxFetchSize is the most content in one fetch.
	maxFetchSize = 4 << 20
	// readAheadCount is the most fetches that a streamed response holds.
	readAheadCount = 8
)

// stripeRun is a sequence of consecutive stripes.
type stripeRun struct{ first, count int }

// blobReader supplies the verified content of one response: open, prepare, then writeRange for each range.
type blobReader struct {
	gateway   *Gateway
	ctx       context.Context
	id        blob.ID
	params    blob.Params
	startTime time.Time
	record    *blob.Record
	class     rpc.Class

	fetches  []*fetch    // started, in response order
	position int         // the next stripe of fetches[0]
	pending  []stripeRun // not started
}

func (g *Gateway) newBlobReader(ctx context.Context, id blob.ID, params blob.Params, startTime time.Time) *blobReader {
	return &blobReader{gateway: g, ctx: ctx, id: id, params: params, startTime: startTime, class: rpc.ClassRead}
}

func (r *blobReader) close() {
	for _, f := range r.fetches {
		f.cancel()
	}
}

func (r *blobReader) getStripes(part byteRange) stripeRun {
	if part.length == 0 {
		return stripeRun{}
	}
	stripeSize := int64(r.params.StripeSize)
	first := int(part.offset / stripeSize)
	return stripeRun{first: first, count: int((part.offset+part.length-1)/stripeSize) - first + 1}
}

// startFetch starts the leading stripes of run and returns the rest.
func (r *blobReader) startFetch(run stripeRun) stripeRun {
	count := min(run.count, maxFetchSize/r.params.StripeSize, wire.MaxReadStripes)
	r.fetches = append(r.fetches, r.gateway.fetcher.start(download.Request{
		ID: r.id, FirstStripe: run.first, StripeCount: count, Class: r.class, StartTime: r.startTime, Record: r.record,
	}))
	return stripeRun{first: run.first + count, count: run.count - count}
}

// open returns the record, which is provisional until prepare succeeds. It also requests the start
// of expected, so that a small read takes one round trip.
func (r *blobReader) open(expected byteRange) (blob.Record, error) {
	r.startFetch(r.getStripes(expected))
	first := r.fetches[0]
	if err := r.waitFor(first, first.hasRecord, r.startTime, firstByteTimeout); err != nil {
		return blob.Record{}, err
	}
	r.record = &first.record
	return first.record, nil
}

// prepare returns once the response may start: with all its stripes if it has at most
// maxBufferedSize bytes, and otherwise with the first ones.
func (r *blobReader) prepare(ranges []byteRange) error {
	for _, part := range ranges {
		r.pending = append(r.pending, r.getStripes(part))
	}
	if len(r.pending) > 0 {
		count := min(r.fetches[0].request.StripeCount, r.pending[0].count)
		r.pending[0] = stripeRun{first: r.pending[0].first + count, count: r.pending[0].count - count}
	}
	isStreamed := sumLengths(ranges) > maxBufferedSize
	if isStreamed {
		r.class = rpc.ClassStream
	}
	r.readAhead()
	for index, f := range r.fetches {
		if err := r.waitFor(f, f.done, r.startTime, firstByteTimeout); err != nil {
			return err
		}
		if isStreamed && len(f.stripes) > 0 || index == len(r.fetches)-1 {
			break
		}
	}
	return nil
}

func (r *blobReader) readAhead() {
	for len(r.pending) > 0 && (r.class != rpc.ClassStream || len(r.fetches) < readAheadCount) {
		if r.pending[0].count == 0 {
			r.pending = r.pending[1:]
		} else {
			r.pending[0] = r.startFetch(r.pending[0])
		}
	}
}

// writeRange writes the next of the ranges that were passed to prepare.
func (r *blobReader) writeRange(w io.Writer, part byteRange) error {
	for part.length > 0 {
		for r.position == len(r.fetches[0].stripes) {
			r.fetches[0].cancel()
			r.fetches[0], r.fetches, r.position = nil, r.fetches[1:], 0
			r.readAhead()
		}
		f := r.fetches[0]
		if err := r.waitFor(f, f.done, time.Now(), streamTimeout); err != nil {
			return err
		}
		if err := r.gateway.checkBlocklist(r.id); err != nil {
			return err
		}
		data := f.stripes[r.position][part.offset%int64(r.params.StripeSize):]
		data = data[:min(int64(len(data)), part.length)]
		r.position++
		if _, err := w.Write(data); err != nil {
			return err
		}
		part = byteRange{offset: part.offset + int64(len(data)), length: part.length - int64(len(data))}
	}
	return nil
}

// waitFor waits for event or the end of f, until no fetch of the reader has made progress for timeout.
func (r *blobReader) waitFor(f *fetch, event <-chan struct{}, progressTime time.Time, timeout time.Duration) error {
	for {
		for _, other := range r.fetches {
			if otherTime := time.Unix(0, other.progressTime.Load()); otherTime.After(progressTime) {
				progressTime = otherTime
			}
		}
		remaining := timeout - time.Since(progressTime)
		if remaining <= 0 {
			return errNoProgress
		}
		select {
		case <-event:
			if event != f.done {
				return nil
			}
			return f.err
		case <-f.done:
			return f.err
		case <-r.ctx.Done():
			return r.ctx.Err()
		case <-time.After(remaining):
		}
	}
}
