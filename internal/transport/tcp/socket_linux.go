package tcp

import (
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Raw system calls are safe here because the sockets never block.

func setOption(descriptor, level, name int, value int32) {
	_, _, _ = unix.RawSyscall6(unix.SYS_SETSOCKOPT, uintptr(descriptor), uintptr(level), uintptr(name),
		uintptr(unsafe.Pointer(&value)), unsafe.Sizeof(value), 0)
}

func setMaxUnsentSize(descriptor, size int) {
	setOption(descriptor, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, int32(size))
}

func reserveSendBuffer(descriptor, size int) {
	if _, err := unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_BUF_LOCK); err == nil {
		setOption(descriptor, unix.SOL_SOCKET, unix.SO_SNDBUF, int32(size/2)) // The kernel doubles it.
		setOption(descriptor, unix.SOL_SOCKET, unix.SO_BUF_LOCK, 0)
	}
}

// checkSent reports whether fewer than size bytes are unsent. If not, the kernel will report the socket as writable
// when that holds, and otherwise its limit of unsent bytes is maxUnsentSize again.
func checkSent(descriptor, size, maxUnsentSize int) bool {
	setOption(descriptor, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1) // Sends the segment that MSG_MORE holds back.
	setMaxUnsentSize(descriptor, 2*size)
	// A poll that finds the socket full makes the kernel report when that ends.
	request, timeout := unix.PollFd{Fd: int32(descriptor), Events: unix.POLLOUT}, unix.Timespec{}
	count, _, errno := unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&request)), 1,
		uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
	if count == 0 && errno == 0 {
		return false
	}
	setMaxUnsentSize(descriptor, maxUnsentSize)
	return true
}

// setCongestionControl keeps the current algorithm if the kernel refuses name.
func setCongestionControl(descriptor int, name string) {
	_ = unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, name)
}

func getBacklog(descriptor int) int {
	var memory [unix.SK_MEMINFO_VARS]uint32
	length := uint32(unsafe.Sizeof(memory))
	_, _, errno := unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(descriptor), unix.SOL_SOCKET, unix.SO_MEMINFO,
		uintptr(unsafe.Pointer(&memory)), uintptr(unsafe.Pointer(&length)), 0)
	// WMEM_ALLOC is the memory of the socket's packets in the queueing discipline and the device.
	// Without any, unsent bytes wait for the peer and not for the link.
	deviceSize := int(memory[unix.SK_MEMINFO_WMEM_ALLOC])
	if errno != 0 || deviceSize == 0 {
		return 0
	}
	// Both are upper bounds: one includes packet overhead, the other bytes that have left the host.
	return min(deviceSize+getUnsentSize(descriptor), getUnacknowledgedSize(descriptor))
}

func getUnsentSize(descriptor int) int { return getQueueSize(descriptor, unix.SIOCOUTQNSD) }

func getUnacknowledgedSize(descriptor int) int { return getQueueSize(descriptor, unix.SIOCOUTQ) }

func getQueueSize(descriptor int, request uintptr) int {
	var size int32
	_, _, _ = unix.RawSyscall(unix.SYS_IOCTL, uintptr(descriptor), request, uintptr(unsafe.Pointer(&size)))
	return int(size)
}

func getRoundTrip(descriptor int) time.Duration {
	info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0
	}
	// Min_rtt is all ones before the first sample, when Rtt is 0.
	return time.Duration(min(info.Min_rtt, info.Rtt)) * time.Microsecond
}

func getVector(data []byte) unix.Iovec {
	vector := unix.Iovec{Base: unsafe.SliceData(data)}
	vector.SetLen(len(data))
	return vector
}

func receiveBytes(descriptor int, data []byte, flags int) (int, syscall.Errno) {
	count, _, errno := unix.RawSyscall6(unix.SYS_RECVFROM, uintptr(descriptor),
		uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)), uintptr(flags), 0, 0)
	return int(count), errno
}

func enableTimestamps(descriptor int) { setOption(descriptor, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1) }

// receiveWithTime also returns when the last packet arrived, or the zero time.
func receiveWithTime(descriptor int, data []byte) (int, time.Time, syscall.Errno) {
	var control struct {
		header      unix.Cmsghdr
		arrivalTime unix.Timespec
	}
	vector := getVector(data)
	message := unix.Msghdr{Iov: &vector, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&control))}
	message.SetControllen(int(unsafe.Sizeof(control)))
	count, _, errno := unix.RawSyscall(unix.SYS_RECVMSG, uintptr(descriptor), uintptr(unsafe.Pointer(&message)), 0)
	if errno != 0 || control.header.Type != unix.SCM_TIMESTAMPNS {
		return int(count), time.Time{}, errno
	}
	return int(count), time.Unix(control.arrivalTime.Unix()), 0
}

// sendBytes sends a prefix of o.
func sendBytes(descriptor int, o *output) (int, syscall.Errno) {
	body, flags := o.body, unix.MSG_NOSIGNAL
	if o.isShared && len(o.head) == 0 {
		if count, errno, isSpliced := spliceBytes(descriptor, body, o.hasMore); isSpliced {
			return count, errno
		}
		o.isShared = false
	}
	if o.isShared {
		body = nil
	}
	if o.hasMore || len(body) < len(o.body) {
		flags |= unix.MSG_MORE
	} else if o.endsPacket {
		flags |= unix.MSG_EOR
	}
	vectors := [2]unix.Iovec{getVector(o.head), getVector(body)}
	message := unix.Msghdr{Iov: &vectors[0], Iovlen: 2}
	count, _, errno := unix.RawSyscall(unix.SYS_SENDMSG, uintptr(descriptor), uintptr(unsafe.Pointer(&message)),
		uintptr(flags))
	return int(count), errno
}
