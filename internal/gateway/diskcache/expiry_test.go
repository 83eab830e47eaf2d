package diskcache

import (
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"
)

// storeBlobs stores count blobs of one stripe, from firstSeed on. They expire after lifetime, unless that is 0.
func (h *harness) storeBlobs(firstSeed, count int, isPrivate bool, lifetime time.Duration) (blobs []testBlob) {
	for seed := range count {
		b := newTestBlob(h.t, testParams, firstSeed+seed, 100)
		if lifetime > 0 {
			h.expiries.Store(b.id, time.Now().Add(lifetime))
		}
		h.queueBlob(b, isPrivate)
		blobs = append(blobs, b)
	}
	synctest.Wait()
	for _, b := range blobs { // In virtual time, the kernel's timestamp would end a private file's lifetime.
		require.NoError(h.t, os.Chtimes(h.getStripePath(b, 0, isPrivate), time.Time{}, time.Now()))
	}
	return blobs
}

func (h *harness) countAllHits(blobs []testBlob) (hitCount int) {
	for _, b := range blobs {
		hitCount += h.countHits(b)
	}
	return hitCount
}

// delaySweep stores enough blobs for a sweep to take duration.
func (h *harness) delaySweep(duration time.Duration) {
	h.storeBlobs(1000, int(duration/checkInterval), false, 0)
}

// Bug 7354.
func TestExpiredContentDoesNotWaitForTheSweep(t *testing.T) {
	if testing.Short() {
		t.Skip("writes thousands of files")
	}
	for _, isRestarted := range []bool{false, true} {
		runInBubble(t, 1<<30, func(t *testing.T, h *harness) {
			const lifetime = sweepInterval
			h.delaySweep(3 * sweepInterval)
			expired, extended := h.storeBlobs(0, 20, false, lifetime), h.storeBlobs(20, 20, false, lifetime)
			if isRestarted {
				h.restartCache()
			}
			expired = append(expired, h.storeBlobs(40, 20, true, lifetime)...)
			time.Sleep(lifetime - time.Second)
			require.Equal(t, len(expired), h.countAllHits(expired))
			for _, b := range extended {
				h.expiries.Store(b.id, time.Now().Add(sweepInterval))
			}
			time.Sleep(sweepInterval / 2)
			require.Zero(t, h.countAllHits(expired))
			require.Equal(t, len(extended), h.countAllHits(extended))
			time.Sleep(sweepInterval + sweepInterval/4)
			require.Zero(t, h.countAllHits(extended))
			require.Zero(t, testutil.ToFloat64(h.metrics.sweeps))
		})
	}
}

func TestSweepMarksADistantExpiryAndMarkersLeaveWithTheirStripes(t *testing.T) {
	runInBubble(t, 1<<30, func(t *testing.T, h *harness) {
		countFiles := func() int {
			paths, _ := h.listPaths()
			return len(paths)
		}
		b := h.storeBlobs(0, 1, false, markerHorizon+2*sweepInterval)[0]
		require.Equal(t, 1, countFiles())
		time.Sleep(4 * sweepInterval)
		require.Equal(t, 2, countFiles())
		require.EqualValues(t, blockSize, h.getSize())
		require.NoError(t, os.Remove(h.getStripePath(b, 0, false)))
		time.Sleep(sweepInterval)
		require.Zero(t, countFiles())
	})
}

// Bug 7353.
func TestDeletionsThatTheFeedHasDroppedDoNotWaitForTheSweep(t *testing.T) {
	runInBubble(t, 1<<30, func(t *testing.T, h *harness) {
		h.epoch.Store(100)
		h.delaySweep(2 * sweepInterval)
		deleted, kept := h.storeBlobs(0, 20, false, 0), h.storeBlobs(20, 20, false, 0)
		private := h.storeBlobs(40, 20, true, 0)
		h.waitForSweep()

		h.feedMinEpoch.Store(100)
		time.Sleep(sweepInterval)
		require.Equal(t, len(private), h.countAllHits(private), "the feed has dropped only epochs that were purged")

		h.feedMinEpoch.Store(101)
		h.epoch.Store(101)
		for _, b := range deleted {
			h.revoked.Store(b.id, nil)
		}
		time.Sleep(4 * sweepInterval)
		require.Zero(t, h.countAllHits(private))
		require.Zero(t, h.countAllHits(deleted))
		require.Equal(t, len(kept), h.countAllHits(kept))

		time.Sleep(4 * sweepInterval)
		private = h.storeBlobs(40, 20, true, 0)
		time.Sleep(2 * sweepInterval)
		require.Equal(t, len(private), h.countAllHits(private), "the gap has been purged")
	})
}

func TestPurgeChecksPublicBlobsInAGapOfTheFeed(t *testing.T) {
	runInBubble(t, 1<<30, func(t *testing.T, h *harness) {
		deleted, kept := h.storeBlobs(0, 5, false, 0), h.storeBlobs(5, 5, false, 0)
		h.Close()
		for _, b := range deleted {
			h.revoked.Store(b.id, nil)
		}
		h.feedMinEpoch.Store(8)
		for _, firstEpoch := range []uint64{8, 7} {
			require.Equal(t, len(deleted), h.countAllHits(deleted))
			for index := range directoryCount {
				h.purgeDirectory(t.Context(), index, firstEpoch)
			}
		}
		require.Zero(t, h.countAllHits(deleted))
		require.Equal(t, len(kept), h.countAllHits(kept))
	})
}
