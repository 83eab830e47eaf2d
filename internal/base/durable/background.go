package durable

import (
	"slices"
	"sync"
	"time"
)

// backgroundWaitTimeout is how long BackgroundWriter.Write waits for a disk that was idle.
const backgroundWaitTimeout = 250 * time.Millisecond

// BackgroundWriter replaces files whose loss is harmless, so that a hung disk does not block its caller. The zero value
// is ready for concurrent use. It runs a goroutine only while a write is unfinished.
type BackgroundWriter struct {
	mutex sync.Mutex
	// queue has the latest write of each name that has not started, in the order of the first.
	queue     []backgroundWrite
	isRunning bool
}

type backgroundWrite struct {
	name  string
	write func()
}

// Write runs write after the earlier writes, unless a later one with the same name replaces it first. It waits for up to
// backgroundWaitTimeout, and not at all while an earlier write is unfinished.
func (w *BackgroundWriter) Write(name string, write func()) {
	w.mutex.Lock()
	if index := slices.IndexFunc(w.queue, func(queued backgroundWrite) bool { return queued.name == name }); index >= 0 {
		w.queue[index].write = write
	} else {
		w.queue = append(w.queue, backgroundWrite{name, write})
	}
	wasRunning := w.isRunning
	w.isRunning = true
	w.mutex.Unlock()
	if wasRunning {
		return
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		for next := w.takeWrite(); next != nil; next = w.takeWrite() {
			next()
		}
	}()
	select {
	case <-done:
	case <-time.After(backgroundWaitTimeout):
	}
}

// takeWrite removes the first write from the queue. If it returns nil, the goroutine must end.
func (w *BackgroundWriter) takeWrite() (write func()) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isRunning = len(w.queue) > 0; w.isRunning {
		write = w.queue[0].write
		w.queue = slices.Delete(w.queue, 0, 1)
	}
	return write
}
