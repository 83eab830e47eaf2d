// Package node is the storage node: it answers data-plane requests from its store, and runs the
// reconciler and the heartbeat.
package node

import (
	"context"
	"crypto/ed25519"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/erasure"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/membership/probe"
	"github.com/vanterra/gimbal/internal/node/copykeeper"
	"github.com/vanterra/gimbal/internal/node/copystore"
	"github.com/vanterra/gimbal/internal/node/reconcile"
	"github.com/vanterra/gimbal/internal/node/reconcile/assignment"
	"github.com/vanterra/gimbal/internal/node/store"
	"github.com/vanterra/gimbal/internal/transport/identity"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

// reopenDelay separates attempts to open a store that has failed.
const reopenDelay = time.Second

// Config holds the identity and the dependencies of a node.
type Config struct {
	ID         committee.NodeID
	SigningKey ed25519.PrivateKey
	FS         vfs.FS
	// Directory holds the store.
	Directory string
	// Owner, CounterFS and CounterPath bind the store to this node; see store.Config.
	Owner       string
	CounterFS   vfs.FS
	CounterPath string
	// MaxOpenSegments is that of store.Config.
	MaxOpenSegments int
	Now             func() time.Time
	Endpoint        *rpc.Endpoint
	// Agent is run by Node.Run.
	Agent *membership.Agent
	// PendingTimeout is how long uncommitted pairs are kept; zero means the reconciler's default.
	PendingTimeout time.Duration
	// SlowSourceTimeout is that of backfill.Config.
	SlowSourceTimeout time.Duration
	Logger            *slog.Logger
	Registerer        prometheus.Registerer
}

// Node is one storage node. It refuses requests until it has a committee and an open store.
type Node struct {
	config     Config
	service    atomic.Pointer[service]
	storeState storeState
	// hasHandover means that the last report had incomplete or held slots.
	hasHandover atomic.Bool
	// confirmedAddress is the registered address whose latest answer came from this process, or nil.
	confirmedAddress atomic.Pointer[string]
}

// service is an open store and everything derived from it. It is replaced as a whole when the
// store must be reopened, which is then equivalent to a process restart.
type service struct {
	config     *Config
	params     blob.Params
	store      *store.Store
	codec      *erasure.Codec
	reconciler *reconcile.Reconciler
	uploads    *uploadTable

	commitLocks commitLocks
	inDoubt     inDoubtCommits
	startTime   time.Time

	copies           *copystore.Store
	copyKeeper       *copykeeper.Keeper
	revocations      []revocationList // by partition
	revocationListID uint64
}

// New returns a node that does nothing until Run.
func New(config Config) *Node {
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	return &Node{config: config, storeState: storeState{lostHistory: make(chan struct{})}}
}

// IsReady reports whether the node serves requests.
func (n *Node) IsReady() bool { return n.service.Load() != nil }

// Run runs the heartbeat, the store and the reconciler until ctx ends, and then returns nil. It
// returns an error only if the store cannot be opened at the start, or is not this node's.
func (n *Node) Run(ctx context.Context) error {
	var waitGroup sync.WaitGroup
	defer waitGroup.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	n.detectEmptyDirectory()
	n.config.Agent.SetStoreReplyHandler(n.applyStoreReply)
	hadCommittee := n.config.Agent.GetCommittee() != nil
	n.checkForDuplicate(ctx)
	waitGroup.Go(func() { _ = n.config.Agent.Run(ctx, n.GetReport) })

	// The coding parameters, which the store needs, come with the first committee.
	if n.config.Agent.WaitForEpoch(ctx, 1); ctx.Err() != nil {
		return nil
	}
	if !hadCommittee {
		n.checkForDuplicate(ctx)
	}
	client := wire.NewClient(n.config.Endpoint, n.config.Agent)
	defer client.Close()
	waitGroup.Go(func() { n.runDuplicateChecks(ctx, client) })
	waitGroup.Go(func() { n.runHandoverFloor(ctx) })
	waitGroup.Go(func() {
		self := identity.Peer{Role: identity.RoleNode, ID: string(n.config.ID)}
		probe.Run(ctx, probe.Config{Self: self, Endpoint: n.config.Endpoint, Agent: n.config.Agent, CheckDisk: n.checkDisk})
	})
	serviceContext, cancelService := context.WithCancel(ctx)
	waitGroup.Go(func() { n.cancelOnLostHistory(ctx, cancelService) })
	for isFirst := true; ; isFirst = false {
		err := n.runService(serviceContext, client)
		if serviceContext.Err() != nil {
			<-ctx.Done() // The heartbeats continue.
			return nil
		}
		isTransient := errors.Is(err, store.ErrReopen) || errors.Is(err, store.ErrFull)
		if isFirst && !isTransient || errors.Is(err, store.ErrIncompatible) {
			return err
		}
		n.config.Logger.Error("the store failed and will be reopened", "error", err)
		if !wait.Sleep(ctx, reopenDelay) {
			return nil
		}
	}
}

// runService opens the store and serves from it until ctx ends or the store fails.
func (n *Node) runService(ctx context.Context, client *wire.Client) (err error) {
	config := &n.config
	s := &service{config: config, params: config.Agent.GetView().Committee.Params, uploads: newUploadTable(), startTime: time.Now()}
	s.copies = copystore.New(config.FS, config.FS.PathJoin(config.Directory, copyDirectoryName), s.params)
	s.revocations, s.revocationListID = make([]revocationList, s.params.PartitionCount), rand.Uint64()
	if s.codec, err = erasure.NewCodec(s.params); err != nil {
		return err
	}
	registerer := &scopedRegisterer{parent: config.Registerer}
	defer registerer.unregisterAll()
	s.store, err = store.Open(store.Config{
		FS: config.FS, Directory: config.Directory, Params: s.params, Now: config.Now,
		Owner: config.Owner, CounterFS: config.CounterFS, CounterPath: config.CounterPath,
		ControllerCounter: n.storeState.getControllerCounter(),
		OnRecordMerged:    s.observeRecord,
		GetEra:            func() blob.Era { return config.Agent.GetCommittee().Era },
		GetLosses:         func() blob.Losses { return config.Agent.GetCommittee().Losses },
		OnPairLost:        s.handlePairLoss,
		GetSlotCount:      func() int { return config.Agent.GetView().Committee.GetSlotCount(config.ID) },
		MaxOpenSegments:   config.MaxOpenSegments,
		Logger:            config.Logger, Registerer: registerer,
	})
	if n.storeState.setOpenError(err); err != nil {
		return err
	}
	// No entry of a format may precede its mark. If the disk refuses the mark, it refuses those too.
	_ = s.store.MarkFormat(config.Agent.GetView().GetDueFormat())
	s.reconciler = reconcile.New(reconcile.Config{
		Config: assignment.Config{
			Self: config.ID, Store: s.store, Agent: config.Agent, Client: client, Now: config.Now,
			Logger: config.Logger, Registerer: registerer, GetCoreDelay: config.Endpoint.GetBackgroundPacer().GetCoreDelay,
		},
		Codec: s.codec, IsUploading: s.uploads.isUploading, PendingTimeout: config.PendingTimeout,
		WaitForCommits: s.commitLocks.waitBeforeSync, SlowSourceTimeout: config.SlowSourceTimeout,
	})
	s.copyKeeper = copykeeper.New(s.reconciler.Node, s.reconciler.Backfiller, s.copies, s.codec)

	var waitGroup sync.WaitGroup
	ctx, cancel := context.WithCancel(ctx)
	waitGroup.Go(func() { s.reconciler.Run(ctx) })
	waitGroup.Go(func() { s.runFormatMarking(ctx) })
	waitGroup.Go(func() { s.copyKeeper.Run(ctx) })
	n.service.Store(s)
	config.Agent.ReportNow()
	err = s.store.Run(ctx)

	n.storeState.isDirectoryEmpty.Store(false)
	n.service.Store(nil)
	config.Agent.ReportNow()
	cancel()
	waitGroup.Wait()
	s.uploads.abortAll()
	return errors.Join(err, s.store.Close())
}

func (s *service) handlePairLoss(id blob.ID, shard int) {
	s.reconciler.CheckBlob(id)
	s.reconciler.MarkSlotDamaged(s.params.GetPartition(id), shard)
}
