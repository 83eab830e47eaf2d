package client

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// getAckedBytes returns how many bytes the peer of connection has acknowledged, or 0 if that is no open TCP socket.
func getAckedBytes(connection net.Conn) (count int64) {
	socket, isSocket := connection.(syscall.Conn)
	if !isSocket {
		return 0
	}
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				count = int64(info.Bytes_acked)
			}
		})
	}
	return count
}
