package e2e_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/knownbug"
)

func TestTakedownDeletesTheFilesOfAManifestWithAnotherReferenceName(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 7770)
	c := startCluster(t, t.TempDir(), smallClusterFlags...)
	operator, pirate := commandCaller{c.Gateways[0].URL, c.Token}, c.newCommandCaller(t, "pirate")
	id := pirate.requireSuccess(t, "site", "put", writeTree(t, map[string]string{"game": "public"}), "--visibility", "public")[:64]
	manifestPath := filepath.Join(t.TempDir(), "manifest")
	pirate.requireSuccess(t, "get", id, "-o", manifestPath)
	pirate.requireSuccess(t, "put", manifestPath)
	pirate.requireSuccess(t, "delete", id, "--reference", "site/"+id)

	operator.requireSuccess(t, "delete", id, "--all", "--force")
	require.Empty(t, operator.requireSuccess(t, "references", computeID([]byte("public"))))
}
