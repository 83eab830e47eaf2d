package fetch

import (
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/gateway/cache"
	"github.com/vanterra/gimbal/internal/transport/rpc"
)

const tableShardCount = 256

// tableShard lists the unfinished fetches of some blobs. Its mutex comes before those of the cache and the limiter.
type tableShard struct {
	mutex   sync.Mutex
	fetches map[blob.ID][]*fetch
}

// stripeRun is a sequence of consecutive stripes.
type stripeRun struct{ first, count int }

func (r stripeRun) getEnd() int { return r.first + r.count }

// getMask returns a bit for each stripe, by its index modulo 64. No fetch has more stripes than that.
func (r stripeRun) getMask() uint64 { return bits.RotateLeft64(1<<r.count-1, r.first) }

func (r stripeRun) skipStripes(count int) stripeRun {
	return stripeRun{r.first + count, r.count - count}
}

// handle is a read's hold on a run: a subscription to a fetch, or else a reference to one stripe.
type handle struct {
	stripeRun
	fetch  *fetch
	stripe *cache.Entry
	// isJoined means that another read created the fetch.
	isJoined bool
	// isFromDisk means that the read has loaded the stripe from the disk.
	isFromDisk bool
}

// getFirstStripe requires that the fetch, if any, has succeeded. The handle keeps the reference.
func (s handle) getFirstStripe() *cache.Entry {
	if s.fetch != nil {
		return s.fetch.stripes[s.first-s.fetch.run.first]
	}
	return s.stripe
}

func (s handle) hasArrivedStripe() bool {
	return s.fetch != nil && s.fetch.arrivedStripes.Load()&s.getMask() != 0
}

// release ends the hold. The last subscription cancels its fetch, or releases the results.
func (s handle) release() {
	if f := s.fetch; f != nil {
		f.addSubscriptions(-1)
	}
	s.stripe.Release()
}

// clone returns another hold on the same stripes.
func (s handle) clone() handle {
	if s.fetch != nil {
		s.fetch.addSubscriptions(1)
	} else {
		s.stripe.Retain()
	}
	return s
}

// findFirstFetch returns the first handle that is a subscription, or the zero handle.
func (r *Reader) findFirstFetch() handle {
	if index := slices.IndexFunc(r.handles, func(s handle) bool { return s.fetch != nil }); index >= 0 {
		return r.handles[index]
	}
	return handle{}
}

// acquireHandle returns the start of run: a stripe in memory, a part of a running fetch, or a new fetch up to the next
// of these. For an empty run it returns a fetch without stripes.
func (r *Reader) acquireHandle(run stripeRun, isStarted bool) (held handle, err error) {
	if held = r.findStripe(run); held.count > 0 {
		return held, nil
	}
	r.shard.mutex.Lock()
	defer r.shard.mutex.Unlock()
	if f := r.findFetch(run); f != nil {
		return r.joinFetch(f, run), nil
	}
	if held = r.findStripe(run); held.count > 0 { // Its fetch has finished since the first lookup.
		return held, nil
	}
	run.count = min(run.count, ChunkStripeCount-run.first%ChunkStripeCount) // A fetch has one cache owner.
	for count := 1; count < run.count; count++ {
		next := r.findStripe(run.skipStripes(count))
		if next.release(); next.count > 0 || r.findFetch(run.skipStripes(count)) != nil {
			run.count = count
		}
	}
	f, err := r.createFetch(run, isStarted)
	if err == nil {
		f.subscriptionCount++
	}
	return handle{stripeRun: run, fetch: f}, err
}

// findStripe returns the first stripe of run if it is in memory, or else the zero handle.
func (r *Reader) findStripe(run stripeRun) handle {
	if run.count > 0 {
		if stripe := r.fetcher.cache.GetStripe(r.request.ID, run.first); stripe != nil {
			return handle{stripeRun: stripeRun{run.first, 1}, stripe: stripe}
		}
	}
	return handle{}
}

// startRevalidation starts a fetch without stripes that nobody waits for, unless there is one.
func (r *Reader) startRevalidation() {
	r.shard.mutex.Lock()
	defer r.shard.mutex.Unlock()
	if r.findFetch(stripeRun{}) == nil {
		_, _ = r.createFetch(stripeRun{}, true) // It fails only after Close.
	}
}

// findFetch returns a fetch of the start of run that the read may join, or nil. The caller holds the shard's mutex.
func (r *Reader) findFetch(run stripeRun) *fetch {
	for _, f := range r.shard.fetches[r.request.ID] {
		switch {
		case run.count == 0 && f.run.count > 0:
		case run.count > 0 && (run.first < f.run.first || run.first >= r.getJoinEnd(f)):
		case f.request.Audience != r.request.Audience: // It could not decide for this audience.
		case r.fetcher.hasChangedSince(r.request.ID, f.creationTime):
		case !r.request.MinCheckTime.IsZero() && (f.attempt != nil || f.creationTime.Before(r.request.MinCheckTime)):
		case !r.mayWaitFor(f):
		case f.request.Class == rpc.ClassStream && !r.isPaced() && f.client != r.request.Client: // It waits behind all reads.
		case f.request.Class == rpc.ClassStream && r.isPaced() && !f.ticket.IsStream: // It waits behind all streams too.
		default:
			return f
		}
	}
	return nil
}

// getJoinEnd returns the end of the stripes that the read may expect of f. A read without a record follows a shrink.
func (r *Reader) getJoinEnd(f *fetch) int {
	if f.request.MayShrink && f.record == nil && r.record != nil {
		return f.run.first + 1
	}
	return f.run.getEnd()
}

// joinFetch requires the shard's mutex.
func (r *Reader) joinFetch(f *fetch, run stripeRun) handle {
	if r.isForPeer {
		f.skipsPeers = true // A later fill could wait for this read, which mayWaitFor rules out only for the current attempt.
	}
	f.subscriptionCount++
	f.isShared.Store(true)
	r.fetcher.metrics.joins.Inc()
	if f.startTime.IsZero() {
		r.fetcher.limiter.Share(&f.ticket, r.request.Client, r.isStarted)
	}
	run.count = min(run.count, r.getJoinEnd(f)-run.first)
	return handle{stripeRun: run, fetch: f, isJoined: true}
}

func (f *fetch) addSubscriptions(count int) {
	f.shard.mutex.Lock()
	defer f.shard.mutex.Unlock()
	if f.subscriptionCount += count; f.subscriptionCount == 0 {
		f.discard()
	}
}

// discard requires the shard's mutex. A running fetch is discarded again when it finishes.
func (f *fetch) discard() {
	f.removeFromTable()
	f.cancel()
	if wait.IsClosed(f.done) {
		for _, stripe := range f.stripes {
			stripe.Release()
		}
		f.resultEntry.Release()
	}
}

func (f *fetch) removeFromTable() {
	fetches := f.shard.fetches
	fetches[f.request.ID] = slices.DeleteFunc(fetches[f.request.ID], func(other *fetch) bool { return other == f })
	if len(fetches[f.request.ID]) == 0 {
		delete(fetches, f.request.ID)
	}
}

// getStartTime returns when f was admitted, or the zero time.
func (f *fetch) getStartTime() time.Time {
	f.shard.mutex.Lock()
	defer f.shard.mutex.Unlock()
	return f.startTime
}
