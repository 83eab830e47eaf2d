package rpc_test

import (
	"encoding/binary"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/transport/rpc"
)

// sendUpload sends size bytes to node 0.
func (s *star) sendUpload(sender, size int) error {
	part, err := s.nodes[sender].Call(s.t.Context(), getTarget(0), rpc.Request{
		Class: rpc.ClassWrite, Header: binary.BigEndian.AppendUint32(nil, 0), Payload: [][]byte{zeros[:size]},
	})
	part.Release()
	return err
}

// startUploads runs loopCount closed loops of sendUpload.
func (s *star) startUploads(sender, loopCount, size int, sentSize *atomic.Int64) {
	for range loopCount {
		go func() {
			for s.sendUpload(sender, size) == nil {
				sentSize.Add(int64(size))
			}
		}()
	}
}

// startSteal stops a node for a third of the time, as a busy hypervisor does.
func (s *star) startSteal(index int) {
	random := rand.New(rand.NewPCG(uint64(index), 0))
	go func() {
		for wait.Sleep(s.t.Context(), time.Duration(random.ExpFloat64()*float64(16*time.Millisecond))) {
			s.network.Pause(getTarget(index).ID)
			wait.Sleep(s.t.Context(), time.Duration(random.ExpFloat64()*float64(8*time.Millisecond)))
			s.network.Resume(getTarget(index).ID)
		}
	}()
}

func TestUploadsKeepTheirCreditDespiteJitterAndSteal(t *testing.T) {
	runStar(t, 2, func(t *testing.T, s *star) {
		var sentSize atomic.Int64
		s.network.SetJitter(time.Millisecond)
		s.startSteal(0)
		s.startSteal(1)
		s.startUploads(1, 4, 290_000, &sentSize)
		time.Sleep(8 * time.Second)
		require.Greater(t, sentSize.Load()/8, int64(5_000_000))
	})
}

func TestUploadsKeepDownlinkQueueShort(t *testing.T) {
	runStar(t, 8, func(_ *testing.T, s *star) {
		var sentSize atomic.Int64
		for sender := 2; sender < 8; sender++ {
			s.startUploads(sender, 2, 18_000, &sentSize)
		}
		s.requireSharedLink(s.network.SetDownlinkRate, 1, &sentSize, linkTargets{8 * time.Millisecond, 50 * time.Millisecond, 0.75})
	})
}

func TestLaterSmallUploadNeedsNoRoundTripForCredit(t *testing.T) {
	runStar(t, 2, func(t *testing.T, s *star) {
		const roundTrip = 10 * time.Millisecond
		s.network.SetDelay(roundTrip/2, roundTrip/2)
		require.NoError(t, s.sendUpload(1, 18_000))
		for range 20 {
			time.Sleep(time.Second)
			startTime := time.Now()
			require.NoError(t, s.sendUpload(1, 18_000))
			require.Less(t, time.Since(startTime), 3*roundTrip/2)
		}
	})
}

func TestHandoverFillsDownlinkDespiteJitter(t *testing.T) {
	runStar(t, 6, func(t *testing.T, s *star) {
		const rate = 20_000_000
		var receivedSize atomic.Int64
		s.network.SetJitter(1500 * time.Microsecond)
		s.network.SetDownlinkRate("node-0", rate)
		for index := range 12 {
			s.startTransfer(0, 2+index%4, rpc.ClassHandover, &receivedSize)
		}
		time.Sleep(4 * time.Second)
		require.Greater(t, receivedSize.Load()/4, int64(rate/2))
	})
}
