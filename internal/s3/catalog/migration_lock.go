package catalog

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5/stdlib"
	"github.com/pressly/goose/v3/lock"

	"github.com/vanterra/gimbal/internal/base/wait"
)

const migrationLockInterval, migrationLockAttemptCount = time.Second, 300

// migrationLocker is a lock.SessionLocker that takes goose's advisory lock in a transaction, since a pooler would run the lock of a
// session, the migrations and the unlock in different sessions. goose selects the pending migrations in that transaction, and its own
// BEGIN continues it. The first migration's COMMIT thus releases the lock, so each call of goose must apply at most one.
type migrationLocker struct{}

func (l migrationLocker) SessionLock(ctx context.Context, connection *sql.Conn) error {
	for range migrationLockAttemptCount {
		var isLocked bool
		// The second BEGIN causes a warning, which recordWarning would attribute to a later commit.
		_, err := connection.ExecContext(ctx, "BEGIN ISOLATION LEVEL READ COMMITTED; SET LOCAL client_min_messages = error")
		if err == nil {
			err = connection.QueryRowContext(ctx, "SELECT pg_try_advisory_xact_lock($1)", lock.DefaultLockID).Scan(&isLocked)
		}
		if err == nil && isLocked {
			return nil
		} else if err := errors.Join(err, l.SessionUnlock(ctx, connection)); err != nil {
			return err
		} else if !wait.Sleep(ctx, migrationLockInterval) {
			return ctx.Err()
		}
	}
	return fmt.Errorf("another process has held the migration lock for %s", migrationLockAttemptCount*migrationLockInterval)
}

// SessionUnlock ends the transaction, unless a migration has. A connection that cannot end it is closed.
func (migrationLocker) SessionUnlock(ctx context.Context, connection *sql.Conn) error {
	return connection.Raw(func(session any) error {
		const idleStatus = 'I'
		inner := session.(*stdlib.Conn).Conn()
		if inner.PgConn().TxStatus() == idleStatus {
			return nil
		}
		_, err := inner.Exec(ctx, "ROLLBACK")
		if err != nil {
			_ = inner.Close(ctx)
		}
		return err
	})
}
