package catalog

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"time"

	"github.com/pressly/goose/v3/lock"

	"github.com/vanterra/gimbal/internal/base/wait"
)

const migrationLockInterval, migrationLockAttemptCount = time.Second, 300

// migrationLocker is a lock.SessionLocker that holds goose's advisory lock in a transaction of another connection. A pooler would
// run the lock of a session, the migrations and the unlock in different sessions.
type migrationLocker struct {
	pool   *sql.DB
	holder *sql.Tx
}

func (l *migrationLocker) SessionLock(ctx context.Context, _ *sql.Conn) error {
	for range migrationLockAttemptCount {
		holder, err := l.pool.BeginTx(ctx, &sql.TxOptions{Isolation: sql.LevelReadCommitted})
		if err != nil {
			return err
		}
		var isLocked bool
		err = holder.QueryRowContext(ctx, "SELECT pg_try_advisory_xact_lock($1), set_config('idle_in_transaction_session_timeout', '0', TRUE)",
			lock.DefaultLockID).Scan(&isLocked, new(string))
		if err == nil && isLocked {
			l.holder = holder
			return nil
		} else if err := errors.Join(err, holder.Rollback()); err != nil {
			return err
		} else if !wait.Sleep(ctx, migrationLockInterval) {
			return ctx.Err()
		}
	}
	return fmt.Errorf("another process has held the migration lock for %s", migrationLockAttemptCount*migrationLockInterval)
}

func (l *migrationLocker) SessionUnlock(context.Context, *sql.Conn) error {
	_ = l.holder.Rollback() // It fails only if the connection has ended, as a firewall ends an idle one, and the lock with it.
	return nil
}
