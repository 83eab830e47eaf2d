package chaos

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/cluster"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/lab/testbed"
)

// upgradesPerRotation is how many processes are upgraded between two rotations.
const upgradesPerRotation = 4

// loadedGatewayCount is how many gateways get requests.
const loadedGatewayCount = 2

// blockedID is on the blocklist from before the upgrade.
var blockedID = blob.ID{1}

// UpgradeOptions configure RunUpgrade.
type UpgradeOptions struct {
	OldExecutable string
	// Format1Executable, if set, creates the cluster. OldExecutable replaces it except on a spare gateway, which is then
	// stopped and upgraded last. So the cluster is in format 1 throughout the upgrade from OldExecutable.
	Format1Executable string
	// FirstRoles are upgraded first, in this order, and the other processes in a random one.
	FirstRoles []string
	// HasRollback first upgrades every process but the last, and returns them to the old program.
	HasRollback bool
}

// upgrade replaces the processes of a cluster that an older program has created. Like an operator, it
// uses only the two programs' commands and cluster.json.
type upgrade struct {
	Options
	UpgradeOptions
	clusterDirectory string
	manifest         cluster.Manifest
	remote           Remote
	spareGateways    []cluster.ProcessInfo
	// commandExecutable runs the operator's commands during the upgrade.
	commandExecutable string
	revokedToken      string
	workload          *workload
	children          []*os.Process
	exits             sync.WaitGroup
}

// RunUpgrade starts a cluster of the old program, and upgrades it under load. A violation is an error, and
// so is any failed read of a saved blob.
func RunUpgrade(ctx context.Context, options Options, upgradeOptions UpgradeOptions) (*Result, error) {
	var err error
	if options.Executable, err = testbed.FindExecutable(options.Executable); err != nil {
		return nil, err
	}
	return runInDirectory(ctx, options, func(directory string) (*Result, error) {
		u := &upgrade{Options: options, UpgradeOptions: upgradeOptions, clusterDirectory: filepath.Join(directory, "cluster")}
		defer u.stopChildren()
		if err := u.startOldCluster(ctx); err != nil {
			return nil, err
		}
		u.workload = &workload{LoadOptions: options.LoadOptions, recorder: newRecorder(u.remote)}
		err := u.workload.recordHistory(ctx, options, func() error { return u.upgradeCluster(ctx) })
		result := &Result{}
		err = errors.Join(err, u.workload.checkHistory(result, nil, directory))
		if failures := result.Verdict.FailedReadCounts; len(failures) > 0 {
			err = errors.Join(err, fmt.Errorf("reads of saved blobs failed: %v", failures))
		}
		return result, err
	})
}

// startChild runs a command in the background, with its output beside the cluster's directory.
func (u *upgrade) startChild(name string, arguments ...string) (pid int, _ error) {
	logFile, err := os.OpenFile(u.clusterDirectory+"-"+name+".log", os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return 0, err
	}
	defer logFile.Close()
	child := exec.Command(arguments[0], arguments[1:]...)
	child.Stdout, child.Stderr = logFile, logFile
	if err := child.Start(); err != nil {
		return 0, err
	}
	u.children = append(u.children, child.Process)
	u.exits.Go(func() { _ = child.Wait() }) // The history shows whether it served.
	return child.Process.Pid, nil
}

func (u *upgrade) stopChildren() {
	for _, child := range u.children {
		_ = child.Signal(syscall.SIGTERM) // It fails only for a process that has exited.
	}
	u.exits.Wait()
}

// runCommand returns the standard output of an operator's command.
func (u *upgrade) runCommand(ctx context.Context, executable string, arguments ...string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	var errorOutput bytes.Buffer
	command := exec.CommandContext(ctx, executable, append(arguments, "--dir", u.clusterDirectory)...)
	command.Stderr = &errorOutput
	output, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("%s: %w: %s", command, err, &errorOutput)
	}
	return strings.TrimSpace(string(output)), nil
}

func (u *upgrade) startOldCluster(ctx context.Context) error {
	creator, gatewayCount := u.OldExecutable, loadedGatewayCount
	if u.Format1Executable != "" {
		creator, gatewayCount = u.Format1Executable, loadedGatewayCount+1
	}
	_, err := u.startChild("up", creator, "up", "--dir", u.clusterDirectory, "--listen=127.0.0.1:0", "--epoch=0",
		"--nodes=8", "--standby=1", "--controllers=3", "--shards=16", "--partitions=4", "--cache-bytes=4MiB",
		fmt.Sprint("--gateways=", gatewayCount))
	if err != nil {
		return err
	}
	err = waitForSuccess(ctx, func() error {
		content, err := os.ReadFile(filepath.Join(u.clusterDirectory, cluster.ManifestFile))
		return errors.Join(err, json.Unmarshal(content, &u.manifest))
	})
	if err != nil {
		return err
	}
	u.manifest.Gateways, u.spareGateways = u.manifest.Gateways[:loadedGatewayCount], u.manifest.Gateways[loadedGatewayCount:]
	for _, gateway := range u.manifest.Gateways {
		u.remote.GatewayURLs = append(u.remote.GatewayURLs, gateway.URL)
	}
	u.remote.ClusterKey, err = client.LoadClusterKey(filepath.Join(u.clusterDirectory, "identity", "cluster.pub"))
	runOld := func(arguments ...string) (output string) {
		if err == nil {
			output, err = u.runCommand(ctx, creator, arguments...)
		}
		return output
	}
	u.remote.Tokens = []string{u.manifest.Token}
	for index := 1; index < ownerCount; index++ {
		u.remote.Tokens = append(u.remote.Tokens, runOld("token", "create", getOwnerName(index), "--allow-delete"))
	}
	u.revokedToken = runOld("token", "create", "revoked")
	runOld("token", "revoke", "revoked")
	runOld("block", blockedID.String())
	if err != nil {
		return err
	}
	return u.checkPolicy(ctx)
}

// checkPolicy returns nil once every gateway enforces the policy that the old program has written.
func (u *upgrade) checkPolicy(ctx context.Context) error {
	return errors.Join(
		u.remote.waitForStatus(ctx, u.remote.Tokens[ownerCount-1], blockedID, http.StatusUnavailableForLegalReasons),
		u.remote.waitForStatus(ctx, u.revokedToken, blob.ID{}, http.StatusUnauthorized))
}

// upgradeCluster spends a third of Duration before the upgrade, and a third after the activation.
func (u *upgrade) upgradeCluster(ctx context.Context) error {
	processes := slices.Concat(u.manifest.Controllers, u.manifest.Nodes, u.manifest.Gateways)
	random := rand.New(rand.NewPCG(u.Seed, 0))
	random.Shuffle(len(processes), func(i, j int) { processes[i], processes[j] = processes[j], processes[i] })
	getRank := func(p cluster.ProcessInfo) int { return slices.Index(append(u.FirstRoles, p.Command[1]), p.Command[1]) }
	slices.SortStableFunc(processes, func(a, b cluster.ProcessInfo) int { return getRank(a) - getRank(b) })

	wait.Sleep(ctx, u.Duration/3)
	if u.Format1Executable != "" {
		u.commandExecutable = u.OldExecutable
		if err := u.restartProcesses(ctx, processes, u.OldExecutable); err != nil {
			return err
		}
		if err := stopProcess(ctx, &u.spareGateways[0]); err != nil {
			return err
		}
		processes = append(processes, u.spareGateways...)
	}
	u.commandExecutable = u.Executable
	lastIndex := len(processes) - 1
	passes := []string{u.Executable}
	if u.HasRollback {
		passes = []string{u.Executable, u.OldExecutable, u.Executable}
	}
	for _, executable := range passes {
		if err := u.restartProcesses(ctx, processes[:lastIndex], executable); err != nil {
			return err
		}
	}
	if u.Format1Executable != "" {
		if err := u.checkFormat(ctx, 1); err != nil {
			return err
		}
		u.workload.markFormat1()
	}
	if err := u.restartProcesses(ctx, processes[lastIndex:], u.Executable); err != nil {
		return err
	}
	if err := waitForSuccess(ctx, func() error { return u.checkFormat(ctx, committee.LatestFormat) }); err != nil {
		return fmt.Errorf("every process is upgraded, but %w", err)
	}
	u.Logger.Info("the latest format is active", "format", committee.LatestFormat)
	wait.Sleep(ctx, u.Duration/3)
	return errors.Join(u.rotateCluster(ctx, 0), u.checkPolicy(ctx))
}

// checkFormat returns nil if every gateway reports the format expected.
func (u *upgrade) checkFormat(ctx context.Context, expected int) error {
	for _, url := range u.remote.GatewayURLs {
		gateway, err := client.New(client.Config{URL: url})
		if err != nil {
			return err
		}
		if format, err := gateway.GetFormat(ctx); err != nil {
			return err
		} else if format != expected {
			return fmt.Errorf("%s reports format %d, expected %d", url, format, expected)
		}
	}
	return nil
}

// restartProcesses restarts one process at a time with executable, and rotates in between.
func (u *upgrade) restartProcesses(ctx context.Context, processes []cluster.ProcessInfo, executable string) error {
	for index := range processes {
		if err := u.restartProcess(ctx, &processes[index], executable); err != nil {
			return fmt.Errorf("restart %s with %s: %w", processes[index].ID, executable, err)
		}
		wait.Sleep(ctx, u.Duration/3/time.Duration(len(processes)+1))
		if index%upgradesPerRotation == 1 {
			if err := u.rotateCluster(ctx, index/upgradesPerRotation); err != nil {
				return err
			}
		}
	}
	return nil
}

// rotateCluster waits for the handover, because a node that is not upgraded yet may hand over to one that is.
func (u *upgrade) rotateCluster(ctx context.Context, rotationIndex int) error {
	mode := []string{"replace", "reshuffle"}[rotationIndex%2]
	u.Logger.Info("rotating", "mode", mode)
	_, err := u.runCommand(ctx, u.commandExecutable, "rotate", "--mode", mode, "--fraction=0.2", "--wait")
	return err
}

// restartProcess returns once the process serves again.
func (u *upgrade) restartProcess(ctx context.Context, process *cluster.ProcessInfo, executable string) error {
	u.Logger.Info("restarting", "process", process.ID, "executable", executable)
	if index := slices.Index(u.remote.GatewayURLs, process.URL); index >= 0 {
		u.workload.gateways[index].service.Lock()
		defer u.workload.gateways[index].service.Unlock()
	}
	err := stopProcess(ctx, process)
	if err != nil {
		return err
	}
	if process.PID, err = u.startChild(process.ID, append([]string{executable}, process.Command[1:]...)...); err != nil {
		return err
	}
	readinessURL := strings.TrimSuffix(process.MetricsURL, "/metrics") + "/readyz"
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, readinessURL, nil)
	if err != nil {
		return err
	}
	if err := waitForSuccess(ctx, func() error { return expectStatus(request, http.StatusOK) }); err != nil {
		return err
	}
	return waitForSuccess(ctx, func() error { return u.checkHandover(ctx) })
}

// stopProcess returns once process has exited, and sets its PID to 0. It accepts a process that it has stopped before.
func stopProcess(ctx context.Context, process *cluster.ProcessInfo) error {
	pid := process.PID
	if process.PID = 0; pid == 0 {
		return nil
	}
	if err := syscall.Kill(pid, syscall.SIGTERM); err != nil {
		return err
	}
	return waitForSuccess(ctx, func() error {
		if syscall.Kill(pid, 0) == nil {
			return errors.New("the old process does not exit")
		}
		return nil
	})
}

// checkHandover returns nil if every owner is up and holds all its data.
func (u *upgrade) checkHandover(ctx context.Context) error {
	output, err := u.runCommand(ctx, u.commandExecutable, "status", "--json")
	var status control.Status
	if err == nil {
		err = json.Unmarshal([]byte(output), &status)
	}
	if err == nil && !status.HandoverComplete {
		return fmt.Errorf("the handover is not complete: %s", output)
	}
	return err
}
