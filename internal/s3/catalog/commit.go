package catalog

import (
	"context"
	"database/sql"
	"fmt"
	"time"

	"github.com/vanterra/gimbal/internal/wait"
)

const (
	// commitCheckInterval exceeds the duration in selectSlowCommits.
	commitCheckInterval = 2 * time.Second
	// query_start is null with track_activities=off.
	selectSlowCommits = `SELECT pid FROM pg_stat_activity WHERE (wait_event = 'SyncRep' OR state = 'active' AND query = 'commit')
		AND coalesce(query_start < now() - interval '1 second', TRUE)`
)

// waitForCommit commits a PostgreSQL transaction, and leaves the commit running if ctx ends first. cancel would end its
// wait for the synchronous replicas and make it visible, so a reader could see an object that a failover loses.
func (c *Catalog) waitForCommit(ctx context.Context, inner *sql.Tx, cancel func()) error {
	commitContext, finishCommit := context.WithCancel(context.WithoutCancel(ctx))
	result := make(chan error, 1)
	go func() {
		defer cancel()
		defer finishCommit()
		result <- inner.Commit()
	}()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		go c.cancelLostCommit(commitContext, cancel)
		return fmt.Errorf("wait for a commit of the catalog: %w", ctx.Err())
	}
}

// cancelLostCommit calls cancel once the current primary has no slow commit, so that lost connections do not fill the pool.
func (c *Catalog) cancelLostCommit(ctx context.Context, cancel func()) {
	for wait.Sleep(ctx, commitCheckInterval) && !c.isClosed.Load() {
		if session, err := queryRow[number](ctx, c, nil, selectSlowCommits); session == nil && err == nil {
			cancel()
		}
	}
}
