package gateway

import (
	"net"

	"golang.org/x/sys/unix"
)

// setCork makes the kernel send only full segments while isCorked. An error costs only that optimization.
func setCork(connection *net.TCPConn, isCorked bool) {
	value := 0
	if isCorked {
		value = 1
	}
	if raw, err := connection.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CORK, value)
		})
	}
}
