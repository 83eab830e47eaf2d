package tcp

import (
	"errors"
	"iter"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// pollBatchSize is the most connections that a worker takes at a time.
	pollBatchSize = 4
	// A worker that has found input for maxWorkerTime without a pause starts one more.
	maxWorkerTime = 500 * time.Microsecond
	// maxCallerBatchCount bounds the work of RunReadyReaders, whose caller has a request of its own.
	maxCallerBatchCount = 8
)

// poller runs the readers of many connections as coroutines, on as few threads as keep up with their input. The Go
// runtime would wake a thread for each connection that has input; see journal/design/read-cpu.md.
type poller struct {
	descriptor  int // of an epoll instance
	workerCount atomic.Int32

	mutex   sync.RWMutex
	readers map[int32]*polledReader // by descriptor
}

// getPoller returns the poller of the process, which is never closed.
var getPoller = sync.OnceValues(func() (*poller, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	err = unix.SetNonblock(descriptor, true)
	file := os.NewFile(uintptr(descriptor), "epoll")
	raw, rawErr := file.SyscallConn()
	// Only a file for which the runtime can wait supports deadlines.
	if err := errors.Join(err, rawErr, file.SetReadDeadline(time.Time{})); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	p := &poller{descriptor: descriptor, readers: map[int32]*polledReader{}}
	go func() {
		// Read never returns, since the file has no deadline and stays open.
		_ = raw.Read(func(uintptr) bool {
			p.workerCount.Add(1)
			p.runWorker()
			return false
		})
	}()
	return p, nil
})

// runWorker resumes readers until none has input. The caller has incremented workerCount.
func (p *poller) runWorker() {
	defer p.workerCount.Add(-1)
	var events [pollBatchSize]unix.EpollEvent
	for startTime := time.Now(); ; {
		batch := p.takeEvents(&events)
		if len(batch) == 0 {
			return
		}
		if len(batch) > 1 && time.Since(startTime) > maxWorkerTime {
			if startTime = time.Now(); int(p.workerCount.Load()) < runtime.GOMAXPROCS(0) {
				p.workerCount.Add(1)
				go p.runWorker()
			}
		}
		p.runReaders(batch)
	}
}

// RunReadyReaders runs polled readers that have input, on the caller's goroutine. A process that is short of CPU time calls
// it before it takes new work, since the poller's own turn comes only after that of every other socket with input.
func RunReadyReaders() {
	p, err := getPoller()
	if err != nil {
		return
	}
	var events [pollBatchSize]unix.EpollEvent
	for range maxCallerBatchCount {
		batch := p.takeEvents(&events)
		if len(batch) == 0 {
			return
		}
		p.runReaders(batch)
	}
}

// takeEvents returns the start of events, which the caller must pass to runReaders. It does not block.
func (p *poller) takeEvents(events *[pollBatchSize]unix.EpollEvent) []unix.EpollEvent {
	// With a timeout of 0, the call is never interrupted.
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.descriptor),
		uintptr(unsafe.Pointer(events)), pollBatchSize, 0, 0, 0)
	if errno != 0 {
		return nil
	}
	return events[:count]
}

func (p *poller) runReaders(events []unix.EpollEvent) {
	for _, event := range events {
		p.mutex.RLock()
		reader := p.readers[event.Fd]
		p.mutex.RUnlock()
		if reader != nil {
			reader.handleEvent()
		}
	}
}

func (p *poller) addReader(descriptor int32, reader *polledReader) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.readers[descriptor] = reader
}

// removeReader keeps the reader of a later connection that has the same descriptor.
func (p *poller) removeReader(descriptor int32, reader *polledReader) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.readers[descriptor] == reader {
		delete(p.readers, descriptor)
	}
}

// polledReader is the coroutine that reads one connection.
type polledReader struct {
	poller  *poller
	conn    *Conn
	control func(descriptor uintptr) // controlEpoll, bound once to save an allocation per event

	// mutex guards the coroutine and the fields below.
	mutex     sync.Mutex
	resume    func() (struct{}, bool) // nil once the poller no longer runs the coroutine
	operation uintptr                 // of the next epoll_ctl
}

// handleEvent runs the coroutine until it waits for input, and then requests one more event.
func (r *polledReader) handleEvent() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.resume == nil {
		return
	}
	if _, isWaiting := r.resume(); !isWaiting || r.conn.raw.Control(r.control) != nil {
		r.conn.stopPolling()
	}
}

func (r *polledReader) controlEpoll(descriptor uintptr) {
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT, Fd: int32(descriptor)}
	_, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_CTL, uintptr(r.poller.descriptor), r.operation, descriptor,
		uintptr(unsafe.Pointer(&event)), 0, 0)
	if r.operation = unix.EPOLL_CTL_MOD; errno != 0 {
		r.conn.stopPolling()
	}
}

// RunPolledReader calls read, at most once per connection, on threads that it shares with the readers of other
// connections. So read must block in nothing but the function from NewInputWaiter, which then ignores deadlines.
func (c *Conn) RunPolledReader(read func()) {
	p, err := getPoller()
	if err != nil {
		read()
		return
	}
	resume, finish := iter.Pull(func(yield func(struct{}) bool) {
		c.waitForEvent = yield
		read()
	})
	r := &polledReader{poller: p, conn: c, resume: resume, operation: unix.EPOLL_CTL_ADD}
	r.control = r.controlEpoll
	var key int32
	c.controlSocket(func(descriptor int) {
		key = int32(descriptor)
		p.addReader(key, r)
	})
	defer p.removeReader(key, r)
	r.handleEvent()
	<-c.pollingStopped
	r.mutex.Lock()
	r.resume = nil
	r.mutex.Unlock()
	finish() // The rest of read runs here, and waits through the Go runtime.
}
