package e2e_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/knownbug"
	"github.com/vanterra/gimbal/internal/cluster"
	"github.com/vanterra/gimbal/internal/daemon"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

func TestNewKeysOfAOnceReplacedReadOnlyGatewayLeaveNoOldCertificateValid(t *testing.T) {
	t.Parallel()
	directory, hosts, gateway := deployCluster(t)
	newHost(t, "gateway", "second").enrollProcess(t, directory)
	requireSuccess(t, "", "revoke", "gateway", "second", "--dir", directory)
	readOnly := newHost(t, "gateway", "second")
	readOnly.enrollProcess(t, directory)
	readOnly.startProcess(t)
	newGatewayClient("http://"+readOnly.ip+testPort, gateway.token).waitUntilWritable(t)
	for line := range strings.Lines(requireSuccess(t, "", "writer-key", "list", "--dir", directory)) {
		if strings.Contains(line, "second") {
			requireSuccess(t, "", "writer-key", "retire", line[:8], "--dir", directory)
		}
	}
	request := newHost(t, "gateway", "second").createRequest(t)
	require.Contains(t, runCommand(t, request, "enroll", "approve", "--dir", directory).stderr, "--replace")
	require.True(t, isAdmitted(t, readOnly.directory, hosts[3].ip+testPort))

	readOnly.process.stopWithSignal(t, syscall.SIGTERM)
	require.Contains(t, runCommand(t, request, "enroll", "approve", "--dir", directory).stderr, "--replace")
	requireSuccess(t, request, "enroll", "approve", "--replace", "--dir", directory)
	waitUntil(t, func(c *assert.CollectT) { assert.False(c, isAdmitted(c, readOnly.directory, hosts[3].ip+testPort)) })
}

// enrollUnrecordedAdmin signs a grant for alice without a call to the controllers, as 253fbd9 records no admin.
func enrollUnrecordedAdmin(t *testing.T, c *localCluster) (directory string) {
	directory = t.TempDir()
	request, err := cluster.ReadRequest(strings.NewReader(requireSuccess(t, "", "enroll", "request", "admin", "alice", "--dir", directory)))
	require.NoError(t, err)
	authority, err := identity.LoadAuthority(filepath.Join(c.directory, daemon.IdentityDirectory))
	require.NoError(t, err)
	credential := identity.Credential{Peer: request.GetPeer()}
	grant, err := cluster.NewGrant(authority, credential, request.ProcessSpec, nil)
	require.NoError(t, err)
	encodedGrant, err := json.Marshal(grant)
	require.NoError(t, err)
	require.NoError(t, os.Link(filepath.Join(c.directory, "config.yaml"), filepath.Join(directory, "config.yaml")))
	requireSuccess(t, string(encodedGrant), "enroll", "accept", "--dir", directory)
	return directory
}

// requireNoOldCertificateValid approves new keys for alice without --replace. adminDirectory holds her old ones.
func requireNoOldCertificateValid(t *testing.T, c *localCluster, adminDirectory string) {
	request := requireSuccess(t, "", "enroll", "request", "admin", "alice", "--dir", t.TempDir())
	if result := runCommand(t, request, "enroll", "approve", "--dir", c.directory); result.err != nil {
		require.Contains(t, result.stderr, "--replace")
	} else {
		requireFailure(t, "revoked", "token", "list", "--dir", adminDirectory)
	}
}

func TestNewKeysOfAnUnrecordedAdminLeaveNoOldCertificateValid(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), smallClusterFlags...)
	adminDirectory := enrollUnrecordedAdmin(t, c)
	requireSuccess(t, "", "token", "list", "--dir", adminDirectory)
	requireNoOldCertificateValid(t, c, adminDirectory)

	// The key in her certificate must match the same key in a request.
	request := requireSuccess(t, "", "enroll", "request", "admin", "alice", "--dir", adminDirectory)
	requireSuccess(t, request, "enroll", "approve", "--dir", c.directory)
	enrollAdmin(t, c.directory, "alice", "--replace")
	requireFailure(t, "revoked", "token", "list", "--dir", adminDirectory)
}

func TestRevokingAMisspelledAdminFailsInAClusterWithoutRecords(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), smallClusterFlags...)
	adminDirectory := enrollUnrecordedAdmin(t, c)
	requireSuccess(t, "", "token", "list", "--dir", adminDirectory)
	requireFailure(t, `no admin named "alcie"`, "revoke", "admin", "alcie", "--dir", c.directory)
	c.runOperatorCommand(t, "revoke", "admin", "alice")
	requireFailure(t, "revoked", "token", "list", "--dir", adminDirectory)
}

func TestNewKeysOfAnAdminWithoutCallsLeaveNoOldCertificateValid(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 269)
	c := startCluster(t, t.TempDir(), smallClusterFlags...)
	requireNoOldCertificateValid(t, c, enrollUnrecordedAdmin(t, c))
}

func TestRevokingAMisspelledAdminFailsBeforeAnyAdminsCall(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 148)
	c := startCluster(t, t.TempDir(), smallClusterFlags...)
	enrollUnrecordedAdmin(t, c)
	requireFailure(t, `no admin named "alcie"`, "revoke", "admin", "alcie", "--dir", c.directory)
}
