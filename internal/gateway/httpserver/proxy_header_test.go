package httpserver

import (
	"io"
	"net"
	"net/http"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/knownbug"
)

// The connection stands for a trusted TCP balancer that adds no header, and forwards that of its client.
func TestClientOfABalancerWithoutThePROXYProtocolCannotNameItsAddress(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 8625)
	server := startServer(t, Config{
		TrustedProxies: []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")},
		Handler:        http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { _, _ = io.WriteString(w, r.RemoteAddr) }),
	})
	connection, err := net.Dial("tcp", server.GetAddress().String())
	require.NoError(t, err)
	defer connection.Close()
	_, err = io.WriteString(connection, "PROXY TCP4 198.51.100.1 198.51.100.2 1234 80\r\nGET / HTTP/1.1\r\nHost: gateway\r\nConnection: close\r\n\r\n")
	require.NoError(t, err)
	response, _ := io.ReadAll(connection) // A refusal may reset the connection.
	require.NotContains(t, string(response), "198.51.100.1")
}
