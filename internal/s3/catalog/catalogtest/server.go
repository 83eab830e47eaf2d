package catalogtest

import (
	"bufio"
	"net"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/port/porttest"
)

// StartPostgres returns the URL of a server that only t uses, for tests of its settings and locks. setting is NAME=VALUE.
func StartPostgres(t *testing.T, setting string) string {
	if testing.Short() {
		t.Skip("-short starts no PostgreSQL server")
	}
	if _, err := exec.LookPath("pg_virtualenv"); err != nil {
		t.Skip("pg_virtualenv is not on PATH")
	}
	_, port, err := net.SplitHostPort(porttest.ReserveAddress(t, "127.0.0.1"))
	require.NoError(t, err)
	// The server runs until cat has read all of its input.
	command := exec.Command("pg_virtualenv", "-t", "-o", setting,
		"sh", "-c", `echo "postgres://$PGUSER:$PGPASSWORD@127.0.0.1:$PGPORT/$PGDATABASE?sslmode=disable"; cat`)
	command.Env, command.Stderr = []string{"PATH=" + os.Getenv("PATH"), "PGPORT=" + port}, t.Output()
	input, err := command.StdinPipe()
	require.NoError(t, err)
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		require.NoError(t, input.Close())
		require.NoError(t, command.Wait())
	})
	for lines := bufio.NewScanner(output); lines.Scan(); {
		if strings.HasPrefix(lines.Text(), "postgres://") {
			return lines.Text()
		}
	}
	t.Fatal("pg_virtualenv ended without starting a server")
	return ""
}
