package bench

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/cluster"
	"github.com/vanterra/gimbal/internal/lab/network"
	"github.com/vanterra/gimbal/internal/lab/scenario"
	"github.com/vanterra/gimbal/internal/lab/testbed"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

const clusterDirectoryName = "cluster"

// GetTestbedConfig returns the cluster of a scenario.
func GetTestbedConfig(s *scenario.Scenario, directory string, placement testbed.Placement) testbed.Config {
	defaults := blob.GetDefaultParams()
	config := testbed.Config{
		Directory: directory,
		Layout:    s.Cluster.Layout,
		Size:      cluster.Size{NodeCount: s.Cluster.Nodes, StandbyCount: s.Cluster.Standby, GatewayCount: s.Cluster.Gateways, ControllerCount: 1},
		Params: blob.Params{
			ShardCount:     cmp.Or(s.Cluster.Shards, defaults.ShardCount),
			PartitionCount: cmp.Or(s.Cluster.Partitions, defaults.PartitionCount),
			StripeSize:     cmp.Or(s.Cluster.StripeBytes, defaults.StripeSize),
		},
		Network:       network.Config{Subnet: network.DefaultSubnet, MTU: s.Cluster.MTU, MinBurstBytes: s.Cluster.MinBurstBytes},
		ZoneCount:     s.Cluster.Zones,
		HasRouterHop:  s.Cluster.RouterHop,
		Placement:     placement,
		EpochDuration: new(time.Duration(0)), // No scheduled rotations.
		CacheBytes:    new(int64(s.Cluster.CacheMB * 1e6)),
	}
	if s.Cluster.GatewayLinkMbit > 0 {
		config.Network.GatewayCount = s.Cluster.Gateways
	}
	config.DelayedPaths = listDelayedPaths(s.Cluster.RoundTrips, config.Network)
	return config
}

// Prepare writes the keys and configuration that the machines of a distributed lab must share.
func Prepare(s *scenario.Scenario, directory string, placement testbed.Placement) error {
	return testbed.Create(GetTestbedConfig(s, directory, placement))
}

func (b *bench) startTestbed(ctx context.Context) (*testbed.Testbed, error) {
	config := GetTestbedConfig(b.scenario, filepath.Join(b.scratchDirectory, clusterDirectoryName), b.Placement)
	if b.HasEdge && b.NginxFile == "" {
		config.Size.EdgeCount = b.scenario.Cluster.Edges
		if b.scenario.Cluster.EdgeLinks {
			config.Network.GatewayCount += config.Size.EdgeCount
		}
	}
	if b.Template != "" {
		spec, err := cluster.ReadSpec(b.Template)
		if err != nil {
			return nil, err
		}
		if spec.GetSize() != config.Size || spec.Params != config.Params {
			return nil, fmt.Errorf("template %s has %+v and %+v, expected %+v and %+v", b.Template, spec.GetSize(), spec.Params, config.Size, config.Params)
		}
		// os.CopyFS would make the private keys readable by others.
		if output, err := exec.CommandContext(ctx, "cp", "-a", "--", b.Template, config.Directory).CombinedOutput(); err != nil {
			return nil, fmt.Errorf("copy template: %w: %s", err, output)
		}
	}
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	if b.cores, err = listCores(b.scenario.Cluster); err != nil {
		return nil, err
	}
	b.result.CoreCount = len(b.cores)
	config.Executable, config.Logger, config.CacheBytes = b.Executable, b.Logger, new(int64(0))
	config.EditCommand = func(peer identity.Peer, command []string) []string {
		command = slices.Concat(command, b.Flags[peer.Role.String()])
		for _, event := range b.scenario.Events {
			if event.Action == scenario.SlowDisk && peer.Role == identity.RoleNode && canHaveSlowDisk(peer.ID) {
				command = slices.Concat([]string{self}, command[1:],
					[]string{fmt.Sprintf("--disk-delay=%gms", event.Amount)})
				break
			}
		}
		return confineCommand(b.scenario.Cluster, b.cores, peer, command)
	}
	b.Logger.Info("starting the cluster", "directory", config.Directory)
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	started, err := testbed.Start(ctx, config)
	if err != nil {
		return nil, err
	}
	if err := started.WriteManifest(); err != nil {
		_ = started.Kill() // The first error is the cause.
		return nil, err
	}
	return started, nil
}

// canHaveSlowDisk selects the quarter of the nodes that a scenario with slow disks runs as
// `gimbal-lab node`. The others remain the real binary.
func canHaveSlowDisk(nodeID string) bool { return getProcessIndex(nodeID)%4 == 0 }
