package httpserver

import (
	"net/http"
	"time"
)

// maxCoalescingDelay limits the wait of frames while a handler's write is blocked by flow control.
const maxCoalescingDelay = time.Millisecond

// streamResponse is the http.ResponseWriter of HTTP/2. net/http makes two system calls for each frame of 16 KiB, so the
// connection collects its TLS records while any handler writes.
type streamResponse struct {
	http.ResponseWriter
	conn *Conn
}

func (w streamResponse) Write(data []byte) (int, error) {
	if len(data) < minSharedSize {
		return w.ResponseWriter.Write(data)
	}
	state := w.conn.http2.Load()
	state.writeCount.Add(1)
	count, err := w.ResponseWriter.Write(data)
	if state.writeCount.Add(-1) == 0 && err == nil {
		state.flushTimer.Stop()
		err = w.conn.Flush()
	}
	return count, err
}

// SetWriteDeadline serves http.ResponseController. The connection stays open at least until deadline.
func (w streamResponse) SetWriteDeadline(deadline time.Time) error {
	w.conn.http2.Load().extendDeadline(deadline)
	return http.NewResponseController(w.ResponseWriter).SetWriteDeadline(deadline)
}

// Unwrap serves http.ResponseController.
func (w streamResponse) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (c *Conn) coalesceWrite(data []byte) (int, error) {
	isFirst, err := c.AppendToBatch(data, tlsBatchSize)
	if err != nil {
		return 0, err
	}
	if isFirst {
		c.http2.Load().flushTimer.Reset(maxCoalescingDelay)
	}
	return len(data), nil
}
