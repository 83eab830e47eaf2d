package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

// PostgreSQL hides a commit until its synchronous replicas have it, unless a cancel request or a recovery ends that wait.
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

// warningKey names the last warning of a connection in its CustomData.
const warningKey = "warning"

// recordWarning is the handler of a connection's notices.
func recordWarning(connection *pgconn.PgConn, notice *pgconn.Notice) {
	if notice.SeverityUnlocalized == "WARNING" {
		connection.CustomData()[warningKey] = notice.Message
	}
}

// takeWarning returns an error if connection has received a warning since the last call. PostgreSQL reports a commit whose wait
// for the replicas was cancelled as a success with a warning, which has a translated text and no code of its own.
func takeWarning(connection *pgx.Conn) error {
	data := connection.PgConn().CustomData()
	defer delete(data, warningKey)
	if message, hasWarning := data[warningKey]; hasWarning {
		return fmt.Errorf("PostgreSQL did not confirm the commit: %s", message)
	}
	return nil
}

// Each writing transaction holds the first free one of its instance's advisory locks, called slots, until it ends in the
// server. selectFreeSlot acquires it, or returns no row if the first $2 slots of the instance $1 are held.
const selectFreeSlot = "SELECT slot FROM generate_series(1, $2::int) AS slot WHERE pg_try_advisory_xact_lock($1::int, slot) LIMIT 1"

// limitWaitingSessions refuses connection while postgresPoolSize sessions of c have unfinished transactions. A commit that
// waits for a replica outlives its connection, so the pool's size alone does not bound them.
func (c *Catalog) limitWaitingSessions(ctx context.Context, connection *pgx.Conn) error {
	err := connection.QueryRow(ctx, selectFreeSlot, c.sessionLockID, postgresPoolSize).Scan(nil)
	if errors.Is(err, pgx.ErrNoRows) {
		return fmt.Errorf("%d transactions of this instance are unfinished: check the synchronous replicas", postgresPoolSize)
	}
	return err
}

// acquireSlot makes limitWaitingSessions count t. It also shortens lock_timeout to the time that t has left, since
// nothing else ends the lock wait of an abandoned statement. It fails if a reload has disabled fsync since configureSession,
// or if t must wait for ConfirmPromotion.
func (t *transaction) acquireSlot() error {
	if !t.catalog.isPostgres {
		return nil
	}
	deadline, _ := t.ctx.Deadline() // runTransaction sets one.
	timeout := max(min(time.Until(deadline), lockTimeout), time.Millisecond)
	isPromoted := "FALSE"
	if t.waitsForPromotion() {
		isPromoted = "(SELECT (timeline <> " + timelineExpression + ") IS TRUE FROM catalog_state)"
	}
	state, err := queryRow[slotState](t.ctx, t, errFsyncDisabled,
		"SELECT "+isPromoted+", concat(("+selectFreeSlot+"), set_config('lock_timeout', $3::bigint::text, TRUE), "+formatCommitSettings(true)+
			") WHERE current_setting('fsync') = 'on'",
		t.catalog.sessionLockID, 2*postgresPoolSize, timeout.Milliseconds())
	if err == nil && state.isPromoted {
		return errPromotionUnconfirmed
	}
	return err
}

// slotState is the result of the query of acquireSlot.
type slotState struct{ isPromoted bool }

func (s *slotState) getColumns() []any { return []any{&s.isPromoted, new(string)} }

// formatBarrierWrite returns a statement that writes the row of replication_barriers whose id the query selectID returns.
func formatBarrierWrite(selectID string) string {
	return "INSERT INTO replication_barriers " + selectID + " ON CONFLICT (id) DO UPDATE SET id = excluded.id"
}

// selectUnconfirmedRecovery returns the ID of the server's last recovery, unless the replicas have confirmed its commits.
// A backend's crash keeps the start time, but changes the end of the replay. A standby needs no confirmation, nor does a
// promoted one that has received from its primary all that it has replayed.
const selectUnconfirmedRecovery = `SELECT recovery_id
	FROM concat(extract(epoch FROM pg_postmaster_start_time()), ' ', pg_last_wal_replay_lsn()) AS recovery_id
	WHERE NOT pg_is_in_recovery() AND (pg_last_wal_receive_lsn() >= pg_last_wal_replay_lsn()) IS NOT TRUE
	EXCEPT SELECT recovery_id FROM confirmed_recovery`

// waitForRecoveredCommits returns nil once the synchronous replicas have all commits from before the server's last
// start or crash recovery.
func waitForRecoveredCommits(ctx context.Context, connection *pgx.Conn) error {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	var recoveryID string
	if err := connection.QueryRow(ctx, selectUnconfirmedRecovery).Scan(&recoveryID); errors.Is(err, pgx.ErrNoRows) {
		return nil
	} else if err != nil {
		return err
	}
	// A read needs these two rows also while default_transaction_read_only is on.
	if _, err := connection.Exec(ctx, "SET default_transaction_read_only = off"); err != nil {
		return err
	}
	// All callers write the same row, so that only one session waits for the replicas, and the others end at lock_timeout.
	// The statements of one call share a transaction.
	_, err := connection.Exec(ctx, "SELECT "+formatCommitSettings(true)+"; "+formatBarrierWrite("SELECT -1"))
	if err := cmp.Or(err, takeWarning(connection)); err != nil {
		return fmt.Errorf("wait for the synchronous replicas before the first read: %w", err)
	}
	// This is a second transaction, because a cancel request makes the first one visible.
	if _, err := connection.Exec(ctx, `INSERT INTO confirmed_recovery VALUES (0, $1)
		ON CONFLICT (id) DO UPDATE SET recovery_id = excluded.recovery_id`, recoveryID); err != nil {
		return err
	}
	_, err = connection.Exec(ctx, "RESET default_transaction_read_only")
	return err
}
