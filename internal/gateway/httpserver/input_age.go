package httpserver

import (
	"time"

	"github.com/vanterra/gimbal/internal/transport/tcp"
)

// abandonedAge is the age of a request after which a client that has closed its sending side is taken to have given up.
const abandonedAge = time.Second

// checkRequestAge precedes beginRequest. A process that is short of CPU time would otherwise spend it on the clients that
// have timed out in its accept queue, and so never reach a request in time.
func (c *Conn) checkRequestAge() {
	c.requestAge = c.GetInputAge()
	if c.requestAge > 0 && c.hasServed.Load() { // A pipelined request has been waiting for the previous response.
		idleTime := c.set.getTime() - time.Duration(c.idleTime.Load())
		c.requestAge = min(c.requestAge, max(idleTime-tcp.InputAgeResolution, 0))
	}
	c.isRefused = c.isRefused || c.requestAge > abandonedAge && c.HasPeerClosed()
}

// GetRequestAge returns how long the current request waited until this process read it. That is 0 unless it is a plain
// read in HTTP/1.1.
func (c *Conn) GetRequestAge() time.Duration { return c.requestAge }
