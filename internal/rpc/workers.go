package rpc

import (
	"runtime"
	"sync"
)

// maxIdleWorkers bounds the goroutines, and their stacks, that wait for a task.
const maxIdleWorkers = 64

// workerPool runs each task on a goroutine of its own, which it reuses. Growing a new goroutine's stack would cost
// as much as a read's index lookup.
type workerPool struct {
	goroutines *sync.WaitGroup

	mutex    sync.Mutex
	idle     []chan func() // the last has the warmest stack
	isClosed bool
}

// startTask never blocks.
func (p *workerPool) startTask(task func()) {
	p.mutex.Lock()
	last := len(p.idle) - 1
	if last < 0 {
		p.mutex.Unlock()
		p.goroutines.Go(func() { p.runWorker(task) })
		return
	}
	tasks := p.idle[last]
	p.idle = p.idle[:last]
	p.mutex.Unlock()
	tasks <- task
}

func (p *workerPool) runWorker(task func()) {
	growStack()
	for tasks := make(chan func(), 1); task != nil; task = <-tasks {
		task()
		p.mutex.Lock()
		if p.isClosed || len(p.idle) == maxIdleWorkers {
			close(tasks)
		} else {
			p.idle = append(p.idle, tasks)
		}
		p.mutex.Unlock()
	}
}

// close ends the idle workers, and the others after their tasks.
func (p *workerPool) close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, tasks := range p.idle {
		close(tasks)
	}
	p.idle, p.isClosed = nil, true
}

// growStack gives a new goroutine a 16 KiB stack in one step, while there are few frames to adjust.
//
//go:noinline
func growStack() {
	var padding [9 << 10]byte
	runtime.KeepAlive(&padding)
}
