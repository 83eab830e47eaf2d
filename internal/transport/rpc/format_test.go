package rpc

import (
	"crypto/tls"
	"io"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/transport/identity"
)

func TestActivationRefusesOlderPeersOnOpenConnections(t *testing.T) {
	authority, err := identity.NewAuthority()
	require.NoError(t, err)
	node, err := authority.Issue(identity.Peer{Role: identity.RoleNode, ID: "n0"})
	require.NoError(t, err)
	var activeFormat atomic.Int64
	node.SetFormatSource(func() int { return int(activeFormat.Load()) })
	listener, err := NewTLSNetwork(node).Listen("127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	// acceptPeer returns the node's end of a connection whose peer has sent two bytes.
	acceptPeer := func(protocols ...string) (Conn, error) {
		tcp, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { tcp.Close() })
		config := node.GetClientTLSConfig(node.Peer)
		config.NextProtos = protocols
		written := make(chan error)
		go func() {
			_, err := tls.Client(tcp, config).Write([]byte{1, 2})
			written <- err
		}()
		conn, err := listener.Accept()
		require.NoError(t, err)
		t.Cleanup(func() { conn.Close() })
		_, err = conn.Authenticate(t.Context())
		assert.NoError(t, <-written)
		return conn, err
	}

	activeFormat.Store(1)
	_, err = acceptPeer()
	require.ErrorContains(t, err, "runs only beside 81d8f49 or later")
	previous, err := acceptPeer("gimbal/2")
	require.NoError(t, err)
	upgraded, err := acceptPeer("gimbal/2", "gimbal/3")
	require.NoError(t, err)

	activeFormat.Store(2)
	_, err = io.ReadFull(previous, make([]byte, 1))
	require.NoError(t, err)

	activeFormat.Store(3)
	_, err = previous.Read(make([]byte, 1))
	require.ErrorContains(t, err, "format 3 is active")
	_, err = previous.Write([]byte{1})
	require.ErrorContains(t, err, "format 3 is active")
	_, err = acceptPeer("gimbal/2")
	require.ErrorContains(t, err, "format 3 is active")
	_, err = io.ReadFull(upgraded, make([]byte, 2))
	require.NoError(t, err)
}
