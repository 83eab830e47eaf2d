package catalog

import (
	"cmp"
	"context"
	"database/sql"
	"fmt"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/stdlib"
)

// A pooler in transaction mode runs each transaction on any of its server connections, and its clients' connections outlive a
// recovery or a promotion. So behind one, each transaction repeats the checks of a new connection.

// detectPooler sets isPooled if connection ends at a pooler, which announces another process ID than the server's.
func (c *Catalog) detectPooler(ctx context.Context, connection *pgx.Conn) error {
	var processID uint32
	if err := connection.QueryRow(ctx, "SELECT pg_backend_pid()").Scan(&processID); err != nil {
		return err
	} else if processID != connection.PgConn().PID() {
		c.isPooled.Store(true)
		delete(connection.PgConn().CustomData(), timelineKey) // Its reuse shows nothing about a timeline.
	}
	return nil
}

// checkPooledServer is timelineTracker.checkServer for connection.
func (c *Catalog) checkPooledServer(ctx context.Context, connection *sql.Conn) error {
	return connection.Raw(func(session any) error {
		_, err := c.timelines.checkServer(ctx, session.(*stdlib.Conn).Conn().PgConn())
		return err
	})
}

// scanPooledRows runs query in one transaction with the check of its server's timeline. waitForRecoveredCommits follows the
// query, since the pooler may have held that during a recovery.
func scanPooledRows[T any, P row[T]](ctx context.Context, c *Catalog, query string, arguments []any) ([]T, error) {
	connection, err := c.reader.Conn(ctx)
	if err != nil {
		return nil, fmt.Errorf("query the catalog: %w", err)
	}
	defer connection.Close()
	var results []T
	if err = c.checkPooledServer(ctx, connection); err == nil {
		var rows *sql.Rows
		if rows, err = connection.QueryContext(ctx, query, arguments...); err == nil {
			results, err = decodeRows[T, P](rows)
		}
	}
	if err := connection.Raw(func(session any) error {
		inner := session.(*stdlib.Conn).Conn()
		// The transaction has written nothing. A connection that cannot end it is closed, which frees the pooler's.
		if _, rollbackErr := inner.Exec(ctx, "ROLLBACK"); rollbackErr != nil {
			_ = inner.Close(ctx)
			return cmp.Or(err, rollbackErr)
		} else if err != nil {
			return err
		}
		return waitForRecoveredCommits(ctx, inner)
	}); err != nil {
		return nil, fmt.Errorf("query the catalog: %w", err)
	}
	return results, nil
}
