package wait

import (
	"context"
	"io"
	"time"
)

// idleTimerKey is the context key of the function that restarts the timers of all enclosing calls of WithIdleTimeout.
type idleTimerKey struct{}

// WithIdleTimeout is context.WithTimeout, except that each read from a NewProgressReader restarts timeout, and that
// context.DeadlineExceeded is the cause of the result instead of its error.
func WithIdleTimeout(parent context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	timer := time.AfterFunc(timeout, func() { cancel(context.DeadlineExceeded) })
	return context.WithValue(ctx, idleTimerKey{}, func() {
			timer.Reset(timeout)
			restartIdleTimers(parent)
		}), func() {
			timer.Stop()
			cancel(nil)
		}
}

func restartIdleTimers(ctx context.Context) {
	if restartTimers, hasTimer := ctx.Value(idleTimerKey{}).(func()); hasTimer {
		restartTimers()
	}
}

// NewProgressReader returns a reader of source that restarts the idle timeouts of ctx whenever it returns bytes.
func NewProgressReader(ctx context.Context, source io.Reader) io.Reader {
	return progressReader{source, func() { restartIdleTimers(ctx) }}
}

type progressReader struct {
	source         io.Reader
	recordProgress func()
}

func (r progressReader) Read(buffer []byte) (int, error) {
	size, err := r.source.Read(buffer)
	if size > 0 {
		r.recordProgress()
	}
	return size, err
}
