package catalog

import (
	"cmp"
	"context"
	"database/sql"
	"errors"
	"fmt"
	"slices"
	"sync"
)

// maxGroupSize limits how many changes precede the answer to the first of them.
const maxGroupSize = 64

var errGroupAborted = errors.New("another change has aborted the transaction of the catalog")

// groupCommitter runs the changes that wait for SQLite's one writing connection in one transaction, with one fsync. Each
// has a savepoint, and gets its result only after the commit.
type groupCommitter struct {
	catalog *Catalog
	// leadership is held by the caller that runs a group.
	leadership chan struct{}

	mutex sync.Mutex
	queue []*queuedChange
}

type queuedChange struct {
	ctx    context.Context
	change func(*transaction) error
	err    error
	isDone chan struct{} // closed once err is final
}

// runChange is runTransaction. ctx ends only the wait for a group, since interrupting a statement would fail all of it.
func (g *groupCommitter) runChange(ctx context.Context, change func(*transaction) error) error {
	own := &queuedChange{ctx: ctx, change: change, isDone: make(chan struct{})}
	g.mutex.Lock()
	g.queue = append(g.queue, own)
	g.mutex.Unlock()
	for {
		select {
		case <-own.isDone:
			return own.err
		case g.leadership <- struct{}{}:
			g.runGroup(own)
		case <-ctx.Done():
			if g.removeChange(own) {
				return fmt.Errorf("begin a transaction of the catalog: %w", ctx.Err())
			}
			<-own.isDone
			return own.err
		}
	}
}

// removeChange reports whether removed was still in the queue.
func (g *groupCommitter) removeChange(removed *queuedChange) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	index := slices.Index(g.queue, removed)
	if index >= 0 {
		g.queue = slices.Delete(g.queue, index, index+1)
	}
	return index >= 0
}

// takeGroup returns the oldest changes, or none if own has left the queue.
func (g *groupCommitter) takeGroup(own *queuedChange) []*queuedChange {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if !slices.Contains(g.queue, own) {
		return nil
	}
	group := slices.Clone(g.queue[:min(len(g.queue), maxGroupSize)])
	g.queue = slices.Delete(g.queue, 0, len(group))
	return group
}

// runGroup releases the leadership. A failure of the group replaces every result, since a refusal may depend on an earlier change.
func (g *groupCommitter) runGroup(own *queuedChange) {
	group, err := g.takeGroup(own), errGroupAborted
	defer func() {
		for _, queued := range group {
			queued.err = cmp.Or(err, queued.err)
			close(queued.isDone)
		}
		<-g.leadership
	}()
	if len(group) > 0 {
		err = g.commitGroup(group)
	}
}

func (g *groupCommitter) commitGroup(group []*queuedChange) error {
	ctx := context.Background()
	inner, err := g.catalog.writer.BeginTx(ctx, nil)
	if err != nil {
		return fmt.Errorf("begin a transaction of the catalog: %w", err)
	}
	defer inner.Rollback() //nolint:errcheck // It does nothing after Commit.
	t := &transaction{ctx, g.catalog, preparingExecutor{inner, map[string]*sql.Stmt{}}}
	for _, queued := range group {
		if queued.err = queued.ctx.Err(); queued.err != nil {
			continue
		}
		if err := t.runStatement("SAVEPOINT change"); err != nil {
			return err
		}
		// This fails if SQLite has rolled the whole transaction back, as on a full disk.
		if queued.err = queued.change(t); queued.err != nil && t.runStatement("ROLLBACK TO change") != nil {
			return fmt.Errorf("%w: %s", errGroupAborted, queued.err.Error())
		}
		if err := t.runStatement("RELEASE change"); err != nil {
			return err
		}
	}
	return inner.Commit()
}

// preparingExecutor parses each statement of a transaction once.
type preparingExecutor struct {
	inner      *sql.Tx
	statements map[string]*sql.Stmt // closed with inner
}

func (e preparingExecutor) prepareStatement(ctx context.Context, text string) (_ *sql.Stmt, err error) {
	if e.statements[text] == nil {
		e.statements[text], err = e.inner.PrepareContext(ctx, text)
	}
	return e.statements[text], err
}

func (e preparingExecutor) QueryContext(ctx context.Context, query string, arguments ...any) (*sql.Rows, error) {
	statement, err := e.prepareStatement(ctx, query)
	if err != nil {
		return nil, err
	}
	return statement.QueryContext(ctx, arguments...)
}

func (e preparingExecutor) ExecContext(ctx context.Context, text string, arguments ...any) (sql.Result, error) {
	statement, err := e.prepareStatement(ctx, text)
	if err != nil {
		return nil, err
	}
	return statement.ExecContext(ctx, arguments...)
}
