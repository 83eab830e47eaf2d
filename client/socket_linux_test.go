package client_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vanterra/gimbal/client"
)

type throttledBody struct{ io.ReadCloser }

func (b throttledBody) Read(buffer []byte) (int, error) {
	time.Sleep(50 * time.Millisecond)
	return b.ReadCloser.Read(buffer[:min(len(buffer), 1000)])
}

// The client's buffers hold the whole body, which takes over twice the stall timeout to leave them.
func TestUploadThatDrainsItsSocketBufferHasNotStalled(t *testing.T) {
	t.Parallel()
	g := startFakeGateway(t)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r.Body = throttledBody{r.Body}
		g.ServeHTTP(w, r)
	}))
	require.NoError(t, server.Listener.Close())
	listenConfig := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(descriptor uintptr) {
			require.NoError(t, unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVBUF, 2048))
		})
	}}
	var err error
	server.Listener, err = listenConfig.Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server.Start()
	defer server.Close()
	transport := client.NewTransport()
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, network, address)
		if err == nil {
			err = connection.(*net.TCPConn).SetWriteBuffer(200_000)
		}
		return connection, err
	}
	c := g.newClient(t, disableRetries, func(config *client.Config) {
		config.URL, config.StallTimeout, config.HTTPClient = server.URL, 3*time.Second, &http.Client{Transport: transport}
	})
	_, err = c.PutBytes(t.Context(), newContent(130_000))
	require.NoError(t, err)
}
