package rpc_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/transport/rpc"
)

// In these tests, the requests of reads wait busyReadDelay for a core of node 0.
const busyReadDelay = 3 * time.Millisecond

func (s *star) setLinkRates() {
	for index := range s.nodes {
		s.network.SetUplinkRate(getTarget(index).ID, linkRate)
	}
}

func TestHandoverYieldsBusyCoresOfEitherEnd(t *testing.T) {
	for _, receiver := range []int{0, 1} {
		runStar(t, 3, func(t *testing.T, s *star) {
			var receivedSize atomic.Int64
			s.setLinkRates()
			s.startTransfer(receiver, 1-receiver, rpc.ClassHandover, &receivedSize)
			s.network.SetReadDelay("node-0", busyReadDelay)
			s.measureReads(2, &receivedSize) // The limit falls during the first reads.
			_, rate := s.measureReads(2, &receivedSize)
			require.InDelta(t, 0.05*linkRate, rate, 0.02*linkRate)

			s.network.SetReadDelay("node-0", 0)
			s.measureReads(2, &receivedSize)
			_, rate = s.measureReads(2, &receivedSize)
			require.Greater(t, rate, 0.8*linkRate)
		})
	}
}

func TestBusyCoresThrottleOnlyHandoverThatCanWait(t *testing.T) {
	for name, test := range map[string]struct {
		class rpc.Class
		floor float64
	}{"repair": {rpc.ClassRepair, 0}, "write": {rpc.ClassWrite, 0}, "overdue handover": {rpc.ClassHandover, 0.25}} {
		runStar(t, 3, func(t *testing.T, s *star) {
			var receivedSize atomic.Int64
			s.setLinkRates()
			s.nodes[1].SetHandoverFloor(test.floor)
			s.startTransfer(1, 0, test.class, &receivedSize)
			s.network.SetReadDelay("node-0", time.Second)
			_, rate := s.measureReads(2, &receivedSize)
			require.Greater(t, rate, 0.8*linkRate, name)
		})
	}
}

func TestHandoverUsesBusyCoresWithoutReads(t *testing.T) {
	runStar(t, 3, func(t *testing.T, s *star) {
		var receivedSize atomic.Int64
		s.setLinkRates()
		s.startTransfer(1, 0, rpc.ClassHandover, &receivedSize)
		s.network.SetReadDelay("node-0", busyReadDelay)
		s.measureReads(2, &receivedSize)
		time.Sleep(5 * time.Second)
		receivedSize.Store(0)
		time.Sleep(time.Second)
		require.Greater(t, float64(receivedSize.Load()), 0.8*linkRate)
	})
}

func TestRepairOvertakesThrottledHandoverOnTheirConnection(t *testing.T) {
	runStar(t, 3, func(t *testing.T, s *star) {
		var receivedSize atomic.Int64
		s.setLinkRates()
		s.startTransfer(1, 0, rpc.ClassHandover, &receivedSize)
		s.network.SetReadDelay("node-0", busyReadDelay)
		s.measureReads(2, &receivedSize)
		for range 10 {
			time.Sleep(53 * time.Millisecond)
			startTime := time.Now()
			_, err := s.fetchBytes(1, 0, rpc.ClassRepair, 0, 4000)
			require.NoError(t, err)
			require.Less(t, time.Since(startTime), 8*time.Millisecond)
		}
	})
}
