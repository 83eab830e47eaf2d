package fetch

import (
	"cmp"
	"context"
	"errors"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/gateway/admission"
	"github.com/vanterra/gimbal/internal/gateway/cache"
	"github.com/vanterra/gimbal/internal/gateway/download"
	"github.com/vanterra/gimbal/internal/gateway/liveness"
	"github.com/vanterra/gimbal/internal/transport/rpc"
)

// inliner is an Attempt or an Origin whose Fetch returns within Request.SilenceTimeout or a few round trips if
// Request.IsInline, if necessary with a Continuation. The read that creates the fetch runs it, which saves three wake-ups.
type inliner interface {
	// AllowInline only marks the type.
	AllowInline()
}

// Continuation is the error of an inline Fetch that has not ended. It is called once, on a new goroutine.
type Continuation func() (cache.Result, error)

func (Continuation) Error() string { return "the fetch has not ended" }

// handleOutcome calls finish with the outcome of a Fetch, or else with that of its Continuation.
func handleOutcome(result cache.Result, err error, finish func(cache.Result, error)) {
	if continuation, isContinued := errors.AsType[Continuation](err); isContinued {
		go func() { finish(continuation()) }()
	} else {
		finish(result, err)
	}
}

// fetch obtains consecutive stripes and a liveness result, and any number of reads share it.
type fetch struct {
	fetcher      *Fetcher
	shard        *tableShard
	client       netip.Addr
	creationTime time.Time
	isInline     bool // its creator must call runRequest
	isBackground bool // as for its creator's ReadRequest
	ticket       admission.Ticket
	ctx          context.Context
	cancel       context.CancelFunc

	isShared atomic.Bool
	// progressTime is when the last stripe arrived, as the time since Fetcher.creationTime. A record does not count: it
	// arrives even in overload, and would postpone the refusal.
	progressTime atomic.Int64
	// arrivedStripes has a bit for each stripe that has set progressTime, by its index modulo 64.
	arrivedStripes atomic.Uint64
	hasRecord      chan struct{} // closed once record, run and isStreamed are final
	leftWindow     chan struct{} // closed at a wait for admission, or the first OnLookup or OnDeferral
	done           chan struct{} // closed once every field is final

	// The rest is guarded by shard.mutex.
	request           Request
	attempt           Attempt  // nil if the fetch asks only the nodes; only the goroutine of the fetch changes it
	sources           []Source // that may follow attempt
	skipsPeers        bool     // no later attempt may be a fill
	run               stripeRun
	isStreamed        bool
	startTime         time.Time // zero until admission
	subscriptionCount int
	record            *blob.Record
	isLookupRunning   bool
	// stripes has a reference, or nil, for each requested stripe. It may have more than a run that has shrunk.
	stripes     []*cache.Entry
	stripeAdded chan struct{} // nil unless a read waits for a single stripe
	duration    time.Duration // from creationTime to the end
	err         error
	result      cache.Result
	resultEntry *cache.Entry
	sourceName  string
	// The goroutine of the fetch sets these two before its end.
	nodeWait   time.Duration
	delayCause string
}

// createFetch starts a fetch that has no subscription yet. The caller holds the shard's mutex.
func (r *Reader) createFetch(run stripeRun, isStarted bool) (*fetch, error) {
	s, now := r.fetcher, time.Now()
	if err := s.ctx.Err(); err != nil {
		return nil, err
	}
	if !isStarted && r.request.RequestAge >= maxRequestAge {
		return nil, admission.ErrOverloaded
	}
	delegated, err := r.delegateMiss(run)
	if err != nil {
		return nil, err
	}
	f := &fetch{fetcher: s, shard: r.shard, client: r.request.Client, creationTime: now, run: run, isStreamed: r.isStreamed}
	f.isBackground = r.request.IsBackground
	f.request = Request{Params: r.request.Params, Request: download.Request{
		ID: r.request.ID, Audience: r.request.Audience, FirstStripe: run.first, StripeCount: run.count,
		Class: rpc.ClassRead, Deadline: r.getDeadline(now), Deletions: &s.deletions,
	}}
	if r.isForPeer && !r.isForEdge && !r.isStreamed {
		// A fill's timeout allows for a retry that joins it. A deferral or a hedge must still end in time for its first read.
		f.request.Deadline = now.Add(min(FirstByteTimeout, f.request.Deadline.Sub(now)))
	}
	f.request.IsRouted, f.request.ChangeTime, f.request.NodeWait = r.isForPeer || r.request.IsRouted, r.request.MinCheckTime, &f.nodeWait
	f.request.fetchID, f.request.delegation = s.fetchCount.Add(1), delegated
	f.request.Requester, f.request.Client, f.request.IsStarted = r.request.Requester, f.client, isStarted
	if changeTime := s.getChangeTime(r.request.ID).Load(); changeTime != 0 {
		f.request.ChangeTime = wait.GetLaterTime(r.request.MinCheckTime, s.creationTime.Add(time.Duration(changeTime)))
	}
	if run.count > 0 {
		f.request.Record, f.request.MayShrink = r.record, r.mayStream && r.record == nil
	}
	f.ticket = admission.Ticket{
		Client: f.client, Cost: f.getCost(r.record), IsEstimate: r.record == nil && run.first == 0 && run.count > 1,
		IsStarted: isStarted, IsStream: run.count > 0 && r.isPaced(), Deadline: f.request.Deadline.Add(-minFetchTime),
	}
	switch {
	case f.ticket.IsStream && s.config.Origin.IsLinkLimited():
		f.request.Class, f.ticket.Deadline = rpc.ClassStream, now // No window would shorten its wait behind other reads.
	case f.ticket.IsStream:
		f.request.Class, f.ticket.Deadline = rpc.ClassStream, now.Add(maxStreamWait)
	case isStarted:
		f.request.StartTime = r.request.ArrivalTime // The rest of a read goes before newer reads.
	}
	if f.ticket.IsStream {
		f.request.StartTime = r.peerStartTime
	}
	if err := s.limiter.Enqueue(&f.ticket); err != nil {
		return nil, err
	}
	f.sources = s.config.Sources
	f.attempt = f.selectAttempt()
	f.hasRecord, f.done, f.stripes = make(chan struct{}), make(chan struct{}), make([]*cache.Entry, run.count)
	if f.leftWindow = make(chan struct{}); f.ticket.HasWaited() && !f.ticket.IsStream {
		f.signalLeftWindow() // An edge's window would otherwise hold its reads of cached blobs behind this queue.
	}
	f.ctx, f.cancel = context.WithCancel(s.ctx)
	r.shard.fetches[r.request.ID] = append(r.shard.fetches[r.request.ID], f)
	s.waitGroup.Add(1)
	_, mayInline := cmp.Or[any](f.attempt, s.config.Origin).(inliner)
	awaitsRecord := run.count > 0 && (r.record == nil || !isStarted) // as requestHandle does
	if f.isInline = mayInline && awaitsRecord && !f.ticket.HasWaited(); !f.isInline {
		go f.runRequest()
	}
	return f, nil
}

// getCost returns the content length of the fetch. With a nil record, that is an upper bound.
func (f *fetch) getCost(record *blob.Record) int64 {
	layout := blob.Layout{Params: f.request.Params, Size: cmp.Or(record, &blob.Record{Size: blob.MaxSize}).Size}
	end := min(layout.GetStripeOffset(f.run.getEnd()), layout.Size)
	return max(end-layout.GetStripeOffset(f.run.first), admission.MinCost)
}

func (f *fetch) runRequest() {
	ctx, request := f.ctx, f.request
	grant, err := f.fetcher.limiter.Wait(ctx, &f.ticket)
	if err != nil {
		f.finish(cache.Result{}, "", err)
		return
	}
	if request.MayDefer = grant.MayDefer; grant.MustYield {
		request.Class = rpc.ClassStream
	}
	f.shard.mutex.Lock()
	f.startTime, f.request.Class = time.Now(), request.Class
	f.shard.mutex.Unlock()
	if request.StartTime.IsZero() {
		request.StartTime = f.startTime.Add(grant.YieldTime) // Nodes serve reads in the order of their admission.
	}
	request.IsInline = f.isInline
	if f.attempt != nil {
		f.runAttempt(ctx, request)
	} else {
		f.fetchFromOrigin(ctx, request)
	}
}

func (f *fetch) completeRequest(request Request, result cache.Result, sourceName string, err error) {
	s := f.fetcher
	switch {
	case errors.Is(err, liveness.ErrNotFound):
		s.cache.RemoveResults(f.request.ID, f.request.Audience)
	case err == nil && request.Record == nil: // A record that the request supplied may have been extended since.
		f.resultEntry = s.cache.AddResult(f.request.Audience, result, cache.Origin{IsBackground: f.isBackground && !f.isShared.Load()})
	}
	if err == nil && s.config.Disk != nil {
		f.storeStripes(result)
	}
	s.limiter.Finish(&f.ticket, err == nil, s.config.Origin.GetQueueDelay())
	f.finish(result, sourceName, err)
}

// finish wakes the subscribers. Later reads find the stripes and the result through the cache, and never a failure.
func (f *fetch) finish(result cache.Result, sourceName string, err error) {
	defer f.fetcher.waitGroup.Done()
	f.shard.mutex.Lock()
	defer f.shard.mutex.Unlock()
	f.result, f.sourceName, f.err, f.duration = result, sourceName, err, time.Since(f.creationTime)
	close(f.done)
	f.removeFromTable()
	if f.subscriptionCount == 0 {
		f.discard()
	}
}

// sink is the download.Sink of one of a fetch's sources.
type sink struct {
	*fetch
	isCopy bool
}

// OnRecord implements download.Sink.
func (k sink) OnRecord(record blob.Record) (neededCount int) {
	f := k.fetch
	f.shard.mutex.Lock()
	defer f.shard.mutex.Unlock()
	if f.record == nil {
		f.run.count = blob.Layout{Params: f.request.Params, Size: record.Size}.ClampStripeCount(f.run.first, f.run.count)
		if f.request.MayShrink && record.Size > MaxBufferedSize {
			f.run.count, f.isStreamed = min(f.run.count, 1), true
		}
		f.record = &record
		close(f.hasRecord)
		f.fetcher.limiter.SetCost(&f.ticket, f.getCost(f.record))
	}
	return f.run.count
}

// OnLookup implements download.Sink.
func (k sink) OnLookup() {
	f := k.fetch
	f.shard.mutex.Lock()
	defer f.shard.mutex.Unlock()
	if f.record == nil {
		f.isLookupRunning = true
		f.fetcher.limiter.MarkLookup(&f.ticket)
		f.signalLeftWindow()
	}
}

// OnDeferral implements download.Sink.
func (k sink) OnDeferral() {
	k.fetcher.limiter.MarkDeferred(&k.ticket)
	k.shard.mutex.Lock()
	defer k.shard.mutex.Unlock()
	k.signalLeftWindow()
}

// signalLeftWindow requires the shard's mutex.
func (f *fetch) signalLeftWindow() {
	if !wait.IsClosed(f.leftWindow) {
		close(f.leftWindow)
	}
}

// OnStripe implements download.Sink.
func (k sink) OnStripe(index int, data []byte, proof *blob.RangeProof) {
	f, s := k.fetch, k.fetcher
	origin := cache.Origin{IsShared: f.isShared.Load(), IsCopy: k.isCopy}
	if f.isStreamed {
		origin.StreamedSize = f.record.Size
	}
	if _, isPeer := f.attempt.(*peer); isPeer && k.isCopy {
		origin.FilledSize = f.record.Size
	}
	if _, isRecall := f.attempt.(recall); isRecall { // This is the owner's copy, and its second use.
		origin.IsShared, origin.IsCopy = true, false
	}
	stripe := s.cache.AddStripe(f.request.ID, index, data, proof, origin)
	if f.run.count > 1 { // After its only stripe, a fetch waits for nothing but the liveness check.
		f.progressTime.Store(int64(time.Since(s.creationTime)))
		f.arrivedStripes.Or(stripeRun{index, 1}.getMask())
	}
	f.shard.mutex.Lock()
	defer f.shard.mutex.Unlock()
	if slot := &f.stripes[index-f.run.first]; *slot == nil {
		*slot = stripe
	} else {
		stripe.Release()
	}
	if f.stripeAdded != nil {
		close(f.stripeAdded)
		f.stripeAdded = nil
	}
}

// getStripe returns the stripe if it has arrived, without a reference, or else a signal of the next arrival.
func (f *fetch) getStripe(index int) (*cache.Entry, <-chan struct{}) {
	f.shard.mutex.Lock()
	defer f.shard.mutex.Unlock()
	stripe := f.stripes[index-f.run.first]
	if stripe == nil && f.stripeAdded == nil {
		f.stripeAdded = make(chan struct{})
	}
	return stripe, f.stripeAdded
}

// isUsefulToRetry reports whether a retry would gain from f. It would have to repeat a vote on absence.
func (f *fetch) isUsefulToRetry() bool {
	f.shard.mutex.Lock()
	defer f.shard.mutex.Unlock()
	return !f.startTime.IsZero() && f.err == nil && (!f.isLookupRunning || wait.IsClosed(f.hasRecord))
}
