package reconcile

import (
	"context"
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/node/reconcile/assignment"
	"github.com/vanterra/gimbal/internal/node/store"
)

// verificationRetryDelay separates the attempts to verify the former slots of an index that is unsynced or unreadable.
const verificationRetryDelay = time.Second

// completeness tracks which slots have all their pairs, so that a node can still report that once it is only their
// source. A slot is incomplete until a report as its owner, or a scan of the index, proves otherwise.
type completeness struct {
	mutex      sync.Mutex
	partitions []partitionCompleteness
}

type partitionCompleteness struct {
	// completeShards lack at most missed writes. damagedShards have lost pairs since they were last complete.
	completeShards, damagedShards committee.ShardSet
	// scannedShards are the former slots that verifyFormerSlots has scanned.
	scannedShards committee.ShardSet
	// firstGapEpoch is the lowest epoch of a record whose pair those scans found missing, or at most their own epoch.
	firstGapEpoch uint64
}

func (c *completeness) markDamaged(partition int, shards committee.ShardSet) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.partitions[partition].damagedShards = c.partitions[partition].damagedShards.Union(shards)
}

// fillReport records what report says of the owned slots, and adds the state of the former ones.
func (c *completeness) fillReport(report *membership.NodeReport, roles []assignment.PartitionRoles) {
	report.PartialSlots, report.DamagedSlots = map[int]committee.ShardSet{}, map[int]committee.ShardSet{}
	report.FirstGapEpochs = map[int]uint64{}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for partition := range roles {
		own, state, held := &roles[partition], &c.partitions[partition], report.HeldSlots[partition]
		lacking := report.MissingSlots[partition].Union(report.LostSlots[partition])
		unproven := report.IncompleteSlots[partition].Subtract(report.BehindSlots[partition])
		proven := own.Owned.Subtract(unproven).Subtract(lacking)
		state.completeShards = state.completeShards.Intersect(own.Owned.Union(held)).Subtract(lacking).Union(proven)
		state.damagedShards = state.damagedShards.Intersect(own.Owned.Union(own.SourceShards)).Subtract(proven)
		state.scannedShards = state.scannedShards.Intersect(own.SourceShards)
		addShards := func(slots map[int]committee.ShardSet, shards committee.ShardSet) {
			if !shards.IsEmpty() {
				slots[partition] = slots[partition].Union(shards)
			}
		}
		addShards(report.MissingSlots, state.damagedShards.Intersect(unproven))
		addShards(report.DamagedSlots, state.damagedShards.Intersect(own.SourceShards))
		addShards(report.PartialSlots, held.Subtract(state.completeShards))
		if partial := report.PartialSlots[partition]; !partial.IsEmpty() && partial.Subtract(state.scannedShards).IsEmpty() {
			report.FirstGapEpochs[partition] = state.firstGapEpoch
		}
	}
}

func (c *completeness) selectUnverifiedShards(partition int, shards committee.ShardSet) committee.ShardSet {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	state := &c.partitions[partition]
	return shards.Subtract(state.completeShards).Subtract(state.damagedShards).Subtract(state.scannedShards)
}

func (c *completeness) recordScan(partition int, scanned, complete committee.ShardSet, firstGapEpoch uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	state := &c.partitions[partition]
	if state.scannedShards.IsEmpty() || firstGapEpoch < state.firstGapEpoch {
		state.firstGapEpoch = firstGapEpoch
	}
	state.scannedShards, state.completeShards = state.scannedShards.Union(scanned), state.completeShards.Union(complete)
}

// MarkSlotDamaged records that the store has lost a pair of the slot.
func (r *Reconciler) MarkSlotDamaged(partition, shard int) {
	r.completeness.markDamaged(partition, committee.NewShardSet(shard))
}

// markReplacedStore marks all the node's slots as damaged if the store is not the one that it last ran with.
func (r *Reconciler) markReplacedStore() {
	if recency := r.Store.GetRecency(); recency == store.Empty || recency == store.Old {
		for partition, own := range r.GetRoles().Partitions {
			r.completeness.markDamaged(partition, own.Owned.Union(own.SourceShards))
		}
	}
}

// verifyFormerSlots scans the index once for each former slot whose state this process does not know, as after a
// restart. It returns the delay until the next call.
func (r *Reconciler) verifyFormerSlots(ctx context.Context, current *assignment.Roles) time.Duration {
	delay := time.Hour
	for partition := range current.Partitions {
		shards := r.completeness.selectUnverifiedShards(partition, current.Partitions[partition].SourceShards)
		if shards.IsEmpty() || shards.Intersect(r.Releaser.GetHeldShards(current, partition)).IsEmpty() {
			continue
		}
		policy, complete, firstGapEpoch := r.Collector.GetRetention(current), shards, current.GetEpoch()
		departureEpoch := current.View.Committee.GetLatestDepartureEpoch(r.Self)
		visitEntry := func(entry store.Entry) bool {
			// A generation that began in departureEpoch or later was written to the new owner.
			if policy.IsRetained(entry.Record) && !entry.IsUnacknowledged && entry.Record.Epoch < departureEpoch &&
				!shards.Subtract(entry.GetShards()).IsEmpty() {
				complete, firstGapEpoch = complete.Intersect(entry.GetShards()), min(firstGapEpoch, entry.Record.Epoch)
			}
			return ctx.Err() == nil
		}
		if !r.Store.IsSynced(partition) || r.Store.ScanEntries(partition, visitEntry) != nil || ctx.Err() != nil {
			delay = verificationRetryDelay
			continue
		}
		r.completeness.recordScan(partition, shards, complete, firstGapEpoch)
		r.Agent.ReportNow()
	}
	return delay
}
