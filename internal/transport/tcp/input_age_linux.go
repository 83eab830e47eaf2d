package tcp

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// GetInputAge returns the time since the host received the latest input, less InputAgeResolution, or
// 0 if that is unknown. Unlike GetReadDelay, it covers the time before accept, and does not depend on the wall clock.
func (c *Conn) GetInputAge() time.Duration {
	var info unix.TCPInfo
	c.controlSocket(func(descriptor int) {
		size := uint32(unsafe.Sizeof(info))
		_, _, _ = unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO,
			uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0) // A failure leaves info zero.
	})
	return max(time.Duration(info.Last_data_recv)*time.Millisecond-InputAgeResolution, 0)
}
