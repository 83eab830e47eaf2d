package e2e_test

import (
	"testing"

	"github.com/stretchr/testify/require"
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
