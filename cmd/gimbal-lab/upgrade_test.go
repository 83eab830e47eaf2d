package main

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// format1Commit is the last release that knows only format 1.
const format1Commit = "40aec3d"

// format2Commit is a release whose new clusters have format 2.
const format2Commit = "253fbd9"

// buildRelease returns the path of the gimbal binary of commit.
func buildRelease(t *testing.T, commit string) string {
	if exec.Command("git", "cat-file", "-e", commit+"^{commit}").Run() != nil {
		t.Skipf("the git history lacks commit %s", commit)
	}
	directory := t.TempDir()
	script := `git -C ../.. archive "$1" | tar -x -C "$2" && go build -C "$2" -trimpath -o gimbal ./cmd/gimbal`
	output, err := exec.Command("sh", "-c", script, "sh", commit, directory).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return filepath.Join(directory, "gimbal")
}

// The test is not parallel, since a starved cluster refuses reads.
func TestRollingUpgradeFailsNoRead(t *testing.T) {
	oldExecutable := buildRelease(t, format1Commit)
	for _, order := range []string{"controller,node", "gateway,node"} {
		t.Run(order, func(t *testing.T) { requireRollingUpgrade(t, oldExecutable, order) })
	}
}

func TestRollingUpgradeWithinFormat2FailsNoRead(t *testing.T) {
	requireRollingUpgrade(t, buildRelease(t, format2Commit), "gateway,node")
}

func requireRollingUpgrade(t *testing.T, oldExecutable, order string) {
	output := runLab(t, t.TempDir(), "check", "--upgrade-from", oldExecutable, "--upgrade-order", order,
		"--duration=6s", "--upload-period=50ms", "--skip-deletion-wait")
	t.Log(output)
	require.Contains(t, output, "violations: 0\n")
}
