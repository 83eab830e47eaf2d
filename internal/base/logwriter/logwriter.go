// Package logwriter keeps a process working while nothing reads its log.
package logwriter

import (
	"bytes"
	"io"
	"log/slog"
	"sync"
	"time"
)

const (
	// stallTimeout is how long a caller waits for its line to be written.
	stallTimeout = 250 * time.Millisecond
	// maxQueuedSize limits the bytes that wait for a stalled output.
	maxQueuedSize = 16 << 20
)

// Writer writes synchronously until its output stalls. It then queues lines without waiting until the output has
// caught up, and drops and counts those beyond maxQueuedSize. It is safe for concurrent use.
type Writer struct {
	output io.Writer

	mutex  sync.Mutex
	queued []byte
	// written is closed once the lines in queued have been written.
	written              chan struct{}
	isWriting, isStalled bool
	droppedCount         int
}

// New returns a Writer to output.
func New(output io.Writer) *Writer {
	return &Writer{output: output, written: make(chan struct{})}
}

// Write takes whole lines, and never fails.
func (w *Writer) Write(line []byte) (int, error) {
	if written := w.queueLine(line); written != nil {
		select {
		case <-written:
		case <-time.After(stallTimeout):
			w.mutex.Lock()
			w.isStalled = w.isWriting
			w.mutex.Unlock()
		}
	}
	return len(line), nil
}

// queueLine returns the channel to wait for, or nil.
func (w *Writer) queueLine(line []byte) <-chan struct{} {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.queued) >= maxQueuedSize {
		w.droppedCount++
		return nil
	}
	if w.queued = append(w.queued, line...); !w.isWriting {
		w.isWriting = true
		go w.drainQueue()
	}
	if w.isStalled {
		return nil
	}
	return w.written
}

func (w *Writer) drainQueue() {
	w.mutex.Lock()
	for len(w.queued) > 0 {
		lines, written := w.queued, w.written
		w.queued, w.written = nil, make(chan struct{})
		w.mutex.Unlock()
		// Only short writes are atomic on a pipe that standard output and standard error share.
		for line := range bytes.Lines(lines) {
			_, _ = w.output.Write(line) // There is nowhere to report a failure.
		}
		close(written)
		w.mutex.Lock()
	}
	droppedCount := w.droppedCount
	w.isWriting, w.isStalled, w.droppedCount = false, false, 0
	w.mutex.Unlock()
	if droppedCount > 0 {
		slog.Warn("dropped log lines while nothing read them", "line_count", droppedCount)
	}
}
