package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/cluster"
	"github.com/vanterra/gimbal/internal/committee"
)

const (
	// format1Commit is the last release that knows only format 1.
	format1Commit = "40aec3d"
	// previousCommit is the oldest release whose processes run beside current ones.
	previousCommit = "81d8f49"
)

// extractReleases writes the sources of the releases to binaryDirectory and downloads their modules. It skips a commit
// that the git history lacks.
func extractReleases() {
	for _, commit := range []string{format1Commit, previousCommit} {
		script := `git cat-file -e "$1" && mkdir "$2" && git -C ../.. archive "$1" | tar -x -C "$2" && go list -C "$2" -deps ./cmd/gimbal`
		_ = exec.Command("sh", "-c", script, "sh", commit, filepath.Join(binaryDirectory, commit)).Run() // buildRelease reports the error.
	}
}

// buildRelease returns the path of the gimbal binary of commit.
func buildRelease(t *testing.T, commit string) string {
	directory := filepath.Join(binaryDirectory, commit)
	if _, err := os.Stat(directory); err != nil {
		t.Skipf("the git history lacks commit %s", commit)
	}
	output, err := exec.Command("go", "build", "-C", directory, "-trimpath", "-o", "gimbal", "./cmd/gimbal").CombinedOutput()
	require.NoError(t, err, "%s", output)
	return filepath.Join(directory, "gimbal")
}

// The test is not parallel, since a starved cluster refuses reads.
func TestRollingUpgradeFailsNoRead(t *testing.T) {
	oldExecutable := buildRelease(t, previousCommit)
	for _, order := range []string{"controller,node", "gateway,node"} {
		t.Run(order, func(t *testing.T) { requireRollingUpgrade(t, oldExecutable, "--upgrade-order", order) })
	}
}

func TestRollingUpgradeInFormat1FailsNoRead(t *testing.T) {
	requireRollingUpgrade(t, buildRelease(t, previousCommit), "--created-by", buildRelease(t, format1Commit))
}

func requireRollingUpgrade(t *testing.T, oldExecutable string, flags ...string) {
	output := runLab(t, t.TempDir(), append([]string{
		"check", "--upgrade-from", oldExecutable, "--duration=6s", "--upload-period=50ms", "--skip-deletion-wait",
	}, flags...)...)
	t.Log(output)
	require.Contains(t, output, "violations: 0\n")
}

// runLocalCluster calls use while gimbal up of executable runs in directory.
func runLocalCluster(t *testing.T, executable, directory string, use func(*client.Client)) {
	manifestPath := filepath.Join(directory, cluster.ManifestFile)
	require.NoError(t, os.RemoveAll(manifestPath))
	var output bytes.Buffer
	up := exec.Command(executable, "up", "--dir", directory, "--listen=127.0.0.1:0", "--nodes=4", "--shards=4", "--partitions=2")
	up.Stdout, up.Stderr = &output, &output
	require.NoError(t, up.Start())
	defer func() {
		assert.NoError(t, errors.Join(up.Process.Signal(syscall.SIGTERM), up.Wait()))
		t.Log(&output)
	}()
	var manifest cluster.Manifest
	require.Eventually(t, func() bool {
		content, err := os.ReadFile(manifestPath)
		return err == nil && json.Unmarshal(content, &manifest) == nil
	}, 2*time.Minute, 50*time.Millisecond)
	c, err := client.New(client.Config{URL: manifest.Gateways[0].URL, Token: manifest.Token})
	require.NoError(t, err)
	use(c)
}

func TestStoppedClusterOfFormat1ServesItsBlobsAndReachesTheLatestFormat(t *testing.T) {
	directory, contents := filepath.Join(t.TempDir(), "cluster"), map[client.ID][]byte{}
	runLocalCluster(t, buildRelease(t, format1Commit), directory, func(c *client.Client) {
		for _, size := range []int{1, 1000, 300 << 10, 5 << 20} {
			content := bytes.Repeat([]byte{byte(size)}, size)
			certificate, err := c.PutBytes(t.Context(), content)
			require.NoError(t, err)
			contents[certificate.ID] = content
		}
	})
	runLocalCluster(t, filepath.Join(binaryDirectory, "gimbal"), directory, func(c *client.Client) {
		requireContents := func() {
			for id, expected := range contents {
				actual, err := c.Get(t.Context(), id)
				require.NoError(t, err)
				require.True(t, bytes.Equal(expected, actual))
			}
		}
		requireContents()
		require.Eventually(t, func() bool {
			format, _ := c.GetFormat(t.Context())
			return format == committee.LatestFormat
		}, 2*time.Minute, 100*time.Millisecond)
		requireContents()
	})
}
