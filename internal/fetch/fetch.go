package fetch

import (
	"context"
	"errors"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/vanterra/gimbal/internal/admission"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/cache"
	"github.com/vanterra/gimbal/internal/download"
	"github.com/vanterra/gimbal/internal/liveness"
	"github.com/vanterra/gimbal/internal/rpc"
	"github.com/vanterra/gimbal/internal/wait"
)

// fetch obtains consecutive stripes and a liveness result, and any number of reads share it.
type fetch struct {
	fetcher      *Fetcher
	shard        *tableShard
	id           blob.ID
	audience     string
	client       netip.Addr
	params       blob.Params
	creationTime time.Time
	attempt      Attempt // nil if the fetch asks only the nodes
	isInline     bool
	ticket       admission.Ticket
	cancel       context.CancelFunc

	isShared atomic.Bool
	// progressTime is when the last stripe arrived, as the time since Fetcher.creationTime. A record does not count: it
	// arrives even in overload, and would postpone the refusal.
	progressTime atomic.Int64
	// arrivedStripes has a bit for each stripe that has set progressTime, by its index modulo 64.
	arrivedStripes atomic.Uint64
	hasRecord      chan struct{} // closed once record, run and isStreamed are final
	done           chan struct{} // closed once every field is final

	// The rest is guarded by shard.mutex.
	run stripeRun
	// mayShrink means that only the first stripe is needed if the record shows a blob above MaxBufferedSize.
	mayShrink         bool
	isStreamed        bool
	class             rpc.Class
	startTime         time.Time // zero until admission
	subscriptionCount int
	record            *blob.Record
	isLookupRunning   bool
	// stripes has a reference, or nil, for each requested stripe. It may have more than a run that has shrunk.
	stripes     []*cache.Entry
	stripeAdded chan struct{} // nil unless a read waits for a single stripe
	isFinished  bool
	err         error
	result      cache.Result
	resultEntry *cache.Entry
	sourceName  string
}

// createFetch starts a fetch that has no subscription yet. The caller holds the shard's mutex.
func (r *Reader) createFetch(run stripeRun, isStarted bool) (*fetch, error) {
	s, now := r.fetcher, time.Now()
	if r.shard.isClosed {
		return nil, s.ctx.Err()
	}
	request := Request{Request: download.Request{
		ID: r.request.ID, Audience: r.request.Audience, FirstStripe: run.first, StripeCount: run.count,
		Class: rpc.ClassRead, Deadline: r.getDeadline(now),
	}, Params: r.request.Params}
	f := &fetch{
		fetcher: s, shard: r.shard, id: r.request.ID, audience: r.request.Audience, client: r.request.Client,
		params: r.request.Params, creationTime: now, run: run, isStreamed: r.isStreamed,
	}
	cost := f.getCost(blob.MaxSize)
	if run.count > 0 {
		if r.record != nil {
			request.Record, cost = r.record, f.getCost(r.record.Size)
		}
		if r.isPaced() {
			request.Class = rpc.ClassStream
		}
		request.MayShrink = r.mayStream && r.record == nil
	}
	f.class, f.mayShrink = request.Class, request.MayShrink
	f.ticket = admission.Ticket{
		Client: f.client, Cost: cost, IsEstimate: r.record == nil && run.first == 0 && run.count > 1,
		IsStarted: isStarted, IsStream: f.class == rpc.ClassStream, Deadline: request.Deadline.Add(-minFetchTime),
	}
	if f.ticket.IsStream && s.config.Downloader.IsLinkLimited() {
		f.ticket.Deadline = now // Its duration is the wait behind other reads, which a window would not shorten.
	} else if f.ticket.IsStream {
		f.ticket.Deadline = now.Add(maxStreamWait)
	}
	if err := s.limiter.Enqueue(&f.ticket); err != nil {
		return nil, err
	}
	if isStarted && f.class == rpc.ClassRead {
		request.StartTime = r.request.ArrivalTime // The rest of a read goes before newer reads.
	}
	if run.count > 0 && !r.isForPeer {
		f.attempt = s.selectAttempt(request)
	}
	f.hasRecord, f.done, f.stripes = make(chan struct{}), make(chan struct{}), make([]*cache.Entry, run.count)
	var ctx context.Context
	ctx, f.cancel = context.WithCancel(s.ctx)
	r.shard.fetches[f.id] = append(r.shard.fetches[f.id], f)
	r.startFetch(ctx, f, request)
	return f, nil
}

// getCost returns the content length of the fetch for a blob of the given size.
func (f *fetch) getCost(blobSize int64) int64 {
	layout := blob.Layout{Params: f.params, Size: blobSize}
	end := min(layout.GetStripeOffset(f.run.getEnd()), blobSize)
	return max(end-layout.GetStripeOffset(f.run.first), admission.MinCost)
}

func (f *fetch) runRequest(ctx context.Context, request Request) {
	s := f.fetcher
	grant, err := s.limiter.Wait(ctx, &f.ticket)
	if err != nil {
		f.finish(cache.Result{}, "", err)
		return
	}
	if request.MayDefer = grant.MayDefer; grant.MustYield {
		request.Class = rpc.ClassStream
	}
	f.shard.mutex.Lock()
	f.startTime, f.class = time.Now(), request.Class
	f.shard.mutex.Unlock()
	if request.StartTime.IsZero() {
		request.StartTime = f.startTime // Nodes serve reads in the order of their admission.
	}
	switch {
	case f.attempt != nil && f.runAttempt(ctx, request):
	case f.isInline:
		s.waitGroup.Go(func() { f.fetchFromNodes(ctx, request) })
	default:
		f.fetchFromNodes(ctx, request)
	}
}

func (f *fetch) completeRequest(request Request, result cache.Result, sourceName string, err error) {
	s := f.fetcher
	switch {
	case errors.Is(err, liveness.ErrNotFound):
		s.cache.RemoveResults(f.id, f.audience)
	case err == nil && request.Record == nil: // A record that the request supplied may have been extended since.
		f.resultEntry = s.cache.AddResult(f.audience, result)
	}
	s.limiter.Finish(&f.ticket, err == nil, s.config.Downloader.GetQueueDelay())
	f.finish(result, sourceName, err)
}

// finish wakes the subscribers. Later reads find the stripes and the result through the cache, and never a failure.
func (f *fetch) finish(result cache.Result, sourceName string, err error) {
	f.shard.mutex.Lock()
	defer f.shard.mutex.Unlock()
	f.result, f.sourceName, f.err, f.isFinished = result, sourceName, err, true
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
		f.run.count = blob.Layout{Params: f.params, Size: record.Size}.ClampStripeCount(f.run.first, f.run.count)
		if f.mayShrink && record.Size > MaxBufferedSize {
			f.run.count, f.isStreamed = min(f.run.count, 1), true
		}
		f.record, f.mayShrink = &record, false
		close(f.hasRecord)
		f.fetcher.limiter.SetCost(&f.ticket, f.getCost(record.Size))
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
	}
}

// OnDeferral implements download.Sink.
func (k sink) OnDeferral() { k.fetcher.limiter.MarkDeferred(&k.ticket) }

// OnStripe implements download.Sink.
func (k sink) OnStripe(index int, data []byte, proof *blob.RangeProof) {
	f, s := k.fetch, k.fetcher
	origin := cache.Origin{IsShared: f.isShared.Load(), IsCopy: k.isCopy}
	if f.isStreamed {
		origin.StreamedSize = f.record.Size
	}
	stripe := s.cache.AddStripe(f.id, index, data, proof, origin)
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

// isWorthKeeping reports whether a retry would gain from f. It would have to repeat a vote on absence.
func (f *fetch) isWorthKeeping() bool {
	f.shard.mutex.Lock()
	defer f.shard.mutex.Unlock()
	return !f.startTime.IsZero() && f.err == nil && (!f.isLookupRunning || wait.IsClosed(f.hasRecord))
}
