package rpc_test

import (
	"encoding/binary"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/transport/rpc"
)

// startUploadBursts sends bursts of 400,000 bytes from client to node 0, each after the previous one and interval, and counts the bytes.
func (s *star) startUploadBursts(client int, interval, sentSize *atomic.Int64) {
	request := rpc.Request{Class: rpc.ClassWrite, Header: binary.BigEndian.AppendUint32(nil, 0), Payload: [][]byte{zeros[:400_000]}}
	go func() {
		for {
			if _, err := s.nodes[client].Call(s.t.Context(), getTarget(0), request); err != nil {
				return
			}
			sentSize.Add(400_000)
			select {
			case <-time.After(time.Duration(interval.Load())):
			case <-s.t.Context().Done():
				return
			}
		}
	}()
}

// uploadAfterSlowdown raises the credit rate of node 0 on a link of 50 times linkRate. It then sets its uplink to linkRate
// and its downlink to downlinkRate, and returns measureReads for uploads with the given interval.
func (s *star) uploadAfterSlowdown(downlinkRate int, uploadInterval time.Duration) (time.Duration, float64) {
	var interval, sentSize atomic.Int64
	s.network.SetDownlinkRate("node-0", 50*linkRate)
	s.startUploadBursts(1, &interval, &sentSize)
	time.Sleep(500 * time.Millisecond)
	interval.Store(int64(time.Second))
	time.Sleep(100 * time.Millisecond)
	s.network.SetUplinkRate("node-0", linkRate)
	s.network.SetDownlinkRate("node-0", downlinkRate)
	_, err := s.fetchBytes(2, 0, rpc.ClassRead, 0, len(zeros))
	require.NoError(s.t, err)
	interval.Store(int64(uploadInterval))
	return s.measureReads(2, &sentSize)
}

func TestBurstsOfUploadsKeepTheQueueShortAfterALinkSlowsDown(t *testing.T) {
	runStar(t, 3, func(t *testing.T, s *star) {
		latency, rate := s.uploadAfterSlowdown(linkRate, 100*time.Millisecond)
		require.Less(t, latency, 10*time.Millisecond)
		require.Greater(t, rate, 0.3*linkRate)
	})
}

func TestSlowUplinkDoesNotLimitAFasterDownlink(t *testing.T) {
	runStar(t, 3, func(t *testing.T, s *star) {
		_, rate := s.uploadAfterSlowdown(10*linkRate, 0)
		require.Greater(t, rate, 7.0*linkRate)
	})
}
