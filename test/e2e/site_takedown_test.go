package e2e_test

import "testing"

// Bug 7581.
func TestTakedownFailsIfTheManifestIsAlreadyDeleted(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), smallClusterFlags...)
	operator, pirate := commandCaller{c.Gateways[0].URL, c.Token}, c.newCommandCaller(t, "pirate")
	id := pirate.requireSuccess(t, "site", "put", writeTree(t, map[string]string{"game": "public"}), "--visibility", "public")[:64]
	pirate.requireSuccess(t, "delete", id, "--reference", "site/"+id)
	operator.requireFailure(t, "files may remain", "delete", id, "--all", "--force")

	id = pirate.requireSuccess(t, "site", "put", writeTree(t, map[string]string{"game": "private"}), "--visibility", "private")[:64]
	for range 2 {
		operator.requireFailure(t, "files may remain", "delete", id, "--all", "--force")
	}
}
