package catalog

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

// promptTimeout is below the second in which a read is refused.
const promptTimeout = 900 * time.Millisecond

// ErrSlowQuery is the cause of a query's failure after promptTimeout.
var ErrSlowQuery = errors.New("the catalog did not answer within " + promptTimeout.String())

type promptKey struct{}

// WithPromptTimeout makes each query of PostgreSQL with the result fail after promptTimeout. It suits lookups by key.
func WithPromptTimeout(ctx context.Context) context.Context {
	return context.WithValue(ctx, promptKey{}, true)
}

func isPrompt(ctx context.Context) bool { return ctx.Value(promptKey{}) != nil }

// lookupQueue limits the prompt queries to the size of the pool, which would serve its waiters in random order.
type lookupQueue struct {
	slots *semaphore.Weighted
	// answerTime is when a query last succeeded.
	answerTime atomic.Pointer[time.Time]
}

func newLookupQueue() *lookupQueue {
	q := &lookupQueue{slots: semaphore.NewWeighted(postgresPoolSize)}
	q.answerTime.Store(new(time.Time))
	return q
}

// runPromptly returns the result of query, or ErrSlowQuery after promptTimeout. The wait for a slot does not count against a query
// that has got one, as far as the server has answered others: all would otherwise start too late once the queue is long.
//
// A query that has started continues unobserved. Cancelling it would close its connection, and only one that outlasts the connect
// timeout of a silent host reaches the next.
func runPromptly[T any](ctx context.Context, q *lookupQueue, query func(context.Context) (T, error)) (result T, _ error) {
	deadline := time.Now().Add(promptTimeout)
	slotContext, cancel := context.WithDeadlineCause(ctx, deadline, ErrSlowQuery)
	defer cancel()
	if q.slots.Acquire(slotContext, 1) != nil {
		return result, context.Cause(slotContext)
	}
	timeout := max(time.Until(deadline), time.Until(q.answerTime.Load().Add(promptTimeout)))
	type outcome struct {
		result T
		err    error
	}
	finished := make(chan outcome, 1)
	go func() {
		defer q.slots.Release(1)
		result, err := query(ctx)
		if err == nil {
			q.answerTime.Store(new(time.Now()))
		}
		finished <- outcome{result, err}
	}()
	select {
	case answer := <-finished:
		return answer.result, answer.err
	case <-time.After(timeout):
		return result, ErrSlowQuery
	}
}
