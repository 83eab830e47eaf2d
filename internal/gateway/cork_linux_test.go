package gateway

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// A socket that stayed corked would delay the end of every later response by 200 ms.
func TestResponseLeavesItsSocketUncorked(t *testing.T) {
	h, server, idleConnections := newHarness(t, Config{}), httptest.NewUnstartedServer(nil), make(chan net.Conn, 1)
	server.Config = NewServer(h.gateway)
	server.Config.ConnState = func(connection net.Conn, state http.ConnState) {
		if state == http.StateIdle {
			idleConnections <- connection
		}
	}
	server.Start()
	defer server.Close()
	response, err := server.Client().Get(server.URL + h.addBlob(3*testStripeSize).path)
	require.NoError(t, err)
	defer response.Body.Close()
	size, err := io.Copy(io.Discard, response.Body)
	require.NoError(t, err)
	require.EqualValues(t, 3*testStripeSize, size)

	raw, err := (<-idleConnections).(*net.TCPConn).SyscallConn()
	require.NoError(t, err)
	require.NoError(t, raw.Control(func(descriptor uintptr) {
		value, err := unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CORK)
		require.NoError(t, err)
		require.Zero(t, value)
	}))
}
