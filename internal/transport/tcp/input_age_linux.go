package tcp

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// GetInputAge returns the time since the host received the latest input, less InputAgeResolution, or
// 0 if that is unknown. Unlike GetReadDelay, it covers the time before accept, and does not depend on the wall clock.
func (c *Conn) GetInputAge() time.Duration {
	return max(time.Duration(c.readTCPInfo().Last_data_recv)*time.Millisecond-InputAgeResolution, 0)
}

// HasReceivedClose reports whether a FIN or a reset has arrived. Unlike HasPeerClosed, it does so despite unread input.
func (c *Conn) HasReceivedClose() bool {
	state := c.readTCPInfo().State
	return state == unix.BPF_TCP_CLOSE_WAIT || state == unix.BPF_TCP_CLOSE
}

func (c *Conn) readTCPInfo() (info unix.TCPInfo) {
	c.controlSocket(func(descriptor int) {
		size := uint32(unsafe.Sizeof(info))
		_, _, _ = unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO,
			uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0) // A failure leaves info zero.
	})
	return info
}
