package rpc_test

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/transport/identity"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/transport/rpc/rpctest"
)

const linkRate = 6_000_000 // bytes/s

// refusedPriority makes a node refuse the call after its part.
const refusedPriority = 1 << 40

var zeros = make([]byte, 1<<20)

// star is a set of nodes that answer each call with as many bytes as it asks for.
// All durations in these tests are virtual.
type star struct {
	t       *testing.T
	network *rpctest.Network
	nodes   []*rpc.Endpoint
}

func runStar(t *testing.T, nodeCount int, test func(*testing.T, *star)) {
	synctest.Test(t, func(t *testing.T) {
		s := &star{t: t, network: rpctest.NewNetwork(1)}
		s.network.SetDelay(100*time.Microsecond, 200*time.Microsecond)
		for index := range nodeCount {
			target := getTarget(index)
			node, _ := startServer(t, s.network.NewHost(identity.Peer{Role: identity.RoleNode, ID: target.ID}), target.Address, sendZeros)
			s.nodes = append(s.nodes, node)
		}
		test(t, s)
	})
}

func sendZeros(_ context.Context, call *rpc.Call) error {
	err := call.Send(nil, zeros[:binary.BigEndian.Uint32(call.Header)])
	if call.Priority == refusedPriority {
		return rpc.ErrRefused
	}
	return err
}

func getTarget(index int) rpc.Target {
	return rpc.Target{Role: identity.RoleNode, ID: fmt.Sprint("node-", index), Address: fmt.Sprint("address-", index)}
}

func (s *star) fetchBytes(client, server int, class rpc.Class, priority int64, size int) (rpc.Part, error) {
	return s.nodes[client].Call(s.t.Context(), getTarget(server), rpc.Request{
		Class: class, Priority: priority, Header: binary.BigEndian.AppendUint32(nil, uint32(size)),
	})
}

// startTransfer keeps the path from server to client busy, and counts the bytes received.
func (s *star) startTransfer(client, server int, class rpc.Class, receivedSize *atomic.Int64) {
	for range 4 {
		go func() {
			for {
				part, err := s.fetchBytes(client, server, class, 0, 30_000)
				if err != nil {
					return
				}
				receivedSize.Add(int64(len(part.Payload)))
				part.Release()
			}
		}()
	}
}

// measureReads reads 1,100 bytes from node 0 about 100 times a second, and returns the p95 latency and the
// rate at which receivedSize grew, after a warm-up.
func (s *star) measureReads(client int, receivedSize *atomic.Int64) (time.Duration, float64) {
	time.Sleep(time.Second)
	start, initialSize := time.Now(), receivedSize.Load()
	latencies := make([]time.Duration, 200)
	for index := range latencies {
		time.Sleep(9700 * time.Microsecond)
		sentAt := time.Now()
		_, err := s.fetchBytes(client, 0, rpc.ClassRead, 0, 1100)
		require.NoError(s.t, err)
		latencies[index] = time.Since(sentAt)
	}
	slices.Sort(latencies)
	return latencies[190], float64(receivedSize.Load()-initialSize) / time.Since(start).Seconds()
}

// linkTargets bound the p95 latency of reads on the full and the slow link, and the background transfers' share of it.
type linkTargets struct {
	maxLatency, maxSlowLatency time.Duration
	minShare                   float64
}

// requireSharedLink checks targets while a link of node 0 has linkRate, a tenth of it, and linkRate again.
func (s *star) requireSharedLink(setRate func(string, int), client int, receivedSize *atomic.Int64, targets linkTargets) {
	for _, step := range []struct {
		rate       int
		maxLatency time.Duration
	}{{linkRate, targets.maxLatency}, {linkRate / 10, targets.maxSlowLatency}, {linkRate, targets.maxLatency}} {
		setRate("node-0", step.rate)
		latency, rate := s.measureReads(client, receivedSize)
		require.Less(s.t, latency, step.maxLatency)
		require.Greater(s.t, rate, targets.minShare*float64(step.rate))
	}
}

func TestHandoverFillsUplinkWithoutDelayingReads(t *testing.T) {
	runStar(t, 4, func(_ *testing.T, s *star) {
		var receivedSize atomic.Int64
		s.network.SetUplinkRate("node-0", linkRate)
		s.startTransfer(1, 0, rpc.ClassHandover, &receivedSize)
		s.startTransfer(2, 0, rpc.ClassHandover, &receivedSize)
		s.requireSharedLink(s.network.SetUplinkRate, 3, &receivedSize, linkTargets{4 * time.Millisecond, 25 * time.Millisecond, 0.8})
	})
}

func TestCreditsKeepDownlinkQueueShort(t *testing.T) {
	runStar(t, 8, func(_ *testing.T, s *star) {
		var receivedSize atomic.Int64
		for source := 2; source < 8; source++ {
			s.startTransfer(0, source, rpc.ClassHandover, &receivedSize)
		}
		s.requireSharedLink(s.network.SetDownlinkRate, 1, &receivedSize, linkTargets{8 * time.Millisecond, 50 * time.Millisecond, 0.75})
	})
}

func TestHandoverKeepsItsFloorUnderConstantReads(t *testing.T) {
	runStar(t, 3, func(t *testing.T, s *star) {
		var readSize, handoverSize atomic.Int64
		s.network.SetUplinkRate("node-0", linkRate)
		s.startTransfer(1, 0, rpc.ClassRead, &readSize)
		s.startTransfer(2, 0, rpc.ClassHandover, &handoverSize)
		for _, floor := range []float64{0.02, 0.3} {
			s.nodes[0].SetHandoverFloor(floor)
			time.Sleep(time.Second)
			readSize.Store(0)
			handoverSize.Store(0)
			time.Sleep(5 * time.Second)
			require.InEpsilon(t, floor*5*linkRate, handoverSize.Load(), 0.3)
			require.InEpsilon(t, 5*linkRate, readSize.Load()+handoverSize.Load(), 0.05)
		}
	})
}

func TestEarlierReadOvertakesAndLearnsTheQueue(t *testing.T) {
	runStar(t, 3, func(t *testing.T, s *star) {
		s.network.SetUplinkRate("node-0", linkRate)
		for range 4 {
			go func() { _, _ = s.fetchBytes(1, 0, rpc.ClassRead, 2, len(zeros)) }()
		}
		time.Sleep(300 * time.Millisecond)
		var part rpc.Part
		for _, client := range []int{1, 2} {
			start := time.Now()
			var err error
			part, err = s.fetchBytes(client, 0, rpc.ClassRead, 1, 12_000)
			require.NoError(t, err)
			require.Less(t, time.Since(start), 10*time.Millisecond)
		}
		require.InEpsilon(t, linkRate, part.Report.BytesPerSecond, 0.25)
		require.InEpsilon(t, 4*len(zeros)-0.31*linkRate, part.Report.QueuedBytes, 0.1)
	})
}

func TestRefusalOvertakesQueuedReplies(t *testing.T) {
	runStar(t, 2, func(t *testing.T, s *star) {
		s.network.SetUplinkRate("node-0", linkRate)
		_, err := s.fetchBytes(1, 0, rpc.ClassRead, refusedPriority, len(zeros))
		require.ErrorIs(t, err, rpc.ErrOverloaded, "after a part that was sent")
		var transfers sync.WaitGroup
		for range 4 {
			transfers.Go(func() {
				_, err := s.fetchBytes(1, 0, rpc.ClassRead, 2, len(zeros))
				assert.NoError(t, err)
			})
		}
		time.Sleep(300 * time.Millisecond)
		start := time.Now()
		_, err = s.fetchBytes(1, 0, rpc.ClassRead, refusedPriority, 10)
		require.ErrorIs(t, err, rpc.ErrOverloaded)
		require.Less(t, time.Since(start), 10*time.Millisecond)
		transfers.Wait()
	})
}

func TestPausedPeerHoldsUpNoOtherTransfer(t *testing.T) {
	runStar(t, 5, func(t *testing.T, s *star) {
		var receivedSize atomic.Int64
		s.network.SetUplinkRate("node-0", linkRate)
		s.startTransfer(1, 0, rpc.ClassRead, new(atomic.Int64))
		s.startTransfer(1, 0, rpc.ClassRepair, new(atomic.Int64))
		s.startTransfer(2, 1, rpc.ClassRepair, new(atomic.Int64))
		s.startTransfer(2, 0, rpc.ClassHandover, &receivedSize)
		time.Sleep(20 * time.Millisecond)
		s.network.Pause("node-1")
		_, rate := s.measureReads(3, &receivedSize)
		require.Greater(t, rate, 0.9*linkRate)
	})
}

func TestSlowSendersLeaveCreditForFastOnes(t *testing.T) {
	runStar(t, 8, func(t *testing.T, s *star) {
		var receivedSize atomic.Int64
		s.network.SetDownlinkRate("node-0", linkRate)
		s.startTransfer(0, 2, rpc.ClassHandover, &receivedSize)
		for source := 3; source < 6; source++ {
			s.network.SetUplinkRate(getTarget(source).ID, linkRate/10)
			s.startTransfer(0, source, rpc.ClassHandover, &receivedSize)
			s.startTransfer(7, source, rpc.ClassHandover, new(atomic.Int64))
		}
		_, rate := s.measureReads(1, &receivedSize)
		require.Greater(t, rate, 0.85*linkRate)
	})
}

func TestCreditWindowCoversLongRoundTrip(t *testing.T) {
	runStar(t, 2, func(t *testing.T, s *star) {
		var receivedSize atomic.Int64
		s.network.SetDelay(15*time.Millisecond, 15*time.Millisecond)
		s.network.SetDownlinkRate("node-0", linkRate)
		for range 8 {
			s.startTransfer(0, 1, rpc.ClassHandover, &receivedSize)
		}
		_, rate := s.measureReads(1, &receivedSize)
		require.Greater(t, rate, 0.7*linkRate)
	})
}

func TestPathJitterDoesNotStarveTransfer(t *testing.T) {
	runStar(t, 2, func(t *testing.T, s *star) {
		var receivedSize atomic.Int64
		s.network.SetDelay(time.Millisecond, 80*time.Millisecond)
		s.startTransfer(0, 1, rpc.ClassHandover, &receivedSize)
		_, rate := s.measureReads(1, &receivedSize)
		require.Greater(t, rate, 200_000.0)
	})
}

// The connections keep the round trip of the earlier path, as TCP keeps its minimum.
func TestJitterThatStartsLaterDoesNotStarveTransfer(t *testing.T) {
	runStar(t, 5, func(t *testing.T, s *star) {
		var receivedSize atomic.Int64
		s.network.SetDelay(time.Millisecond, 2*time.Millisecond)
		for sender := range 4 {
			s.startTransfer(0, 1+sender, rpc.ClassRepair, &receivedSize)
		}
		time.Sleep(time.Second)
		s.network.SetDelay(time.Millisecond, 80*time.Millisecond)
		time.Sleep(10 * time.Second)
		initialSize := receivedSize.Load()
		time.Sleep(2 * time.Minute)
		require.Greater(t, (receivedSize.Load()-initialSize)/120, int64(200_000))
	})
}

func TestSmallMessagesFillLinkDespiteJitter(t *testing.T) {
	runStar(t, 2, func(t *testing.T, s *star) {
		var receivedSize atomic.Int64
		s.network.SetDelay(time.Millisecond, 4*time.Millisecond)
		s.network.SetUplinkRate("node-1", 3*linkRate)
		for range 8 {
			s.startTransfer(0, 1, rpc.ClassHandover, &receivedSize)
		}
		_, rate := s.measureReads(1, &receivedSize)
		require.Greater(t, rate, 0.8*3*linkRate)
	})
}

// countingNetwork counts the dialed connections that are open.
type countingNetwork struct {
	rpc.Network
	openCount atomic.Int64
}

type countedConn struct {
	rpc.Conn
	recordClose func()
}

func (n *countingNetwork) Dial(ctx context.Context, address string, expected identity.Peer) (rpc.Conn, error) {
	conn, err := n.Network.Dial(ctx, address, expected)
	if err != nil {
		return nil, err
	}
	n.openCount.Add(1)
	return countedConn{conn, sync.OnceFunc(func() { n.openCount.Add(-1) })}, nil
}

func (c countedConn) Close() error {
	c.recordClose()
	return c.Conn.Close()
}

func TestParallelHandoverConnectionsCloseSoonAfterTheirLastCall(t *testing.T) {
	runStar(t, 1, func(t *testing.T, s *star) {
		network := &countingNetwork{Network: s.network.NewHost(identity.Peer{Role: identity.RoleNode, ID: "new-owner"})}
		s.nodes = append(s.nodes, rpc.NewEndpoint(rpc.Config{Network: network}))
		t.Cleanup(s.nodes[1].Close)
		for callCount := 0; network.openCount.Load() < 2; callCount++ {
			require.Less(t, callCount, 1000, "the handover opened no second connection")
			part, err := s.fetchBytes(1, 0, rpc.ClassHandover, 0, len(zeros))
			require.NoError(t, err)
			part.Release()
		}
		time.Sleep(15 * time.Second)
		require.EqualValues(t, 1, network.openCount.Load())
		require.True(t, s.nodes[1].IsConnected(getTarget(0), rpc.ClassHandover))
		for range 2 {
			_, err := s.fetchBytes(1, 0, rpc.ClassHandover, 0, 1000)
			require.NoError(t, err)
		}
	})
}
