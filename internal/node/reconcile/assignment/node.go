// Package assignment derives a node's roles and authority from its view, and holds the locks, metrics and peer
// rankings that all parts of the reconciler share.
package assignment

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/node/store"
	"github.com/vanterra/gimbal/internal/wire"
)

// The timeouts and the priority of calls between nodes.
const (
	ControlCallTimeout = 5 * time.Second
	PageTimeout        = 20 * time.Second
	// A transfer times out after BaseTransferTimeout plus its size at minTransferRate bytes/s.
	BaseTransferTimeout = 5 * time.Second
	minTransferRate     = 32 << 10
	// ControlPriority puts a small call before all other repair traffic. In rpc.ClassControl it would need a
	// second connection to the peer.
	ControlPriority = -1
)

var (
	// ErrEpochChanged marks a reply from another epoch than the request's.
	ErrEpochChanged = errors.New("the peer is in another epoch")
	// ErrInvalidData marks a reply that no correct node sends.
	ErrInvalidData = errors.New("invalid data")
)

// Config holds the dependencies of a Node. Agent must already have a committee.
type Config struct {
	Self   committee.NodeID
	Store  *store.Store
	Agent  *membership.Agent
	Client *wire.Client
	// GetCoreDelay is that of the bandwidth.BackgroundPacer.
	GetCoreDelay func() time.Duration
	// Now is the wall clock. It is used only for expiry and pending data.
	Now        func() time.Time
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Node is this node as the reconciler sees it. None of its state is durable.
type Node struct {
	Config
	Params  blob.Params
	Metrics *Metrics
	Peers   *PeerHealth

	roles      atomic.Pointer[Roles]
	partitions []partitionState
	failureLog rate.Sometimes
}

type partitionState struct {
	lock sync.RWMutex
	// syncedAt is the start of the last index sync that completed in this process, or nil.
	syncedAt atomic.Pointer[syncTime]
	// storedSyncedAt is the same for a sync that merged only the records of blobs with pairs.
	storedSyncedAt atomic.Pointer[time.Time]
}

// syncTime is the start of a round, and the era of the synced marker after it.
type syncTime struct {
	startTime *time.Time
	markerEra blob.Era
}

// NewNode returns a node that has synced no partition.
func NewNode(config Config) *Node {
	params := config.Agent.GetView().Committee.Params
	return &Node{
		Config: config, Params: params, Metrics: newMetrics(config.Registerer), Peers: newPeerHealth(),
		partitions: make([]partitionState, params.PartitionCount), failureLog: rate.Sometimes{Interval: time.Second},
	}
}

// GetRoles returns this node's roles in the current view.
func (n *Node) GetRoles() *Roles {
	view := n.Agent.GetView()
	current := n.roles.Load()
	if current == nil || current.View != view {
		current = computeRoles(view, n.Self, current, n.GetCoreDelay)
		n.roles.Store(current)
	}
	return current
}

// GetEpochAge returns the time since the start of the epoch of current. The local wall clock has no part in it, because the
// leader's clock has set the committee's StartTime and Deadline.
func (n *Node) GetEpochAge(current *Roles) time.Duration {
	// A leader whose clock has gone back must not postpone the deadline.
	return max(n.Agent.GetControllerTime().Sub(current.View.Committee.StartTime), current.GetAge())
}

// RunLoop calls step until ctx ends: after each view change and its Roles.DeferredUntil, each signal on wake, which may be nil, and the
// delay that step returned.
func (n *Node) RunLoop(ctx context.Context, wake <-chan struct{}, step func(context.Context, *Roles) time.Duration) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for ctx.Err() == nil {
		changed := n.Agent.GetChangeSignal()
		timer.Reset(step(ctx, n.GetRoles()))
		select {
		case <-changed:
			if delay := time.Until(n.GetRoles().DeferredUntil); delay > 0 {
				select {
				case <-time.After(delay):
				case <-wake:
				case <-timer.C:
				case <-ctx.Done():
				}
			}
		case <-wake:
		case <-timer.C:
		case <-ctx.Done():
		}
	}
}

// GetPartitionLock returns the lock under which a deletion rechecks its conditions (invariant I7).
func (n *Node) GetPartitionLock(partition int) sync.Locker { return &n.partitions[partition].lock }

// GetPartitionReadLock returns the lock that excludes deletions in partition. Commits, merges and confirmations
// hold it. The holder must not wait for the network.
func (n *Node) GetPartitionReadLock(partition int) sync.Locker {
	return n.partitions[partition].lock.RLocker()
}

// GetSyncTime returns the start of the partition's last complete round in this process. It returns nil without one, or if
// the floor has passed that round.
func (n *Node) GetSyncTime(partition int) *time.Time {
	if synced := n.partitions[partition].syncedAt.Load(); synced != nil && synced.markerEra >= n.Agent.GetCommittee().GetEra().GetFloorEra() {
		return synced.startTime
	}
	return nil
}

// SetSyncTime sets the result of GetSyncTime.
func (n *Node) SetSyncTime(partition int, startTime *time.Time) {
	markerEra, _ := n.Store.GetMarker(partition)
	n.partitions[partition].syncedAt.Store(&syncTime{startTime, markerEra})
}

// GetAuthoritativeShards returns the shards of partition for which this node may acknowledge commits and
// answer "absent" in the epoch of current (invariant I1).
func (n *Node) GetAuthoritativeShards(current *Roles, partition int) committee.ShardSet {
	if n.GetSyncTime(partition) == nil {
		return committee.ShardSet{}
	}
	return current.Partitions[partition].Accepted
}

// GetAuthority returns the current epoch, and GetAuthoritativeShards in it.
func (n *Node) GetAuthority(partition int) (epoch uint64, shards committee.ShardSet) {
	current := n.GetRoles()
	return current.GetEpoch(), n.GetAuthoritativeShards(current, partition)
}

// HasFullAuthority is GetAuthority for all the shards of partition that this node owns, if it owns any.
func (n *Node) HasFullAuthority(partition int) (epoch uint64, isAuthoritative bool) {
	current := n.GetRoles()
	shards := n.GetAuthoritativeShards(current, partition)
	return current.GetEpoch(), !shards.IsEmpty() && shards == current.Partitions[partition].Owned
}

// IsFresh reports whether the index of partition includes every record that was certified more
// than wire.FreshnessWindow ago.
func (n *Node) IsFresh(partition int) bool { return isRecent(n.GetSyncTime(partition)) }

// SetStoredBlobSyncTime records the start of a complete round that merged only the records of blobs with pairs.
func (n *Node) SetStoredBlobSyncTime(partition int, startTime time.Time) {
	n.partitions[partition].storedSyncedAt.Store(&startTime)
}

// AreStoredBlobsFresh is IsFresh for the blobs of partition that have pairs on this node.
func (n *Node) AreStoredBlobsFresh(partition int) bool {
	return n.IsFresh(partition) || n.Store.IsSynced(partition) && isRecent(n.partitions[partition].storedSyncedAt.Load())
}

func isRecent(syncedAt *time.Time) bool {
	return syncedAt != nil && wait.GetAge(*syncedAt) < wire.FreshnessWindow
}

// LogStoreFailure logs at most once a second. A full or failing disk fails every retry in every partition.
func (n *Node) LogStoreFailure(message string, attributes ...any) {
	n.failureLog.Do(func() { n.Logger.Warn(message, attributes...) })
}

// GetTransferTimeout returns the time after which a transfer of size bytes has failed.
func GetTransferTimeout(size int) time.Duration {
	return BaseTransferTimeout + time.Duration(size)*time.Second/minTransferRate
}

// DrawDelay returns a random duration within a quarter of mean. Nodes that start together would
// otherwise run their periodic work at the same instant, and that burst delays reads.
func DrawDelay(mean time.Duration) time.Duration { return mean*3/4 + rand.N(mean/2) }
