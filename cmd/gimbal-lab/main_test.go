package main

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/vanterra/gimbal/internal/cluster"
	"github.com/vanterra/gimbal/internal/lab/network"
	"github.com/vanterra/gimbal/internal/lab/network/networktest"
)

const testTimeout = 2 * time.Minute

var binaryDirectory string

func TestMain(m *testing.M) {
	if flag.Parse(); testing.Short() {
		fmt.Println("-short skips this package, whose tests run real processes")
		return
	}
	// Building may download modules, so it precedes the isolation, which executes this function again.
	const variable = "GIMBAL_LAB_TEST_BINARIES"
	if binaryDirectory = os.Getenv(variable); binaryDirectory == "" {
		var err error
		if binaryDirectory, err = os.MkdirTemp("", "gimbal-lab-test"); err != nil {
			panic(err)
		}
		if output, err := exec.Command("go", "build", "-o", binaryDirectory, ".", "../gimbal", "../gimbal-s3").CombinedOutput(); err != nil {
			panic(string(output))
		}
		extractReleases()
		_ = os.Setenv(variable, binaryDirectory)
	}
	defer os.RemoveAll(binaryDirectory)
	networktest.RunMain(m)
}

func newLabCommand(t *testing.T, directory string, arguments ...string) *exec.Cmd {
	return exec.CommandContext(t.Context(), filepath.Join(binaryDirectory, "gimbal-lab"), append([]string{"--dir", directory}, arguments...)...)
}

func runLab(t *testing.T, directory string, arguments ...string) string {
	command := newLabCommand(t, directory, arguments...)
	var errorOutput bytes.Buffer
	command.Stderr = &errorOutput
	output, err := command.Output()
	require.NoError(t, err, "%s%s", output, &errorOutput)
	return string(output)
}

func requireLabFailure(t *testing.T, directory, expected string, arguments ...string) {
	output, err := newLabCommand(t, directory, arguments...).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), expected)
}

func requireProgram(t *testing.T, name string) {
	if _, err := exec.LookPath(name); err != nil {
		t.Skipf("%s is not installed", name)
	}
}

// startLab returns once the lab has written a manifest with its own processes.
func startLab(t *testing.T, directory string) (lab *exec.Cmd, manifest cluster.Manifest) {
	_ = os.Remove(filepath.Join(directory, cluster.ManifestFile))
	lab = newLabCommand(t, directory, "up", "--nodes=4", "--standby=0", "--shards=4", "--partitions=4", "--link-mbit=100", "--cache-bytes=0",
		"--edges=1", "--disk-cache-bytes=64MiB") // The lab starts only if the edge reaches a gateway (bug 5322).
	require.NoError(t, lab.Start())
	return lab, waitForManifest(t, directory)
}

func waitForManifest(t *testing.T, directory string) (manifest cluster.Manifest) {
	require.Eventually(t, func() bool {
		content, err := os.ReadFile(filepath.Join(directory, cluster.ManifestFile))
		return err == nil && json.Unmarshal(content, &manifest) == nil
	}, testTimeout, 20*time.Millisecond)
	return manifest
}

func TestLabServesThroughLinksAndResumesAfterSIGKILL(t *testing.T) {
	t.Parallel()
	networktest.RequireNamespaces(t)
	directory, gimbal := t.TempDir(), filepath.Join(binaryDirectory, "gimbal")
	content, path := strings.Repeat("0123456789", 100_000), filepath.Join(t.TempDir(), "blob")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	lab, manifest := startLab(t, directory)
	id := runLab(t, directory, "exec", "--", gimbal, "--dir", directory, "put", path)[:64]

	runLab(t, directory, "link", "all", "8")
	startTime := time.Now()
	require.Equal(t, content, runLab(t, directory, "exec", "--", gimbal, "--dir", directory, "get", id))
	require.Greater(t, time.Since(startTime), 200*time.Millisecond, "four links of 1 MB/s carry 1 MB in 250 ms at best")
	requireLabFailure(t, directory, `no node "n9"`, "link", "n9", "1")
	var exitError *exec.ExitError
	require.ErrorAs(t, newLabCommand(t, directory, "exec", "--", "sh", "-c", "exit 7").Run(), &exitError)
	require.Equal(t, 7, exitError.ExitCode())

	require.NoError(t, lab.Process.Kill())
	require.Error(t, lab.Wait())
	require.Eventually(t, func() bool {
		return !slices.ContainsFunc(slices.Concat(manifest.Nodes, manifest.Gateways, manifest.Controllers), func(process cluster.ProcessInfo) bool {
			_, err := os.Readlink(fmt.Sprintf("/proc/%d/ns/net", process.PID))
			return err == nil
		})
	}, testTimeout, 20*time.Millisecond, "a process still holds a namespace")
	requireLabFailure(t, directory, "no lab is running", "link", "all", "1")

	lab, _ = startLab(t, directory)
	require.Equal(t, content, runLab(t, directory, "exec", "--", gimbal, "--dir", directory, "get", id))
	require.NoError(t, lab.Process.Signal(syscall.SIGTERM))
	require.NoError(t, lab.Wait())
	require.NoFileExists(t, filepath.Join(directory, cluster.ManifestFile))
}

// decodedReport is the part of the JSON report that the tests examine.
type decodedReport struct {
	Deviations []string
	Metrics    map[string]any
	Events     []struct{ Description string }
	Runs       []struct {
		Latency []struct{ Requests string }
		Usage   []struct {
			Role         string
			ProcessCount int `json:"process_count"`
		}
	}
}

func decodeReport(t *testing.T, text string) (decoded decodedReport) {
	require.NoError(t, json.Unmarshal([]byte(text), &decoded))
	require.EqualValues(t, 0, decoded.Metrics["wrong_answers"])
	require.Positive(t, decoded.Metrics["reads_per_second"])
	require.Positive(t, decoded.Metrics["node_bytes_per_byte"])
	return decoded
}

func TestBenchReadsThroughTheEdge(t *testing.T) {
	t.Parallel()
	networktest.RequireNamespaces(t)
	output := t.TempDir()
	decodeReport(t, runLab(t, t.TempDir(), "bench", "testdata/edge.yaml", "--edge", "--json", "--output", output))
	metrics, err := os.ReadFile(filepath.Join(output, "metrics", "e0.txt"))
	require.NoError(t, err)
	require.Regexp(t, `operation="read",status="200"} [1-9]`, string(metrics))
}

func TestBenchInjectsEveryFaultAndLosesNothing(t *testing.T) {
	t.Parallel()
	networktest.RequireNamespaces(t)
	requireProgram(t, "nft")
	directory, output := t.TempDir(), t.TempDir()
	decoded := decodeReport(t, runLab(t, directory, "bench", "testdata/faults.yaml", "--json", "--output", output))
	for _, expected := range []string{"replace", "slow_link", "slow_uplink", "stutter", "slow_disk", "packet_loss", "freeze", "lose their disks"} {
		require.Contains(t, fmt.Sprint(decoded.Events), expected)
	}
	require.EqualValues(t, 0, decoded.Metrics["lost_blobs"])
	require.EqualValues(t, 0, decoded.Metrics["unfinished_handovers"])
	for _, name := range []string{"report.txt", "plot.svg", "processes.log", "metrics/g0.txt"} {
		require.FileExists(t, filepath.Join(output, name))
	}
	remaining, err := filepath.Glob(filepath.Join(directory, "*", "*"))
	require.NoError(t, err)
	require.Empty(t, remaining)
}

func TestSweepRunsEveryKindOfClientAgainstFiniteGateways(t *testing.T) {
	t.Parallel()
	networktest.RequireNamespaces(t)
	var sweep struct{ Reports []json.RawMessage }
	output := runLab(t, t.TempDir(), "bench", "testdata/clients.yaml", "--json", "--seeds=2")
	require.NoError(t, json.Unmarshal([]byte(output), &sweep))
	require.Len(t, sweep.Reports, 2)
	for _, encoded := range sweep.Reports {
		decoded := decodeReport(t, string(encoded))
		require.Len(t, decoded.Runs, 3)
		require.Contains(t, fmt.Sprint(decoded.Events), "slow_gateway on g1")
		for _, name := range []string{"cache_ratio", "stream_wait_p99_ms", "served_noise_percent"} {
			require.NotNil(t, decoded.Metrics[name], name)
		}
		require.Positive(t, decoded.Metrics["served_noise_percent"])
	}
}

// The machines of this test are namespaces, inside which each lab creates its own.
func TestHostsPlayTheirPartsAndMerge(t *testing.T) {
	t.Parallel()
	networktest.RequireNamespaces(t)
	requireProgram(t, "nft")
	machines, err := network.New(network.Config{HostCount: 4, Subnet: 1})
	require.NoError(t, err)
	defer machines.Close()
	template := t.TempDir()
	shared := []string{"testdata/faults.yaml", "--set", "events=[{action: replace, at: 0s, share: 0.15}, {action: cut_off, at: 2s, share: 0.5}]",
		"--set=retries={layers: 1, attempts: 1, routing: owner}", "--set=settle=0s", "--set=read_back=false", "--duration=3s",
		"--hosts", fmt.Sprintf("%s=controller,%s=gateway+node,%s=node,%s=load",
			machines.Hosts[0].Address, machines.Hosts[1].Address, machines.Hosts[2].Address, machines.Hosts[3].Address)}
	runLab(t, template, append([]string{"prepare"}, shared...)...)

	var results []string
	var group errgroup.Group
	for index, machine := range machines.Hosts {
		output := t.TempDir()
		results = append(results, filepath.Join(output, resultFileName))
		arguments := slices.Concat(network.GetEnterCommand(machine.GetNamespacePath()), newLabCommand(t, t.TempDir(), "bench").Args, shared,
			[]string{"--skip-control", "--template", template, "--host-index", strconv.Itoa(index), "--output", output})
		group.Go(func() error {
			if log, err := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...).CombinedOutput(); err != nil {
				return fmt.Errorf("host %d: %w: %s", index, err, log)
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
	merged := decodeReport(t, runLab(t, template, "merge", "--json", results[0], results[1], results[2], results[3]))
	require.Contains(t, fmt.Sprint(merged.Runs), "{node 8}")
	require.Positive(t, merged.Metrics["reads_per_second"])
	require.Regexp(t, "cut_off on (n0 n2 n4 n6|n1 n3 n5 n7)", fmt.Sprint(merged.Events))
	require.Contains(t, runLab(t, template, "merge", results[1]), "results of 1 of 4 hosts")
}

func TestPeersComparesCachedReadsWithNginx(t *testing.T) {
	t.Parallel()
	networktest.RequireNamespaces(t)
	requireProgram(t, "nginx")
	output := runLab(t, t.TempDir(), "peers", "--systems=gimbal,nginx", "--work=cached-cpu", "--duration=3s", "--set=corpus.size_mb=10", "--set=warmup=0s")
	require.Regexp(t, `cached CPU s/GB: nginx's +[0-9.]+ +[0-9.]+ +(pass|FAIL)`, output)
}

func TestBadInputFailsBeforeAnythingStarts(t *testing.T) {
	directory := t.TempDir()
	requireLabFailure(t, directory, "not a built-in scenario", "bench", "lunch")
	requireLabFailure(t, directory, "--scale is 0", "bench", "launch", "--scale=0")
	requireLabFailure(t, directory, "link rate is -5", "up", "--link-mbit=-5")
	requireLabFailure(t, directory, "no lab is running", "exec", "--", "true")
	requireLabFailure(t, directory, "--duration is 2h", "check", "--duration=2h")
	requireLabFailure(t, directory, "gzip", "merge", "testdata/faults.yaml")
}
