package presence

import "golang.org/x/sys/unix"

func getUnacknowledgedSize(descriptor int) (int, error) {
	return unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_NWRITE)
}
