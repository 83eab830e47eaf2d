package httpserver

import (
	"net"
	"net/http"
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
	// responseCount is the number of responses in progress to requests with a body. They suspend the limit.
	responseCount atomic.Int32
}

func newInputLimitedConn(stream net.Conn) *inputLimitedConn {
	return &inputLimitedConn{Conn: stream, input: http2frame.NewClientScanner(), changed: make(chan struct{}, 1)}
}

func (c *inputLimitedConn) NetConn() net.Conn { return c.Conn }

func (c *inputLimitedConn) Read(data []byte) (int, error) {
	for c.bufferedSize.Load() > maxBufferedBodySize && c.responseCount.Load() == 0 && !c.isClosed.Load() {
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

// handleHTTP2Request suspends the input limit while it answers a request with a body. That response may need a
// WINDOW_UPDATE that is behind the unread body, which net/http discards only after the response.
func (s *Server) handleHTTP2Request(w http.ResponseWriter, r *http.Request) {
	if r.ContentLength == 0 {
		s.handleRequest(w, r)
		return
	}
	writer := &limitSuspendingWriter{ResponseWriter: w, conn: GetConn(r.Context()).limitedInput}
	defer func() {
		if writer.hasWritten {
			writer.conn.responseCount.Add(-1)
		}
	}()
	if s.handleRequest(writer, r); writer.hasWritten {
		_ = http.NewResponseController(w).Flush() // An error has closed the stream.
	}
}

// limitSuspendingWriter adds 1 to conn.responseCount at its first Write.
type limitSuspendingWriter struct {
	http.ResponseWriter
	conn       *inputLimitedConn
	hasWritten bool
}

func (w *limitSuspendingWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w *limitSuspendingWriter) Write(data []byte) (int, error) {
	if !w.hasWritten {
		w.hasWritten = true
		w.conn.responseCount.Add(1)
		wait.SendSignal(w.conn.changed)
	}
	return w.ResponseWriter.Write(data)
}
