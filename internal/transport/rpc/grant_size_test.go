package rpc_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/transport/identity"
	"github.com/vanterra/gimbal/internal/transport/rpc"
)

// writeSizeNetwork records the largest write of the one connection that it dials.
type writeSizeNetwork struct {
	rpc.Network
	maxSize atomic.Int64
}

type writeSizeConn struct {
	rpc.Conn
	maxSize *atomic.Int64
}

func (n *writeSizeNetwork) Dial(ctx context.Context, address string, expected identity.Peer) (rpc.Conn, error) {
	conn, err := n.Network.Dial(ctx, address, expected)
	if err != nil {
		return nil, err
	}
	return writeSizeConn{conn, &n.maxSize}, nil
}

func (c writeSizeConn) Write(data []byte) (int, error) {
	c.maxSize.Store(max(c.maxSize.Load(), int64(len(data))))
	return c.Conn.Write(data)
}

func TestUploadWritesOneGrantAtATime(t *testing.T) {
	runStar(t, 3, func(t *testing.T, s *star) {
		network := &writeSizeNetwork{Network: s.network.NewHost(identity.Peer{Role: identity.RoleGateway, ID: "gateway"})}
		gateway := rpc.NewEndpoint(rpc.Config{Network: network})
		t.Cleanup(gateway.Close)
		s.nodes[1] = gateway
		// The fast link at the start raises the gateway's own limit for a write.
		s.uploadAfterSlowdown(linkRate, 50*time.Millisecond)
		network.maxSize.Store(0)
		time.Sleep(2 * time.Second)
		const grantSize = linkRate * 3 / 1000
		require.InDelta(t, grantSize, network.maxSize.Load(), grantSize/2)
	})
}
