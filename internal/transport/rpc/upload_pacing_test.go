package rpc_test

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/transport/identity"
	"github.com/vanterra/gimbal/internal/transport/rpc"
)

func TestUploadsYieldBusyCoresOnlyWhileTheirSenderReads(t *testing.T) {
	runStar(t, 1, func(t *testing.T, s *star) {
		gateway := rpc.NewEndpoint(rpc.Config{
			Network:      s.network.NewHost(identity.Peer{Role: identity.RoleGateway, ID: "gateway"}),
			ReadIdleTime: func() time.Duration { return time.Hour },
		})
		t.Cleanup(gateway.Close)
		s.nodes = append(s.nodes, gateway)
		// The pacer's minimum is proportional to GOMAXPROCS.
		downlinkRate := 3_000_000 * runtime.GOMAXPROCS(0)
		s.network.SetDownlinkRate("node-0", downlinkRate)
		var interval, sentSize atomic.Int64
		s.startUploadBursts(1, &interval, &sentSize)
		requireFullRate := func() {
			time.Sleep(3 * time.Second)
			sentSize.Store(0)
			time.Sleep(time.Second)
			require.Greater(t, float64(sentSize.Load()), 0.7*float64(downlinkRate))
		}
		requireFullRate()
		var readers sync.WaitGroup
		for range 9 { // With the next, about 1,000 reads a second.
			readers.Go(func() { s.measureReads(1, &sentSize) })
		}
		_, rate := s.measureReads(1, &sentSize)
		readers.Wait()
		require.Positive(t, rate)
		require.Less(t, rate, 0.5*float64(downlinkRate))
		requireFullRate()
	})
}
