package httpserver

import (
	"errors"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vanterra/gimbal/internal/transport/tcp"
)

// journal/design/overload.md has the measurements behind these values.
const (
	// A pass of the network poller starts servedReadCount reads per core, and refuses up to refusedReadCount.
	servedReadCount, refusedReadCount = 8, 32
	// maxBacklogDelay leaves a read the rest of the promised second for its fetch.
	maxBacklogDelay = 700 * time.Millisecond
	// A pass counts as at most maxPassTime of delay, and the time before a request is read as at most maxInputAge. More
	// is a pause of the process. Its backlog must be served, since the retries of a refusal cost more than the read.
	maxPassTime, maxInputAge = 20 * time.Millisecond, 200 * time.Millisecond
	// abandonedDelay is the wait after which a client that has closed its sending side is taken to have given up.
	abandonedDelay = time.Second
)

// readBacklog holds the reads of a process that is short of CPU time. Without it they wait in the poller's ready list, and
// so does every step of every fetch. Fetches then take seconds, and are hedged although no node is slow.
type readBacklog struct {
	// waitForPass returns once the goroutines whose input has arrived have been woken.
	waitForPass func()
	isActive    atomic.Bool

	mutex sync.Mutex
	reads []*waitingRead
	// runningTime is the sum of the passes' times.
	runningTime time.Duration
}

type waitingRead struct {
	// startTime is a readBacklog.runningTime. delay and isRefused are valid once decided is closed.
	startTime, delay time.Duration
	isRefused        bool
	decided          chan struct{}
}

// waitForTurn returns at once if inputAge is 0 and no read waits. delay omits the pauses of the process.
func (b *readBacklog) waitForTurn(inputAge time.Duration) (delay time.Duration, isRefused bool) {
	if inputAge == 0 && !b.isActive.Load() {
		return 0, false
	}
	b.mutex.Lock()
	r := &waitingRead{startTime: b.runningTime - min(inputAge, maxInputAge), decided: make(chan struct{})}
	if b.reads = append(b.reads, r); !b.isActive.Swap(true) {
		go b.dispatchReads()
	}
	b.mutex.Unlock()
	<-r.decided
	return r.delay, r.isRefused
}

func (b *readBacklog) dispatchReads() {
	for isActive := true; isActive; {
		startTime := time.Now()
		b.waitForPass()
		isActive = b.releaseReads(min(time.Since(startTime), maxPassTime))
	}
}

// releaseReads serves the oldest reads, refuses the next ones if they are overdue, and reports whether any remains.
func (b *readBacklog) releaseReads(passTime time.Duration) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.runningTime += passTime
	coreCount := runtime.GOMAXPROCS(0)
	for index := 0; len(b.reads) > 0 && index < (servedReadCount+refusedReadCount)*coreCount; index++ {
		r, isServed := b.reads[0], index < servedReadCount*coreCount
		if r.delay = b.runningTime - r.startTime; !isServed && r.delay < maxBacklogDelay {
			break
		}
		b.reads[0], b.reads, r.isRefused = nil, b.reads[1:], !isServed
		close(r.decided)
	}
	b.isActive.Store(len(b.reads) > 0)
	return len(b.reads) > 0
}

// pollBarrier is a pipe whose reader takes its turn in the poller's ready list. runtime.Gosched would not do, since the
// runtime polls only when no goroutine is runnable, or every 10 ms.
type pollBarrier struct{ reader, writer *os.File }

func newPollBarrier() (pollBarrier, error) {
	reader, writer, err := os.Pipe()
	return pollBarrier{reader, writer}, err
}

// waitForPass returns at once after close, which is the only cause of an error.
func (p pollBarrier) waitForPass() {
	raw, err := p.reader.SyscallConn()
	if err != nil {
		return
	}
	buffer, isWritten := make([]byte, 1), false
	_ = raw.Read(func(uintptr) (isReady bool) {
		if isWritten {
			return true
		}
		_, writeErr := p.writer.Write(buffer)
		isWritten = true
		return writeErr != nil
	})
	_, _ = p.reader.Read(buffer)
}

func (p pollBarrier) close() error { return errors.Join(p.reader.Close(), p.writer.Close()) }

// admitRead marks c as busy, waits for the turn of its request, and reports false if c has been evicted.
func (s *Server) admitRead(c *Conn) bool {
	inputAge := c.GetInputAge()
	if inputAge > 0 && c.hasServed.Load() { // A pipelined request has been waiting for the previous response.
		inputAge = min(inputAge, max(c.set.getTime()-time.Duration(c.idleTime.Load())-tcp.InputAgeResolution, 0))
	}
	if !c.beginRequest() {
		return false
	}
	startTime := time.Now()
	c.backlogDelay, c.isReadRefused = s.backlog.waitForTurn(inputAge)
	if c.backlogDelay > 0 && !c.isReadRefused {
		c.isReadRefused = inputAge+time.Since(startTime) > abandonedDelay && c.HasPeerClosed()
	}
	return true
}

// GetBacklogDelay returns how long the current request waited for a core before its handler. That is 0 unless it is a
// plain read in HTTP/1.1.
func (c *Conn) GetBacklogDelay() time.Duration { return c.backlogDelay }
