package gateway

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/download"
	"github.com/vanterra/gimbal/internal/rpc"
)

const (
	// maxRecordAge is how long a deletion check stays valid. With the nodes' freshness window of
	// 30 s, a deleted blob is served for less than 60 s.
	maxRecordAge = 25 * time.Second
	// revalidationAge is when a hit checks the record in the background, so that hot reads never wait for it.
	revalidationAge = 15 * time.Second
	// lingerDuration is how long a fetch and its result outlive a read that gave up, for a retry to join.
	lingerDuration = 4 * time.Second
)

// stripeRun is a sequence of consecutive stripes.
type stripeRun struct{ first, count int }

func (r stripeRun) getEnd() int { return r.first + r.count }

// demand describes the read on whose behalf stripes are requested.
type demand struct {
	id        blob.ID
	params    blob.Params
	startTime time.Time
	class     rpc.Class
	priority  priority
	record    *blob.Record // nil until the read has one
	// minSequence excludes earlier fetches from being joined.
	minSequence uint64
	// isFill means that the read is another gateway's. It never waits for a third.
	isFill bool
}

// fetcher supplies stripes and records from the cache, from a fetch that is under way, or from a
// new fetch once that is admitted.
type fetcher struct {
	downloader   Downloader
	fill         *FillConfig // nil if there are no fills
	homes        *homeTable
	now          func() time.Time
	metrics      *metrics
	memory       memoryBudget
	shedder      shedder
	creationTime time.Time
	sequence     atomic.Uint64 // of the latest admitted fetch

	ctx       context.Context
	cancel    context.CancelFunc
	waitGroup sync.WaitGroup

	mutex         sync.Mutex
	cache         *cache
	admission     admission
	fetches       map[blob.ID][]*fetch // those that are not detached
	dispatchTimer *time.Timer
}

func newFetcher(config Config, metrics *metrics) *fetcher {
	s := &fetcher{
		downloader: config.Downloader, now: config.Now, metrics: metrics,
		fetches: map[blob.ID][]*fetch{}, creationTime: time.Now(),
	}
	if fill := config.Fill; fill != nil && config.CacheBytes > 0 {
		s.fill, s.homes = fill, &homeTable{selfID: fill.SelfID, getView: fill.GetView}
	}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.cache = newCache(config.CacheBytes, &s.shedder.knownBlobs)
	s.memory.limit = config.MemoryBytes
	s.admission.memory, s.admission.meanCost = &s.memory, maxFetchSize/4
	s.shedder.updateLimits(&s.admission, s.creationTime)
	return s
}

func (s *fetcher) close() {
	s.mutex.Lock()
	s.cancel()
	s.mutex.Unlock()
	s.waitGroup.Wait()
}

// invalidateRecord makes later reads of id ask the nodes for its record, which this gateway has changed.
func (s *fetcher) invalidateRecord(id blob.ID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.cache.removeRecord(id)
	if s.fill != nil {
		s.homes.recordChange(id, time.Now())
	}
	for len(s.fetches[id]) > 0 {
		s.detachFetch(s.fetches[id][0])
	}
}

// recordSource is either a valid cached record or a subscription to the fetch that will supply one.
type recordSource struct {
	cached *validatedRecord
	handle stripeHandle
	// isMiss means that the read needs more from the nodes than a deletion check.
	isMiss bool
}

// subscribeRecord returns the source of a read's record. Unless the record is cached, it also returns handles for the
// first stripes of expected, whose fetch brings the record along.
func (s *fetcher) subscribeRecord(d *demand, expected stripeRun) (recordSource, []stripeHandle) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	entry := s.cache.getEntry(cacheKey{d.id, recordIndex})
	if entry != nil {
		if s.checkCachedRecord(d, entry.record, now) {
			return recordSource{cached: entry.record}, nil
		}
		expected.count = blob.Layout{Params: d.params, Size: entry.record.Size}.ClampStripeCount(expected.first, expected.count)
	}
	handles := s.appendHandles(d, expected, nil, now)
	f := getFirstFetch(handles)
	isMiss := f != nil || entry == nil
	if f == nil {
		recordDemand := *d
		if !isMiss {
			recordDemand.priority = priorityStarted // A cache hit is never refused for load.
		}
		if f = s.findFetch(d, recordIndex, now); f != nil {
			s.joinFetch(f, &recordDemand, now)
		} else {
			f = s.createFetch(&recordDemand, stripeRun{}, now)
		}
	}
	f.subscriptionCount++
	s.dispatchFetches(now)
	return recordSource{handle: stripeHandle{index: recordIndex, fetch: f}, isMiss: isMiss}, handles
}

// checkCachedRecord reports whether a read may use record. It starts the revalidation of one that is still valid but old.
func (s *fetcher) checkCachedRecord(d *demand, record *validatedRecord, now time.Time) bool {
	age := now.Sub(record.validationTime)
	isValid := age < maxRecordAge && !record.IsExpired(s.now())
	if isValid && age >= revalidationAge && s.findFetch(d, recordIndex, now) == nil {
		s.startLingering(s.createFetch(&demand{id: d.id, params: d.params, class: rpc.ClassRead, priority: priorityStarted}, stripeRun{}, now))
		s.dispatchFetches(now)
	}
	return isValid
}

// subscribeStripes appends handles for the stripes of run, up to the end of the first fetch that it has
// to create, or to the end of the blob if a fetch has revealed that.
func (s *fetcher) subscribeStripes(d *demand, run stripeRun, handles []stripeHandle) []stripeHandle {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now, previousCount := time.Now(), len(handles)
	if handles = s.appendHandles(d, run, handles, now); getFirstFetch(handles[previousCount:]) != nil {
		s.dispatchFetches(now)
	}
	return handles
}

// appendHandles is subscribeStripes for a caller that holds the mutex and then calls dispatchFetches.
func (s *fetcher) appendHandles(d *demand, run stripeRun, handles []stripeHandle, now time.Time) []stripeHandle {
	end := run.getEnd()
	handles = slices.Grow(handles, max(run.count, 0))
	for _, f := range s.fetches[d.id] {
		if f.isSizeKnown {
			end = min(end, blob.Layout{Params: d.params, Size: f.record.Size}.GetStripeCount())
		}
	}
	missing := stripeRun{first: run.first}
	var joined *fetch
	for index := run.first; index < end; index++ {
		entry := s.cache.getEntry(cacheKey{d.id, index})
		var f *fetch
		if entry == nil {
			f = s.findFetch(d, index, now)
		}
		if entry == nil && f == nil {
			missing.count++
			continue
		}
		if missing.count > 0 {
			break
		}
		missing.first++
		if entry != nil {
			handles = append(handles, stripeHandle{index: index, buffer: entry.buffer.retain()})
			continue
		}
		if f != joined {
			joined = f
			s.joinFetch(f, d, now)
		}
		f.subscriptionCount++
		handles = append(handles, stripeHandle{index: index, fetch: f})
	}
	if missing.count > 0 {
		if s.isFillUseful(d) { // A fetch has one home.
			missing.count = min(missing.count, homeStripeCount-missing.first%homeStripeCount)
		}
		f := s.createFetch(d, missing, now)
		f.subscriptionCount = missing.count
		for index := missing.first; index < missing.getEnd(); index++ {
			handles = append(handles, stripeHandle{index: index, fetch: f})
		}
	}
	return handles
}

func (s *fetcher) isFillUseful(d *demand) bool {
	return s.fill != nil && !d.isFill && s.fill.IsLinkLimited()
}

// findFetch returns a fetch of the stripe, or of recordIndex, that d may join.
func (s *fetcher) findFetch(d *demand, index int, now time.Time) *fetch {
	for _, f := range s.fetches[d.id] {
		run := f.getRun()
		switch {
		case index == recordIndex && (run.count > 0 || f.isFinished()):
		case index != recordIndex && (index < run.first || index >= run.getEnd()):
		case f.sequence != 0 && (f.sequence < d.minSequence || now.Sub(f.ticket.admissionTime) >= revalidationAge):
		case f.isSizeKnown && now.Sub(f.record.validationTime) >= maxRecordAge:
		case d.isFill && f.home != nil && !f.isFinished():
		case f.isFinished() && now.Sub(f.finishTime) >= lingerDuration:
		case f.ticket.isStream && d.class != rpc.ClassStream: // It would make a small read wait behind all others.
		default:
			return f
		}
	}
	return nil
}

func (s *fetcher) joinFetch(f *fetch, d *demand, now time.Time) {
	f.isShared = true
	s.admission.promoteTicket(&f.ticket, min(d.priority, priorityShared), now)
	s.metrics.joins.Inc()
}

// createFetch queues a fetch that has no subscription yet. The caller then calls dispatchFetches.
func (s *fetcher) createFetch(d *demand, run stripeRun, now time.Time) *fetch {
	f := &fetch{
		fetcher: s, params: d.params, hasRecord: make(chan struct{}), done: make(chan struct{}),
		request: download.Request{ID: d.id, FirstStripe: run.first, StripeCount: run.count, Class: d.class, StartTime: d.startTime},
	}
	f.ticket = ticket{fetch: f, priority: d.priority, cost: f.getCost(blob.MaxSize), isStream: d.class == rpc.ClassStream}
	if d.record != nil && run.count > 0 {
		f.request.Record, f.ticket.cost = d.record, f.getCost(d.record.Size)
	} else {
		f.ticket.isEstimated = run.first == 0 && run.count > 1
	}
	if run.count > 0 && s.isFillUseful(d) {
		f.home = s.homes.selectHome(d.id, run.first, now)
	}
	s.fetches[d.id] = append(s.fetches[d.id], f)
	s.shedder.knownBlobs.addBlob(d.id)
	s.admission.enqueueTicket(&f.ticket, now)
	return f
}
