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

	"github.com/vanterra/gimbal/internal/cluster"
	"github.com/vanterra/gimbal/internal/daemon"
	"github.com/vanterra/gimbal/internal/identity"
	"github.com/vanterra/gimbal/internal/knownbug"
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

// enrollUnrecordedAdmin signs a grant without a call to the controllers, as 253fbd9 records no admin.
func enrollUnrecordedAdmin(t *testing.T, c *localCluster, name string) (directory string) {
	directory = t.TempDir()
	request, err := cluster.ReadRequest(strings.NewReader(requireSuccess(t, "", "enroll", "request", "admin", name, "--dir", directory)))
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
	requireSuccess(t, "", "token", "list", "--dir", directory)
	return directory
}

func TestNewKeysOfAnUnrecordedAdminLeaveNoOldCertificateValid(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 269)
	c := startCluster(t, t.TempDir(), smallClusterFlags...)
	adminDirectory := enrollUnrecordedAdmin(t, c, "alice")
	request := requireSuccess(t, "", "enroll", "request", "admin", "alice", "--dir", t.TempDir())
	if result := runCommand(t, request, "enroll", "approve", "--dir", c.directory); result.err != nil {
		require.Contains(t, result.stderr, "--replace")
	} else {
		requireFailure(t, "revoked", "token", "list", "--dir", adminDirectory)
	}
}

func TestRevokingAMisspelledAdminFailsInAClusterWithoutRecords(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 148)
	c := startCluster(t, t.TempDir(), smallClusterFlags...)
	enrollUnrecordedAdmin(t, c, "alice")
	requireFailure(t, `no admin named "alcie"`, "revoke", "admin", "alcie", "--dir", c.directory)
}
