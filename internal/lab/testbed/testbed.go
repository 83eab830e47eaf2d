// Package testbed runs a Gimbal cluster with each node behind its own shaped link. Controllers, and
// gateways without a link, run uncapped in the router's namespace, which is that of the calling process.
package testbed

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/cluster"
	"github.com/vanterra/gimbal/internal/lab/load"
	"github.com/vanterra/gimbal/internal/lab/network"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

// Config describes a testbed.
type Config struct {
	// Directory holds the cluster. One that exists there is resumed, and keeps its size and parameters.
	Directory string
	Size      cluster.Size
	Params    blob.Params
	// ZoneCount, if above 0, assigns the nodes of a new cluster round-robin to that many zones.
	ZoneCount int
	// Network needs no HostCount. Its GatewayCount is 0 or, on a single machine, that of Size, plus EdgeCount for
	// edges with links.
	Network network.Config
	// HasRouterHop calls Network.AddRouterHop, unless the placement is distributed.
	HasRouterHop bool
	// DelayedPaths apply from the start, since a process would take a delay that appears later for a queue.
	DelayedPaths []network.Path
	Placement    Placement
	// Layout applies to a new cluster.
	Layout membership.StorageLayout

	// Executable is the gimbal binary. Empty means the one beside this program, or else on PATH.
	Executable                        string
	EpochDuration, TombstoneRetention *time.Duration
	CacheBytes                        *int64
	// DiskCacheBytes applies to the edges.
	DiskCacheBytes *int64
	// GatewayListen replaces the gateways' addresses, as in `gimbal up --listen`.
	GatewayListen string
	// EditCommand may change a process's command, before that is moved into its namespace.
	EditCommand func(identity.Peer, []string) []string
	Logger      *slog.Logger
}

// Process is a process of the cluster on this machine.
type Process struct {
	*cluster.Process
	Peer identity.Peer
	// Host is nil for controllers, and for gateways and edges without a link.
	Host *network.Host
}

// Testbed is the part of a cluster that runs on this machine.
type Testbed struct {
	Cluster *cluster.Cluster
	// Network has the hosts of the nodes, in order.
	Network   *network.Network
	Processes []Process
	// ReadyTime is how long the processes took to start serving.
	ReadyTime time.Duration

	config    Config
	stateFile *os.File
	niceness  int
}

// Create writes the directory of a new cluster with the addresses that Start expects.
func Create(config Config) error {
	spec, err := cluster.NewSpec(config.Size, config.Params)
	if err != nil {
		return err
	}
	config.completeSpec(spec)
	spec.Layout = config.Layout
	return cluster.Create(config.Directory, spec)
}

// completeSpec fills in the addresses and zones.
func (c Config) completeSpec(spec cluster.Spec) {
	c.Placement.assignAddresses(spec, c.Network)
	for index := 0; c.ZoneCount > 0 && index < len(spec.Nodes); index++ {
		spec.Nodes[index].Zone = fmt.Sprintf("z%d", index%c.ZoneCount)
	}
}

// Start runs this machine's processes, with uncapped links, and waits until they serve.
// Unless the placement is distributed, the caller must have called network.Isolate.
func Start(ctx context.Context, config Config) (_ *Testbed, err error) {
	isOtherBuild := config.Executable != ""
	if config.Executable, err = FindExecutable(config.Executable); err != nil {
		return nil, err
	}
	if err = Create(config); err == nil && isOtherBuild {
		err = adoptBuildFormat(ctx, config.Directory, config.Executable)
	}
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	t := &Testbed{config: config, niceness: load.GetNiceness()}
	if t.Cluster, err = cluster.Open(config.Directory); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, t.Close())
		}
	}()
	if err := t.createNetwork(); err != nil {
		return nil, err
	}
	startTime := time.Now()
	if err := t.startProcesses(); err != nil {
		return nil, err
	}
	if err := t.waitUntilReady(ctx); err != nil {
		return nil, err
	}
	t.ReadyTime = time.Since(startTime)
	return t, nil
}

// waitUntilReady waits for the whole cluster only on a machine that stores the corpus. The others send no
// requests yet, and would otherwise wait for the end of that upload.
func (t *Testbed) waitUntilReady(ctx context.Context) error {
	if index, _ := t.config.Placement.GetUploaderPosition(); index < 0 {
		return t.Cluster.WaitForProcesses(ctx)
	}
	// A quorum is not enough: nodes of a machine that starts late would miss the corpus.
	if t.config.Placement.IsDistributed() {
		if err := t.Cluster.WaitForAllMachines(ctx); err != nil {
			return err
		}
	}
	return t.Cluster.WaitUntilReady(ctx)
}

// FindExecutable returns the absolute path of the gimbal binary: path, or else the one beside this program or on PATH.
func FindExecutable(path string) (string, error) {
	if path == "" {
		self, err := os.Executable()
		if err != nil {
			return "", err
		}
		path = filepath.Join(filepath.Dir(self), "gimbal")
		if _, err := exec.LookPath(path); err != nil {
			path = "gimbal"
		}
	}
	found, err := exec.LookPath(path)
	if err != nil {
		return "", fmt.Errorf("find the gimbal binary (beside this program, on PATH or with --gimbal): %w", err)
	}
	return filepath.Abs(found)
}

// createNetwork lists the local processes and gives each node a host.
func (t *Testbed) createNetwork() (err error) {
	placement, spec := t.config.Placement, t.Cluster.Spec
	expected, err := cluster.NewSpec(spec.GetSize(), spec.Params)
	if err != nil {
		return err
	}
	t.config.completeSpec(expected)
	if !slices.Equal(expected.Nodes, spec.Nodes) || !slices.Equal(expected.Gateways, spec.Gateways) {
		return fmt.Errorf("the cluster in %s was created for other addresses than this lab's; use another directory", t.config.Directory)
	}
	counts := map[identity.Role]int{}
	for role, process := range spec.All() {
		if machine, _ := placement.locateProcess(role, counts[role]); machine == placement.localIndex {
			t.Processes = append(t.Processes, Process{Peer: identity.Peer{Role: role, ID: process.ID}})
		}
		counts[role]++
	}
	config := t.config.Network
	config.HostCount = len(t.GetNodes())
	if t.Network, err = network.New(config); err != nil {
		return err
	}
	for _, path := range t.config.DelayedPaths {
		if err := t.Network.AddDelayLine(path); err != nil {
			return err
		}
	}
	hosts := map[identity.Role][]*network.Host{
		identity.RoleNode: t.Network.Hosts, identity.RoleGateway: t.Network.GatewayHosts,
		identity.RoleEdge: t.Network.GatewayHosts[min(len(spec.Gateways), config.GatewayCount):],
	}
	for index := range t.Processes {
		if role := t.Processes[index].Peer.Role; len(hosts[role]) > 0 {
			t.Processes[index].Host, hosts[role] = hosts[role][0], hosts[role][1:]
		}
	}
	if placement.IsDistributed() && config.HostCount > 0 {
		return t.Network.Publish(placement.addresses[placement.localIndex], firstNodePort)
	}
	if t.config.HasRouterHop && !placement.IsDistributed() {
		return t.Network.AddRouterHop()
	}
	return nil
}

func (t *Testbed) startProcesses() error {
	err := t.Cluster.Start(cluster.StartOptions{
		Executable:    t.config.Executable,
		EpochDuration: t.config.EpochDuration, TombstoneRetention: t.config.TombstoneRetention,
		CacheBytes:    t.config.CacheBytes,
		GatewayListen: t.config.GatewayListen,

		DiskCacheBytes: t.config.DiskCacheBytes,
		Logger:         t.config.Logger,
		Include: func(peer identity.Peer) bool {
			_, isLocal := t.FindProcess(peer.ID)
			return isLocal
		},
		EditCommand: func(peer identity.Peer, command []string) []string {
			if t.config.EditCommand != nil {
				command = t.config.EditCommand(peer, command)
			}
			namespacePath := t.Network.GetNamespacePath()
			if process, _ := t.FindProcess(peer.ID); process.Host != nil {
				namespacePath = process.Host.GetNamespacePath()
			}
			return append(network.GetEnterCommand(namespacePath), command...)
		},
	})
	if err != nil {
		return err
	}
	for index := range t.Processes {
		t.Processes[index].Process = t.Cluster.GetProcess(t.Processes[index].Peer.ID)
	}
	return nil
}

// Kill is Close without a graceful shutdown, for a cluster whose data is of no further use.
func (t *Testbed) Kill() error {
	var kills sync.WaitGroup
	for _, process := range t.Processes {
		kills.Go(process.Kill)
	}
	kills.Wait()
	return t.Close()
}

// Close stops the processes and removes the network. The data stays.
func (t *Testbed) Close() error {
	err := errors.Join(t.Cluster.Close(), t.removeState())
	if t.Network != nil {
		if t.config.Placement.IsDistributed() && len(t.Network.Hosts) > 0 {
			err = errors.Join(err, t.Network.Unpublish())
		}
		t.Network.Close()
	}
	return err
}
