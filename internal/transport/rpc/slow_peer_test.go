package rpc_test

import (
	"context"
	"encoding/binary"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/transport/identity"
	"github.com/vanterra/gimbal/internal/transport/rpc"
)

const slowQueueRate = linkRate / 10

// slowQueueNetwork makes each dialed connection report a backlog of its own, which drains at slowQueueRate.
type slowQueueNetwork struct{ rpc.Network }

func (n slowQueueNetwork) Dial(ctx context.Context, address string, expected identity.Peer) (rpc.Conn, error) {
	conn, err := n.Network.Dial(ctx, address, expected)
	return &slowQueueConn{Conn: conn}, err
}

type slowQueueConn struct {
	rpc.Conn
	mutex     sync.Mutex
	drainTime time.Time
}

func (c *slowQueueConn) Write(data []byte) (int, error) {
	c.mutex.Lock()
	c.drainTime = wait.GetLaterTime(c.drainTime, time.Now()).Add(time.Duration(len(data)) * time.Second / slowQueueRate)
	c.mutex.Unlock()
	return c.Conn.Write(data)
}

func (c *slowQueueConn) GetBacklog() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return int(max(time.Until(c.drainTime), 0).Seconds() * slowQueueRate)
}

// measureReadDuringUpload returns the virtual time of a 1 MiB read from a gateway whose upload has a backlog.
func measureReadDuringUpload(t *testing.T, class rpc.Class) (latency time.Duration) {
	runStar(t, 2, func(t *testing.T, s *star) {
		host := s.network.NewHost(gatewayPeer)
		listener, err := host.Listen("gateway:1")
		require.NoError(t, err)
		gateway := rpc.NewEndpoint(rpc.Config{Network: slowQueueNetwork{host}})
		t.Cleanup(gateway.Close)
		go func() { _ = gateway.Serve(listener, sendZeros) }()
		go func() {
			_, _ = gateway.Call(t.Context(), getTarget(0), rpc.Request{Class: rpc.ClassWrite, Header: zeros[:4], Payload: [][]byte{zeros}})
		}()
		time.Sleep(500 * time.Millisecond)

		startTime := time.Now()
		part, err := s.nodes[1].Call(t.Context(), rpc.Target{Role: gatewayPeer.Role, ID: gatewayPeer.ID, Address: "gateway:1"},
			rpc.Request{Class: class, Header: binary.BigEndian.AppendUint32(nil, uint32(len(zeros)))})
		require.NoError(t, err)
		require.Len(t, part.Payload, len(zeros))
		latency = time.Since(startTime)
	})
	return latency
}

func TestReadsIgnoreTheBacklogOfAnUpload(t *testing.T) {
	for _, class := range []rpc.Class{rpc.ClassRead, rpc.ClassStream} {
		require.Less(t, measureReadDuringUpload(t, class), 5*time.Millisecond, class)
	}
}
