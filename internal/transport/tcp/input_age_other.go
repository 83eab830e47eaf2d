//go:build !linux

package tcp

import "time"

// GetInputAge returns 0, since only Linux reports the age of the input.
func (*Conn) GetInputAge() time.Duration { return 0 }

// HasReceivedClose is HasPeerClosed, since only Linux reports a close behind unread input.
func (c *Conn) HasReceivedClose() bool { return c.HasPeerClosed() }
