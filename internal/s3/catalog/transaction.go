package catalog

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"hash/fnv"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/stdlib"

	"github.com/vanterra/gimbal/internal/base/wait"
)

const (
	lockNotAvailableCode = "55P03"
	deadlockCode         = "40P01"
)

// isLockFailure reports whether PostgreSQL has rolled a transaction back that can succeed if it is repeated.
func isLockFailure(err error) bool {
	failure, _ := errors.AsType[*pgconn.PgError](err)
	return failure != nil && (failure.Code == lockNotAvailableCode || failure.Code == deadlockCode)
}

type transaction struct {
	ctx     context.Context
	catalog *Catalog
	inner   executor
}

// executor runs the statements of a transaction.
type executor interface {
	QueryContext(ctx context.Context, query string, arguments ...any) (*sql.Rows, error)
	ExecContext(ctx context.Context, statement string, arguments ...any) (sql.Result, error)
}

func (t *transaction) limitQuery(ctx context.Context) (context.Context, context.CancelFunc) {
	return ctx, func() {}
}

func (t *transaction) runQuery(ctx context.Context, query string, arguments []any) (*sql.Rows, error) {
	return t.inner.QueryContext(ctx, query, arguments...)
}

// countChanges runs statement and returns the number of rows that it changed.
func (t *transaction) countChanges(statement string, arguments ...any) (int64, error) {
	result, err := t.inner.ExecContext(t.ctx, statement, encodeArguments(arguments)...)
	if err != nil {
		return 0, fmt.Errorf("change the catalog: %w", err)
	}
	return result.RowsAffected()
}

func (t *transaction) runStatement(statement string, arguments ...any) error {
	_, err := t.countChanges(statement, arguments...)
	return err
}

// requireChange runs statement, and returns unchanged if it changes no row.
func (t *transaction) requireChange(unchanged error, statement string, arguments ...any) error {
	rowCount, err := t.countChanges(statement, arguments...)
	if err == nil && rowCount == 0 {
		return unchanged
	}
	return err
}

// acquireLock holds the lock called name until the transaction ends. SQLite runs one transaction at a time.
func (t *transaction) acquireLock(name string, isShared bool) error {
	if !t.catalog.isPostgres {
		return nil
	}
	function, hash := "pg_advisory_xact_lock", fnv.New64a()
	if isShared {
		function += "_shared"
	}
	hash.Write([]byte(name))
	return t.runStatement("SELECT "+function+"($1)", int64(hash.Sum64()))
}

// requireReplication makes the commit wait for the synchronous replicas, which PostgreSQL does only if the transaction
// has written to the log. A commit whose wait was cancelled is visible, although no replica may have it.
func (t *transaction) requireReplication() error {
	if !t.catalog.isPostgres {
		return nil
	}
	return t.runStatement(formatBarrierWrite("SELECT pg_backend_pid() % 65536 WHERE txid_current_if_assigned() IS NULL"))
}

// runTransaction commits what change does, unless it fails. After another error, the commit may have happened.
func (c *Catalog) runTransaction(ctx context.Context, change func(*transaction) error) (err error) {
	defer convertError(&err)
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	if !c.isPostgres {
		return c.groupCommitter.runChange(ctx, change)
	}
	for {
		err := c.attemptTransaction(ctx, change)
		if errors.Is(err, errPromotionUnconfirmed) && wait.Sleep(ctx, promotionPollInterval) {
			continue
		}
		// lock_timeout removes the transactions of a paused instance from a lock's queue. Those of a running one return.
		if !isLockFailure(err) {
			return err
		}
	}
}

func (c *Catalog) attemptTransaction(ctx context.Context, change func(*transaction) error) error {
	connection, err := c.writer.Conn(ctx)
	if err != nil {
		return fmt.Errorf("begin a transaction of the catalog: %w", err)
	}
	defer connection.Close()
	// Each statement must see the commits that preceded its locks, whatever the server's default level is.
	inner, err := connection.BeginTx(ctx, &sql.TxOptions{Isolation: sql.LevelReadCommitted})
	if err != nil {
		return fmt.Errorf("begin a transaction of the catalog: %w", err)
	}
	defer inner.Rollback() //nolint:errcheck // It does nothing after Commit.
	if c.isPooled.Load() {
		if err := c.checkPooledServer(ctx, connection); err != nil {
			return err
		}
	}
	t := &transaction{ctx, c, inner}
	if err := t.acquireSlot(); err != nil {
		return err
	}
	if err := change(t); err != nil {
		return err
	}
	if err := inner.Commit(); err != nil {
		return err
	}
	return connection.Raw(func(session any) error { return takeWarning(session.(*stdlib.Conn).Conn()) })
}

func (c *Catalog) runStatement(ctx context.Context, statement string, arguments ...any) error {
	return c.runTransaction(ctx, func(t *transaction) error { return t.runStatement(statement, arguments...) })
}

// getSkipLockedClause returns the end of a subquery that selects rows for an update without waiting for any.
func (c *Catalog) getSkipLockedClause() string {
	if c.isPostgres {
		return " FOR UPDATE SKIP LOCKED"
	}
	return ""
}
