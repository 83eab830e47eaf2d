// Package copykeeper gives every small blob of a node's slots a whole copy with a valid lease, without any read.
//
// One check of a blob (check.go) covers a new slot, a lost disk, data of an earlier release, damage and an old lease. It
// runs for all blobs of a partition (scan.go), and for single blobs after an event or a failure (queue.go). A gateway
// fetches the records that need a lease, and returns the leases (leases.go). Copies end with their blob (removal.go).
package copykeeper

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/erasure"
	"github.com/vanterra/gimbal/internal/node/copystore"
	"github.com/vanterra/gimbal/internal/node/reconcile/assignment"
	"github.com/vanterra/gimbal/internal/node/reconcile/backfill"
	"github.com/vanterra/gimbal/internal/node/reconcile/repair"
	"github.com/vanterra/gimbal/internal/wire"
	"github.com/vanterra/gimbal/internal/wire/lease"
)

const (
	// checkConcurrency is the number of blobs that a scan or the queue checks at a time.
	checkConcurrency = 2
)

// Keeper is safe for concurrent use.
type Keeper struct {
	node       *assignment.Node
	backfiller *backfill.Backfiller
	copies     *copystore.Store
	repairer   *repair.Repairer

	// hasGateway is closed by the first ExchangeLeases. Until then no copy is built, since it would get no lease.
	hasGateway     chan struct{}
	hasGatewayOnce sync.Once
	leaseRequests  chan blob.Record

	// scannedShards has, by partition, the owned shards whose scan has begun.
	scannedShards []atomic.Pointer[committee.ShardSet]
	scans         []scanState // by partition; only the scan loop uses it
	queue         checkQueue
	// hasDeferredBuilds marks the partitions that are scanned again once no pairs are pending. scanSignal follows a new mark.
	hasDeferredBuilds []atomic.Bool
	scanSignal        chan struct{}

	// copyBytes estimates the disk space of each partition's copies. A sweep corrects it.
	copyBytes []atomic.Int64

	removals        chan blob.ID
	removalOverflow chan struct{}

	builtBytes, storedLeases prometheus.Counter
}

// New returns a Keeper that does nothing until Run.
func New(node *assignment.Node, backfiller *backfill.Backfiller, copies *copystore.Store, codec *erasure.Codec) *Keeper {
	factory := promauto.With(node.Registerer)
	return &Keeper{
		node: node, backfiller: backfiller, copies: copies, repairer: repair.New(node, codec),
		hasGateway: make(chan struct{}), leaseRequests: make(chan blob.Record, wire.MaxLeaseBatchSize),
		scannedShards:     make([]atomic.Pointer[committee.ShardSet], node.Params.PartitionCount),
		copyBytes:         make([]atomic.Int64, node.Params.PartitionCount),
		scans:             make([]scanState, node.Params.PartitionCount),
		queue:             checkQueue{entries: map[blob.ID]queueEntry{}, added: make(chan struct{}, 1)},
		hasDeferredBuilds: make([]atomic.Bool, node.Params.PartitionCount), scanSignal: make(chan struct{}, 1),
		removals: make(chan blob.ID, maxRemovalCount), removalOverflow: make(chan struct{}, 1),
		builtBytes: factory.NewCounter(prometheus.CounterOpts{
			Name: "gimbal_copy_built_bytes_total", Help: "Bytes of whole copies that the node has decoded from slivers.",
		}),
		storedLeases: factory.NewCounter(prometheus.CounterOpts{
			Name: "gimbal_copy_leases_total", Help: "New leases of whole copies that the node has stored.",
		}),
	}
}

// Run returns when ctx ends.
func (k *Keeper) Run(ctx context.Context) {
	var loops sync.WaitGroup
	defer loops.Wait()
	loops.Go(func() { k.runRemovals(ctx) })
	select {
	case <-ctx.Done():
	case <-k.hasGateway:
		loops.Go(func() { k.node.RunLoop(ctx, k.scanSignal, k.scanDuePartitions) })
		k.node.RunLoop(ctx, k.queue.added, k.checkDueBlobs)
	}
}

// ObserveRecord follows every merge of a record into the index. It does not block.
func (k *Keeper) ObserveRecord(record blob.Record) {
	if record.IsReservation || !k.holdsCopySlot(record.ID) {
		return
	}
	if record.IsTombstone() {
		k.scheduleRemoval(record.ID)
	}
	if lease.IsRevoking(record) || !record.IsTombstone() && k.hasCopySize(record.Size) {
		k.scheduleCheck(record.ID, offerDelay)
	}
}

// StoreCopy keeps the copy of an upload if there is room. It does not wait for the blob's record, which may arrive later.
func (k *Keeper) StoreCopy(ctx context.Context, id blob.ID, sealedLease, content []byte) error {
	if !k.AcceptsCopy(id) {
		return nil
	}
	return k.node.Store.RunBackground(ctx, len(content), func() error {
		defer k.removeCopyIfEnded(id) // The blob's deletion or the slot's move may have overtaken the write.
		k.copyBytes[k.node.Params.GetPartition(id)].Add(getFileSize(int64(len(content))))
		return k.copies.WriteCopy(id, sealedLease, content)
	})
}

// AcceptsCopy reports whether the copy of blob id belongs on this node, and there is room for it.
func (k *Keeper) AcceptsCopy(id blob.ID) bool {
	slot, roles := k.getSlot(id), k.node.GetRoles()
	if roles.View.Committee.GetFormat() < committee.ReferenceFormat || !roles.Partitions[slot.Partition].Owned.Has(slot.Shard) {
		return false
	}
	usage := k.node.Store.GetUsage()
	return usage.Writable && k.hasRoom(admissionLimits, usage)
}

// holdsCopySlot reports whether this node owns the slot of the copy of blob id, or still serves it as a source.
func (k *Keeper) holdsCopySlot(id blob.ID) bool {
	slot := k.getSlot(id)
	return getHeldShards(k.node.GetRoles(), slot.Partition).Has(slot.Shard)
}

// getHeldShards omits the former slots that are complete: gateways then ask the owner, and this node may miss a deletion.
func getHeldShards(roles *assignment.Roles, partition int) committee.ShardSet {
	own, routingState := &roles.Partitions[partition], &roles.View.RoutingState
	if routingState.Epoch == 0 {
		return own.Owned.Union(own.SourceShards)
	}
	return own.Owned.Union(own.SourceShards.Intersect(routingState.IncompleteSlots[partition]))
}

func (k *Keeper) getSlot(id blob.ID) assignment.Slot {
	return assignment.Slot{Partition: k.node.Params.GetPartition(id), Shard: wire.GetCopyShard(k.node.Params, id)}
}

func (k *Keeper) hasCopySize(size int64) bool {
	return size > 0 && size <= wire.GetMaxCopySize(k.node.Params)
}
