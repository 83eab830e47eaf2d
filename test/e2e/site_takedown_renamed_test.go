package e2e_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTakedownDeletesTheFilesOfAManifestWithAnotherReferenceName(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), smallClusterFlags...)
	operator, pirate, creator := commandCaller{c.Gateways[0].URL, c.Token}, c.newCommandCaller(t, "pirate"), c.newCommandCaller(t, "creator")
	for content, flags := range map[string][]string{"all": {"--all", "--force"}, "owner": {"--owner", "pirate"}} {
		tree := writeTree(t, map[string]string{"game": content})
		creator.requireSuccess(t, "site", "put", tree, "--visibility", "public")
		id := pirate.requireSuccess(t, "site", "put", tree, "--visibility", "public")[:64]
		manifestPath := filepath.Join(t.TempDir(), "manifest")
		pirate.requireSuccess(t, "get", id, "-o", manifestPath)
		pirate.requireSuccess(t, "put", manifestPath)
		pirate.requireSuccess(t, "delete", id, "--reference", "site/"+id)

		operator.requireSuccess(t, append([]string{"delete", id}, flags...)...)
		references := operator.requireSuccess(t, "references", computeID([]byte(content)))
		require.NotContains(t, references, "pirate")
		if content == "all" {
			require.Empty(t, references)
		} else {
			require.Contains(t, references, "creator")
		}
	}
}
