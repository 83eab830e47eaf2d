package e2e_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Bug 8704.
func TestPrewarmReleasesTheFilesOfASite(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), smallClusterFlags...)
	studio := c.newCommandCaller(t, "studio")
	prewarmSite := func(name string) (siteID string) {
		siteID = studio.requireSuccess(t, "site", "put", writeTree(t, map[string]string{"a": name + "a", "b": name + "b"}), "--visibility=private")[:64]
		c.runOperatorCommand(t, "prewarm", siteID, "--site")
		return siteID
	}
	liveID := prewarmSite("live")
	requireFailure(t, "pass --site", "prewarm", liveID, "--duration=0s", "--dir", c.directory)
	for _, flag := range []string{"--site=true", "--site=false"} {
		deletedID := prewarmSite(flag)
		studio.requireSuccess(t, "site", "delete", deletedID)
		require.Equal(t, "Released 3 blobs\n", c.runOperatorCommand(t, "prewarm", deletedID, flag, "--duration=0s"))
		requireFailure(t, "absent", "prewarm", deletedID, "--site", "--duration=0s", "--dir", c.directory)
	}
	require.Equal(t, "Released 3 blobs\n", c.runOperatorCommand(t, "prewarm", liveID, "--site", "--duration=0s"))
}

// Bug 8753.
func TestPrewarmReleasesABlockedSite(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), smallClusterFlags...)
	studio := c.newCommandCaller(t, "studio")
	prewarmSite := func(name, visibility string) (siteID string) {
		siteID = studio.requireSuccess(t, "site", "put", writeTree(t, map[string]string{"a": name + "a", "b": name + "b"}), "--visibility", visibility)[:64]
		c.runOperatorCommand(t, "prewarm", siteID, "--site")
		return siteID
	}
	privateID, publicID, unblockedID := prewarmSite("first", "private"), prewarmSite("second", "public"), prewarmSite("third", "private")
	c.runOperatorCommand(t, "block", privateID)
	c.runOperatorCommand(t, "block", publicID)
	require.Equal(t, "Released 3 blobs\n", c.runOperatorCommand(t, "prewarm", privateID, "--site", "--duration=0s"))
	require.Equal(t, "Released 6 blobs\n", c.runOperatorCommand(t, "prewarm", publicID, unblockedID, "--site", "--duration=0s"))
	require.Equal(t, "Released 1 blob\n", c.runOperatorCommand(t, "prewarm", privateID, "--site", "--duration=0s"), "no file is still prewarmed")
}
