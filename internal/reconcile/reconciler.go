// Package reconcile brings a node's store to what the committee says it should hold. One
// mechanism covers handover, restarts, lost or old disks, missed writes and corruption.
//
// Six loops share a Reconciler: index sync merges the peers' commit records, the scan compares
// records with stored pairs, the copy loop obtains missing pairs, the governor slows it while the
// CPU is busy, release deletes the pairs of former slots, and the last turns the uplink's pacing
// on and off. Their decisions are in roles, syncRound, retention, copyQueue, offloadPolicy and
// cpuGovernor, which do no I/O.
package reconcile

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/erasure"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/store"
	"github.com/vanterra/gimbal/internal/wait"
	"github.com/vanterra/gimbal/internal/wire"
)

// DefaultPendingTimeout is how long a pair without a commit record is kept.
const DefaultPendingTimeout = 10 * time.Minute

// Config holds the dependencies of a Reconciler. Agent must already have a committee.
type Config struct {
	Self   committee.NodeID
	Store  *store.Store
	Codec  *erasure.Codec
	Agent  *membership.Agent
	Client *wire.Client
	// Now is the wall clock. It is used only for expiry and pending data.
	Now func() time.Time
	// IsUploading reports whether a gateway is still sending a pair of the blob to this node.
	IsUploading func(blob.ID) bool
	// ReadRunQueueTotals may be nil. Transfers then yield only to late timers.
	ReadRunQueueTotals func() RunQueueTotals
	// PendingTimeout defaults to DefaultPendingTimeout.
	PendingTimeout time.Duration
	Logger         *slog.Logger
	Registerer     prometheus.Registerer
}

// Reconciler runs the loops and answers what the request handlers need to know of their state.
type Reconciler struct {
	config     Config
	params     blob.Params
	metrics    *metrics
	peers      *peerHealth
	pacer      *pacer
	roles      atomic.Pointer[roles]
	partitions []partitionState
	waitGroup  sync.WaitGroup
	failureLog rate.Sometimes

	syncSignal, scanSignal, copySignal, probeSignal signal

	// mutex guards the fields below and the marked fields of partitionState. It is never held
	// during I/O, and is acquired after a partition's guard.
	mutex       sync.Mutex
	pollCount   uint64
	polling     map[committee.NodeID]bool
	hints       []hint
	queue       *copyQueue
	offers      map[slotKey]committee.NodeID
	releasingTo map[committee.NodeID]bool
	nextOfferAt map[committee.NodeID]time.Time
}

// partitionState is the reconciler's state of one partition. None of it is durable.
type partitionState struct {
	// guard makes deletions atomic with everything that promises data (invariant I7): deletions
	// hold it exclusively while they recheck their conditions; commits, merges and confirmations
	// hold it shared.
	guard sync.RWMutex
	// syncedAt is the start of the last index sync that completed in this process, or nil.
	syncedAt atomic.Pointer[time.Time]
	// listingPeer limits record listing to one peer at a time, so each record arrives once.
	listingPeer leasedSemaphore

	// The fields below are guarded by Reconciler.mutex.

	round *syncRound
	// reportedEpoch is the last epoch in which the index sync of a new owner completed.
	reportedEpoch uint64
	scan          scanState
	// unqueued is the owned shards that each blob lacks, while its hint waits for hintDelay.
	unqueued map[blob.ID]committee.ShardSet
	// released is the former slots whose owner was seen settled in releasedEpoch.
	released      committee.ShardSet
	releasedEpoch uint64
}

type slotKey struct{ partition, shard int }

// signal wakes a loop. Notifications coalesce.
type signal chan struct{}

func (s signal) notify() { wait.SendSignal(s) }

// New returns a Reconciler that does nothing until Run.
func New(config Config) *Reconciler {
	config.PendingTimeout = cmp.Or(config.PendingTimeout, DefaultPendingTimeout)
	if config.ReadRunQueueTotals == nil {
		config.ReadRunQueueTotals = func() RunQueueTotals { return RunQueueTotals{} }
	}
	params := config.Agent.GetView().Committee.Params
	r := &Reconciler{
		config: config, params: params, metrics: newMetrics(config.Registerer), peers: newPeerHealth(), pacer: newPacer(),
		partitions: make([]partitionState, params.PartitionCount), failureLog: rate.Sometimes{Interval: time.Second},
		syncSignal: make(signal, 1), scanSignal: make(signal, 1), copySignal: make(signal, 1), probeSignal: make(signal, 1),
		polling: map[committee.NodeID]bool{}, releasingTo: map[committee.NodeID]bool{}, nextOfferAt: map[committee.NodeID]time.Time{},
		offers: map[slotKey]committee.NodeID{}, queue: newCopyQueue(),
	}
	for partition := range r.partitions {
		r.partitions[partition].listingPeer = make(leasedSemaphore, 1)
	}
	return r
}

// Run reconciles until ctx ends.
func (r *Reconciler) Run(ctx context.Context) {
	r.waitGroup.Go(func() { r.runIndexSync(ctx) })
	r.waitGroup.Go(func() { r.runLoop(ctx, r.scanSignal, r.scanPartitions) })
	r.waitGroup.Go(func() { r.runLoop(ctx, r.copySignal, r.dispatchCopies) })
	r.waitGroup.Go(func() { r.runLoop(ctx, r.probeSignal, r.governCPU) })
	r.waitGroup.Go(func() { r.runLoop(ctx, nil, r.releaseSlots) })
	r.waitGroup.Go(func() { r.runLoop(ctx, nil, r.updateUplinkPacing) })
	r.waitGroup.Wait()
	r.queue.abortWriters()
}

// runLoop calls step until ctx ends: after each view change, each notification of wake, and the
// delay that step returned.
func (r *Reconciler) runLoop(ctx context.Context, wake signal, step func(context.Context, *roles) time.Duration) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for ctx.Err() == nil {
		changed := r.config.Agent.GetChangeSignal()
		timer.Reset(step(ctx, r.getRoles()))
		select {
		case <-changed:
		case <-wake:
		case <-timer.C:
		case <-ctx.Done():
		}
	}
}

// getRoles returns this node's roles in the current view.
func (r *Reconciler) getRoles() *roles {
	view := r.config.Agent.GetView()
	current := r.roles.Load()
	if current == nil || current.view != view {
		current = computeRoles(view, r.config.Self, current)
		r.roles.Store(current)
	}
	return current
}

// GetGuard returns the lock that excludes deletions in partition. The holder must not wait for
// the network.
func (r *Reconciler) GetGuard(partition int) sync.Locker {
	return r.partitions[partition].guard.RLocker()
}

// GetAuthority returns the current epoch, and the shards of partition for which this node may
// acknowledge commits and answer "absent" in it (invariant I1).
func (r *Reconciler) GetAuthority(partition int) (epoch uint64, shards committee.ShardSet) {
	current := r.getRoles()
	return current.getEpoch(), r.getAuthoritativeShards(current, partition)
}

func (r *Reconciler) getAuthoritativeShards(current *roles, partition int) committee.ShardSet {
	if r.partitions[partition].syncedAt.Load() == nil {
		return committee.ShardSet{}
	}
	return current.partitions[partition].accepted
}

// IsFresh reports whether the index of partition includes every record that was certified more
// than wire.FreshnessWindow ago.
func (r *Reconciler) IsFresh(partition int) bool {
	syncedAt := r.partitions[partition].syncedAt.Load()
	return syncedAt != nil && time.Since(*syncedAt) < wire.FreshnessWindow
}

// logStoreFailure logs at most once a second. A full or failing disk fails every retry in every partition.
func (r *Reconciler) logStoreFailure(message string, attributes ...any) {
	r.failureLog.Do(func() { r.config.Logger.Warn(message, attributes...) })
}
