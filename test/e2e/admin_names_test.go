package e2e_test

import "testing"

func TestRevokingAMisspelledAdminNeedsForce(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), smallClusterFlags...)
	adminDirectory := enrollAdmin(t, c.directory, "alice")
	requireFailure(t, `no admin named "alcie"`, "revoke", "admin", "alcie", "--dir", c.directory)
	c.runOperatorCommand(t, "revoke", "admin", "unrecorded", "--force")
	c.runOperatorCommand(t, "revoke", "admin", "alice")
	requireFailure(t, "revoked", "token", "list", "--dir", adminDirectory)
}
