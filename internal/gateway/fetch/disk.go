package fetch

import (
	"time"

	"github.com/vanterra/gimbal/internal/base/bufferpool"
	"github.com/vanterra/gimbal/internal/gateway/admission"
	"github.com/vanterra/gimbal/internal/gateway/cache"
	"github.com/vanterra/gimbal/internal/gateway/diskcache"
)

const (
	// maxDiskWait is how long a read may wait for the disk before its response. The Origin has the rest of its deadline.
	maxDiskWait = 2 * diskcache.ReadTimeout
	// With a disk, liveness results get one part in resultCacheDivisor of Config.CacheBytes, in addition to it.
	resultCacheDivisor = 8
	minResultCacheSize = 16 << 20
)

// loadStripes appends handles for the start of run if that is on the disk. They are like those of stripes in memory: the
// read needs no admission for them, and obtains its liveness result as usual.
func (r *Reader) loadStripes(run stripeRun) (isLoaded bool) {
	s, startTime, isStarted := r.fetcher, time.Now(), r.isStarted
	if s.config.Disk == nil || !r.isOpen && r.diskWait >= maxDiskWait {
		return false
	}
	if held := r.findStripe(run); held.count > 0 {
		r.appendHandle(held)
		return true
	}
	stripes := s.config.Disk.ReadStripes(diskcache.ReadRequest{
		ID: r.request.ID, Params: r.request.Params, FirstStripe: run.first, StripeCount: run.count,
		HasMemory: func() bool { return isStarted || s.limiter.Memory.HasRoom(admission.UseNewResponse, 0) },
	})
	r.diskWait += time.Since(startTime)
	for _, stripe := range stripes {
		r.appendHandle(handle{stripeRun: stripeRun{stripe.Index, 1}, stripe: r.addLoadedStripe(stripe), isFromDisk: true})
	}
	return len(stripes) > 0
}

// addLoadedStripe returns a reference to stripe, or to the copy that another read holds, so that it takes memory once.
func (r *Reader) addLoadedStripe(stripe diskcache.Stripe) *cache.Entry {
	if entry := r.fetcher.cache.GetStripe(r.request.ID, stripe.Index); entry != nil {
		bufferpool.Put(stripe.Data)
		return entry
	}
	origin := cache.Origin{IsCopy: true}
	if size := stripe.Proof.BlobSize; r.isStreamed || r.mayStream && size > MaxBufferedSize {
		origin.StreamedSize = size
	}
	return r.fetcher.cache.AddStripe(r.request.ID, stripe.Index, stripe.Data, stripe.Proof, origin)
}

// isStreamingFromDisk reports whether further read-ahead would only delay the stripes that the response holds.
func (r *Reader) isStreamingFromDisk() bool {
	return r.isOpen && !r.Trace.IsMiss && len(r.handles) > 0 && r.handles[len(r.handles)-1].isFromDisk
}

// storeStripes passes the stripes of a successful fetch to the disk. Only its result shows whether they are private.
func (f *fetch) storeStripes(result cache.Result) {
	for offset, stripe := range f.stripes { // Only the goroutine of the fetch changes them.
		if stripe != nil {
			stored := diskcache.Stripe{Index: f.request.FirstStripe + offset, Data: stripe.Data, Proof: stripe.Proof}
			f.fetcher.config.Disk.AddStripe(f.request.ID, stored, result.IsPrivate, result.ExpiresAt)
		}
	}
}
