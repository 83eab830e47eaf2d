package daemon

import (
	"context"
	"fmt"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/node"
	"github.com/vanterra/gimbal/internal/node/disk"
	"github.com/vanterra/gimbal/internal/transport/identity"
	"github.com/vanterra/gimbal/internal/transport/rpc"
)

// NodeConfig holds the settings of a storage node.
type NodeConfig struct {
	Config

	Listen string `default:":7410" placeholder:"HOST:PORT" help:"Address for gateways and other nodes (default: ${default})."`

	SlowSourceTimeout time.Duration `placeholder:"DURATION" help:"Time that a slow node may take to hand over its slots to this one. If it would take longer, they are rebuilt from the other shards (default: until the handover's deadline, but a slow link keeps only lean blobs)."`

	IsDataDirectoryAdopted bool `name:"adopt-data-dir" help:"Declare that a data directory of format 1, which names no owner, is this node's. Needed for one start."`
}

// NodeHooks replace parts of a node, for fault injection. Each may be nil.
type NodeHooks struct {
	WrapFS      func(vfs.FS) vfs.FS
	WrapHandler func(rpc.Handler) rpc.Handler
	Now         func() time.Time
}

// RunNode runs the node in directory until ctx ends.
func RunNode(ctx context.Context, directory string, config NodeConfig, hooks NodeHooks) error {
	if config.SlowSourceTimeout < 0 {
		return fmt.Errorf("--slow-source-timeout is %s, expected 0 or more", config.SlowSourceTimeout)
	}
	config.isDataDirectoryAdopted = config.IsDataDirectoryAdopted
	return runProcess(ctx, directory, identity.RoleNode, config.Config, func(ctx context.Context, p *process) error {
		return p.runNode(ctx, config, hooks)
	})
}

func (p *process) runNode(ctx context.Context, config NodeConfig, hooks NodeHooks) error {
	guard, err := newDirectoryGuard(p.config.DataDirectory, getOwnerName(p.identity))
	if err != nil {
		return err
	}
	defer guard.closeDirectory()
	p.group.Go(func() error { return guard.watchDirectory(ctx) })
	fileSystem, now := vfs.FS(disk.GuardedFS{FS: disk.DefaultFS, Check: guard.checkDirectory}), time.Now
	if hooks.WrapFS != nil {
		fileSystem = hooks.WrapFS(fileSystem)
	}
	if hooks.Now != nil {
		now = hooks.Now
	}
	agent, err := p.newAgent(fileSystem)
	if err != nil {
		return err
	}
	network := rpc.NewTLSNetwork(p.identity)
	endpoint := rpc.NewEndpoint(rpc.Config{
		Network: network, Logger: p.logger, Registerer: p.registry, ReadIdleTime: newIdleTimeReader(),
	})
	defer endpoint.Close()
	listener, err := network.Listen(config.Listen)
	if err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	available, err := readResources()
	if err != nil {
		return err
	}
	storageNode := node.New(node.Config{
		ID: committee.NodeID(p.identity.Peer.ID), SigningKey: p.identity.SigningKey,
		FS: fileSystem, Directory: filepath.Join(p.config.DataDirectory, storeDirectory), Now: now,
		Owner: getOwnerName(p.identity), CounterFS: vfs.Default, CounterPath: filepath.Join(p.identityDirectory, counterFile),
		MaxOpenSegments: available.descriptorCount / 4,
		Endpoint:        endpoint, Agent: agent, SlowSourceTimeout: config.SlowSourceTimeout,
		Logger: p.logger, Registerer: p.registry,
	})
	collector := new(idleCollector)
	p.group.Go(func() error { return collector.run(ctx) })
	handler := collector.wrapHandler(storageNode.Handle)
	if hooks.WrapHandler != nil {
		handler = hooks.WrapHandler(handler)
	}
	p.group.Go(func() error {
		if err := endpoint.Serve(listener, handler); ctx.Err() == nil {
			return err
		}
		return nil
	})
	if _, err := p.startMetrics(ctx, config.Listen, storageNode.IsReady); err != nil {
		return err
	}
	// Closing the connections at once makes gateways turn to other shards without a timeout.
	context.AfterFunc(ctx, func() { endpoint.Close() })
	return storageNode.Run(ctx)
}
