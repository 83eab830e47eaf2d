package rpc_test

import (
	"math"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/transport/bandwidth"
	"github.com/vanterra/gimbal/internal/transport/rpc"
)

func (s *star) setLinkRates() {
	for index := range s.nodes {
		s.network.SetUplinkRate(getTarget(index).ID, linkRate)
	}
}

// startPacedTransfer is startTransfer for calls that wait for the cores.
func (s *star) startPacedTransfer(client, server int, class rpc.Class, receivedSize *atomic.Int64) {
	const callSize = 60_000
	for range 4 {
		go func() {
			for s.nodes[client].WaitForCores(s.t.Context(), callSize) == nil {
				if _, err := s.fetchBytes(client, server, class, 0, callSize); err != nil {
					return
				}
				receivedSize.Add(callSize)
			}
		}()
	}
}

// runBusyStar runs test while the cores of node 0 are never idle, and the requests of its reads wait 3 ms for them.
func runBusyStar(t *testing.T, test func(*testing.T, *star)) {
	runStar(t, 3, func(t *testing.T, s *star) {
		s.nodes[0].GetBackgroundPacer().Meter.ReadIdleTime = func() time.Duration { return time.Hour }
		s.setLinkRates()
		s.network.SetReadDelay("node-0", 3*time.Millisecond)
		test(t, s)
	})
}

func TestHandoverAndRepairYieldBusyCoresOfEitherEnd(t *testing.T) {
	for _, class := range []rpc.Class{rpc.ClassHandover, rpc.ClassRepair} {
		for _, receiver := range []int{0, 1} {
			runBusyStar(t, func(t *testing.T, s *star) {
				var receivedSize atomic.Int64
				s.startPacedTransfer(receiver, 1-receiver, class, &receivedSize)
				s.measureReads(2, &receivedSize) // The limit falls during the first reads.
				_, rate := s.measureReads(2, &receivedSize)
				require.InEpsilon(t, bandwidth.MinBackgroundRate, rate, 0.6)

				s.network.SetReadDelay("node-0", 0)
				s.measureReads(2, &receivedSize)
				s.measureReads(2, &receivedSize)
				_, rate = s.measureReads(2, &receivedSize)
				require.Greater(t, rate, 0.8*linkRate)
			})
		}
	}
}

func TestOverdueHandoverYieldsNoCores(t *testing.T) {
	runBusyStar(t, func(t *testing.T, s *star) {
		var receivedSize atomic.Int64
		s.nodes[1].GetBackgroundPacer().SetRequiredRate(math.Inf(1))
		s.startPacedTransfer(1, 0, rpc.ClassHandover, &receivedSize)
		_, rate := s.measureReads(2, &receivedSize)
		require.Greater(t, rate, 0.8*linkRate)
	})
}

func TestCallsThatSkipThePacerYieldNoCores(t *testing.T) {
	for _, class := range []rpc.Class{rpc.ClassWrite, rpc.ClassRepair} {
		runBusyStar(t, func(t *testing.T, s *star) {
			var receivedSize atomic.Int64
			s.startPacedTransfer(1, 0, rpc.ClassHandover, new(atomic.Int64))
			s.startTransfer(1, 0, class, &receivedSize)
			_, rate := s.measureReads(2, &receivedSize)
			require.Greater(t, rate, 0.8*linkRate, class)
		})
	}
}

func TestHandoverUsesBusyCoresWithoutReads(t *testing.T) {
	runBusyStar(t, func(t *testing.T, s *star) {
		var receivedSize atomic.Int64
		s.startPacedTransfer(1, 0, rpc.ClassHandover, &receivedSize)
		s.measureReads(2, &receivedSize)
		time.Sleep(10 * time.Second)
		receivedSize.Store(0)
		time.Sleep(time.Second)
		require.Greater(t, float64(receivedSize.Load()), 0.8*linkRate)
	})
}

func TestCallEndsBeforeTheRepliesQueuedBehindIt(t *testing.T) {
	runStar(t, 2, func(t *testing.T, s *star) {
		const callCount = 4
		callTime := len(zeros) * int(time.Second) / linkRate
		s.setLinkRates()
		endTimes := make(chan time.Time, callCount)
		for range callCount {
			go func() {
				_, err := s.fetchBytes(1, 0, rpc.ClassHandover, 0, len(zeros))
				assert.NoError(t, err)
				endTimes <- time.Now()
			}()
		}
		previous := <-endTimes
		for range callCount - 1 {
			next := <-endTimes
			require.Greater(t, next.Sub(previous), time.Duration(callTime/2))
			previous = next
		}
	})
}
