package catalog

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

// PostgreSQL hides a commit until its synchronous replicas have it, unless a cancel request or a restart ends that wait.
// A reader could then see an object that a failover loses. The connection hooks in this file cover both cases.

// suppressCancelRequests makes the connection of config fail to dial once it is established, which pgx does only to
// send a cancel request. An abandoned statement that waits for a lock still ends at lock_timeout.
func suppressCancelRequests(_ context.Context, config *pgx.ConnConfig) error {
	var isConnected atomic.Bool
	dial := config.DialFunc
	config.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
		if isConnected.Load() {
			return nil, errors.New("a writing connection sends no cancel request")
		}
		return dial(ctx, network, address)
	}
	config.AfterConnect = func(context.Context, *pgconn.PgConn) error {
		isConnected.Store(true)
		return nil
	}
	return nil
}

// limitWaitingSessions refuses connection while postgresPoolSize sessions of c have unfinished transactions. A commit that
// waits for a replica outlives its connection, so the pool's size alone does not bound them. pg_locks needs no privilege.
func (c *Catalog) limitWaitingSessions(ctx context.Context, connection *pgx.Conn) error {
	var sessionCount int
	err := connection.QueryRow(ctx, `SELECT count(*) FROM pg_locks WHERE locktype = 'transactionid' AND granted AND pid IN (
		SELECT pid FROM pg_locks WHERE locktype = 'advisory' AND classid = $1::int::oid AND objsubid = 2)`,
		c.sessionLockID).Scan(&sessionCount)
	if err != nil {
		return err
	} else if sessionCount >= postgresPoolSize {
		return fmt.Errorf("%d transactions of this instance are unfinished: check the synchronous replicas", sessionCount)
	}
	_, err = connection.Exec(ctx, "SELECT pg_advisory_lock_shared($1::int, 0)", c.sessionLockID)
	return err
}

// waitForRecoveredCommits returns nil once the synchronous replicas have all commits from before the server's start.
func (c *Catalog) waitForRecoveredCommits(ctx context.Context, connection *pgx.Conn) error {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	var startTime time.Time
	var isStandby bool
	err := connection.QueryRow(ctx, "SELECT pg_postmaster_start_time(), pg_is_in_recovery()").Scan(&startTime, &isStandby)
	if err != nil || isStandby || startTime.UnixMicro() == c.confirmedStartTime.Load() {
		return err
	}
	if _, err := connection.Exec(ctx, emitLogMessage); err != nil {
		return fmt.Errorf("wait for the synchronous replicas before the first read: %w", err)
	}
	c.confirmedStartTime.Store(startTime.UnixMicro())
	return nil
}
