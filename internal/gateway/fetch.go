package gateway

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/bufferpool"
	"github.com/vanterra/gimbal/internal/download"
)

// dispatchInterval is how often waiting fetches are checked for timeouts and for freed memory, and overload for its end.
const dispatchInterval = 10 * time.Millisecond

// fetch is one request to a home gateway or the Downloader, which any number of reads share. Without
// stripes it fetches only the record. Unless noted, its fields are guarded by fetcher.mutex.
type fetch struct {
	fetcher *fetcher
	request download.Request // immutable after admission
	params  blob.Params
	home    *home // nil if the fetch asks only the nodes; immutable
	ticket  ticket
	// sequence orders admissions with the arrivals of reads. It is 0 while the fetch waits.
	sequence uint64
	cancel   context.CancelFunc

	subscriptionCount int
	isShared          bool
	// isDetached means that no further read may join, and that the record must not be cached.
	isDetached bool
	// lingerTimer holds a subscription on behalf of a retry.
	lingerTimer *time.Timer

	// progressTime is when the fetch last received a stripe, as the time since fetcher.creationTime. A record
	// does not count: it arrives even in overload, and would postpone the refusal.
	progressTime atomic.Int64
	received     []receivedStripe // only for the goroutine of the fetch
	isFilled     bool             // likewise; the stripes came from the home

	hasRecord   chan struct{} // closed once record is final
	record      validatedRecord
	isSizeKnown bool

	done       chan struct{} // closed once err, sequence and stripes are final
	err        error
	stripes    []*stripeBuffer // one reference each, until the last subscription ends
	finishTime time.Time
}

type receivedStripe struct {
	data  []byte
	proof *blob.RangeProof
}

func (f *fetch) isFinished() bool { return !f.finishTime.IsZero() }

func (f *fetch) getRun() stripeRun { return stripeRun{f.request.FirstStripe, f.request.StripeCount} }

// getCost returns the content length of the fetch for a blob of the given size.
func (f *fetch) getCost(blobSize int64) int64 {
	layout, run := blob.Layout{Params: f.params, Size: blobSize}, f.getRun()
	return max(min(layout.GetStripeOffset(run.getEnd()), blobSize)-layout.GetStripeOffset(run.first), minFetchCost)
}

func (f *fetch) recordProgress() { f.progressTime.Store(int64(time.Since(f.fetcher.creationTime))) }

func (f *fetch) getProgressTime() time.Time {
	return f.fetcher.creationTime.Add(time.Duration(f.progressTime.Load()))
}

// OnRecord implements download.Sink.
func (f *fetch) OnRecord(record blob.Record) {
	f.setRecord(validatedRecord{record, f.ticket.admissionTime})
}

// setRecord keeps the first record: the nodes send another after a fill that failed midway.
func (f *fetch) setRecord(record validatedRecord) {
	if f.isSizeKnown {
		return
	}
	s := f.fetcher
	s.mutex.Lock()
	defer s.mutex.Unlock()
	f.record, f.isSizeKnown = record, true
	close(f.hasRecord)
	s.admission.setCost(&f.ticket, f.getCost(record.Size))
	s.dispatchFetches(time.Now())
}

// OnStripe implements download.Sink.
func (f *fetch) OnStripe(index int, data []byte, proof *blob.RangeProof) {
	offset := index - f.request.FirstStripe
	bufferpool.Put(f.received[offset].data) // from a fill that failed midway
	f.received[offset] = receivedStripe{data, proof}
	f.recordProgress()
}

// dispatchFetches starts and refuses waiting fetches. The caller holds the mutex.
func (s *fetcher) dispatchFetches(now time.Time) {
	for t := s.admission.admitNext(now); t != nil; t = s.admission.admitNext(now) {
		s.startFetch(t.fetch, now)
	}
	for t := s.admission.refuseNext(now); t != nil; t = s.admission.refuseNext(now) {
		s.completeFetch(t.fetch, errOverloaded, now)
	}
	s.shedder.updateLimits(&s.admission, now)
	if s.dispatchTimer == nil && (s.admission.getQueueLength() > 0 || s.admission.isOverloaded(now)) {
		s.dispatchTimer = time.AfterFunc(dispatchInterval, func() {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.dispatchTimer = nil
			s.dispatchFetches(time.Now())
		})
	}
}

func (s *fetcher) startFetch(f *fetch, now time.Time) {
	f.sequence = s.sequence.Add(1)
	if s.ctx.Err() != nil {
		s.admission.finishTicket(&f.ticket, 0, now)
		s.completeFetch(f, errDraining, now)
		return
	}
	if f.ticket.priority != priorityStarted || f.ticket.isStream {
		// Nodes must serve reads in admission order, and an old stream must not starve newer ones.
		f.request.StartTime = now
	}
	f.request.IsOverloaded = s.admission.isOverloaded(now)
	var ctx context.Context
	ctx, f.cancel = context.WithCancel(s.ctx)
	s.waitGroup.Go(func() { s.finishFetch(f, f.run(ctx)) })
}

func (f *fetch) run(ctx context.Context) error {
	defer f.cancel()
	if f.request.StripeCount > 0 {
		f.received = make([]receivedStripe, f.request.StripeCount)
		if f.home != nil && f.fillFromHome(ctx) == nil {
			f.isFilled = true
			f.fetcher.metrics.fills.Inc()
			return nil
		}
		f.fetcher.metrics.fetches.Inc()
		return f.fetcher.downloader.Fetch(ctx, f.request, f)
	}
	f.fetcher.metrics.fetches.Inc()
	record, err := f.fetcher.downloader.Stat(ctx, f.request.ID)
	if err == nil {
		f.OnRecord(record)
	}
	return err
}

// finishFetch publishes the result of the Downloader's call to the subscribers and the cache.
func (s *fetcher) finishFetch(f *fetch, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	var deliveredBytes int64
	switch {
	case err == nil:
		deliveredBytes = f.ticket.cost
		// A record that the request supplied may have been extended since.
		if f.request.Record == nil && !f.isDetached {
			s.cache.addRecord(f.record)
		}
	case errors.Is(err, download.ErrNotFound):
		deliveredBytes = minFetchCost
		s.cache.removeRecord(f.request.ID)
	}
	s.admission.nodeQueueDelay = s.downloader.GetQueueDelay()
	s.admission.finishTicket(&f.ticket, deliveredBytes, now)
	origin := stripeOrigin{isShared: f.isShared, isCopy: f.isFilled, isStream: f.ticket.isStream, blobSize: f.record.Size}
	for offset, received := range f.received {
		if received.data == nil || err != nil {
			bufferpool.Put(received.data)
			continue
		}
		buffer := newStripeBuffer(received.data, received.proof, &s.memory)
		f.stripes = append(f.stripes, buffer)
		s.cache.addStripe(cacheKey{f.request.ID, f.request.FirstStripe + offset}, buffer, origin)
	}
	f.received = nil
	s.completeFetch(f, err, now)
	s.dispatchFetches(now)
}

// completeFetch wakes the subscribers of f. A failure is never kept for later reads.
func (s *fetcher) completeFetch(f *fetch, err error, now time.Time) {
	f.err, f.finishTime = err, now
	close(f.done)
	if err != nil {
		s.detachFetch(f)
	}
	if f.subscriptionCount == 0 {
		s.discardFetch(f)
	} else if err != nil || s.memory.isLow() {
		s.stopLingering(f)
	}
}
