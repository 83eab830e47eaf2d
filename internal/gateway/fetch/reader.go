package fetch

import (
	"cmp"
	"context"
	"errors"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/gateway/admission"
	"github.com/vanterra/gimbal/internal/gateway/cache"
	"github.com/vanterra/gimbal/internal/gateway/download"
	"github.com/vanterra/gimbal/internal/gateway/liveness"
	"github.com/vanterra/gimbal/internal/wire"
)

// errNotApplicable is an outcome of another read's fetch that says nothing about this read: a refusal, an expired
// result, or a failure that began before the read arrived, since when the blob may have been certified (invariant I5).
var errNotApplicable = errors.New("the outcome of a joined fetch does not apply")

// errForgedSize means that the content contradicts the size in the record, as one of a stolen writer key may. Only
// the last stripe proves a size.
var errForgedSize = errors.New("the size in the record does not match the blob ID")

const allStripes = 1 << 30

var emptyBlobID = blob.ID(blob.Sum(nil))

// Range is a sequence of bytes of a blob.
type Range struct{ Offset, Length int64 }

// Requester describes the HTTP request behind a read. An edge passes it on to a gateway.
type Requester struct {
	// Token proves the read's audience. Ticket, unless nil, gets a wire.TicketReply.Ticket during a long response.
	Token     string
	Ticket    *atomic.Pointer[[]byte]
	RequestID string
}

// ReadRequest describes one read.
type ReadRequest struct {
	ID     blob.ID
	Params blob.Params
	// Audience is the class of references that the reader may use. Every result of the read holds for it.
	Audience    blob.Audience
	Requester   Requester
	Client      netip.Addr
	ArrivalTime time.Time
	// RequestAge is the wait for a core before ArrivalTime. requestBacklog decides how much counts against the deadline.
	RequestAge time.Duration
	// MinCheckTime is zero, or the earliest start of a check whose result the read accepts.
	MinCheckTime time.Time
	// Expected is empty, or the content of the response if the blob is large enough. It is requested with the record.
	Expected Range
	// GetRanges returns the content of the response for a blob of the given size.
	GetRanges func(size int64) []Range
	// PrefersStream makes a response above one stripe a stream, whose first fetch has only that stripe.
	PrefersStream bool
	// IsRouted means that the client has chosen this gateway by the blob, so no other is asked.
	IsRouted bool
	// IsBackground means that no client waits for the read, so its result must not evict theirs.
	IsBackground bool
}

// Trace says how a read was served. Its durations count from the read's arrival, and are 0 for a stage that it skipped.
type Trace struct {
	// IsMiss means that the read needed more from the cluster than a liveness check.
	IsMiss            bool
	Admission, Record time.Duration
	SourceName        string
	// Fetch is the longest wait for an admitted fetch before the response, and NodeWait the longest Request.NodeWait.
	Fetch, NodeWait time.Duration
	// FilledBytes is the content that was sent to another gateway or an edge.
	FilledBytes int64
}

// Reader supplies the content of one response: Open, WriteRange for each range, and Close.
type Reader struct {
	Trace Trace

	fetcher *Fetcher
	shard   *tableShard
	ctx     context.Context
	request ReadRequest
	timeout time.Duration // before the response begins
	// diskWait is the time spent in reads of the disk.
	diskWait time.Duration

	// record is provisional, and result not set, until the fetch that supplied the record has succeeded.
	record *blob.Record
	result cache.Result
	// renewalTime is the earliest time at which a buffered response renews result.
	renewalTime time.Time
	// peerStartTime is zero, or the rank at the nodes that another gateway has given to its fill.
	peerStartTime time.Time
	// caller is zero, or the fetch of another gateway to which the read may delegate a miss.
	caller delegation
	// recalledFetchID is as in the read's wire.FillRequest.
	recalledFetchID uint64

	// onLeftWindow, unless nil, is called for the first awaited fetch that leaves the admission window, and then cleared.
	onLeftWindow func(*fetch)

	isForPeer  bool // the read is another gateway's or an edge's
	isForEdge  bool
	mayStream  bool // it is a stream if the blob is above MaxBufferedSize
	isStreamed bool
	isStarted  bool // it has been admitted
	isCharged  bool // it counts as responseSize
	isOpen     bool // the response has begun

	// runs lists the stripes of the response. handles holds those from writtenCount to requestedCount.
	runs                         []stripeRun
	handles                      []handle
	writtenCount, requestedCount int
	pacing                       pacingState
	// followsUnavailableFetch means that the read has waited for an older fetch that too few shards answered. That wait is no overload.
	followsUnavailableFetch bool
}

// NewReader returns a Reader, which the caller must close. The end of ctx fails the read.
func (s *Fetcher) NewReader(ctx context.Context, request ReadRequest) *Reader {
	shard := &s.shards[request.ID[len(request.ID)-1]]
	request.RequestAge = s.requestBacklog.countAge(request.RequestAge)
	return &Reader{fetcher: s, shard: shard, ctx: ctx, request: request, timeout: FirstByteTimeout - request.RequestAge}
}

// Close releases what the read holds.
func (r *Reader) Close() {
	if r.isCharged {
		r.fetcher.limiter.Memory.ReleaseResponse(r.request.Client, responseSize)
	}
	r.releaseHandles()
}

// ReleaseStripes releases the stripes of ReadRequest.Expected, for an open read without ranges that only renews its result.
func (r *Reader) ReleaseStripes() { r.releaseHandles() }

// KeepForRetry follows Open. It lets the read's fetches run, and keeps their results for LingerDuration. A read
// that the nodes cannot deliver within FirstByteTimeout depends on that, so one with a stripe may use more memory.
func (r *Reader) KeepForRetry() {
	use := admission.UseOptional
	if r.hasStripe() {
		use = admission.UseNewStream
	}
	if f := r.findFirstFetch().fetch; f != nil && f.isUsefulToRetry() && r.fetcher.limiter.Memory.HasRoom(use, 0) {
		for _, held := range r.handles {
			time.AfterFunc(LingerDuration, held.clone().release)
		}
	}
}

// Open returns once the response may start: with all its stripes if it has at most MaxBufferedSize bytes, and
// otherwise with the first. Its errors include liveness.ErrNotFound, admission.ErrOverloaded and ErrTimeout.
func (r *Reader) Open() (liveness.Result, error) {
	err := r.prepareResponse()
	if errors.Is(err, errNotApplicable) {
		err = r.repeatPreparation()
	}
	if errors.Is(err, admission.ErrOverloaded) {
		r.fetcher.limiter.DelayRefusal(r.ctx, r.request.ArrivalTime.Add(-r.request.RequestAge))
	}
	if err == nil && (r.result.Record.Size != r.record.Size || r.record.Size == 0 && r.request.ID != emptyBlobID) {
		err = errForgedSize
	}
	if r.isOpen = err == nil; r.isOpen {
		r.renewalTime = time.Now().Add(firstRenewalDelay)
		r.setInitialReadAhead()
	}
	return r.result.Result, err
}

// GetResponseDeadline returns the time by which the request of the read must get its status.
func (r *Reader) GetResponseDeadline() time.Time { return r.request.ArrivalTime.Add(r.timeout) }

// IsPrivate reports whether only the read's audience may receive the current stripe.
func (r *Reader) IsPrivate() bool { return r.result.IsPrivate }

// GetCheckTime returns when the check of the current result began, or when the revocations last confirmed its lease.
func (r *Reader) GetCheckTime() time.Time { return time.Now().Add(-r.fetcher.getAge(&r.result)) }

// repeatPreparation discards the state of prepareResponse, and repeats it until its outcome applies to the read.
func (r *Reader) repeatPreparation() error {
	for {
		r.releaseHandles()
		r.record, r.result, r.runs, r.isStarted, r.isStreamed = nil, cache.Result{}, nil, false, false
		if err := r.prepareResponse(); !errors.Is(err, errNotApplicable) {
			return err
		}
	}
}

func (r *Reader) prepareResponse() error {
	expected := r.request.Expected
	if r.mayStream = r.isStreamLength(expected.Length); r.mayStream && (expected.Offset > 0 || r.request.PrefersStream) {
		expected.Length = 1 // A player may abandon a seek, and further stripes would delay the first ones of concurrent streams.
	}
	if err := r.obtainRecord(r.getStripes(expected)); err != nil {
		return err
	}
	var totalLength int64
	for _, part := range r.request.GetRanges(r.record.Size) {
		r.runs, totalLength = append(r.runs, r.getStripes(part)), totalLength+part.Length
	}
	stripeCount, use := allStripes, admission.UseNewResponse
	if r.isStreamed = r.isStreamLength(totalLength); r.isStreamed {
		if stripeCount, use = 1, admission.UseNewStream; !r.hasStreamRoom() {
			return admission.ErrOverloaded
		}
	}
	if totalLength > 0 && !r.isCharged {
		if r.isCharged = r.fetcher.limiter.Memory.ChargeResponse(r.request.Client, use, responseSize); !r.isCharged {
			return admission.ErrOverloaded
		}
	}
	if err := r.requestStripes(stripeCount); err != nil {
		return err
	}
	return r.waitForStripes()
}

func (r *Reader) isStreamLength(length int64) bool {
	return length > MaxBufferedSize || r.request.PrefersStream && length > int64(r.request.Params.StripeSize)
}

func (r *Reader) hasStreamRoom() bool {
	return r.fetcher.limiter.HasStreamRoom(r.request.Client, r.request.Params.StripeSize)
}

// obtainRecord sets the record. Unless a valid result is cached, it asks for the start of expected with it, so that a
// small read takes one round trip.
func (r *Reader) obtainRecord(expected stripeRun) error {
	cached, isValid := r.findResult()
	if isValid {
		r.result, r.record = *cached, &cached.Record
		if r.isForPeer && cached.LeaseEpoch != 0 { // The peer gets the age that the revocations confirm.
			r.result.CheckTime = time.Now().Add(-r.fetcher.getAge(cached))
		}
		return nil
	}
	expected.count = min(expected.count, r.getMaxFetchCount())
	if r.mayStream && !r.isForPeer && !r.hasStreamRoom() {
		expected.count = 0 // A stream would be refused, so no stripe is fetched until the size is known.
	} else if cached != nil {
		expected.count = r.getLayout(cached.Record.Size).ClampStripeCount(expected.first, expected.count)
	}
	for r.record == nil && r.requestedCount < expected.count {
		if err := r.requestHandle(expected.skipStripes(r.requestedCount)); err != nil {
			return err
		}
		if stripe := r.handles[0].stripe; stripe != nil { // No fetch is spent on stripes that a cached one rules out.
			expected.count = r.getLayout(stripe.Proof.BlobSize).ClampStripeCount(expected.first, expected.count)
		}
	}
	if r.record == nil {
		r.Trace.IsMiss = r.Trace.IsMiss || cached == nil && len(r.handles) == 0
		if err := r.fetchResult(r.isStarted || cached != nil); err != nil {
			return err
		}
		r.record = new(r.result.Record)
	}
	r.Trace.Record = time.Since(r.request.ArrivalTime)
	return nil
}

// findResult returns a cached result for the read's audience, or nil. It renews one that is valid but old. A prewarm has
// left its result for all references of the owner.
func (r *Reader) findResult() (result *cache.Result, isValid bool) {
	s := r.fetcher
	own := r.request.Audience
	for _, audience := range slices.Compact([]blob.Audience{{}, own, own.WidenScope()}) {
		if found := s.cache.GetResult(r.request.ID, audience); found != nil && (!found.IsPrivate || audience == own || found.HasLeaseFor(own)) {
			result = found
			if age := s.getAge(result); s.isValidAtAge(result, age) && !result.CheckTime.Before(r.request.MinCheckTime) {
				if s.needsRevalidation(result, age) {
					r.startRevalidation()
				}
				return result, true
			}
		}
	}
	return result, false
}

func (r *Reader) appendHandle(held handle) {
	r.handles, r.requestedCount = append(r.handles, held), r.requestedCount+held.count
}

func (r *Reader) releaseHandles() {
	for _, held := range r.handles {
		held.release()
	}
	r.handles, r.requestedCount = nil, r.writtenCount
}

// getPending returns the first run of stripes that has not been requested, or an empty one.
func (r *Reader) getPending() stripeRun {
	offset := r.requestedCount
	for _, run := range r.runs {
		if offset < run.count {
			return run.skipStripes(offset)
		}
		offset -= run.count
	}
	return stripeRun{}
}

// requestStripes lets the read hold up to maxCount stripes, which may be allStripes. It waits for room for half of
// these, because small fetches cost more messages per byte.
func (r *Reader) requestStripes(maxCount int) error {
	batchCount := min((maxCount+1)/2, r.getMaxFetchCount())
	for run := r.getPending(); run.count > 0 && r.requestedCount+batchCount <= r.writtenCount+maxCount; run = r.getPending() {
		if r.isStreamingFromDisk() {
			break
		}
		if err := r.requestHandle(stripeRun{run.first, min(run.count, batchCount)}); err != nil {
			return err
		}
	}
	return nil
}

// requestHandle appends a handle for the start of run. If that is a fetch, it supplies a record that the read lacks.
func (r *Reader) requestHandle(run stripeRun) error {
	if r.loadStripes(run) {
		return nil
	}
	held, err := r.acquireHandle(run, r.isStarted)
	if err != nil {
		return err
	}
	defer func() { r.appendHandle(held) }()
	r.Trace.IsMiss = r.Trace.IsMiss || held.fetch != nil
	if held.fetch == nil || r.record != nil && r.isStarted {
		return nil
	}
	if held.fetch.isInline && !held.isJoined {
		held.fetch.runRequest()
	}
	// The first fetch of stripes is admitted or refused for the whole read.
	if err := r.waitForFetch(held, held.fetch.hasRecord); err != nil {
		return err
	}
	held.count = max(min(held.count, held.fetch.run.getEnd()-held.first), 0)
	r.record, r.isStarted = cmp.Or(r.record, held.fetch.record), true
	return nil
}

// waitForStripes waits for every fetch of the read, and makes the result final.
func (r *Reader) waitForStripes() error {
	for _, held := range r.handles {
		if err := r.waitForFetch(held, nil); err != nil {
			return err
		}
	}
	if r.isStarted = true; r.result.CheckTime.IsZero() {
		return r.waitForResult(r.findFirstFetch())
	}
	return nil
}

// fetchResult takes the result from a fetch without stripes. With isStarted, that is never refused for load.
func (r *Reader) fetchResult(isStarted bool) error {
	held, err := r.acquireHandle(stripeRun{}, isStarted)
	if err != nil {
		return err
	}
	defer held.release()
	return r.waitForResult(held)
}

// waitForResult takes the result from the fetch of held.
func (r *Reader) waitForResult(held handle) error {
	if err := r.waitForFetch(held, nil); err != nil {
		return err
	}
	if r.result = held.fetch.result; held.isJoined && !r.fetcher.isValid(&r.result) && r.isOlder(held.fetch) {
		return errNotApplicable
	}
	return nil
}

// isOlder reports whether f, which has finished, may have begun before the read arrived.
func (r *Reader) isOlder(f *fetch) bool { return !f.startTime.After(r.request.ArrivalTime) }

// hasStripe reports whether a fetch of several stripes has delivered one of the read's.
func (r *Reader) hasStripe() bool { return slices.ContainsFunc(r.handles, handle.hasArrivedStripe) }

// getDeadline returns when the read fails. Only a response that has begun, which has been waiting since waitTime,
// and a fill, which passes each stripe on, get more time from a stripe.
func (r *Reader) getDeadline(waitTime time.Time) time.Time {
	progressTime, timeout := r.request.ArrivalTime, r.timeout
	if r.isOpen {
		progressTime, timeout = waitTime, StreamTimeout
	}
	for _, held := range r.handles {
		if held.fetch != nil && r.isOpen || r.isForPeer && held.hasArrivedStripe() {
			fetchTime := r.fetcher.creationTime.Add(time.Duration(held.fetch.progressTime.Load()))
			progressTime = wait.GetLaterTime(progressTime, fetchTime)
		}
	}
	return progressTime.Add(timeout)
}

// waitForFetch waits until the deadline for the end of the fetch of held, if it has one, or for event, which may be nil.
func (r *Reader) waitForFetch(held handle, event <-chan struct{}) error {
	f := held.fetch
	if f == nil {
		return nil
	}
	for waitTime := time.Now(); !wait.IsClosed(event) && !wait.IsClosed(f.done); {
		remaining := time.Until(r.getDeadline(waitTime))
		if r.isForEdge {
			remaining += LingerDuration // The edge cancels its call, unless it keeps the fetch for a retry.
		}
		if remaining <= 0 {
			startTime := f.getStartTime()
			isLate := startTime.Sub(r.request.ArrivalTime) > admission.TargetDelay && !r.followsUnavailableFetch
			if startTime.IsZero() || isLate || !r.isOpen && r.hasStripe() {
				return admission.ErrOverloaded
			}
			return ErrTimeout
		}
		var leftWindow <-chan struct{}
		if r.onLeftWindow != nil {
			leftWindow = f.leftWindow
		}
		select {
		case <-leftWindow:
			r.onLeftWindow(f)
			r.onLeftWindow = nil
		case <-event:
		case <-f.done:
		case <-r.ctx.Done():
			return r.ctx.Err()
		case <-time.After(remaining):
		}
	}
	if !r.isOpen && wait.IsClosed(f.done) {
		r.Trace.Fetch = max(r.Trace.Fetch, f.creationTime.Add(f.duration).Sub(wait.GetLaterTime(f.startTime, r.request.ArrivalTime)))
		r.Trace.NodeWait = min(max(r.Trace.NodeWait, f.nodeWait), r.Trace.Fetch)
	}
	switch {
	case !wait.IsClosed(f.done) || f.err == nil && (r.isOpen || r.Trace.SourceName != ""):
		return nil
	case f.err == nil:
		r.Trace.Admission, r.Trace.SourceName = max(f.startTime.Sub(r.request.ArrivalTime), 0), f.sourceName
	case held.isJoined && r.isOlder(f) && time.Now().Before(r.getDeadline(time.Now())):
		r.followsUnavailableFetch = errors.Is(f.err, download.ErrUnavailable)
		return errNotApplicable
	case held.isJoined && r.isOlder(f):
		return ErrTimeout
	}
	return f.err
}

func (r *Reader) getLayout(size int64) blob.Layout {
	return blob.Layout{Params: r.request.Params, Size: size}
}

func (r *Reader) getStripes(part Range) stripeRun {
	if part.Length == 0 {
		return stripeRun{}
	}
	stripeSize := int64(r.request.Params.StripeSize)
	first := int(part.Offset / stripeSize)
	return stripeRun{first: first, count: int((part.Offset+part.Length-1)/stripeSize) - first + 1}
}

func (r *Reader) getMaxFetchCount() int {
	return min(MaxFetchSize/r.request.Params.StripeSize, wire.MaxReadStripes)
}
