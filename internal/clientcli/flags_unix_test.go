//go:build unix

package clientcli

import (
	"context"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

var anyBlobID = strings.Repeat("0", 64)

type testCommandLine struct {
	Globals
	Commands
	BackupPath string `type:"path"`
}

// localCluster is a locked cluster directory whose gateway accepts every deletion.
type localCluster struct {
	directory, url    string
	lock, gatewayLock *os.File
	tokens            chan string
}

func startLocalCluster(t *testing.T) *localCluster {
	c := &localCluster{directory: t.TempDir(), tokens: make(chan string, 1)}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		c.tokens <- strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer ")
		w.WriteHeader(http.StatusNoContent)
	}))
	t.Cleanup(server.Close)
	c.url = server.URL
	c.writeFile(t, "cluster.json", fmt.Sprintf(`{"token":"local","gateways":[{"id":"g0","url":%q}]}`, c.url))
	key, err := x509.MarshalPKIXPublicKey(make(ed25519.PublicKey, ed25519.PublicKeySize))
	require.NoError(t, err)
	c.writeFile(t, "identity/cluster.pub", string(pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: key})))
	c.lock, c.gatewayLock = c.lockFile(t, "lock"), c.lockFile(t, "gateways/g0/lock")
	return c
}

func (c *localCluster) lockFile(t *testing.T, name string) *os.File {
	file, err := os.Open(c.writeFile(t, name, ""))
	require.NoError(t, err)
	t.Cleanup(func() { _ = file.Close() })
	require.NoError(t, unix.Flock(int(file.Fd()), unix.LOCK_EX))
	return file
}

func (c *localCluster) writeFile(t *testing.T, name, content string) string {
	path := filepath.Join(c.directory, name)
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func (c *localCluster) runDelete(t *testing.T, flags ...string) error {
	var line testCommandLine
	command, err := NewParser("gimbal", "", &line, &line.Globals).Parse(append([]string{"delete", "--dir", c.directory, anyBlobID}, flags...))
	if err != nil {
		return err
	}
	command.BindTo(t.Context(), (*context.Context)(nil))
	return command.Run()
}

func (c *localCluster) requireToken(t *testing.T, expected string, flags ...string) {
	t.Helper()
	require.NoError(t, c.runDelete(t, flags...))
	require.Equal(t, expected, <-c.tokens)
}

func TestTokenFlagsOverrideBothEnvironmentVariables(t *testing.T) {
	c := startLocalCluster(t)
	c.requireToken(t, "local")
	t.Setenv("GIMBAL_TOKEN_FILE", c.writeFile(t, "first", "first\n"))
	c.requireToken(t, "first")
	c.requireToken(t, "flag", "--token=flag")
	c.requireToken(t, "", "--token=")
	c.requireToken(t, "", "--token-file", c.writeFile(t, "empty", "\n"))
	t.Setenv("GIMBAL_TOKEN", "variable")
	c.requireToken(t, "second", "--token-file", c.writeFile(t, "second", "second"))
	require.ErrorContains(t, c.runDelete(t), "GIMBAL_TOKEN differs")
	require.ErrorContains(t, c.runDelete(t, "--token=a", "--token-file=b"), "--token excludes --token-file")
}

func TestTokenOfAKilledClusterIsNotSent(t *testing.T) {
	c := startLocalCluster(t)
	require.NoError(t, c.lock.Close())
	require.ErrorContains(t, c.runDelete(t), "no local cluster is running")
	require.Empty(t, c.tokens)
	c.requireToken(t, "", "--gateway", c.url)
}

func TestTokenIsNotSentToThePortOfAnExitedGateway(t *testing.T) {
	c := startLocalCluster(t)
	require.NoError(t, c.gatewayLock.Close())
	require.ErrorContains(t, c.runDelete(t), "gateway g0 is not running")
	require.ErrorContains(t, c.runDelete(t, "--gateway", c.url), "gateway g0 is not running")
	require.Empty(t, c.tokens)
	c.lockFile(t, "gateways/g0/lock")
	c.requireToken(t, "local")
}

func TestArgumentsKeepInvalidUTF8(t *testing.T) {
	const name = "/caf\xe9"
	var line testCommandLine
	parseArguments := func(arguments ...string) {
		_, err := NewParser("gimbal", "", &line, &line.Globals).Parse(arguments)
		require.NoError(t, err)
	}
	t.Setenv("GIMBAL_DIR", name)
	parseArguments("put", "--reference="+name, "--backup-path", name, name)
	require.Equal(t, []string{name, name, name, name}, append(line.Put.Paths, line.Put.Reference, line.Directory, line.BackupPath))
	parseArguments("get", anyBlobID, "-o"+name)
	require.Equal(t, name, line.Get.Output)
}
