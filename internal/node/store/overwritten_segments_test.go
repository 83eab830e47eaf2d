package store

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"
)

// Bug 7352.
func TestRunningStoreErasesDeletedContentInAnOlderCopyOfASegment(t *testing.T) {
	for name, afterCopy := range map[string]func(f *fixture, other testBlob){
		"idle":             func(*fixture, testBlob) {},
		"another deletion": func(f *fixture, other testBlob) { require.NoError(f.t, f.DeletePair(other.id, 0)) },
	} {
		for _, isRestarted := range []bool{false, true} {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				blobs, backup := f.storeBlobs(10, 4096), f.readFirstSegment()
				require.NoError(t, f.DeletePair(blobs[5].id, 0))
				advanceTime(2*erasedBytesSaveInterval + time.Second)
				if isRestarted {
					f.stopStore()
					f.startStore()
				}
				require.False(t, blobs[5].hasContent(t, f.Store))
				f.writeFirstSegmentAt(backup, 0)
				afterCopy(f, blobs[9])
				advanceTime(maxGarbageDelay)
				require.False(t, blobs[5].hasContent(t, f.Store), "%s, isRestarted=%t", name, isRestarted)
				f.requireReadableBlobs(blobs[:5])
				f.requireReadableBlobs(blobs[6:9])
			})
		}
	}
}

func TestOwnWritesCauseNoSweep(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		blobs := f.storeBlobs(10, 4096)
		require.NoError(t, f.DeletePair(blobs[5].id, 0))
		advanceTime(10 * time.Second)
		erasedBytes := testutil.ToFloat64(f.metrics.erasedBytes)
		require.Positive(t, erasedBytes)
		for seed := range 4 {
			require.NoError(t, newTestBlob(t, testParams, 100+seed, 4096).storePair(f.Store, 0, 0))
			advanceTime(2 * time.Minute)
		}
		require.Equal(t, erasedBytes, testutil.ToFloat64(f.metrics.erasedBytes))
		require.Len(t, f.listFiles("/data/segments", segmentSuffix), 1)
	})
}
