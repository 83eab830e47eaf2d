package presence

import (
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func newConnPair(t *testing.T) (*Conn, *net.TCPConn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	client, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	require.NoError(t, err)
	t.Cleanup(func() { client.Close() })
	server, err := listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { server.Close() })
	return NewConn(server), client
}

func TestClosedClientIsUnconfirmed(t *testing.T) {
	server, client := newConnPair(t)
	require.NoError(t, client.Close())
	require.ErrorIs(t, server.ConfirmPeer(t.Context()), ErrUnconfirmed)
}

func TestHalfClosedClientIsConfirmedAndReceivesUnchangedResponses(t *testing.T) {
	const response = "HTTP/1.1 204 No Content\r\n\r\n"
	server, client := newConnPair(t)
	require.NoError(t, client.CloseWrite())
	for range 2 {
		for range 6 {
			require.NoError(t, server.ConfirmPeer(t.Context()))
		}
		require.ErrorIs(t, server.ConfirmPeer(t.Context()), ErrUnconfirmed)
		count, err := io.WriteString(server, response)
		require.NoError(t, err)
		require.Equal(t, len(response), count)
	}
	require.NoError(t, server.Close())
	received, err := io.ReadAll(client)
	require.NoError(t, err)
	require.Equal(t, response+response, string(received))
}

func TestWriteFailsIfAProbeHasInterruptedAResponse(t *testing.T) {
	server, _ := newConnPair(t)
	require.NoError(t, server.ConfirmPeer(t.Context()))
	_, err := io.WriteString(server, "the end of an earlier body")
	require.Error(t, err)
}
