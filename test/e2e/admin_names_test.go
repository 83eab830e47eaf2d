package e2e_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/cluster"
	"github.com/vanterra/gimbal/internal/daemon"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

func TestRevokingAMisspelledAdminNeedsForce(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), smallClusterFlags...)
	adminDirectory := enrollAdmin(t, c.directory, "alice")
	requireFailure(t, `no admin named "alcie"`, "revoke", "admin", "alcie", "--dir", c.directory)
	c.runOperatorCommand(t, "revoke", "admin", "unrecorded", "--force")
	c.runOperatorCommand(t, "revoke", "admin", "alice")
	requireFailure(t, "revoked", "token", "list", "--dir", adminDirectory)
}

func TestNewKeysOfAnAdminNeedReplaceUnlessItIsRevoked(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), smallClusterFlags...)
	approveKeys := func(directory string) (stderr string) {
		request := requireSuccess(t, "", "enroll", "request", "admin", "alice", "--dir", directory)
		return runCommand(t, request, "enroll", "approve", "--dir", c.directory).stderr
	}
	firstDirectory := enrollAdmin(t, c.directory, "alice")
	require.Contains(t, approveKeys(t.TempDir()), "--replace")
	require.Contains(t, approveKeys(firstDirectory), "Approved")
	enrollAdmin(t, c.directory, "alice", "--replace")
	require.Contains(t, approveKeys(firstDirectory), "--replace")
	c.runOperatorCommand(t, "revoke", "admin", "alice")
	require.Contains(t, approveKeys(t.TempDir()), "Approved")
}

// enrollUnlistedAdmin signs a grant for alice without a call to the controllers, like one from a state that was lost.
func enrollUnlistedAdmin(t *testing.T, c *localCluster) (directory string) {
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

func TestUnlistedAdminHasNoAccessUntilItsKeyIsApproved(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), smallClusterFlags...)
	adminDirectory := enrollUnlistedAdmin(t, c)
	requireFailure(t, "gimbal enroll request admin alice", "token", "list", "--dir", adminDirectory)
	requireFailure(t, `no admin named "alcie"`, "revoke", "admin", "alcie", "--dir", c.directory)
	require.JSONEq(t, `{"admins": [], "is_enforced": true}`, requireSuccess(t, "", "admin", "list", "--json", "--dir", c.directory))

	request := requireSuccess(t, "", "enroll", "request", "admin", "alice", "--dir", adminDirectory)
	requireSuccess(t, requireSuccess(t, request, "enroll", "approve", "--dir", c.directory), "enroll", "accept", "--dir", adminDirectory)
	require.Regexp(t, `alice +active`, requireSuccess(t, "", "admin", "list", "--dir", adminDirectory))
	requireSuccess(t, "", "list", "--dir", adminDirectory)
	c.runOperatorCommand(t, "revoke", "admin", "alice")
	require.Regexp(t, `alice +revoked`, requireSuccess(t, "", "admin", "list", "--dir", c.directory))
}

func TestNewKeysOfAnUnlistedAdminLeaveNoOldCertificateValid(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), smallClusterFlags...)
	oldDirectory := enrollUnlistedAdmin(t, c)
	newDirectory := enrollAdmin(t, c.directory, "alice")
	requireFailure(t, "not on the list of admins", "token", "list", "--dir", oldDirectory)
	var status struct{ Nodes []struct{ Address string } }
	require.NoError(t, json.Unmarshal([]byte(requireSuccess(t, "", "status", "--json", "--dir", newDirectory)), &status))
	waitUntil(t, func(collect *assert.CollectT) {
		assert.True(collect, isAdmitted(collect, newDirectory, status.Nodes[0].Address))
	})
	require.False(t, isAdmitted(t, oldDirectory, status.Nodes[0].Address))
}
