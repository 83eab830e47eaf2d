package httpserver

import (
	"errors"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vanterra/gimbal/internal/base/wait"
)

// lingerQuietTime is how long a client that has acknowledged everything must be silent before its socket is closed.
const lingerQuietTime = time.Second

// http2State is the part of a Conn that only HTTP/2 uses.
type http2State struct {
	// writeCount counts the handlers that are writing.
	writeCount atomic.Int32
	flushTimer *time.Timer

	mutex sync.Mutex
	// deadline is the latest write deadline of any stream, finished ones included.
	deadline    time.Time
	isLingering atomic.Bool
}

func (c *Conn) enableHTTP2() {
	// An error of Flush recurs in the next write.
	c.http2.Store(&http2State{flushTimer: time.AfterFunc(maxCoalescingDelay, func() { _ = c.Flush() })})
}

func (s *http2State) extendDeadline(minDeadline time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.deadline = wait.GetLaterTime(s.deadline, minDeadline)
}

func (s *http2State) getDeadline() time.Time {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.deadline
}

// SetWriteDeadline ignores deadline in HTTP/2, where net/http calls it around each write with a fixed timeout. The
// socket may block for as long as any stream may, and for writeTimeout at least.
func (c *Conn) SetWriteDeadline(deadline time.Time) error {
	if state := c.http2.Load(); state != nil {
		deadline = wait.GetLaterTime(state.getDeadline(), time.Now().Add(writeTimeout))
	}
	return c.Conn.SetWriteDeadline(deadline)
}

// closeAfterDelivery discards the input until the client has its responses, or until deadline. An HTTP/2 client sends
// frames while it reads. A closed socket would answer them with a reset, and drop the bytes that it has not delivered.
func (c *Conn) closeAfterDelivery(deadline time.Time) {
	defer c.closeSocket()
	socket, buffer := c.NetConn(), make([]byte, 1<<10)
	for err := c.CloseWrite(); err == nil && time.Now().Before(deadline); {
		isDelivered := c.GetUnacknowledgedSize() == 0
		if err = socket.SetReadDeadline(time.Now().Add(lingerQuietTime)); err == nil {
			_, err = socket.Read(buffer)
		}
		if !isDelivered && errors.Is(err, os.ErrDeadlineExceeded) {
			err = nil
		}
	}
}
