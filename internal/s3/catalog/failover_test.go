package catalog

import (
	"database/sql"
	"fmt"
	"net"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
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
	"github.com/vanterra/gimbal/internal/base/port/porttest"
	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

// serverFiles locates the programs and the data of a PostgreSQL server.
type serverFiles struct {
	programDirectory, dataDirectory, configPath string
	owner                                       syscall.Credential
}

func (f fixture) getServerFiles(t *testing.T) (files serverFiles) {
	require.NoError(t, f.reader.QueryRow(`SELECT setting, current_setting('data_directory'), current_setting('config_file')
		FROM pg_config WHERE name = 'BINDIR'`).Scan(&files.programDirectory, &files.dataDirectory, &files.configPath))
	var directoryStat syscall.Stat_t
	require.NoError(t, syscall.Stat(files.dataDirectory, &directoryStat))
	files.owner = syscall.Credential{Uid: directoryStat.Uid, Gid: directoryStat.Gid}
	return files
}

func (s serverFiles) runProgram(t *testing.T, name string, arguments ...string) {
	command := exec.Command(filepath.Join(s.programDirectory, name), append(arguments, "-D", s.dataDirectory)...)
	if os.Geteuid() == 0 {
		command.SysProcAttr = &syscall.SysProcAttr{Credential: &s.owner}
	}
	output, err := command.CombinedOutput()
	serverLog, _ := os.ReadFile(s.dataDirectory + "/log") // It is absent before the start.
	require.NoError(t, err, "%s: %s%s", name, output, serverLog)
}

func (s serverFiles) restartServer(t *testing.T) {
	s.runProgram(t, "pg_ctl", "restart", "-m", "fast", "-l", s.dataDirectory+"/log",
		"-o", fmt.Sprintf("-c ssl=off -c config_file='%s'", s.configPath))
}

// startReplica returns the address of a replica of the server of f. setting is NAME=VALUE.
func (f fixture) startReplica(t *testing.T, setting string) string {
	files := f.getServerFiles(t)
	// If the test runs as root, the server's user cannot access t.TempDir().
	replicaDirectory, err := os.MkdirTemp("/tmp", "gimbal-replica")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(replicaDirectory)) })
	require.NoError(t, os.Chown(replicaDirectory, int(files.owner.Uid), int(files.owner.Gid)))
	files.dataDirectory = replicaDirectory
	address := porttest.ReserveAddress(t, "127.0.0.1")
	_, port, err := net.SplitHostPort(address)
	require.NoError(t, err)
	files.runProgram(t, "pg_basebackup", "--write-recovery-conf", "--checkpoint=fast", "--no-sync", "-d", f.location)
	files.runProgram(t, "pg_ctl", "start", "-l", replicaDirectory+"/log", "-o", fmt.Sprintf(
		"-p %s -c ssl=off -c config_file='%s' -c data_directory='%s' -c external_pid_file='%[3]s/pid' -c %s",
		port, files.configPath, replicaDirectory, setting))
	t.Cleanup(func() { files.runProgram(t, "pg_ctl", "stop", "-m", "immediate") })
	return address
}

func TestReadSucceedsOnAPromotedReplicaWithoutItsOwnReplica(t *testing.T) {
	t.Parallel()
	f := openFixture(t, catalogtest.StartPostgres(t, "fsync=on"))
	location, err := url.Parse(f.location)
	require.NoError(t, err)
	primaryAddress := location.Host
	location.Host = f.startReplica(t, "synchronous_standby_names=peer")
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
	_, err = replica.Exec(t.Context(), "SELECT pg_promote()")
	require.NoError(t, err)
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
	location.Host = f.startReplica(t, "synchronous_standby_names=peer")
	replica, err := sql.Open("pgx", location.String())
	require.NoError(t, err)
	defer replica.Close()
	replica.SetMaxIdleConns(0)
	bucket, err := f.CreateBucket(t.Context(), "replicated", "owner", false, confirmCaller)
	require.NoError(t, err)
	waitForRow := func(query string) {
		require.Eventually(t, func() bool { return replica.QueryRow(query).Scan(new(any)) == nil }, time.Minute, 50*time.Millisecond)
	}
	waitForRow("SELECT 1 FROM buckets WHERE name = 'replicated'")
	files := fixture{Catalog: &Catalog{reader: replica}}.getServerFiles(t)
	files.runProgram(t, "pg_ctl", "restart", "-m", "fast", "-l", files.dataDirectory+"/log")
	waitForRow("SELECT 1 FROM pg_stat_wal_receiver WHERE status = 'streaming'")
	_, err = replica.Exec("SELECT pg_promote()")
	require.NoError(t, err)
	c, err := Open(t.Context(), location.String())
	require.NoError(t, err)
	defer c.Close()
	_, err = c.GetBucket(t.Context(), bucket.Name)
	require.NoError(t, err)
}

func TestFirstReadFromARestartedServerWaitsForItsReplica(t *testing.T) {
	t.Parallel()
	f := openFixture(t, catalogtest.StartPostgres(t, "fsync=on"))
	files := f.getServerFiles(t)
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

	files.restartServer(t)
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
	files := f.getServerFiles(t)
	f.disconnectStandby(t)
	files.restartServer(t)
	c, err := Open(t.Context(), f.location)
	require.NoError(t, err)
	defer c.Close()
	config, err := pgx.ParseConfig(f.location + "&application_name=abandoned")
	require.NoError(t, err)
	pool := openPostgresPool(config, waitForRecoveredCommits, stdlib.OptionBeforeConnect(suppressCancelRequests))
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
