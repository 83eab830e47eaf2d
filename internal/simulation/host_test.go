package simulation

import (
	"context"
	"crypto/ed25519"
	"math/rand/v2"
	"net/http"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/cluster/inventory"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/committee/committeetest"
	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/gateway"
	"github.com/vanterra/gimbal/internal/gateway/download"
	"github.com/vanterra/gimbal/internal/gateway/fetch"
	"github.com/vanterra/gimbal/internal/gateway/revocation"
	"github.com/vanterra/gimbal/internal/gateway/upload"
	"github.com/vanterra/gimbal/internal/gateway/wholecopy"
	"github.com/vanterra/gimbal/internal/lab/faultnode"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/membership/discovery"
	"github.com/vanterra/gimbal/internal/membership/probe"
	"github.com/vanterra/gimbal/internal/node"
	"github.com/vanterra/gimbal/internal/transport/identity"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

const (
	storeDirectory      = "/store"
	membershipDirectory = "/membership"
)

// host is a machine that runs one node or gateway. It outlives the runs of its process.
type host struct {
	world      *world
	peer       identity.Peer
	disk       *disk
	clock      clock
	process    atomic.Pointer[process] // nil while it is down
	controller atomic.Pointer[control.Controller]

	isControllerUnreachable atomic.Bool
	resumed                 atomic.Pointer[chan struct{}] // not nil while it is paused
}

// process is one run of a host's program.
type process struct {
	*host
	startTime        time.Time
	disk             *disk
	agent            *membership.Agent
	endpoint         *rpc.Endpoint
	rewriteHeartbeat func(*membership.Heartbeat) // may be nil
	handler          http.Handler                // of a gateway
	revocations      *revocation.Collector       // of a gateway
	cleanups         []func()                    // run in reverse order
	// isDead is set at the instant of a power loss. The process can then no longer be heard, and
	// survivingFS is what its disk retains.
	isDead      atomic.Bool
	survivingFS *vfs.MemFS
	deathOnce   sync.Once
}

func newHost(w *world, role identity.Role, id string) *host {
	h := &host{world: w, peer: identity.Peer{Role: role, ID: id}, disk: newDisk(vfs.NewCrashableMem())}
	w.hosts[id] = h
	return h
}

func (h *host) isRunning() bool { return h.process.Load() != nil }

func (h *host) getEpoch() uint64 {
	if p := h.process.Load(); p != nil && p.agent.GetView() != nil {
		return p.agent.GetView().Committee.Epoch
	}
	return 0
}

// newProcess returns nil if the disk is too broken for the agent to start.
func (h *host) newProcess() *process {
	p := &process{host: h, startTime: time.Now(), disk: h.disk}
	logger := h.world.newLogger(h.peer.ID)
	var err error
	p.agent, err = membership.NewAgent(membership.Config{
		FS: p.disk.getFS(), Directory: membershipDirectory, ClusterKey: getPublicKey(clusterKey),
		Controller: controllerLink{p}, Self: h.peer, Logger: logger,
	})
	if err != nil {
		require.NotZero(h.world.t, p.disk.writeError.Load(), "%s cannot start: %v", h.peer.ID, err)
		h.world.logf("%s cannot start: %v", h.peer.ID, err)
		return nil
	}
	p.endpoint = rpc.NewEndpoint(rpc.Config{Network: h.world.network.NewHost(h.peer), Logger: logger})
	p.cleanups = append(p.cleanups, p.endpoint.Close)
	return p
}

// losePower freezes the disk with part of its unsynced data, and silences the process.
func (p *process) losePower(config vfs.CrashCloneCfg) {
	p.deathOnce.Do(func() {
		p.isDead.Store(true)
		p.world.network.Kill(p.peer.ID)
		p.survivingFS = p.disk.memory.CrashClone(config)
	})
}

func newCrashConfig(random *rand.Rand) vfs.CrashCloneCfg {
	return vfs.CrashCloneCfg{UnsyncedDataPercent: []int{0, 0, 50, 100}[random.IntN(4)], RNG: rand.New(rand.NewPCG(random.Uint64(), 0))}
}

// stop ends the process as a power loss does, dropping all unsynced data unless it is already dead.
func (h *host) stop() {
	p := h.process.Swap(nil)
	if p == nil {
		return
	}
	p.losePower(vfs.CrashCloneCfg{})
	for i := len(p.cleanups) - 1; i >= 0; i-- {
		p.cleanups[i]()
	}
	h.disk = newDisk(p.survivingFS)
	h.disk.writeError.Store(p.disk.writeError.Load())
}

// pause holds every message to and from the host. Its timers keep running.
func (h *host) pause() {
	h.resumed.CompareAndSwap(nil, new(make(chan struct{})))
	h.world.network.Pause(h.peer.ID)
}

func (h *host) resume() {
	if resumed := h.resumed.Swap(nil); resumed != nil {
		close(*resumed)
		h.world.network.Resume(h.peer.ID)
	}
}

func (h *host) waitWhilePaused(ctx context.Context) error {
	if resumed := h.resumed.Load(); resumed != nil {
		select {
		case <-*resumed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// nodeHost is the host of a node.
type nodeHost struct {
	*host
	id committee.NodeID
	// lies selects the replies that the node falsifies.
	lies    atomic.Uint32
	hasLied bool
	// isEraUnawaited lets eras start without the node's index syncs, as for a former member.
	isEraUnawaited atomic.Bool
	copies         faultnode.CopyReplayer
	// fencedEpoch is the highest epoch that the node has named in a reply since it last lost data.
	fencedEpoch atomic.Uint64
	oldImage    *vfs.MemFS // for a rollback
	audited     auditCache
	// identityDisk holds the copy of the store's counters. It survives the replacement of the data disk.
	identityDisk *vfs.MemFS
}

func newNodeHost(w *world, id committee.NodeID) *nodeHost {
	return &nodeHost{host: newHost(w, identity.RoleNode, string(id)), id: id, identityDisk: vfs.NewCrashableMem()}
}

func (n *nodeHost) start() {
	if n.isRunning() {
		return
	}
	p := n.newProcess()
	if p == nil {
		return
	}
	w := n.world
	p.rewriteHeartbeat = func(heartbeat *membership.Heartbeat) { n.falsifyHeartbeat(p, heartbeat) }
	server := node.New(node.Config{
		ID: n.id, SigningKey: committeetest.GetSigningKey(n.id), FS: p.disk.getFS(), Directory: storeDirectory, Now: n.clock.getTime,
		Owner: string(n.id), CounterFS: identityFS{n.identityDisk, p}, CounterPath: "/store-counters",
		Endpoint: p.endpoint, Agent: p.agent, PendingTimeout: pendingTimeout, Logger: w.newLogger(n.peer.ID),
		SlowSourceTimeout: w.slowSourceTimeout,
	})
	listener, err := w.network.NewHost(n.peer).Listen(n.peer.ID)
	require.NoError(w.t, err)
	go func() { _ = p.endpoint.Serve(listener, n.interceptCalls(p, server.Handle)) }()
	p.cleanups = append([]func(){startGoroutine(func(ctx context.Context) {
		if err := server.Run(ctx); err != nil {
			w.reportViolation("node %s exited: %v", n.id, err)
		}
	})}, p.cleanups...)
	n.process.Store(p)
}

// replaceDisk stops the node and gives it another disk.
func (n *nodeHost) replaceDisk(memory *vfs.MemFS) {
	n.stop()
	n.disk = newDisk(memory)
	n.fencedEpoch.Store(0)
}

// gatewayHost is the host of a gateway.
type gatewayHost struct {
	*host
	// diskCacheBytes and diskCacheDirectory, which is a real one, apply from the next start.
	diskCacheBytes     int64
	diskCacheDirectory string
	writerKey          ed25519.PrivateKey
	seedAddresses      []string
	uploader           atomic.Pointer[upload.Uploader]
	wasSkewed          atomic.Bool // its clock has been wrong, so its expiry times may be too
}

func newGatewayHost(w *world, id string) *gatewayHost {
	return &gatewayHost{host: newHost(w, identity.RoleGateway, id), writerKey: committeetest.GetSigningKey(committee.NodeID(id))}
}

func (g *gatewayHost) start() {
	if g.isRunning() {
		return
	}
	p, logger := g.newProcess(), g.world.newLogger(g.peer.ID)
	client := wire.NewClient(p.endpoint, p.agent)
	expiryClock := wire.NewExpiryClock(client, g.clock.getTime)
	downloader := download.New(download.Config{Client: client, Agent: p.agent, Now: expiryClock.GetTime, Logger: logger})
	revocations := revocation.NewCollector(client, p.agent, g.peer.ID)
	// The simulation's reads are so rare that every one would be a sample.
	copies := wholecopy.New(wholecopy.Config{
		Client: client, Agent: p.agent, Downloader: downloader, Revocations: revocations, SelfID: g.peer.ID,
		Now: expiryClock.GetTime, SampleInterval: time.Minute,
	})
	var copySource fetch.Source
	var onStored func(blob.Record, uint64, func([]byte) error)
	if g.world.usesCopies {
		copySource, onStored = copies, copies.OfferCopy
	}
	uploader, err := upload.New(upload.Config{
		OnStored: onStored,
		Client:   client, Agent: p.agent, WriterKey: g.writerKey, FS: vfs.NewMem(), SpoolDirectory: "/spool", Now: g.clock.getTime, Logger: logger,
	})
	require.NoError(g.world.t, err)
	g.uploader.Store(uploader)
	monitor := discovery.NewMonitor(discovery.Config{
		Endpoint: p.endpoint, Agent: p.agent, SeedAddresses: g.seedAddresses, Random: rand.New(rand.NewPCG(g.world.seed, 0)),
	})
	handler := gateway.New(gateway.Config{
		Downloader: downloader, Copies: copySource, Revocations: revocations, Agent: p.agent,
		DiskCacheBytes: g.diskCacheBytes, DiskCacheDirectory: g.diskCacheDirectory,
		Uploader: uploader, Authorizer: p.agent, Blocklist: p.agent, CacheBytes: g.world.cacheBytes, Now: expiryClock.GetTime, Logger: logger,
		Fill: &fetch.PeerConfig{
			Endpoint: p.endpoint, SelfID: g.peer.ID, GetView: p.agent.GetView, IsLinkLimited: func() bool { return g.world.usesFills },
			IsUplinkLimited: func() bool { return time.Now().Unix()%2 == 0 },
		},
		GetCommittee: p.agent.GetCommittee, CheckReadiness: monitor.CheckReadiness,
		ListReferences: inventory.NewReferenceLister(p.endpoint).ListPartition,

		ListReferencesWithoutQuorum: inventory.NewReferenceLister(p.endpoint).ListPartitionWithoutQuorum,
	})
	p.handler, p.revocations = handler, revocations
	// The address is only a name in the simulated network.
	fillAddress := netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), uint16(1+slices.Index(g.world.gateways, g)))
	listener, err := g.world.network.NewHost(g.peer).Listen(fillAddress.String())
	require.NoError(g.world.t, err)
	p.agent.SetFillAddress(fillAddress)
	go func() {
		_ = p.endpoint.Serve(listener, g.filterExchanges(monitor.WrapHandler(func(ctx context.Context, call *rpc.Call) error {
			if call.Peer.Role == identity.RoleEdge {
				return g.world.serveEdgeCall(ctx, call, handler)
			}
			if call.Method == wire.MethodFill {
				g.world.fillCount.Add(1)
			}
			return handler.HandleFill(ctx, call)
		})))
	}()
	stopAgent := startGoroutine(func(ctx context.Context) { _ = p.agent.Run(ctx, nil) })
	p.cleanups = append(p.cleanups, stopAgent, client.Close, startGoroutine(expiryClock.Run), uploader.Close, handler.Close)
	p.cleanups = append(p.cleanups, startGoroutine(monitor.Run), startGoroutine(revocations.Run))
	if g.world.usesCopies {
		p.cleanups = append(p.cleanups, startGoroutine(copies.Run))
	}
	p.cleanups = append(p.cleanups, startGoroutine(func(ctx context.Context) {
		probe.Run(ctx, probe.Config{Self: g.peer, Endpoint: p.endpoint, Agent: p.agent})
	}))
	g.process.Store(p)
}
