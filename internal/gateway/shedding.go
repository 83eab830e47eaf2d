package gateway

import (
	"encoding/binary"
	"math"
	"sync/atomic"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
)

const (
	// overloadQueueLength keeps the window full in overload. Further tickets would only time out.
	overloadQueueLength = 64
	// overloadTimeoutFactor times the target delay, plus the base delay, is the initial timeout in overload.
	overloadTimeoutFactor = 3
	// filterBucketCount gives a fifth of false positives with 64 GiB of blobs of 1 MiB in the cache.
	filterBucketCount = 1 << 18
)

// blobFilter is a multiset of blob IDs with false positives. It is safe for concurrent use.
type blobFilter [filterBucketCount]atomic.Int32

func (f *blobFilter) getBucket(id blob.ID) *atomic.Int32 {
	return &f[binary.BigEndian.Uint32(id[12:])%filterBucketCount]
}

func (f *blobFilter) addBlob(id blob.ID)             { f.getBucket(id).Add(1) }
func (f *blobFilter) removeBlob(id blob.ID)          { f.getBucket(id).Add(-1) }
func (f *blobFilter) mayContainBlob(id blob.ID) bool { return f.getBucket(id).Load() > 0 }

// shedder refuses, without the fetcher's mutex, the reads that admission would refuse. A retry storm
// therefore never queues at that mutex before the admitted reads (journal/admission.md).
type shedder struct {
	// knownBlobs counts each cached record and each fetch that can be joined.
	knownBlobs blobFilter
	// queueRoom is how many more reads of other blobs may enter the admission queue.
	queueRoom atomic.Int64
	// initialTimeout is how long a read that arrives now may wait for its first stripe.
	initialTimeout atomic.Int64
}

func (s *shedder) updateLimits(a *admission, now time.Time) {
	room, timeout := int64(math.MaxInt64), firstByteTimeout
	if a.isOverloaded(now) {
		room = int64(overloadQueueLength - a.getQueueLength())
		// A retry storm adds delays before and after the handler, which count towards the promised second.
		timeout = min(timeout, a.baseDelay+overloadTimeoutFactor*targetDelay)
	}
	s.queueRoom.Store(room)
	s.initialTimeout.Store(int64(timeout))
}

// shouldRefuse is never true for a cache hit or for a read that can join a fetch.
func (s *shedder) shouldRefuse(id blob.ID) bool {
	return !s.knownBlobs.mayContainBlob(id) && s.queueRoom.Add(-1) < 0
}
