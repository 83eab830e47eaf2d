package catalog

import (
	"context"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

func TestUnreplicatedCommitIsInvisibleAfterABackendCrash(t *testing.T) {
	t.Parallel()
	f := openFixture(t, catalogtest.StartPostgres(t, "fsync=on"))
	object := f.beginUpload(t, "key")
	f.disconnectStandby(t)
	result := make(chan error, 1)
	go func() { result <- f.commitUpload(t.Context(), object) }()
	require.Eventually(t, func() bool { return f.countWaitingCommits(t) > 0 }, time.Minute, 50*time.Millisecond)
	var backendPID int
	require.NoError(t, f.reader.QueryRow("SELECT pg_backend_pid()").Scan(&backendPID))
	require.NoError(t, syscall.Kill(backendPID, syscall.SIGKILL))
	requireCode(t, "ServiceUnavailable", <-result)
	f.writer.SetMaxIdleConns(0)
	require.Eventually(t, func() bool { return f.writer.Ping() == nil }, time.Minute, 50*time.Millisecond)
	require.Never(t, func() bool {
		found, _ := f.FindObject(t.Context(), f.bucket, "key") // The read may fail while the replica is down.
		return found != nil
	}, 5*time.Second, 50*time.Millisecond, "the unreplicated object is visible")
}

func TestTimedOutLockWaitsHoldABoundedNumberOfSessions(t *testing.T) {
	t.Parallel()
	f := openFixture(t, catalogtest.StartPostgres(t, "fsync=on"))
	tableLock, err := f.reader.BeginTx(t.Context(), nil)
	require.NoError(t, err)
	_, err = tableLock.Exec("LOCK TABLE objects")
	require.NoError(t, err)
	var writes sync.WaitGroup
	for range postgresPoolSize {
		writes.Go(func() {
			for range 6 {
				ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
				assert.Error(t, f.commitDeletion(ctx, "key", Write{}))
				cancel()
			}
		})
	}
	writes.Wait()
	sessions, err := queryRows[number](t.Context(), f, "SELECT pid FROM pg_stat_activity WHERE wait_event_type = 'Lock'")
	require.NoError(t, err)
	require.Less(t, len(sessions), 2*postgresPoolSize)
}

func TestReadNeedsPrivilegesOnlyOnTheCatalogTables(t *testing.T) {
	t.Parallel()
	for name, selectTarget := range map[string]string{
		"function": `SELECT 'FUNCTION ' || string_agg(oid::regprocedure::text, ',') FROM pg_proc WHERE proname = 'pg_logical_emit_message'`,
		"view":     "SELECT 'pg_locks'",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			admin := openFixture(t, catalogtest.StartPostgres(t, "fsync=on"))
			_, err := admin.writer.Exec(`CREATE ROLE restricted; GRANT ALL ON ALL TABLES IN SCHEMA public TO restricted;
				DO $$ BEGIN EXECUTE format('REVOKE ALL ON %s FROM PUBLIC', (` + selectTarget + `)); END $$`)
			require.NoError(t, err)
			c, err := Open(t.Context(), admin.location+"&role=restricted")
			require.NoError(t, err)
			defer c.Close()
			_, err = c.GetBucket(t.Context(), admin.bucket.Name)
			require.NoError(t, err)
			f := fixture{c, admin.location, admin.bucket}
			upload := f.beginUpload(t, "key")
			upload.IsPublic = true
			require.NoError(t, f.commitUpload(t.Context(), upload))
			require.NoError(t, f.commitDeletion(t.Context(), "key", f.beginWrite(t)))
			require.NoError(t, f.waitForReplicas(t.Context()))
			require.Len(t, f.claimNames(t), 1)
			require.NoError(t, c.DeleteExpiredWrites(t.Context(), time.Now().Add(2*maxWriteDuration)))
		})
	}
}

func TestFirstReadAfterARecoverySucceedsInAReadOnlyDatabase(t *testing.T) {
	t.Parallel()
	f := openFixture(t, catalogtest.StartPostgres(t, "fsync=on"))
	_, err := f.writer.Exec("DELETE FROM confirmed_recovery")
	require.NoError(t, err)
	c, err := Open(t.Context(), f.location+"&default_transaction_read_only=on")
	require.NoError(t, err)
	defer c.Close()
	_, err = c.GetBucket(t.Context(), f.bucket.Name)
	require.NoError(t, err)
	_, err = c.reader.Exec("DELETE FROM confirmed_recovery")
	require.ErrorContains(t, err, "read-only")
}
