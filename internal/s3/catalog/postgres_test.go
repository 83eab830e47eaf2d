package catalog

import (
	"context"
	"database/sql"
	"io"
	"net"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/stdlib"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

func TestServerWithoutFsyncIsRefused(t *testing.T) {
	t.Parallel()
	_, err := Open(t.Context(), catalogtest.StartPostgres(t, "fsync=off"))
	require.ErrorContains(t, err, "fsync=off")
}

func TestWriteIsRefusedAfterAReloadDisablesFsync(t *testing.T) {
	t.Parallel()
	f := openFixture(t, catalogtest.StartPostgres(t, "fsync=on"))
	connection, err := f.reader.Conn(t.Context())
	require.NoError(t, err)
	defer connection.Close()
	for _, value := range []string{"off", "on"} {
		for _, statement := range []string{"ALTER SYSTEM SET fsync = " + value, "SELECT pg_reload_conf()"} {
			_, err := connection.ExecContext(t.Context(), statement)
			require.NoError(t, err)
		}
		require.EventuallyWithT(t, func(c *assert.CollectT) {
			if err := f.waitForReplicas(t.Context()); value == "off" {
				require.ErrorContains(c, err, "fsync=off")
			} else {
				require.NoError(c, err)
			}
		}, 30*time.Second, 50*time.Millisecond)
	}
}

func TestWritesThatWaitForALockDelayNoRead(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f fixture) {
		var writes sync.WaitGroup
		defer writes.Wait()
		isReadDone := make(chan struct{})
		defer close(isReadDone)
		var checkCount atomic.Int32
		write := Write{Check: func(*Object) error { checkCount.Add(1); <-isReadDone; return nil }}
		for range 30 {
			writes.Go(func() {
				_ = f.commitDeletion(t.Context(), "key", write)
			})
		}
		require.Eventually(t, func() bool { // SQLite's writes wait outside the pool.
			return f.writer.Stats().WaitCount > 0 || !f.isPostgres && checkCount.Load() > 0
		}, time.Minute, time.Millisecond)
		_, err := f.GetBucket(t.Context(), f.bucket.Name)
		require.NoError(t, err)
	})
}

// firewallWriter discards its input once the firewall has left the generation in which its connection was accepted.
type firewallWriter struct {
	io.Writer
	generation         *atomic.Int32
	acceptedGeneration int32
}

func (w firewallWriter) Write(content []byte) (int, error) {
	if w.generation.Load() != w.acceptedGeneration {
		return len(content), nil
	}
	return w.Writer.Write(content)
}

// startFirewall returns the address of a proxy to target, and a function that makes it forget the open connections.
func startFirewall(t *testing.T, target string) (address string, forgetConnections func()) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	var generation atomic.Int32
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			server, err := net.Dial("tcp", target)
			if err != nil {
				client.Close()
				continue
			}
			for destination, source := range map[net.Conn]net.Conn{client: server, server: client} {
				writer := firewallWriter{destination, &generation, generation.Load()}
				go func() {
					_, _ = io.Copy(writer, source)
					destination.Close()
				}()
			}
		}
	}()
	return listener.Addr().String(), func() { generation.Add(1) }
}

func TestReadSucceedsAfterIdleConnectionsAreDropped(t *testing.T) {
	t.Parallel()
	location, err := url.Parse(catalogtest.StartPostgres(t, "fsync=on"))
	require.NoError(t, err)
	var forgetConnections func()
	location.Host, forgetConnections = startFirewall(t, location.Host)
	f := openFixture(t, location.String())
	var reads sync.WaitGroup
	for range 5 {
		reads.Go(func() {
			_, err := f.reader.ExecContext(t.Context(), "SELECT pg_sleep(0.2)")
			assert.NoError(t, err)
		})
	}
	reads.Wait()
	time.Sleep(1500 * time.Millisecond)
	forgetConnections()
	_, err = f.GetBucket(t.Context(), f.bucket.Name)
	require.NoError(t, err)
}

func TestTimedOutCommitIsInvisibleUntilItIsReplicated(t *testing.T) {
	t.Parallel()
	requireInvisibleCommit(t, func(_ net.Conn, cancel func()) { cancel() })
}

func TestCommitOfAClosedConnectionIsInvisibleUntilItIsReplicated(t *testing.T) {
	t.Parallel()
	requireInvisibleCommit(t, func(socket net.Conn, _ func()) { socket.Close() })
}

func TestTimedOutCommitOfAnAssumedRoleIsInvisibleUntilItIsReplicated(t *testing.T) {
	t.Parallel()
	location := catalogtest.StartPostgres(t, "fsync=on")
	admin := openFixture(t, location)
	object := admin.beginUpload(t, "key")
	_, err := admin.writer.Exec("CREATE ROLE assumed; GRANT ALL ON ALL TABLES IN SCHEMA public TO assumed")
	require.NoError(t, err)
	c, err := Open(t.Context(), location+"&role=assumed")
	require.NoError(t, err)
	defer c.Close()
	_, err = c.GetBucket(t.Context(), admin.bucket.Name)
	require.NoError(t, err)
	admin.disconnectStandby(t)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	result := make(chan error, 1)
	go func() { result <- fixture{c, location, admin.bucket}.commitUpload(ctx, object) }()
	require.Eventually(t, func() bool { return admin.countWaitingCommits(t) > 0 }, time.Minute, 50*time.Millisecond)
	cancel()
	requireCode(t, "ServiceUnavailable", <-result)
	time.Sleep(5 * time.Second)
	found, err := c.FindObject(t.Context(), admin.bucket, "key")
	require.NoError(t, err)
	require.Nil(t, found)
}

func TestTimedOutCommitsHoldABoundedNumberOfSessions(t *testing.T) {
	t.Parallel()
	f := openFixture(t, catalogtest.StartPostgres(t, "fsync=on"))
	f.disconnectStandby(t)
	var writes sync.WaitGroup
	for range postgresPoolSize {
		writes.Go(func() {
			for range 5 {
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				assert.Error(t, f.waitForReplicas(ctx))
				cancel()
			}
		})
	}
	writes.Wait()
	require.Less(t, f.countWaitingCommits(t), 2*postgresPoolSize)
	f.setStandby(t, "")
	require.Eventually(t, func() bool { return f.waitForReplicas(t.Context()) == nil }, time.Minute, 50*time.Millisecond)
}

func (f fixture) countWaitingCommits(t *testing.T) int {
	sessions, err := queryRows[number](t.Context(), f, "SELECT pid FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND query = 'commit'")
	assert.NoError(t, err)
	return len(sessions)
}

func (f fixture) setStandby(t *testing.T, name string) { setStandbyNames(t, f.reader, name) }

func setStandbyNames(t *testing.T, pool *sql.DB, name string) {
	for _, statement := range []string{"ALTER SYSTEM SET synchronous_standby_names = '" + name + "'", "SELECT pg_reload_conf()"} {
		_, err := pool.Exec(statement)
		require.NoError(t, err)
	}
}

// disconnectStandby returns once commits wait for a synchronous replica that does not exist.
func (f fixture) disconnectStandby(t *testing.T) {
	f.setStandby(t, "unreachable")
	// The setting is in force once a commit waits.
	require.Eventually(t, func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		_, err := f.writer.ExecContext(ctx, "SELECT pg_logical_emit_message(TRUE, 'test', '')")
		return err != nil
	}, time.Minute, 50*time.Millisecond)
}

// requireInvisibleCommit calls interruptCommit with the socket and the cancellation of a commit that waits for a replica.
func requireInvisibleCommit(t *testing.T, interruptCommit func(socket net.Conn, cancel func())) {
	f := openFixture(t, catalogtest.StartPostgres(t, "fsync=on"))
	f.writer.SetMaxOpenConns(1)
	object := f.beginUpload(t, "key")
	f.disconnectStandby(t)

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var socket net.Conn
	connection, err := f.writer.Conn(ctx)
	require.NoError(t, err)
	require.NoError(t, connection.Raw(func(driverConnection any) error {
		socket = driverConnection.(*stdlib.Conn).Conn().PgConn().Conn()
		return nil
	}))
	require.NoError(t, connection.Close())
	result := make(chan error, 1)
	go func() { result <- f.commitUpload(ctx, object) }()
	require.Eventually(t, func() bool {
		session, _ := queryRow[number](t.Context(), f, nil, "SELECT pid FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND query = 'commit'")
		return session != nil
	}, time.Minute, 50*time.Millisecond)
	interruptCommit(socket, cancel)
	requireCode(t, "ServiceUnavailable", <-result)
	isVisible := func() bool {
		found, _ := f.FindObject(t.Context(), f.bucket, "key")
		return found != nil
	}
	require.Never(t, isVisible, 5*time.Second, 50*time.Millisecond)
	f.setStandby(t, "")
	require.Eventually(t, func() bool { return isVisible() && f.writer.Stats().InUse == 0 }, time.Minute, 50*time.Millisecond)
}

func TestCommitOnALostConnectionReleasesItsPoolEntry(t *testing.T) {
	t.Parallel()
	location, err := url.Parse(catalogtest.StartPostgres(t, "fsync=on"))
	require.NoError(t, err)
	var forgetConnections func()
	location.Host, forgetConnections = startFirewall(t, location.Host)
	f := openFixture(t, location.String())
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	requireCode(t, "ServiceUnavailable", f.runTransaction(ctx, func(*transaction) error {
		forgetConnections()
		time.AfterFunc(time.Second, cancel)
		return nil
	}))
	require.Eventually(t, func() bool { return f.writer.Stats().InUse == 0 }, time.Minute, 50*time.Millisecond)
}

func TestSilentFirstHostIsSkipped(t *testing.T) {
	t.Parallel()
	location := catalogtest.StartPostgres(t, "fsync=on")
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer silent.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	c, err := Open(ctx, strings.Replace(location, "@", "@"+silent.Addr().String()+",", 1))
	require.NoError(t, err)
	defer c.Close()
	_, err = c.ListKeys(t.Context())
	require.NoError(t, err)
}

// A failover loses a commit that the replica lacks. The cluster must not have acted on it, or on its absence from a former primary.
func TestOutboxAndGarbageNeedTheReplica(t *testing.T) {
	t.Parallel()
	f := openFixture(t, catalogtest.StartPostgres(t, "fsync=on"))
	require.NoError(t, f.commitUpload(t.Context(), f.beginUpload(t, "key")))
	upload := f.beginUpload(t, "key")
	upload.IsPublic = true
	commit, err := f.PutObject(t.Context(), f.bucket, upload.Object, upload.Write)
	require.NoError(t, err)
	f.disconnectStandby(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	var calls sync.WaitGroup
	calls.Go(func() {
		entries, err := f.ClaimEntries(ctx, time.Now().Add(time.Hour), 10)
		assert.True(t, IsUnavailable(err) && entries == nil, err)
	})
	calls.Go(func() {
		references, err := f.ClaimGarbage(ctx, time.Now(), 10)
		assert.True(t, IsUnavailable(err) && references == nil, err)
	})
	calls.Go(func() {
		isCurrent, err := f.IsGrantCurrent(ctx, commit.Entries[0])
		assert.True(t, IsUnavailable(err) && !isCurrent, err)
	})
	calls.Wait()
}
