package main

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/cluster"
	"github.com/vanterra/gimbal/internal/lab/network/networktest"
)

// The test is not parallel: its 26 processes would starve the other labs on a small machine.
func TestCheckFindsNoViolationUnderFaults(t *testing.T) {
	networktest.RequireNamespaces(t)
	requireProgram(t, "nft")
	requireProgram(t, "setpriv")
	directory := t.TempDir()
	output := runLab(t, directory, "check", "--seed=1", "--duration=12s", "--skip-deletion-wait")
	t.Log(output)
	require.Contains(t, output, "violations: 0\n")
	require.Regexp(t, `faults: map\[\w+:[1-9]`, output)
	require.Regexp(t, `certificates: [1-9]`, output)
	remaining, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, remaining)
}

// Later rotations would shrink on a slow machine. The test is not parallel, for the reason above.
func TestRotationRunsUnattended(t *testing.T) {
	networktest.RequireNamespaces(t)
	requireProgram(t, "nft")
	directory := t.TempDir()
	output := runLab(t, directory, "rotation", "--nodes=8", "--rotations=1", "--epoch=8s")
	t.Log(output)
	require.Regexp(t, `rotations: 1, of which 1 moved`, output)
	require.Regexp(t, `failed reads: 0 of [1-9]`, output)
	remaining, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, remaining)
}

func TestSoakReportsEveryTrend(t *testing.T) {
	networktest.RequireNamespaces(t)
	requireProgram(t, "nft")
	output := runLab(t, t.TempDir(), "soak", "--nodes=8", "--rotations=1", "--epoch=5s", "--deletions=2")
	t.Log(output)
	require.Regexp(t, `failed deletions: 0 of [1-9]`, output)
	for _, name := range []string{"node memory, MiB", "gateway goroutines", "controller descriptors", "without expiring blobs", "read p99, ms"} {
		require.Regexp(t, name+` +[1-9]`, output)
	}
}

// startRemoteCheck starts a small cluster and a check of it, and returns once the check has stored some blobs.
func startRemoteCheck(t *testing.T) (manifest cluster.Manifest, check *exec.Cmd, output *bytes.Buffer) {
	directory, gimbal := t.TempDir(), filepath.Join(binaryDirectory, "gimbal")
	up := exec.Command(gimbal, "up", "--dir", directory, "--nodes=4", "--standby=0", "--shards=4", "--partitions=4", "--listen=127.0.0.1:0", "--cache-bytes=0")
	require.NoError(t, up.Start())
	t.Cleanup(func() {
		require.NoError(t, up.Process.Signal(syscall.SIGTERM))
		require.NoError(t, up.Wait())
	})
	manifest = waitForManifest(t, directory)
	check = newLabCommand(t, t.TempDir(), "check", "--duration=6s", "--skip-deletion-wait", "--upload-period=20ms", "--gateway", manifest.Gateways[0].URL,
		"--token-file", filepath.Join(directory, cluster.TokenFile), "--cluster-key", filepath.Join(directory, "identity", "cluster.pub"))
	output = &bytes.Buffer{}
	check.Stdout, check.Stderr = output, output
	require.NoError(t, check.Start())
	require.Eventually(t, func() bool {
		list, err := exec.Command(gimbal, "list", "--dir", directory).Output()
		return err == nil && bytes.Count(list, []byte("\n")) > 16
	}, testTimeout, 20*time.Millisecond)
	return manifest, check, output
}

// restartProcesses kills all the processes, and starts them again with empty disks.
func restartProcesses(t *testing.T, processes []cluster.ProcessInfo) {
	for _, process := range processes {
		require.NoError(t, syscall.Kill(process.PID, syscall.SIGKILL))
	}
	for _, process := range processes {
		require.Eventually(t, func() bool { return syscall.Kill(process.PID, 0) != nil }, testTimeout, 20*time.Millisecond)
		require.NoError(t, cluster.EmptyDataDirectory(process.DataDirectory))
	}
	for _, process := range processes {
		command := exec.CommandContext(t.Context(), process.Command[0], process.Command[1:]...)
		require.NoError(t, command.Start())
		t.Cleanup(func() { _ = command.Wait() }) // The end of the test kills it.
	}
}

func TestRemoteCheckSurvivesTheLossOfEveryGateway(t *testing.T) {
	manifest, check, output := startRemoteCheck(t)
	restartProcesses(t, manifest.Gateways)
	require.NoError(t, check.Wait(), "%s", output)
	require.Contains(t, output.String(), "violations: 0\n")
}

func TestRemoteCheckReportsLostBlobs(t *testing.T) {
	manifest, check, output := startRemoteCheck(t)
	// The gateway dies too: a write that spans the wipe would leave a blob that is refused for 30 s.
	restartProcesses(t, append(manifest.Gateways, manifest.Nodes...))
	// Empty nodes answer 404 only once the operator has given up their data.
	directory := filepath.Dir(filepath.Dir(filepath.Dir(manifest.Nodes[0].DataDirectory)))
	require.Eventually(t, func() bool {
		arguments := []string{"nodes", "declare-lost", "--dir", directory, "n0", "n1", "n2", "n3"}
		return exec.Command(filepath.Join(binaryDirectory, "gimbal"), arguments...).Run() == nil
	}, testTimeout, 100*time.Millisecond)
	require.Error(t, check.Wait())
	require.Contains(t, output.String(), `"rule":"false_404"`)
}
