package catalog

import (
	"database/sql"
	"net/url"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/stdlib"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/knownbug"
	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

func TestReadSucceedsOnAPromotedReplicaWithoutItsOwnReplica(t *testing.T) {
	t.Parallel()
	f := openFixture(t, catalogtest.StartPostgres(t, "fsync=on"))
	location, err := url.Parse(f.location)
	require.NoError(t, err)
	primaryAddress := location.Host
	location.Host = catalogtest.StartReplica(t, f.reader, f.location, "synchronous_standby_names=peer")
	replica, err := pgx.Connect(t.Context(), location.String())
	require.NoError(t, err)
	defer replica.Close(t.Context())
	// The replica is the first host, so new connections select it once it is promoted.
	location.Host += "," + primaryAddress
	c, err := Open(t.Context(), location.String()+"&target_session_attrs=read-write")
	require.NoError(t, err)
	defer c.Close()
	c.reader.SetMaxIdleConns(0)
	_, err = c.GetBucket(t.Context(), f.bucket.Name)
	require.NoError(t, err)
	catalogtest.PromoteReplica(t, replica.Config().ConnString())
	_, err = c.GetBucket(t.Context(), f.bucket.Name)
	require.NoError(t, err, "after the promotion")

	// Its own crash recovery may expose commits that it has not received from a primary.
	promoted, err := Open(t.Context(), strings.Replace(location.String(), ","+primaryAddress, "", 1))
	require.NoError(t, err)
	defer promoted.Close()
	promoted.reader.SetMaxIdleConns(0)
	require.NoError(t, syscall.Kill(int(replica.PgConn().PID()), syscall.SIGKILL))
	require.Eventually(t, func() bool {
		_, err := promoted.GetBucket(t.Context(), f.bucket.Name)
		return err != nil && strings.Contains(err.Error(), "wait for the synchronous replicas")
	}, time.Minute, 50*time.Millisecond)
}

func TestReadSucceedsOnAReplicaThatIsPromotedSoonAfterItsRestart(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 3024)
	f := openFixture(t, catalogtest.StartPostgres(t, "fsync=on"))
	location, err := url.Parse(f.location)
	require.NoError(t, err)
	location.Host = catalogtest.StartReplica(t, f.reader, f.location, "synchronous_standby_names=peer")
	replica, err := sql.Open("pgx", location.String())
	require.NoError(t, err)
	defer replica.Close()
	replica.SetMaxIdleConns(0)
	bucket, err := f.CreateBucket(t.Context(), "replicated", "owner", false, Order{}, confirmCaller)
	require.NoError(t, err)
	waitForRow := func(query string) {
		require.Eventually(t, func() bool { return replica.QueryRow(query).Scan(new(any)) == nil }, time.Minute, 50*time.Millisecond)
	}
	waitForRow("SELECT 1 FROM buckets WHERE name = 'replicated'")
	files := catalogtest.GetServerFiles(t, replica)
	files.RunProgram(t, "pg_ctl", "restart", "-m", "fast", "-l", files.DataDirectory+"/log")
	waitForRow("SELECT 1 FROM pg_stat_wal_receiver WHERE status = 'streaming'")
	catalogtest.PromoteReplica(t, location.String())
	c, err := Open(t.Context(), location.String())
	require.NoError(t, err)
	defer c.Close()
	_, err = c.GetBucket(t.Context(), bucket.Name)
	require.NoError(t, err)
}

func TestFirstReadFromARestartedServerWaitsForItsReplica(t *testing.T) {
	t.Parallel()
	f := openFixture(t, catalogtest.StartPostgres(t, "fsync=on"))
	files := catalogtest.GetServerFiles(t, f.reader)
	f.disconnectStandby(t)
	openCatalog := func() *Catalog {
		c, err := Open(t.Context(), f.location)
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, c.Close()) })
		c.reader.SetMaxIdleConns(0)
		return c
	}
	earlier := openCatalog()
	_, err := earlier.GetBucket(t.Context(), f.bucket.Name)
	require.NoError(t, err, "a new instance on a confirmed server")

	files.RestartServer(t)
	catalogs := []*Catalog{earlier, openCatalog()}
	for _, c := range catalogs {
		_, err = c.GetBucket(t.Context(), f.bucket.Name)
		requireCode(t, "ServiceUnavailable", err)
		require.ErrorContains(t, err, "wait for the synchronous replicas")
	}
	setStandbyNames(t, catalogs[1].writer, "")
	for _, c := range catalogs {
		_, err = c.GetBucket(t.Context(), f.bucket.Name)
		require.NoError(t, err)
	}
}

// A reader whose process exits sends no cancel request.
func TestAbandonedFirstReadsLeaveAtMostOneSession(t *testing.T) {
	t.Parallel()
	f := openFixture(t, catalogtest.StartPostgres(t, "fsync=on"))
	files := catalogtest.GetServerFiles(t, f.reader)
	f.disconnectStandby(t)
	files.RestartServer(t)
	c, err := Open(t.Context(), f.location)
	require.NoError(t, err)
	defer c.Close()
	config, err := pgx.ParseConfig(f.location + "&application_name=abandoned")
	require.NoError(t, err)
	pool := new(Catalog).openPostgresPool(config, waitForRecoveredCommits, stdlib.OptionBeforeConnect(suppressCancelRequests))
	defer pool.Close()
	var reads sync.WaitGroup
	for range postgresPoolSize {
		reads.Go(func() { assert.Error(t, pool.Ping()) })
	}
	reads.Wait()
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		var sessionCount int
		require.NoError(collect,
			c.writer.QueryRow("SELECT count(*) FROM pg_stat_activity WHERE application_name = 'abandoned'").Scan(&sessionCount))
		require.LessOrEqual(collect, sessionCount, 1)
	}, time.Minute, 50*time.Millisecond)
}
