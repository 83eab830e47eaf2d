//go:build amd64 || arm64

package disk

import (
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// controlBlock is struct iocb of Linux's asynchronous I/O. Its zero opcode is a read.
type controlBlock struct {
	index      uint64
	_          [12]byte
	descriptor uint32
	buffer     *byte
	length     int
	offset     int64
	_          [16]byte
}

// completionEvent is struct io_event. A negative result is an errno.
type completionEvent struct {
	index, _  uint64
	result, _ int64
}

// submissionQueue is a context of asynchronous I/O, and the memory that the kernel reads and writes for one batch.
type submissionQueue struct {
	context  uintptr
	blocks   [maxBatchCount]controlBlock
	pointers [maxBatchCount]*controlBlock
	events   [maxBatchCount]completionEvent
}

// idleQueues keeps contexts, since destroying one takes tens of milliseconds.
var idleQueues = make(chan *submissionQueue, maxConcurrency)

// takeQueue returns nil if the kernel refuses a context, as it does beyond fs.aio-max-nr.
func takeQueue() *submissionQueue {
	select {
	case queue := <-idleQueues:
		return queue
	default:
	}
	var context uintptr
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, maxBatchCount, uintptr(unsafe.Pointer(&context)), 0); errno != 0 {
		return nil
	}
	return &submissionQueue{context: context}
}

// destroyContext waits for the reads in flight.
func (q *submissionQueue) destroyContext() {
	_, _, _ = unix.Syscall(unix.SYS_IO_DESTROY, q.context, 0, 0)
}

func isBuffered(read Read) bool {
	file, isSystemFile := read.File.(*linuxFile)
	return !isSystemFile || !file.isDirect
}

// submitReads performs the first of reads concurrently, and returns how many. The caller performs the next by itself
// if that is 0.
func submitReads(reads []Read) int {
	if len(reads) == 1 || slices.ContainsFunc(reads, isBuffered) {
		return 0
	}
	q := takeQueue()
	if q == nil {
		return 0
	}
	for index, read := range reads {
		q.blocks[index] = controlBlock{
			index: uint64(index), descriptor: uint32(read.File.(*linuxFile).descriptor),
			buffer: unsafe.SliceData(read.Buffer), length: len(read.Buffer), offset: read.Offset,
		}
		q.pointers[index] = &q.blocks[index]
	}
	count, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, q.context, uintptr(len(reads)), uintptr(unsafe.Pointer(&q.pointers)))
	if errno != 0 {
		count = 0
	}
	if !q.waitForReads(reads[:count]) {
		q.destroyContext()
		return 0
	}
	clear(q.blocks[:]) // They would keep the buffers reachable.
	select {
	case idleQueues <- q:
	default:
		q.destroyContext()
	}
	return int(count)
}

// waitForReads sets the Size of each of the submitted reads. It returns false if some may still be in flight.
func (q *submissionQueue) waitForReads(reads []Read) bool {
	for pendingCount := uintptr(len(reads)); pendingCount > 0; {
		count, _, errno := unix.Syscall6(unix.SYS_IO_GETEVENTS, q.context, pendingCount, pendingCount,
			uintptr(unsafe.Pointer(&q.events)), 0, 0)
		if errno == unix.EINTR {
			continue
		} else if errno != 0 {
			return false
		}
		for _, event := range q.events[:count] {
			reads[event.index].Size = int(max(event.result, 0))
		}
		pendingCount -= count
	}
	return true
}
