package httpserver

import (
	"net"
	"sync/atomic"

	"github.com/vanterra/gimbal/internal/http2frame"
	"github.com/vanterra/gimbal/internal/wait"
)

// maxBufferedBodySize, plus one frame, bounds the request bodies of one HTTP/2 connection on the heap.
const maxBufferedBodySize = 192 << 10

// inputLimitedConn is an HTTP/2 connection that is not read while its handlers are behind. net/http would buffer
// uploadWindowSize bytes, which TCP's flow control now leaves with the client, as in HTTP/1.
type inputLimitedConn struct {
	net.Conn
	input, output http2frame.Scanner
	// hasSentWindow follows the first WINDOW_UPDATE, which opens the window. Each later one returns consumed bytes.
	hasSentWindow bool
	bufferedSize  atomic.Int64
	isClosed      atomic.Bool
	changed       chan struct{}
}

func newInputLimitedConn(stream net.Conn) *inputLimitedConn {
	return &inputLimitedConn{Conn: stream, input: http2frame.NewClientScanner(), changed: make(chan struct{}, 1)}
}

func (c *inputLimitedConn) NetConn() net.Conn { return c.Conn }

func (c *inputLimitedConn) Read(data []byte) (int, error) {
	for c.bufferedSize.Load() > maxBufferedBodySize && !c.isClosed.Load() {
		<-c.changed
	}
	count, err := c.Conn.Read(data)
	for offset := 0; offset < count; {
		offset += c.input.ScanFrame(data[offset:count])
		c.bufferedSize.Add(int64(c.input.GetDataSize()))
	}
	return count, err
}

func (c *inputLimitedConn) Write(data []byte) (int, error) {
	for offset := 0; offset < len(data); {
		offset += c.output.ScanFrame(data[offset:])
		if increment := c.output.GetConnectionWindowIncrement(); increment > 0 {
			if c.hasSentWindow {
				c.bufferedSize.Add(-int64(increment))
				wait.SendSignal(c.changed)
			}
			c.hasSentWindow = true
		}
	}
	return c.Conn.Write(data)
}

func (c *inputLimitedConn) Close() error {
	c.isClosed.Store(true)
	wait.SendSignal(c.changed)
	return c.Conn.Close()
}
