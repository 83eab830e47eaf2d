package httpserver

import (
	"io"
	"time"

	"github.com/vanterra/gimbal/internal/transport/tcp"
)

const (
	// abandonedAge is the age of a request from which a client that has closed its sending side may have timed out.
	abandonedAge = time.Second
	// maxResetWait limits the wait for the reset from a client that has closed its socket.
	maxResetWait = 100 * time.Millisecond
)

// checkRequestAge precedes beginRequest.
func (c *Conn) checkRequestAge() {
	c.requestAge = c.GetInputAge()
	if c.requestAge > 0 && c.hasServed.Load() { // A pipelined request has been waiting for the previous response.
		idleTime := c.set.getTime() - time.Duration(c.idleTime.Load())
		c.requestAge = min(c.requestAge, max(idleTime-tcp.InputAgeResolution, 0))
	}
}

// isAbandoned reports whether the client of an old request has closed its socket. A process that is short of CPU time would
// otherwise spend it on the clients that have timed out in its accept queue, and so never reach a request in time.
//
// A client that has closed only its sending side sends the same FIN, but does not answer data with a reset. So this sends
// statusLinePrefix in two writes, of which the second fails after a reset.
func (w *response) isAbandoned() bool {
	if w.conn.requestAge <= abandonedAge || !w.conn.HasPeerClosed() {
		return false
	}
	_ = w.conn.SetWriteDeadline(time.Now().Add(writeTimeout)) // An error recurs in the write.
	_, err := io.WriteString(w.stream, statusLinePrefix[:1])
	if err == nil {
		time.Sleep(min(2*w.conn.GetRoundTrip()+time.Millisecond, maxResetWait))
		_, err = io.WriteString(w.stream, statusLinePrefix[1:])
	}
	w.hasSentPrefix = true
	return err != nil
}

// GetRequestAge returns how long the current request waited until this process read it. That is 0 unless it is a plain
// read in HTTP/1.1.
func (c *Conn) GetRequestAge() time.Duration { return c.requestAge }
