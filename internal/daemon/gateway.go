package daemon

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vanterra/gimbal/internal/base/durable"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/cluster/inventory"
	"github.com/vanterra/gimbal/internal/daemon/config"
	"github.com/vanterra/gimbal/internal/gateway"
	"github.com/vanterra/gimbal/internal/gateway/download"
	"github.com/vanterra/gimbal/internal/gateway/fetch"
	"github.com/vanterra/gimbal/internal/gateway/revocation"
	"github.com/vanterra/gimbal/internal/gateway/upload"
	"github.com/vanterra/gimbal/internal/gateway/wholecopy"
	"github.com/vanterra/gimbal/internal/membership/discovery"
	"github.com/vanterra/gimbal/internal/membership/probe"
	"github.com/vanterra/gimbal/internal/transport/identity"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

// fillPortFile, in a gateway's membership directory, holds the default port of --fill-listen.
const fillPortFile = "fill-port"

// GatewayConfig holds the settings of a gateway.
type GatewayConfig struct {
	Config
	ServingConfig

	FillListen    string           `placeholder:"HOST:PORT" help:"Address at which edges and other gateways reach this one, over mutual TLS (default: the host of --listen, and the port of the last run or else a free one)."`
	SeedAddresses []string         `name:"seed-node" placeholder:"HOST:PORT" help:"Nodes to ask for the committee while no controller answers, besides those of the last known committee."`
	MaxBlobSize   config.ByteCount `default:"4GiB" placeholder:"BYTES" help:"Largest accepted upload (default: ${default})."`
}

func (c GatewayConfig) checkValues() error {
	if c.MaxBlobSize == 0 || c.MaxBlobSize > blob.MaxSize {
		return fmt.Errorf("--max-blob-size is %d, expected 1 to %d bytes", c.MaxBlobSize, int64(blob.MaxSize))
	}
	for _, address := range c.SeedAddresses {
		if _, _, err := config.SplitAddress(address); err != nil {
			return fmt.Errorf("--seed-node: %w", err)
		}
	}
	return nil
}

// RunGateway runs the gateway in directory until ctx ends and its running requests have finished.
func RunGateway(ctx context.Context, directory string, config GatewayConfig) error {
	if err := config.checkValues(); err != nil {
		return err
	}
	return runServingProcess(ctx, directory, identity.RoleGateway, config.Config, config.ServingConfig,
		func(ctx, serviceCtx context.Context, p *servingProcess) error {
			return runGateway(ctx, serviceCtx, p, config)
		})
}

func runGateway(ctx, serviceCtx context.Context, p *servingProcess, config GatewayConfig) error {
	agent, endpoint, handlerConfig := p.agent, p.endpoint, p.handlerConfig
	client := wire.NewClient(endpoint, agent)
	defer client.Close()
	clock := wire.NewExpiryClock(client, time.Now)
	downloader := download.New(download.Config{
		Client: client, Agent: agent, SelfID: p.identity.Peer.ID, Now: clock.GetTime, Seed: rand.Uint64(), Logger: p.logger, Registerer: p.registry,
	})
	revocations := revocation.NewCollector(client, agent, p.identity.Peer.ID)
	revocations.RegisterMetrics(p.registry, agent.GetCommittee)
	copies := wholecopy.New(wholecopy.Config{
		Client: client, Agent: agent, Downloader: downloader, Revocations: revocations, SelfID: p.identity.Peer.ID, Now: clock.GetTime,
		SampleInterval: wholecopy.DefaultSampleInterval, Registerer: p.registry,
	})
	uploader, err := upload.New(upload.Config{
		OnStored: copies.OfferCopy,
		Client:   client, Agent: agent, WriterKey: p.identity.SigningKey,
		FS: vfs.Default, SpoolDirectory: filepath.Join(p.config.DataDirectory, "spool"),
		Now: time.Now, Logger: p.logger, Registerer: p.registry,
	})
	if err != nil {
		return err
	}
	defer uploader.Close()
	monitor := discovery.NewMonitor(discovery.Config{
		Endpoint: endpoint, Agent: agent, SeedAddresses: config.SeedAddresses,
		Random: rand.New(rand.NewPCG(agent.GetIncarnation(), 0)),
	})
	lister := inventory.NewReferenceLister(endpoint)
	handlerConfig.ListServiceTokens, handlerConfig.ListReferences, handlerConfig.ListBlobReferences = agent.ListServiceTokens, lister.ListPartition, lister.ListBlob
	handlerConfig.ListReferencesWithoutQuorum = lister.ListPartitionWithoutQuorum
	handlerConfig.Fill = &fetch.PeerConfig{
		Endpoint: endpoint, SelfID: p.identity.Peer.ID, GetView: agent.GetView,
		IsLinkLimited: downloader.IsLinkLimited, IsUplinkLimited: func() bool { return endpoint.GetUplinkRate() > 0 },
	}
	handlerConfig.Copies, handlerConfig.Downloader, handlerConfig.Uploader = copies, downloader, uploader
	handlerConfig.Agent, handlerConfig.Blocklist, handlerConfig.MaxBlobSize = agent, agent, int64(config.MaxBlobSize)
	handlerConfig.CheckReadiness, handlerConfig.ReachesShards = monitor.CheckReadiness, monitor.ReachesShards
	handlerConfig.Now, handlerConfig.GetEarliestTime, handlerConfig.GetTimeBounds = clock.GetTime, clock.GetEarliestTime, clock.GetTimeBounds
	handlerConfig.Revocations, handlerConfig.WriterKey = revocations, p.identity.SigningKey
	handler := gateway.New(handlerConfig)
	defer handler.Close()

	listener, err := p.listenForFills(p.network, config)
	if err != nil {
		return fmt.Errorf("--fill-listen: %w", err)
	}
	agent.SetFillAddress(listener.Addr().(*net.TCPAddr).AddrPort())
	handlePeerCall := monitor.WrapHandler(downloader.WrapHandler(handler.HandleFill))
	p.group.Go(func() error {
		return endpoint.Serve(listener, func(ctx context.Context, call *rpc.Call) error {
			if call.Peer.Role == identity.RoleEdge {
				return handler.HandleEdgeCall(ctx, call)
			}
			return handlePeerCall(ctx, call)
		})
	})
	prewarmer := handler.NewPrewarmer(agent)
	p.group.Go(func() error {
		prewarmer.Run(ctx)
		return nil
	})
	agent.SetWriterKeyID(blob.GetWriterKeyID(p.identity.SigningKey.Public().(ed25519.PublicKey)))
	p.group.Go(func() error { return agent.Run(serviceCtx, nil) })
	p.group.Go(func() error {
		probe.Run(ctx, probe.Config{Self: p.identity.Peer, Endpoint: endpoint, Agent: agent})
		return nil
	})
	p.group.Go(func() error {
		clock.Run(ctx)
		return nil
	})
	p.group.Go(func() error {
		revocations.Run(serviceCtx)
		return nil
	})
	p.group.Go(func() error {
		copies.Run(serviceCtx)
		return nil
	})
	p.group.Go(func() error {
		monitor.Run(serviceCtx)
		return nil
	})
	// Earlier requests could only be refused, since the persisted policy may be out of date.
	monitor.WaitForFirstRound(ctx)
	return p.serveAPI(ctx, serviceCtx, handler)
}

// listenForFills keeps the default port across restarts, so that edges find the gateway while no controller answers.
func (p *process) listenForFills(network rpc.Network, config GatewayConfig) (rpc.Listener, error) {
	if config.FillListen != "" {
		return network.Listen(config.FillListen)
	}
	host, _, _ := net.SplitHostPort(config.Listen) // prepareRuntime has checked it.
	path := filepath.Join(p.config.DataDirectory, membershipDirectory, fillPortFile)
	if port, err := os.ReadFile(path); err == nil && len(port) > 0 {
		if listener, err := network.Listen(net.JoinHostPort(host, string(port))); err == nil {
			return listener, nil
		}
	}
	listener, err := network.Listen(net.JoinHostPort(host, "0"))
	if err != nil {
		return nil, err
	}
	if err := durable.WriteFile(vfs.Default, path, []byte(strconv.Itoa(listener.Addr().(*net.TCPAddr).Port))); err != nil {
		p.logger.Warn("cannot persist the port for fills", "error", err)
	}
	return listener, nil
}
