package refsync

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/vanterra/gimbal/internal/base/wait"
)

const pollInterval = time.Second

// queue is a table of the catalog whose rows any instance may claim. One that is not removed becomes due again.
type queue[T comparable] struct {
	concurrency    int
	failureMessage string
	getTime        func() time.Time
	claim          func(ctx context.Context, now time.Time, limit int) ([]T, error)
	execute        func(context.Context, T) error
}

// run executes due rows until ctx ends. A row that stalls occupies one worker, and delays no other.
func (q queue[T]) run(ctx context.Context, logger *slog.Logger) {
	var running sync.Map
	var workers sync.WaitGroup
	defer workers.Wait()
	slots, logLimit := semaphore.NewWeighted(int64(q.concurrency)), rate.Sometimes{Interval: pollInterval}
	logFailure := func(err error) {
		if err != nil && ctx.Err() == nil {
			logLimit.Do(func() { logger.Warn(q.failureMessage, "error", err) })
		}
	}
	for {
		rows, err := q.claim(ctx, q.getTime(), q.concurrency)
		logFailure(err)
		for _, row := range rows {
			if _, isRunning := running.LoadOrStore(row, true); isRunning {
				continue
			} else if slots.Acquire(ctx, 1) != nil {
				return
			}
			workers.Go(func() {
				defer slots.Release(1)
				defer running.Delete(row)
				logFailure(q.execute(ctx, row))
			})
		}
		if len(rows) < q.concurrency && !wait.Sleep(ctx, pollInterval) {
			return
		}
	}
}
