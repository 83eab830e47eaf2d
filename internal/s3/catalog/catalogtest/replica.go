package catalogtest

import (
	"database/sql"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/port/porttest"
)

// ServerFiles locates the programs and the data of a PostgreSQL server.
type ServerFiles struct {
	programDirectory, DataDirectory, configPath string
	owner                                       syscall.Credential
}

// GetServerFiles returns those of the server of database.
func GetServerFiles(t *testing.T, database *sql.DB) (files ServerFiles) {
	require.NoError(t, database.QueryRow(`SELECT setting, current_setting('data_directory'), current_setting('config_file')
		FROM pg_config WHERE name = 'BINDIR'`).Scan(&files.programDirectory, &files.DataDirectory, &files.configPath))
	var directoryStat syscall.Stat_t
	require.NoError(t, syscall.Stat(files.DataDirectory, &directoryStat))
	files.owner = syscall.Credential{Uid: directoryStat.Uid, Gid: directoryStat.Gid}
	return files
}

// RunProgram runs a program of PostgreSQL on DataDirectory.
func (s ServerFiles) RunProgram(t *testing.T, name string, arguments ...string) {
	command := exec.Command(filepath.Join(s.programDirectory, name), append(arguments, "-D", s.DataDirectory)...)
	if os.Geteuid() == 0 {
		command.SysProcAttr = &syscall.SysProcAttr{Credential: &s.owner}
	}
	output, err := command.CombinedOutput()
	serverLog, _ := os.ReadFile(s.DataDirectory + "/log") // It is absent before the start.
	require.NoError(t, err, "%s: %s%s", name, output, serverLog)
}

// RestartServer restarts a server of StartPostgres.
func (s ServerFiles) RestartServer(t *testing.T) {
	s.RunProgram(t, "pg_ctl", "restart", "-m", "fast", "-l", s.DataDirectory+"/log",
		"-o", fmt.Sprintf("-c ssl=off -c config_file='%s'", s.configPath))
}

// StartReplica returns the address of a replica of the server of database, whose URL is location. setting is NAME=VALUE.
func StartReplica(t *testing.T, database *sql.DB, location, setting string) string {
	files := GetServerFiles(t, database)
	// If the test runs as root, the server's user cannot access t.TempDir().
	replicaDirectory, err := os.MkdirTemp("/tmp", "gimbal-replica")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(replicaDirectory)) })
	require.NoError(t, os.Chown(replicaDirectory, int(files.owner.Uid), int(files.owner.Gid)))
	files.DataDirectory = replicaDirectory
	address := porttest.ReserveAddress(t, "127.0.0.1")
	_, port, err := net.SplitHostPort(address)
	require.NoError(t, err)
	files.RunProgram(t, "pg_basebackup", "--write-recovery-conf", "--checkpoint=fast", "--no-sync", "-d", location)
	files.RunProgram(t, "pg_ctl", "start", "-l", replicaDirectory+"/log", "-o", fmt.Sprintf(
		"-p %s -c ssl=off -c config_file='%s' -c data_directory='%s' -c external_pid_file='%[3]s/pid' -c %s",
		port, files.configPath, replicaDirectory, setting))
	t.Cleanup(func() { files.RunProgram(t, "pg_ctl", "stop", "-m", "immediate") })
	return address
}

// PromoteReplica returns once the replica at location is a primary. A statement that waited for that could conflict with the replay.
func PromoteReplica(t *testing.T, location string) {
	replica, err := sql.Open("pgx", location)
	require.NoError(t, err)
	defer replica.Close()
	_, err = replica.Exec("SELECT pg_promote(wait => FALSE)")
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		var isReplica bool
		return replica.QueryRow("SELECT pg_is_in_recovery()").Scan(&isReplica) == nil && !isReplica
	}, 3*time.Minute, 50*time.Millisecond)
}
