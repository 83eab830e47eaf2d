package rpc_test

import (
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/transport/rpc"
)

// Bug 6181: the source's core delay of 3 ms comes from its reads alone, so a standby node has no reason to yield.
func TestStandbyNodeLeavesItsMinimumRateBesideASteadyCoreDelay(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // The minimum rate is then a twelfth of linkRate.
	runBusyStar(t, func(t *testing.T, s *star) {
		bootTime := time.Now().Add(-time.Hour)
		s.nodes[0].GetBackgroundPacer().Meter.ReadIdleTime = func() time.Duration { return time.Since(bootTime) / 4 }
		for range 10 {
			time.Sleep(time.Second)
			s.nodes[0].GetBackgroundPacer().MeasureBaseline()
		}
		var receivedSize atomic.Int64
		s.startPacedTransfer(1, 0, rpc.ClassHandover, &receivedSize)
		for range 6 {
			s.measureReads(2, &receivedSize)
		}
		_, rate := s.measureReads(2, &receivedSize)
		require.Greater(t, rate, 0.8*linkRate)
	})
}

func TestWaitForCoresBlocksWhilePairsArePending(t *testing.T) {
	runStar(t, 2, func(t *testing.T, s *star) {
		const pendingDuration = 5 * time.Second
		pacer, startTime := s.nodes[0].GetBackgroundPacer(), time.Now()
		pacer.SetPendingPairs(true)
		time.AfterFunc(pendingDuration, func() { pacer.SetPendingPairs(false) })
		require.NoError(t, s.nodes[0].WaitForCores(t.Context(), 1))
		require.InDelta(t, pendingDuration, time.Since(startTime), float64(time.Second))
	})
}
