package gateway

import (
	"context"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/vanterra/gimbal/internal/gateway/httpserver"
)

// stalledConnection stops reading after remainingSize bytes, as a suspended client does.
type stalledConnection struct {
	net.Conn
	remainingSize int
	resumed       <-chan struct{}
}

func (c *stalledConnection) Read(buffer []byte) (int, error) {
	if c.remainingSize <= 0 {
		<-c.resumed
		return 0, io.EOF
	}
	count, err := c.Conn.Read(buffer)
	c.remainingSize -= count
	return count, err
}

// channelListener accepts the connections that are sent to it.
type channelListener chan net.Conn

func (l channelListener) Accept() (net.Conn, error) {
	if connection, isOpen := <-l; isOpen {
		return connection, nil
	}
	return nil, net.ErrClosed
}

func (l channelListener) Close() error { close(l); return nil }
func (channelListener) Addr() net.Addr { return &net.TCPAddr{} }

func TestClientThatStopsReadingItsSocketIsDisconnected(t *testing.T) {
	for _, isHTTP2 := range []bool{false, true} {
		runInBubble(t, Config{}, func(t *testing.T, h *harness) {
			var protocols http.Protocols
			protocols.SetHTTP1(!isHTTP2)
			protocols.SetUnencryptedHTTP2(isHTTP2)
			server, listener := httpserver.NewGeneralServer(h.gateway), make(channelListener, 1)
			server.Protocols = &protocols
			go func() { _ = server.Serve(listener) }()
			defer server.Close()
			client := http.Client{Transport: &http.Transport{
				Protocols: &protocols,
				DialContext: func(context.Context, string, string) (net.Conn, error) {
					clientEnd, serverEnd := net.Pipe()
					listener <- serverEnd
					return &stalledConnection{clientEnd, 100 << 10, t.Context().Done()}, nil
				},
			}}
			response, err := client.Get("http://gateway" + h.addBlob(2<<20).path)
			require.NoError(t, err)
			defer response.Body.Close()
			require.Positive(t, h.getMetric("read_memory_bytes"))
			time.Sleep(5 * clientTimeout)
			require.Zero(t, h.getMetric("read_memory_bytes"), "isHTTP2 %v", isHTTP2)
		})
	}
}
