// Package catalog stores the access keys, buckets, objects and multipart uploads of the S3 front end in SQLite or
// PostgreSQL. An outcome that S3 defines, such as a missing bucket, is returned as that S3 error.
package catalog

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net/url"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/stdlib"
	_ "modernc.org/sqlite" // Registers the driver "sqlite".
)

const (
	postgresPoolSize = 10
	pingTimeout      = time.Second
	lockTimeout      = 5 * time.Second
	// hostConnectTimeout applies to each host of a URL with several, so that a silent one leaves a part of readTimeout.
	hostConnectTimeout = 2 * time.Second
)

// Catalog is safe for concurrent use, also by several processes.
type Catalog struct {
	// reader and writer are separate, so that writes which wait for a lock delay no read. SQLite has one writing connection.
	reader, writer *sql.DB
	isPostgres     bool
	// address is the driver's name of an SQLite catalog, and path its file.
	address, path string
	// groupCommitter is nil on PostgreSQL, which shares its fsyncs by itself.
	groupCommitter *groupCommitter
	// sessionLockID is the first key of the advisory locks that count the PostgreSQL transactions of writer.
	sessionLockID int32
	// isPooled is set once a connection has turned out to end at a pooler.
	isPooled atomic.Bool
	lookups  *lookupQueue
	// statements maps a query to its *sql.Stmt on reader.
	statements sync.Map
	id         string
	// lastSequence is the last one that RecordArrival has issued in this process.
	lastSequence  int64
	sequenceMutex sync.Mutex
	clock         atomic.Pointer[clockReading]
	gatewayClock  atomic.Pointer[clockReading]
	writeCount    atomic.Int64
	eraSource     atomic.Pointer[func() uint32]
	// timelines is shared by reader and writer.
	timelines                  timelineTracker
	requiresConfirmedPromotion atomic.Bool
}

// IsURL reports whether location names a database server, not a file.
func IsURL(location string) bool { return strings.Contains(location, "://") }

// Open opens and migrates the catalog at location: a postgres:// URL, or the path of an SQLite file, which it creates.
// Instances of 81d8f49 cannot write afterwards.
func Open(ctx context.Context, location string) (*Catalog, error) {
	return openCatalog(ctx, location, true)
}

// OpenKeys is Open for a caller that uses only the access keys or copies the database. It leaves a catalog of 81d8f49
// usable by that release.
func OpenKeys(ctx context.Context, location string) (*Catalog, error) {
	return openCatalog(ctx, location, false)
}

// ErrLegacySchema refuses a catalog of 81d8f49 that must not be migrated.
var ErrLegacySchema = errors.New("the catalog has the schema of release 81d8f49")

// OpenForDryRun is Open without a migration, or returns ErrLegacySchema. The result may lack what only writes use.
func OpenForDryRun(ctx context.Context, location string) (*Catalog, error) {
	c, err := OpenKeys(ctx, location)
	if err != nil {
		return nil, err
	}
	isLegacy, err := c.HasLegacySchema(ctx)
	if err == nil && isLegacy {
		err = ErrLegacySchema
	} else if err == nil {
		err = c.loadID(ctx)
	}
	if err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

func openCatalog(ctx context.Context, location string, usesObjects bool) (*Catalog, error) {
	c := &Catalog{isPostgres: IsURL(location), lookups: newLookupQueue()}
	open := c.openSQLite
	if c.isPostgres {
		open = c.openPostgres
	}
	if err := open(location); err != nil {
		return nil, fmt.Errorf("open the catalog: %w", err)
	}
	if err := c.migrateSchema(ctx, location, usesObjects); err != nil {
		return nil, errors.Join(fmt.Errorf("open the catalog: %w", err), c.Close())
	}
	return c, nil
}

func (c *Catalog) openPostgres(location string) error {
	config, err := parsePostgresURL(location)
	if err != nil {
		return err
	}
	c.sessionLockID, config.OnNotice = rand.Int32(), recordWarning
	c.reader = c.openPostgresPool(config, waitForRecoveredCommits)
	c.writer = c.openPostgresPool(config, c.limitWaitingSessions, stdlib.OptionBeforeConnect(suppressCancelRequests))
	return nil
}

// openPostgresPool returns a pool that uses a new connection only if checkSession accepts it.
func (c *Catalog) openPostgresPool(
	config *pgx.ConnConfig, checkSession func(context.Context, *pgx.Conn) error, options ...stdlib.OptionOpenDB,
) *sql.DB {
	prepareSession := func(ctx context.Context, connection *pgx.Conn) error {
		if err := configureSession(ctx, connection); err != nil {
			return err
		}
		_ = takeWarning(connection) // One from the start of the session, as of a collation's version, concerns no commit.
		err := c.detectPooler(ctx, connection)
		if err == nil {
			err = checkSession(ctx, connection)
		}
		if err != nil {
			return errors.Join(err, connection.Close(ctx))
		}
		return nil
	}
	poolConfig := *config
	poolConfig.ValidateConnect = func(ctx context.Context, connection *pgconn.PgConn) error {
		if config.ValidateConnect != nil { // It implements target_session_attrs.
			if err := config.ValidateConnect(ctx, connection); err != nil {
				return err
			}
		}
		return c.timelines.acceptConnection(ctx, connection)
	}
	pool := stdlib.OpenDB(poolConfig, append(options, stdlib.OptionAfterConnect(prepareSession), stdlib.OptionShouldPing(isUnresponsive),
		stdlib.OptionResetSession(c.timelines.checkPooledConnection))...)
	setPoolSize(pool, postgresPoolSize)
	return pool
}

// isUnresponsive pings an idle connection with a timeout, which the ping of pgx lacks. A timeout closes the connection,
// so that the ping of pgx fails at once and the query takes another.
func isUnresponsive(ctx context.Context, idle stdlib.ShouldPingParams) bool {
	if idle.IdleDuration <= pingTimeout {
		return false
	}
	timeout := pingTimeout
	if isPrompt(ctx) {
		timeout = promptTimeout / 3 // database/sql tries two idle connections before a new one.
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return idle.Conn.Ping(ctx) != nil
}

var errFsyncDisabled = errors.New("PostgreSQL has fsync=off, expected on: a power loss would lose acknowledged objects")

// configureSession refuses a server without fsync, and sets the defaults of statements outside runTransaction.
func configureSession(ctx context.Context, connection *pgx.Conn) error {
	var isDurable bool
	if err := connection.QueryRow(ctx, "SELECT current_setting('fsync') = 'on'").Scan(&isDurable); err != nil {
		return err
	} else if !isDurable {
		return errors.Join(errFsyncDisabled, connection.Close(ctx))
	}
	_, err := connection.Exec(ctx, fmt.Sprintf("SET lock_timeout = %d; SET default_transaction_isolation = 'read committed'; SELECT %s",
		lockTimeout.Milliseconds(), formatCommitSettings(false)))
	return err
}

// formatCommitSettings returns the SQL expressions that free the locks of an instance that is paused or cut off, and make commits
// durable on the primary and its synchronous replicas. The collector deletes content after a commit, so a crash must not undo one.
// Each transaction repeats them with isLocal, since a pooler may run it in another session.
func formatCommitSettings(isLocal bool) string {
	return fmt.Sprintf(`set_config('idle_in_transaction_session_timeout', '10s', %[1]t), set_config('client_min_messages', 'warning', %[1]t),
		set_config('synchronous_commit', CASE current_setting('synchronous_commit') WHEN 'remote_apply' THEN 'remote_apply' ELSE 'on' END, %[1]t)`, isLocal)
}

func (c *Catalog) openSQLite(location string) error {
	path, err := filepath.Abs(location)
	if err != nil {
		return err
	}
	// The catalog holds secrets. SQLite gives its log the permissions of this file.
	if err := createPrivateFile(path); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	address := url.URL{Scheme: "file", Path: path, RawQuery: "_txlock=immediate&_pragma=busy_timeout(20000)" +
		"&_pragma=journal_mode(WAL)&_pragma=synchronous(FULL)&_pragma=fullfsync(ON)&_pragma=foreign_keys(ON)"}
	c.address, c.path = address.String(), path
	if c.writer, err = sql.Open("sqlite", c.address); err != nil {
		return err
	}
	if c.reader, err = sql.Open("sqlite", c.address); err != nil {
		return errors.Join(err, c.writer.Close())
	}
	setPoolSize(c.writer, 1)
	c.groupCommitter = &groupCommitter{catalog: c, leadership: make(chan struct{}, 1)}
	setPoolSize(c.reader, runtime.GOMAXPROCS(0))
	return nil
}

func createPrivateFile(path string) error {
	file, err := os.OpenFile(path, os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	return file.Close()
}

func setPoolSize(pool *sql.DB, connectionCount int) {
	pool.SetMaxOpenConns(connectionCount)
	pool.SetMaxIdleConns(connectionCount)
}

// Close closes the connections.
func (c *Catalog) Close() error {
	return errors.Join(c.reader.Close(), c.writer.Close())
}
