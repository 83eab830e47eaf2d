package catalog

import (
	"context"
	"database/sql/driver"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

// The promotion of a replica starts a new PostgreSQL timeline, while instances may still read from the former primary. So the
// catalog stores the timeline on which instances may write, and accepts a new one only after the leases of those reads have ended.

const (
	// LeaseDuration is how long an instance serves after it has confirmed that its server is the primary.
	LeaseDuration = 10 * time.Second
	// timelineExpression is NULL on a replica.
	timelineExpression    = "CASE WHEN NOT pg_is_in_recovery() THEN left(pg_walfile_name(pg_current_wal_lsn()), 8) END"
	promotionPollInterval = 250 * time.Millisecond
	// timelineKey names the timeline of a connection in its CustomData.
	timelineKey = "timeline"
	// idleStatus is the TxStatus of a connection without a transaction.
	idleStatus = 'I'
)

var errPromotionUnconfirmed = errors.New("PostgreSQL has been promoted, and instances may still read from its former primary")

// IsPostgres reports whether the catalog may have replicas.
func (c *Catalog) IsPostgres() bool { return c.isPostgres }

// initializeTimeline stores the timeline in the first call after the migration.
func (c *Catalog) initializeTimeline(ctx context.Context) error {
	if !c.isPostgres {
		return nil
	}
	// A reading connection would wait for the synchronous replicas after a recovery.
	var timeline string
	if err := c.writer.QueryRowContext(ctx, "SELECT timeline FROM catalog_state").Scan(&timeline); err != nil || timeline != "" {
		return err
	}
	return c.runStatement(ctx, "UPDATE catalog_state SET timeline = "+timelineExpression+" WHERE timeline = ''")
}

// RequirePromotionConfirmation makes each later transaction after a promotion wait for ConfirmPromotion, by any instance.
func (c *Catalog) RequirePromotionConfirmation() { c.requiresConfirmedPromotion.Store(true) }

type promotionExemptionKey struct{}

// WithPromotionExemption returns a context whose transactions do not wait for ConfirmPromotion. They must change nothing that a client reads.
func WithPromotionExemption(ctx context.Context) context.Context {
	return context.WithValue(ctx, promotionExemptionKey{}, true)
}

// waitsForPromotion reports whether t may run only on the stored timeline.
func (t *transaction) waitsForPromotion() bool {
	return t.catalog.requiresConfirmedPromotion.Load() && t.ctx.Value(promotionExemptionKey{}) == nil
}

type text string

func (t *text) getColumns() []any { return []any{(*string)(t)} }

// FindPromotion returns the server's timeline if that awaits ConfirmPromotion, and otherwise "".
func (c *Catalog) FindPromotion(ctx context.Context) (timeline string, _ error) {
	found, err := queryRow[text](ctx, c, nil, "SELECT "+timelineExpression+" FROM catalog_state WHERE timeline <> "+timelineExpression)
	if found == nil {
		return "", err
	}
	return string(*found), nil
}

// ConfirmPromotion allows writes on timeline.
func (c *Catalog) ConfirmPromotion(ctx context.Context, timeline string) error {
	return c.runStatement(WithPromotionExemption(ctx), "UPDATE catalog_state SET timeline = $1", timeline)
}

// ConfirmPrimary returns nil only if the synchronous replicas still followed the server after the start of the call.
func (c *Catalog) ConfirmPrimary(ctx context.Context) error {
	return c.runTransaction(WithPromotionExemption(ctx), (*transaction).requireReplication)
}

// timelineTracker keeps the connections of a catalog on one timeline. A lease that was renewed through the promoted replica
// would otherwise cover reads from the former primary.
type timelineTracker struct {
	mutex sync.Mutex
	// timeline is that of the newest connection. Timelines have a fixed width, and a promotion starts a higher one.
	timeline string
	// lastUseTime is when a connection to timeline was last opened or reused.
	lastUseTime time.Time
}

// acceptConnection is a pgconn.ValidateConnectFunc, so the next host is tried after its error.
func (t *timelineTracker) acceptConnection(ctx context.Context, connection *pgconn.PgConn) error {
	timeline, err := t.checkServer(ctx, connection)
	if err != nil {
		return err
	} else if timeline != "" {
		connection.CustomData()[timelineKey] = timeline
	}
	return connection.Exec(ctx, "COMMIT").Close()
}

// checkServer begins a transaction unless connection has one, and returns the timeline of its server, or "" for a replica. It
// closes a connection to a former primary within that transaction, so that a pooler discards its own connection too.
func (t *timelineTracker) checkServer(ctx context.Context, connection *pgconn.PgConn) (timeline string, _ error) {
	query := "SELECT " + timelineExpression + ", " + formatCommitSettings(true)
	if connection.TxStatus() == idleStatus {
		query = "BEGIN; " + query
	}
	results, err := connection.Exec(ctx, query).ReadAll()
	if err != nil {
		return "", err
	}
	if timeline = string(results[len(results)-1].Rows[0][0]); timeline == "" {
		return "", nil
	} else if err := t.acceptTimeline(timeline); err != nil {
		return "", errors.Join(err, connection.Close(ctx))
	}
	return timeline, nil
}

// acceptTimeline refuses a lower timeline while a lease from the current one may be valid. Later it accepts one, since
// pg_upgrade resets the timeline.
func (t *timelineTracker) acceptTimeline(timeline string) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if timeline < t.timeline && time.Since(t.lastUseTime) <= LeaseDuration {
		return fmt.Errorf("the server is a former primary: its timeline is %s, expected %s", timeline, t.timeline)
	}
	t.timeline, t.lastUseTime = timeline, time.Now()
	return nil
}

// checkPooledConnection discards connection unless it has the timeline of the newest one.
func (t *timelineTracker) checkPooledConnection(_ context.Context, connection *pgx.Conn) error {
	timeline, hasTimeline := connection.PgConn().CustomData()[timelineKey]
	if !hasTimeline {
		return nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if timeline != t.timeline {
		return driver.ErrBadConn
	}
	t.lastUseTime = time.Now()
	return nil
}
