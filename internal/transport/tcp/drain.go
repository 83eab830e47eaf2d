package tcp

import (
	"errors"
	"net"
	"os"
	"time"
)

// WaitUntilDrained blocks while the kernel has unsent bytes of connection, until that fails or its peer acknowledges no byte
// during one stallTimeout, which it reports. It changes the write deadline, and needs Linux.
func WaitUntilDrained(connection *net.TCPConn, stallTimeout time.Duration) (hasStalled bool) {
	raw, err := connection.SyscallConn()
	if err != nil {
		return false
	}
	c := &Conn{raw: raw}
	if c.GetUnsentSize() == 0 {
		return false
	}
	defer c.SetMaxUnsentSize(0) // 0 selects the system's default.
	for size, previousSize := c.GetUnacknowledgedSize(), 0; size > 0 && size != previousSize; {
		_ = connection.SetWriteDeadline(time.Now().Add(stallTimeout)) // WaitUntilSent reports a closed connection.
		if !errors.Is(c.WaitUntilSent(1), os.ErrDeadlineExceeded) {
			return false
		}
		size, previousSize = c.GetUnacknowledgedSize(), size
		hasStalled = size > 0
	}
	return hasStalled
}
