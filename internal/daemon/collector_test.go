package daemon

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestGarbageIsLimitedByTheLiveAndTheScannedSize(t *testing.T) {
	require.Equal(t, 100, getGCPercent(minGarbageSize, 1<<20, 0))
	require.Equal(t, maxGarbagePercent, getGCPercent(1000<<20, 100<<20, 0))
	require.Equal(t, 16, getGCPercent(1000<<20, 10<<20, 0))
	require.Equal(t, 1, getGCPercent(100<<30, 1<<20, 0), "0 would collect continuously")
}

func TestStacksRaiseTheGarbageLimitUpToItsMaximum(t *testing.T) {
	require.Equal(t, maxGarbagePercent, getGCPercent(200<<20, 100<<20, 1<<20))
	require.Equal(t, 200, getGCPercent(200<<20, 100<<20, 10<<20))
	require.Equal(t, 100, getGCPercent(maxStackGarbageSize, 400<<20, 200<<20))
}

func TestGCPercentFollowsTheLiveHeap(t *testing.T) {
	previousPercent := debug.SetGCPercent(100)
	t.Cleanup(func() { debug.SetGCPercent(previousPercent) })
	waitForPercent := func(isExpected func(percent uint64) bool) {
		require.Eventually(t, func() bool {
			runtime.GC()
			sample := []metrics.Sample{{Name: "/gc/gogc:percent"}}
			metrics.Read(sample)
			return isExpected(sample[0].Value.Uint64())
		}, time.Minute, time.Millisecond)
	}
	tuneCollector(t.Context(), 0)
	liveData := make([]byte, 4*minGarbageSize)
	waitForPercent(func(percent uint64) bool { return percent <= maxGarbagePercent })
	runtime.KeepAlive(liveData)
	waitForPercent(func(percent uint64) bool { return percent > 100 })
}
