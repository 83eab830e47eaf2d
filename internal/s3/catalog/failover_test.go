package catalog

import (
	"fmt"
	"net"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/knownbug"
	"github.com/vanterra/gimbal/internal/port/porttest"
	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

// startReplica returns the address of a replica of the server of f. setting is NAME=VALUE.
func (f fixture) startReplica(t *testing.T, setting string) string {
	var programDirectory, primaryDirectory, configPath string
	require.NoError(t, f.reader.QueryRow(`SELECT setting, current_setting('data_directory'), current_setting('config_file')
		FROM pg_config WHERE name = 'BINDIR'`).Scan(&programDirectory, &primaryDirectory, &configPath))
	var directoryStat syscall.Stat_t
	require.NoError(t, syscall.Stat(primaryDirectory, &directoryStat))
	// If the test runs as root, the server's user cannot access t.TempDir().
	replicaDirectory, err := os.MkdirTemp("/tmp", "gimbal-replica")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(replicaDirectory)) })
	require.NoError(t, os.Chown(replicaDirectory, int(directoryStat.Uid), int(directoryStat.Gid)))
	runProgram := func(name string, arguments ...string) {
		command := exec.Command(filepath.Join(programDirectory, name), append(arguments, "-D", replicaDirectory)...)
		if os.Geteuid() == 0 {
			command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: directoryStat.Uid, Gid: directoryStat.Gid}}
		}
		output, err := command.CombinedOutput()
		serverLog, _ := os.ReadFile(replicaDirectory + "/log") // It is absent before the start.
		require.NoError(t, err, "%s: %s%s", name, output, serverLog)
	}
	address := porttest.ReserveAddress(t, "127.0.0.1")
	_, port, err := net.SplitHostPort(address)
	require.NoError(t, err)
	runProgram("pg_basebackup", "--write-recovery-conf", "--checkpoint=fast", "--no-sync", "-d", f.location)
	runProgram("pg_ctl", "start", "-l", replicaDirectory+"/log", "-o", fmt.Sprintf(
		"-p %s -c ssl=off -c config_file='%s' -c data_directory='%s' -c external_pid_file='%[3]s/pid' -c %s",
		port, configPath, replicaDirectory, setting))
	t.Cleanup(func() { runProgram("pg_ctl", "stop", "-m", "immediate") })
	return address
}

func TestReadSucceedsOnAPromotedReplicaWithoutItsOwnReplica(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 3024)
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
}
