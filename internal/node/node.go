// Package node is the storage node: it answers data-plane requests from its store, and runs the
// reconciler and the heartbeat.
package node

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/erasure"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/reconcile"
	"github.com/vanterra/gimbal/internal/rpc"
	"github.com/vanterra/gimbal/internal/store"
	"github.com/vanterra/gimbal/internal/wait"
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
	Now       func() time.Time
	Endpoint  *rpc.Endpoint
	// Agent is run by Node.Run.
	Agent *membership.Agent
	// ReadRunQueueTotals is reconcile.ReadRunQueueTotals, or nil in virtual time.
	ReadRunQueueTotals func() reconcile.RunQueueTotals
	// PendingTimeout is how long uncommitted pairs are kept; zero means the reconciler's default.
	PendingTimeout time.Duration
	Logger         *slog.Logger
	Registerer     prometheus.Registerer
}

// Node is one storage node. It refuses requests until it has a committee and an open store.
type Node struct {
	config  Config
	service atomic.Pointer[service]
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
	disk       diskScheduler
}

// New returns a node that does nothing until Run.
func New(config Config) *Node {
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	return &Node{config: config}
}

// IsReady reports whether the node serves requests.
func (n *Node) IsReady() bool { return n.service.Load() != nil }

// GetReport returns what the node tells the controller. It is empty while the store is not open.
func (n *Node) GetReport() membership.NodeReport {
	if current := n.service.Load(); current != nil {
		return current.reconciler.GetReport()
	}
	return membership.NodeReport{}
}

// Run runs the heartbeat, the store and the reconciler until ctx ends, and then returns nil. It
// returns an error only if the store cannot be opened at the start.
func (n *Node) Run(ctx context.Context) error {
	var waitGroup sync.WaitGroup
	defer waitGroup.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	waitGroup.Go(func() { _ = n.config.Agent.Run(ctx, n.GetReport) })

	// The coding parameters, which the store needs, come with the first committee.
	if n.config.Agent.WaitForEpoch(ctx, 1); ctx.Err() != nil {
		return nil
	}
	waitGroup.Go(func() { n.runHandoverFloor(ctx) })
	client := wire.NewClient(n.config.Endpoint, n.config.Agent)
	defer client.Close()
	for isFirst := true; ; isFirst = false {
		err := n.runService(ctx, client)
		if ctx.Err() != nil {
			return nil
		}
		if isFirst && !errors.Is(err, store.ErrReopen) && !errors.Is(err, store.ErrFull) {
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
	s := &service{config: config, params: config.Agent.GetView().Committee.Params, uploads: newUploadTable()}
	if s.codec, err = erasure.NewCodec(s.params); err != nil {
		return err
	}
	registerer := &scopedRegisterer{parent: config.Registerer}
	defer registerer.unregisterAll()
	s.store, err = store.Open(store.Config{
		FS: config.FS, Directory: config.Directory, Params: s.params, Now: config.Now,
		OnPairLost:        func(id blob.ID, _ int) { s.reconciler.CheckBlob(id) },
		IsDraining:        func(partition, shard int) bool { return s.reconciler.IsDraining(partition, shard) },
		IsHandoverRunning: func() bool { return s.reconciler.IsHandoverRunning() },
		Logger:            config.Logger, Registerer: registerer,
	})
	if err != nil {
		return fmt.Errorf("open the store in %s: %w", config.Directory, err)
	}
	s.reconciler = reconcile.New(reconcile.Config{
		Self: config.ID, Store: s.store, Codec: s.codec, Agent: config.Agent, Client: client, Now: config.Now,
		IsUploading: s.uploads.isUploading, PendingTimeout: config.PendingTimeout, ReadRunQueueTotals: config.ReadRunQueueTotals,
		Logger: config.Logger, Registerer: registerer,
	})

	var waitGroup sync.WaitGroup
	ctx, cancel := context.WithCancel(ctx)
	waitGroup.Go(func() { s.reconciler.Run(ctx) })
	n.service.Store(s)
	config.Agent.ReportNow()
	err = s.store.Run(ctx)

	n.service.Store(nil)
	config.Agent.ReportNow()
	cancel()
	waitGroup.Wait()
	s.uploads.abortAll()
	return errors.Join(err, s.store.Close())
}
