//go:build !linux

package tcp

import (
	"errors"
	"syscall"
	"time"
)

// Only Linux reports a socket's queues. Elsewhere they count as empty.

func setMaxUnsentSize(int, int)  {}
func reserveSendBuffer(int, int) {}

func getUnsentSize(int) int { return 0 }

func checkSent(int, int, int) bool { return true }

func setCongestionControl(int, string) {}

func getBacklog(int) int { return 0 }

func getUnacknowledgedSize(int) int { return 0 }

func getRoundTrip(int) time.Duration { return 0 }

func enableTimestamps(int) {}

func getErrno(err error) (errno syscall.Errno) {
	errors.As(err, &errno)
	return errno
}

func receiveBytes(descriptor int, data []byte, flags int) (int, syscall.Errno) {
	count, _, err := syscall.Recvfrom(descriptor, data, flags)
	return count, getErrno(err)
}

func receiveWithTime(descriptor int, data []byte) (int, time.Time, syscall.Errno) {
	count, errno := receiveBytes(descriptor, data, 0)
	return count, time.Time{}, errno
}

func sendBytes(descriptor int, o *output) (int, syscall.Errno) {
	data := o.head
	if len(data) == 0 {
		data = o.body
	}
	count, err := syscall.Write(descriptor, data)
	return count, getErrno(err)
}

// RunPolledReader calls read.
func (c *Conn) RunPolledReader(read func()) { read() }

// RunReadyReaders does nothing, since readers are polled only on Linux.
func RunReadyReaders() {}
