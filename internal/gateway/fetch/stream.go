package fetch

import (
	"cmp"
	"context"
	"errors"
	"math"
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/base/bufferpool"
	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/gateway/cache"
	"github.com/vanterra/gimbal/internal/gateway/download"
	"github.com/vanterra/gimbal/internal/gateway/liveness"
)

const (
	// ReadAheadTime is how far a stream is fetched ahead, in time at the rate of its client.
	ReadAheadTime    = 250 * time.Millisecond
	maxReadAheadSize = 8 * MaxFetchSize
	// maxFetchTime is the duration of a stream's fetches above which its read-ahead shrinks, since it only queues.
	maxFetchTime = time.Second
	// maxPromptFetchTime is the longest fetch of a first stripe that suggests room on the links for the rest of a short stream.
	maxPromptFetchTime = 10 * time.Millisecond
	// trimInterval times the rate of fetches bounds what slow clients hold of responses that were fetched whole.
	trimInterval = 100 * time.Millisecond
	// A stripe cannot be released during its write. So writes that may block hold at most one part in pinnedDivisor of
	// the memory, and none while that is low.
	pinnedDivisor = 16
	// Any other such write sends a copy of at most copiedChunkSize bytes. If it blocks for stallTimeout while memory is
	// low, the response releases the stripe. That doubles its timeout up to maxStallCount times, so a slow client causes
	// few refetches.
	maxStallCount   = 4
	copiedChunkSize = 16 << 10
	stallTimeout    = time.Second
	// firstRenewalDelay lets a buffered response that races a deletion complete, unless its client is slow.
	firstRenewalDelay = time.Second
	// retryDelay separates a response's attempts to renew a result or to fetch a stripe.
	retryDelay = time.Second
	// outageConfirmationTimeout exceeds the 12 s after which a leader calls a silent node down, plus a heartbeat.
	outageConfirmationTimeout = 20 * time.Second
	// responseSize is the heap and the stack of a response that has begun.
	responseSize = 20 << 10
)

// Writer sends a response to its client.
type Writer interface {
	// CheckAccess returns an error if the client may receive no more content.
	CheckAccess() error
	// WriteStripe sends data, which is a part of stripe unless that is nil.
	WriteStripe(stripe *cache.Entry, data []byte) error
	// IsDrained reports whether WaitUntilDrained would return true at once. It is cheaper, and may miss that.
	IsDrained() bool
	// WaitUntilDrained blocks until a stripe can be written without blocking, or returns false if it cannot tell. A
	// response calls it before it takes its next stripe, so that it holds none while it waits.
	WaitUntilDrained() (isDrained bool, err error)
}

// pacingState follows the client of a response that has begun.
type pacingState struct {
	// recentBytes is what the client accepted in the last ReadAheadTime that the response spent waiting for it. Waiting
	// for the cluster does not count, so the read-ahead of a fast client doubles with every round trip.
	recentBytes float64
	// maxAheadCount is 0, or the stripes that the cluster would deliver to the stream within maxFetchTime.
	maxAheadCount int
	// isWithinStripe means that a part of the next stripe has been written.
	isWithinStripe bool
	// isDrained means that the next write cannot block.
	isDrained  bool
	stallCount int

	// While waitTime is set, the response waits for its client, and trimReadAhead may access the Reader.
	mutex    sync.Mutex
	waitTime time.Time
	timer    *time.Timer // nil unless trimReadAhead is scheduled
}

// isPaced reports whether the client has content to accept before it needs the stripes that are requested now.
func (r *Reader) isPaced() bool {
	return r.isOpen || r.isForPeer && r.isStreamed
}

// WriteRange writes the next of the ranges that Open has planned.
func (r *Reader) WriteRange(w Writer, part Range) error {
	for part.Length > 0 {
		size, err := r.writeChunk(w, part)
		if err != nil {
			return err
		}
		part = Range{Offset: part.Offset + int64(size), Length: part.Length - int64(size)}
	}
	return nil
}

// writeChunk writes the start of part, at most to the end of its stripe.
func (r *Reader) writeChunk(w Writer, part Range) (size int, err error) {
	p := &r.pacing
	if p.isDrained = p.isDrained || w.IsDrained(); !p.isDrained {
		if r.waitForClient(0, func() { p.isDrained, err = w.WaitUntilDrained() }); err != nil {
			return 0, err
		}
	}
	stripe, err := r.waitForNextStripe(w)
	if err != nil {
		return 0, err
	}
	data := stripe.Data[part.Offset-r.getLayout(r.record.Size).GetStripeOffset(r.handles[0].first):]
	remainingSize := int(min(int64(len(data)), part.Length))
	isPinned := !p.isDrained && r.fetcher.reservePin(len(stripe.Data))
	if isPinned {
		defer r.fetcher.pinnedBytes.Add(-int64(len(stripe.Data)))
	}
	if data = data[:remainingSize]; p.isDrained || isPinned {
		stripe.Retain()
	} else {
		data, stripe = append(bufferpool.Get(copiedChunkSize)[:0], data[:min(remainingSize, copiedChunkSize)]...), nil
		defer bufferpool.Put(data)
	}
	if p.isWithinStripe = len(data) < remainingSize; !p.isWithinStripe {
		r.consumeStripe()
	}
	isMorePending := r.getPending().count > 0
	r.waitForClient(len(data), func() {
		p.isDrained, err = false, w.WriteStripe(stripe, data)
		if stripe.Release(); err == nil && isMorePending {
			p.isDrained, err = w.WaitUntilDrained()
		}
	})
	return len(data), err
}

// reservePin adds size to pinnedBytes if a write that may block can hold a stripe of that size.
func (s *Fetcher) reservePin(size int) (isReserved bool) {
	if s.pinnedBytes.Add(int64(size)) <= s.config.MemoryBytes/pinnedDivisor && !s.isMemoryLow() {
		return true
	}
	s.pinnedBytes.Add(-int64(size))
	return false
}

// waitForNextStripe returns the first stripe of the first handle, which keeps the reference. It checks the access
// before each attempt, since the gateways refuse an edge a revoked token's private content.
func (r *Reader) waitForNextStripe(w Writer) (*cache.Entry, error) {
	r.releaseEmptyHandles() // A fetch that shrinks may leave one.
	waitTime := time.Now()
	fetchIfAllowed := func(readAheadCount int) error {
		if err := w.CheckAccess(); err != nil {
			return err
		}
		return r.fetchNextStripe(readAheadCount)
	}
	if err := r.retryUnavailable(fetchIfAllowed(r.getReadAheadCount()), waitTime, func() error { return fetchIfAllowed(1) }); err != nil {
		return nil, err
	}
	stripe, size := r.handles[0].getFirstStripe(), r.record.Size
	if stripe == nil || r.handles[0].first == r.getLayout(size).GetStripeCount()-1 && stripe.Proof.BlobSize != size {
		return nil, errForgedSize
	}
	return stripe, nil
}

// fetchNextStripe requests up to readAheadCount stripes, and waits for the first.
func (r *Reader) fetchNextStripe(readAheadCount int) error {
	for {
		err := r.renewResult()
		if err == nil {
			err = r.requestStripes(readAheadCount)
		}
		if err == nil {
			err = r.waitForFetch(r.handles[0], nil)
		}
		if !errors.Is(err, errNotApplicable) {
			return err
		}
		r.releaseHandles()
	}
}

// retryUnavailable calls retry while err is download.ErrUnavailable, until the deadline of a wait since waitTime.
func (r *Reader) retryUnavailable(err error, waitTime time.Time, retry func() error) error {
	if !errors.Is(err, download.ErrUnavailable) {
		return err
	}
	restoreContext := r.setContextDeadline(r.getDeadline(waitTime))
	defer restoreContext()
	for errors.Is(err, download.ErrUnavailable) {
		if r.releaseHandles(); !wait.Sleep(r.ctx, retryDelay) {
			break
		}
		if retryError := retry(); retryError == nil || r.ctx.Err() == nil {
			err = retryError
		}
	}
	return err
}

// setContextDeadline ends every wait of the read at deadline, until restoreContext is called.
func (r *Reader) setContextDeadline(deadline time.Time) (restoreContext func()) {
	readCtx := r.ctx
	ctx, cancel := context.WithDeadline(readCtx, deadline)
	r.ctx = ctx
	return func() {
		cancel()
		r.ctx = readCtx
	}
}

func (r *Reader) consumeStripe() {
	held := &r.handles[0]
	if held.fetch != nil && held.fetch.result.CheckTime.After(r.result.CheckTime) {
		r.result = held.fetch.result
	}
	if f := held.fetch; f != nil && !held.isJoined && f.ticket.IsStream { // A fetch is about half of the read-ahead.
		r.pacing.maxAheadCount = max(int(time.Duration(2*f.run.count)*maxFetchTime/max(f.duration, time.Millisecond)), 1)
	}
	held.stripeRun = held.skipStripes(1)
	r.writtenCount++
	r.releaseEmptyHandles()
}

func (r *Reader) releaseEmptyHandles() {
	for len(r.handles) > 0 && r.handles[0].count == 0 {
		r.handles[0].release()
		r.handles[0], r.handles = handle{}, r.handles[1:]
	}
}

// renewResult ends the response of a blob that has been deleted or has expired, even if all its stripes are in memory.
func (r *Reader) renewResult() error {
	if !r.isStreamed && wait.GetAge(r.renewalTime) < 0 || r.fetcher.isValid(&r.result) {
		return nil
	}
	if cached, isValid := r.findResult(); isValid {
		r.result = *cached
		return nil
	}
	return r.fetchRenewal()
}

// fetchRenewal tries for StreamTimeout. A buffered response tries for longer if a leader may yet confirm an outage.
func (r *Reader) fetchRenewal() error {
	err := r.retryRenewal(StreamTimeout)
	if isRenewalDecided(err) || r.isStreamed || !r.fetcher.config.Origin.HasLeaderContact() {
		return err
	}
	return r.retryRenewal(outageConfirmationTimeout - StreamTimeout)
}

func isRenewalDecided(err error) bool {
	return err == nil || errors.Is(err, liveness.ErrNotFound) || errors.Is(err, errNotApplicable)
}

// retryRenewal repeats fetchResult until the nodes decide, for at most timeout.
func (r *Reader) retryRenewal(timeout time.Duration) error {
	restoreContext := r.setContextDeadline(time.Now().Add(timeout))
	defer restoreContext()
	for {
		err := r.fetchResult(true)
		if isRenewalDecided(err) {
			return err
		}
		if r.mayContinueUndecided() {
			r.renewalTime = time.Now().Add(RevalidationAge)
			return nil
		}
		if !wait.Sleep(r.ctx, retryDelay) {
			return err
		}
	}
}

// mayContinueUndecided reports whether a response outlasts a failed renewal. A buffered one does in an outage, when no
// deletion can be certified. Any other failure may be the gateway's isolation.
func (r *Reader) mayContinueUndecided() bool {
	s := r.fetcher
	return !r.isStreamed && !r.result.IsExpired(s.config.Now()) && !s.deletions.HasBlob(r.request.ID) &&
		s.config.Origin.IsOutageConfirmed(r.request.ID)
}

// setInitialReadAhead lets a stream that could have been buffered request its remainder in whole fetches, if the links have
// room. A read-ahead that grows from one stripe needs several smaller ones: see journal/design/s3-reads.md.
func (r *Reader) setInitialReadAhead() {
	if !r.isStreamed || r.Trace.Fetch > maxPromptFetchTime || r.fetcher.config.Origin.IsLinkLimited() {
		return
	}
	var size int
	for _, run := range r.runs {
		size += run.count * r.request.Params.StripeSize
	}
	if size <= MaxBufferedSize {
		r.pacing.recentBytes = 2 * float64(size) // A fetch is half of the read-ahead.
	}
}

// getReadAheadCount counts the next stripe, and those that the client will accept within ReadAheadTime.
func (r *Reader) getReadAheadCount() int {
	if r.fetcher.isMemoryLow() {
		return 1
	}
	count := 1 + int(min(r.pacing.recentBytes, maxReadAheadSize))/r.request.Params.StripeSize
	return min(count, cmp.Or(r.pacing.maxAheadCount, count))
}

// waitForClient calls write, during which the client accepts byteCount bytes, and trimReadAhead may access the Reader.
func (r *Reader) waitForClient(byteCount int, write func()) {
	p := &r.pacing
	p.mutex.Lock()
	p.waitTime = time.Now()
	r.scheduleTrim()
	p.mutex.Unlock()
	write()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.recentBytes, p.waitTime = p.getRecentBytes(byteCount), time.Time{}
	if p.timer != nil && len(r.handles) == 0 && p.timer.Stop() {
		p.timer = nil
	}
}

// getRecentBytes returns recentBytes after the current wait, if the client accepts byteCount bytes evenly during it.
func (p *pacingState) getRecentBytes(byteCount int) float64 {
	elapsed := float64(time.Since(p.waitTime)+1) / float64(ReadAheadTime)
	return p.recentBytes*math.Exp(-elapsed) - float64(byteCount)*math.Expm1(-elapsed)/elapsed
}

func (r *Reader) scheduleTrim() {
	if r.pacing.timer == nil && len(r.handles) > 0 {
		r.pacing.timer = time.AfterFunc(trimInterval, r.trimReadAhead)
	}
}

// trimReadAhead runs every trimInterval while a response holds stripes for later. If memory is low and the client
// will not accept them soon, it releases them. They are then fetched again at its pace.
func (r *Reader) trimReadAhead() {
	p := &r.pacing
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.timer = nil; p.waitTime.IsZero() {
		return
	}
	defer r.scheduleTrim()
	heldCount := r.requestedCount - r.writtenCount
	mayKeepStripe := p.isWithinStripe && time.Since(p.waitTime) < stallTimeout<<p.stallCount
	if !r.fetcher.isMemoryLow() || mayKeepStripe && heldCount == 1 ||
		heldCount*r.request.Params.StripeSize <= 2*int(p.getRecentBytes(0)) {
		return
	}
	if first := r.handles[0]; mayKeepStripe {
		defer r.appendHandle(handle{stripeRun: stripeRun{first.first, 1}, stripe: first.getFirstStripe().Retain()})
	} else if p.isWithinStripe {
		p.stallCount = min(p.stallCount+1, maxStallCount)
	}
	r.releaseHandles()
	r.fetcher.metrics.trimmedResponses.Inc()
}
