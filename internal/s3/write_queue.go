package s3

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"
)

// maxQueueDelay is the time after a write's arrival for which later writes of its key wait for its commit.
const maxQueueDelay = 2 * time.Second

// writeQueue lets the overlapping writes of a key commit in the order of their sequences, so that none is overtaken. It only saves
// retries: the catalog refuses an overtaken write anyway. The limit on handlers bounds it.
type writeQueue struct {
	mutex  sync.Mutex
	writes map[string][]*queuedWrite
}

// queuedWrite is a request in a writeQueue. It is nil for a request that is not queued.
type queuedWrite struct {
	queue    *writeQueue
	path     string
	deadline time.Time
	// hasSequence is closed once sequence is set, and hasLeft by the first leaveQueue.
	sequence             int64
	hasSequence, hasLeft chan struct{}
}

// isQueued reports whether r may be a PutObject, CopyObject or DeleteObject. It excludes rclone, which reads a key's metadata
// after its write, and deletes the object as corrupt if a write that has waited for it has just replaced that.
func (r *request) isQueued() bool {
	query := r.Request().URI().QueryArgs()
	return (r.Method() == http.MethodPut || r.Method() == http.MethodDelete) && !query.Has("uploadId") && !query.Has("acl") &&
		!strings.HasPrefix(r.Get("User-Agent"), "rclone/")
}

// addWrite must precede the issue of the write's sequence, so that each write with a higher one finds it.
func (q *writeQueue) addWrite(path string) *queuedWrite {
	write := &queuedWrite{
		queue: q, path: strings.Clone(path), deadline: time.Now().Add(maxQueueDelay),
		hasSequence: make(chan struct{}), hasLeft: make(chan struct{}),
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.writes == nil {
		q.writes = map[string][]*queuedWrite{}
	}
	q.writes[write.path] = append(q.writes[write.path], write)
	return write
}

func (w *queuedWrite) setSequence(sequence int64) {
	if w != nil {
		w.sequence = sequence
		close(w.hasSequence)
	}
}

// waitForEarlierWrites returns once each write of the key with a lower sequence has left the queue or reached its deadline.
func (w *queuedWrite) waitForEarlierWrites(ctx context.Context) {
	if w == nil {
		return
	}
	w.queue.mutex.Lock()
	others := slices.Clone(w.queue.writes[w.path])
	w.queue.mutex.Unlock()
	for _, other := range others {
		if other != w {
			other.waitIfEarlier(ctx, w.sequence)
		}
	}
}

func (w *queuedWrite) waitIfEarlier(ctx context.Context, sequence int64) {
	ctx, cancel := context.WithDeadline(ctx, w.deadline)
	defer cancel()
	select {
	case <-w.hasSequence:
		if w.sequence > sequence {
			return
		}
	case <-ctx.Done():
	}
	select {
	case <-w.hasLeft:
	case <-ctx.Done():
	}
}

// leaveQueue follows the write's commit or failure.
func (w *queuedWrite) leaveQueue() {
	if w == nil {
		return
	}
	q := w.queue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if index := slices.Index(q.writes[w.path], w); index >= 0 {
		if q.writes[w.path] = slices.Delete(q.writes[w.path], index, index+1); len(q.writes[w.path]) == 0 {
			delete(q.writes, w.path)
		}
		close(w.hasLeft)
	}
}
