package catalog

import (
	"context"
	"errors"
	"time"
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

// runPromptly returns the result of query, or ErrSlowQuery. Up to postgresPoolSize queries then continue unobserved, since
// only one that outlasts the connect timeout of a silent host reaches the next.
func runPromptly[T any](ctx context.Context, c *Catalog, query func(context.Context) (T, error)) (result T, _ error) {
	type outcome struct {
		result T
		err    error
	}
	ctx, cancel := context.WithCancel(ctx)
	finished := make(chan outcome, 1)
	go func() {
		defer cancel()
		result, err := query(ctx)
		finished <- outcome{result, err}
	}()
	select {
	case answer := <-finished:
		return answer.result, answer.err
	case <-time.After(promptTimeout):
	}
	if c.detachedCount.Add(1) > postgresPoolSize {
		cancel()
	}
	context.AfterFunc(ctx, func() { c.detachedCount.Add(-1) })
	return result, ErrSlowQuery
}
