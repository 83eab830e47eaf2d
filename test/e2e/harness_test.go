// Package e2e_test checks the gimbal program from outside, on real processes, sockets and disks.
// Of the product's packages it imports only porttest and catalogtest.
package e2e_test

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// testTimeout bounds every wait. It is long, because it only turns a hang into a failure.
const testTimeout = 3 * time.Minute

var executablePath string

func TestMain(m *testing.M) {
	if flag.Parse(); testing.Short() {
		fmt.Println("-short skips this package, whose tests run real processes")
		return
	}
	directory, err := os.MkdirTemp("", "gimbal-e2e")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(directory)
	executablePath = filepath.Join(directory, "gimbal")
	m.Run()
}

var buildExecutable = sync.OnceValue(func() error {
	// Listing the sources makes them inputs of go test's result cache.
	for _, directory := range []string{"../../cmd", "../../client", "../../internal"} {
		_ = filepath.WalkDir(directory, func(string, fs.DirEntry, error) error { return nil })
	}
	if output, err := exec.Command("go", "build", "-buildvcs=false", "-o", executablePath, "../../cmd/gimbal").CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, output)
	}
	return nil
})

func waitUntil(t *testing.T, check func(*assert.CollectT)) {
	t.Helper()
	require.EventuallyWithT(t, check, testTimeout, 50*time.Millisecond)
}

type commandResult struct {
	stdout, stderr string
	err            error
}

// runCommand runs gimbal to completion with an empty environment.
func runCommand(t *testing.T, input string, arguments ...string) commandResult {
	require.NoError(t, buildExecutable())
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	var stdout, stderr bytes.Buffer
	command := exec.CommandContext(ctx, executablePath, arguments...)
	command.Stdin, command.Stdout, command.Stderr, command.Env = strings.NewReader(input), &stdout, &stderr, []string{}
	err := command.Run()
	return commandResult{stdout.String(), stderr.String(), err}
}

func requireSuccess(t *testing.T, input string, arguments ...string) string {
	t.Helper()
	result := runCommand(t, input, arguments...)
	require.NoError(t, result.err, "gimbal %v: %s", arguments, result.stderr)
	return result.stdout
}

func requireFailure(t *testing.T, expectedCause string, arguments ...string) {
	t.Helper()
	result := runCommand(t, "", arguments...)
	require.Error(t, result.err, "gimbal %v", arguments)
	require.Contains(t, result.stderr, expectedCause, "gimbal %v", arguments)
	require.NotContains(t, result.stderr, "goroutine ")
}

// backgroundProcess is a long-running command, which ends with the test.
type backgroundProcess struct {
	command    *exec.Cmd
	outputPath string
	exited     chan struct{}
}

// startProcess runs arguments from the root directory with an empty environment.
func startProcess(t *testing.T, arguments ...string) *backgroundProcess {
	require.NoError(t, buildExecutable())
	output, err := os.Create(filepath.Join(t.TempDir(), "output"))
	require.NoError(t, err)
	defer output.Close()
	p := &backgroundProcess{exec.Command(arguments[0], arguments[1:]...), output.Name(), make(chan struct{})}
	p.command.Stdout, p.command.Stderr, p.command.Env, p.command.Dir = output, output, []string{}, "/"
	require.NoError(t, p.command.Start())
	go func() {
		_ = p.command.Wait()
		close(p.exited)
	}()
	t.Cleanup(func() {
		p.stopWithSignal(t, syscall.SIGTERM)
		if t.Failed() {
			t.Logf("%s: %v", filepath.Base(arguments[0]), p.command.ProcessState)
			printLogTail(t, p.outputPath)
		}
	})
	return p
}

// stopWithSignal returns the exit code.
func (p *backgroundProcess) stopWithSignal(t *testing.T, signal syscall.Signal) int {
	_ = p.command.Process.Signal(signal)
	select {
	case <-p.exited:
	case <-time.After(testTimeout):
		_ = p.command.Process.Kill()
		t.Fatalf("%v did not exit after %v", p.command.Args, signal)
	}
	return p.command.ProcessState.ExitCode()
}

func (p *backgroundProcess) getOutput() string {
	content, _ := os.ReadFile(p.outputPath)
	return string(content)
}

func printLogTail(t *testing.T, path string) {
	content, _ := os.ReadFile(path)
	lines := strings.Split(strings.TrimSpace(string(content)), "\n")
	t.Logf("%s:\n%s", path, strings.Join(lines[max(0, len(lines)-8):], "\n"))
}

type processInfo struct {
	ID            string   `json:"id"`
	URL           string   `json:"url"`
	PID           int      `json:"pid"`
	Command       []string `json:"command"`
	DataDirectory string   `json:"data_dir"`
	MetricsURL    string   `json:"metrics_url"`
}

func isRunning(pid int) bool {
	// An orphan stays a zombie where the init process reaps nothing, as in many containers. The state is that of
	// the main thread, and files, locks and sockets stay open until the other threads have exited too.
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	hasExited := bytes.Contains(status, []byte("\nState:\tZ")) && bytes.Contains(status, []byte("\nThreads:\t1\n"))
	return syscall.Kill(pid, 0) == nil && !hasExited
}

func killProcess(t *testing.T, process processInfo) {
	require.NoError(t, syscall.Kill(process.PID, syscall.SIGKILL))
	waitUntil(t, func(c *assert.CollectT) { assert.False(c, isRunning(process.PID)) })
}

// localCluster is one run of gimbal up.
type localCluster struct {
	Token       string        `json:"token"`
	Gateways    []processInfo `json:"gateways"`
	Edges       []processInfo `json:"edges"`
	Controllers []processInfo `json:"controllers"`
	Nodes       []processInfo `json:"nodes"`

	directory string
	up        *backgroundProcess
}

var smallClusterFlags = []string{"--nodes=4", "--standby=1", "--shards=4", "--partitions=8"}

func startCluster(t *testing.T, directory string, flags ...string) *localCluster {
	t.Helper()
	c := &localCluster{directory: directory}
	c.up = startProcess(t, append([]string{executablePath, "up", "--dir", directory, "--listen=127.0.0.1:0"}, flags...)...)
	t.Cleanup(func() {
		if logPaths, _ := filepath.Glob(filepath.Join(directory, "*", "*", "log")); t.Failed() {
			for _, path := range logPaths {
				printLogTail(t, path)
			}
		}
	})
	require.Eventually(t, func() bool {
		return strings.Contains(c.up.getOutput(), "Ctrl-C") || !isRunning(c.up.command.Process.Pid)
	}, testTimeout, 10*time.Millisecond)
	manifest, err := os.ReadFile(filepath.Join(directory, "cluster.json"))
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(manifest, c))
	return c
}

func (c *localCluster) getGateway(index int) gatewayClient {
	return newGatewayClient(c.Gateways[index].URL, c.Token)
}

type nodeStatus struct {
	ID        string `json:"id"`
	SlotCount int    `json:"slot_count"`
	State     string `json:"state"`
}

type clusterStatus struct {
	Epoch              uint64       `json:"epoch"`
	IsHandoverComplete bool         `json:"handover_complete"`
	Nodes              []nodeStatus `json:"nodes"`
}

func (s clusterStatus) getNodeIDs(state string) []string {
	var ids []string
	for _, node := range s.Nodes {
		if node.State == state {
			ids = append(ids, node.ID)
		}
	}
	return ids
}

// waitForStatus returns the first status that satisfies isExpected.
func waitForStatus(t *testing.T, directory string, isExpected func(clusterStatus) bool) clusterStatus {
	t.Helper()
	var status clusterStatus
	waitUntil(t, func(c *assert.CollectT) {
		result := runCommand(t, "", "status", "--json", "--dir", directory)
		require.NoError(c, result.err, result.stderr)
		status = clusterStatus{}
		require.NoError(c, json.Unmarshal([]byte(result.stdout), &status))
		require.True(c, isExpected(status), "%+v", status)
	})
	return status
}

func getStatus(t *testing.T, directory string) clusterStatus {
	return waitForStatus(t, directory, func(clusterStatus) bool { return true })
}

// waitUntilSettled waits until every node is active or standby.
func waitUntilSettled(t *testing.T, directory string) clusterStatus {
	t.Helper()
	return waitForStatus(t, directory, func(s clusterStatus) bool {
		return s.IsHandoverComplete && len(s.getNodeIDs("active"))+len(s.getNodeIDs("standby")) == len(s.Nodes)
	})
}
