package tcp

import (
	"runtime"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

const pipeSize = 256 << 10

// pipe carries references to pages from the process to a socket.
type pipe struct {
	descriptors [2]int
	cleanup     runtime.Cleanup
}

// emptyPipes holds about one pipe per thread, since nothing waits while it has one.
var emptyPipes sync.Pool

func closeDescriptors(descriptors [2]int) {
	_, _ = unix.Close(descriptors[0]), unix.Close(descriptors[1])
}

// getPipe returns an empty pipe, or nil.
func getPipe() *pipe {
	if p, isPooled := emptyPipes.Get().(*pipe); isPooled {
		return p
	}
	p := new(pipe)
	if unix.Pipe2(p.descriptors[:], unix.O_CLOEXEC|unix.O_NONBLOCK) != nil {
		return nil
	}
	_, _ = unix.FcntlInt(uintptr(p.descriptors[0]), unix.F_SETPIPE_SZ, pipeSize) // A smaller one takes more calls.
	p.cleanup = runtime.AddCleanup(p, closeDescriptors, p.descriptors)
	return p
}

// spliceBytes sends a prefix of data without copying it. Unless isSpliced, it has sent nothing, and data must be
// copied.
func spliceBytes(descriptor int, data []byte, hasMore bool) (count int, errno syscall.Errno, isSpliced bool) {
	p := getPipe()
	if p == nil {
		return 0, 0, false
	}
	vector := getVector(data)
	size, _, errno := unix.RawSyscall6(unix.SYS_VMSPLICE, uintptr(p.descriptors[1]), uintptr(unsafe.Pointer(&vector)),
		1,
		unix.SPLICE_F_NONBLOCK, 0, 0)
	if errno != 0 {
		emptyPipes.Put(p)
		return 0, 0, false
	}
	flags := uintptr(unix.SPLICE_F_NONBLOCK)
	if hasMore || int(size) < len(data) {
		flags |= unix.SPLICE_F_MORE
	}
	sentSize, _, errno := unix.RawSyscall6(unix.SYS_SPLICE, uintptr(p.descriptors[0]), 0, uintptr(descriptor), 0, size,
		flags)
	if errno == 0 && sentSize == size {
		emptyPipes.Put(p)
		return int(size), 0, true
	}
	// The socket is full or has failed, and the rest must reach no other one.
	p.cleanup.Stop()
	closeDescriptors(p.descriptors)
	return int(sentSize), errno, true
}
