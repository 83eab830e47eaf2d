package rpc

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxUnsentSize limits what the kernel holds for a peer that is not reading.
const maxUnsentSize = 64 << 10

func configureSocket(descriptor int) error {
	return unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentSize)
}

// setCongestionControl keeps the current algorithm if the kernel refuses name.
func setCongestionControl(descriptor int, name string) {
	_ = unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, name)
}

// getSocketBacklog returns the bytes that wait for this host's link, or 0 on any error.
func getSocketBacklog(descriptor int) int {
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
	return min(deviceSize+getQueueSize(descriptor, unix.SIOCOUTQNSD), getQueueSize(descriptor, unix.SIOCOUTQ))
}

func getSocketRoundTrip(descriptor int) time.Duration {
	info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0
	}
	// Min_rtt is all ones before the first sample, when Rtt is 0.
	return time.Duration(min(info.Min_rtt, info.Rtt)) * time.Microsecond
}

// setSocketWakeSize sets SO_RCVLOWAT. Like transferBytes, it bypasses the Go scheduler.
func setSocketWakeSize(descriptor, size int) error {
	value := int32(size)
	if _, _, errno := unix.RawSyscall6(unix.SYS_SETSOCKOPT, uintptr(descriptor), unix.SOL_SOCKET, unix.SO_RCVLOWAT,
		uintptr(unsafe.Pointer(&value)), unsafe.Sizeof(value), 0); errno != 0 {
		return errno
	}
	return nil
}

func readSocket(descriptor int, data []byte) (int, error) {
	return transferBytes(unix.SYS_RECVFROM, descriptor, data, 0)
}

func enableTimestamps(descriptor int) {
	_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1)
}

// readSocketWithTime is readSocket that also returns when the last packet arrived, or the zero time.
func readSocketWithTime(descriptor int, data []byte) (int, time.Time, error) {
	var control struct {
		header    unix.Cmsghdr
		arrivedAt unix.Timespec
	}
	vector := unix.Iovec{Base: unsafe.SliceData(data)}
	vector.SetLen(len(data))
	message := unix.Msghdr{Iov: &vector, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&control))}
	message.SetControllen(int(unsafe.Sizeof(control)))
	count, _, errno := unix.RawSyscall(unix.SYS_RECVMSG, uintptr(descriptor), uintptr(unsafe.Pointer(&message)), 0)
	if errno != 0 {
		return 0, time.Time{}, errno
	}
	if control.header.Type != unix.SCM_TIMESTAMPNS {
		return int(count), time.Time{}, nil
	}
	return int(count), time.Unix(control.arrivedAt.Unix()), nil
}

func writeSocket(descriptor int, data []byte) (int, error) {
	return transferBytes(unix.SYS_SENDTO, descriptor, data, unix.MSG_NOSIGNAL)
}

// transferBytes bypasses the Go scheduler, which is safe because the socket never blocks. An
// ordinary system call wakes the runtime's monitor thread whenever the process has been idle.
func transferBytes(trap uintptr, descriptor int, data []byte, flags uintptr) (int, error) {
	count, _, errno := unix.RawSyscall6(trap, uintptr(descriptor), uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)), flags, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(count), nil
}

func getQueueSize(descriptor int, request uintptr) int {
	var size int32
	_, _, _ = unix.RawSyscall(unix.SYS_IOCTL, uintptr(descriptor), request, uintptr(unsafe.Pointer(&size)))
	return int(size)
}
