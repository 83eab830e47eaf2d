package daemon

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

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
	updateGCPercent(t.Context(), 1<<30, 0)
	liveData := make([]byte, 4*minGarbageSize)
	waitForPercent(func(percent uint64) bool { return percent <= 30 })
	runtime.KeepAlive(liveData)
	waitForPercent(func(percent uint64) bool { return percent > 100 })
}

// Bug 7841.
func TestGarbageGrowsOnlyBeyondTheConnectionsOfALargeCluster(t *testing.T) {
	const clusterScannedSize, unusedSize = 40e6, 512 << 20 // as measured with 1,100 nodes and 120 gateways
	require.EqualValues(t, minGarbageSize, getGarbageSize(clusterScannedSize, unusedSize))
	require.EqualValues(t, 300<<20, getGarbageSize(200<<20, unusedSize))
	require.EqualValues(t, unusedSize, getGarbageSize(1<<30, unusedSize))
	require.EqualValues(t, minGarbageSize, getGarbageSize(1<<30, -1))
}
