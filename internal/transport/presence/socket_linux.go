package presence

import "golang.org/x/sys/unix"

func getUnacknowledgedSize(descriptor int) (int, error) {
	return unix.IoctlGetInt(descriptor, unix.SIOCOUTQ)
}
