// Package reconcile brings a node's store to what the committee says it should hold. One
// mechanism covers handover, restarts, lost or old disks, missed writes and corruption.
//
// This package only connects the parts: assignment knows the node's roles, antientropy merges the peers' records,
// backfill obtains the pairs that they require, repair rebuilds those that no source has, release deletes the pairs
// of former slots, gc those that no reference keeps, and conversion rewrites pairs in the policy's storage layout.
package reconcile

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/erasure"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/node/reconcile/antientropy"
	"github.com/vanterra/gimbal/internal/node/reconcile/assignment"
	"github.com/vanterra/gimbal/internal/node/reconcile/backfill"
	"github.com/vanterra/gimbal/internal/node/reconcile/conversion"
	"github.com/vanterra/gimbal/internal/node/reconcile/gc"
	"github.com/vanterra/gimbal/internal/node/reconcile/release"
	"github.com/vanterra/gimbal/internal/node/reconcile/repair"
)

// DefaultPendingTimeout is how long a pair without a commit record is kept.
const DefaultPendingTimeout = 10 * time.Minute

// Config holds the dependencies of a Reconciler.
type Config struct {
	assignment.Config
	Codec *erasure.Codec
	// IsUploading reports whether a gateway is still sending a pair of the blob to this node.
	IsUploading func(blob.ID) bool
	// WaitForCommits is that of antientropy.Config.
	WaitForCommits func([]blob.Record)
	// PendingTimeout defaults to DefaultPendingTimeout.
	PendingTimeout time.Duration
	// SlowSourceTimeout is that of backfill.Config.
	SlowSourceTimeout time.Duration
}

// Reconciler runs the parts, and gives the request handlers access to them.
type Reconciler struct {
	*assignment.Node
	Collector  *gc.Collector
	Syncer     *antientropy.Syncer
	Backfiller *backfill.Backfiller
	Releaser   *release.Releaser

	converter    *conversion.Converter
	completeness completeness
}

// New returns a Reconciler that does nothing until Run.
func New(config Config) *Reconciler {
	node := assignment.NewNode(config.Config)
	r := &Reconciler{Node: node, Collector: gc.New(node, cmp.Or(config.PendingTimeout, DefaultPendingTimeout))}
	r.Backfiller = backfill.New(backfill.Config{
		Node: node, Collector: r.Collector, Repairer: repair.New(node, config.Codec), IsUploading: config.IsUploading,
		Pacer: config.Client.Endpoint.GetBackgroundPacer(), SlowSourceTimeout: config.SlowSourceTimeout,
	})
	r.converter = conversion.New(node, r.Backfiller.Repairer)
	r.Syncer = antientropy.New(antientropy.Config{
		Node:            node,
		Collector:       r.Collector,
		OnRecordsMerged: r.Backfiller.AddRecords,
		OnIndexCaughtUp: r.Backfiller.AdvanceScan,
		WaitForCommits:  config.WaitForCommits,
	})
	r.Releaser = release.New(
		release.Config{Node: node, Collector: r.Collector, Syncer: r.Syncer, Backfiller: r.Backfiller},
	)
	r.completeness.partitions = make([]partitionCompleteness, node.Params.PartitionCount)
	r.markReplacedStore()
	return r
}

// Run reconciles until ctx ends.
func (r *Reconciler) Run(ctx context.Context) {
	r.Agent.SetPollDeferral(func() time.Time { return r.GetRoles().DeferredUntil })
	var loops sync.WaitGroup
	for _, run := range []func(context.Context){r.Syncer.Run, r.Backfiller.Run, r.Releaser.Run, r.Collector.Run, r.converter.Run} {
		loops.Go(func() { run(ctx) })
	}
	loops.Go(func() { r.RunLoop(ctx, nil, r.verifyFormerSlots) })
	loops.Go(func() { r.RunLoop(ctx, nil, r.Syncer.PruneMissedWrites) })
	loops.Go(func() { r.Syncer.RunMissedWriteHandover(ctx) })
	loops.Go(func() { r.Syncer.RunMarkVerification(ctx) })
	loops.Go(func() { r.Syncer.RunCheckBatches(ctx) })
	loops.Go(func() { r.Collector.RunErasures(ctx, r.Syncer.ConfirmErasures) })
	loops.Go(func() { r.Collector.RunSetAsideErasures(ctx, r.Syncer.ConfirmErasures, r.Syncer.RequestEndedBlobs) })
	loops.Go(func() { r.Collector.RunDrops(ctx, r.Syncer.ConfirmDrops) })
	r.RunLoop(ctx, nil, r.updateUplinkPacing)
	loops.Wait()
}

// updateUplinkPacing paces the uplink while most members are sources, or serve the decodes of a lean rebuild. Otherwise reads avoid the few that
// are, which also shortens the handover. An epoch has no routing state at first.
func (r *Reconciler) updateUplinkPacing(_ context.Context, current *assignment.Roles) time.Duration {
	isDecoding := r.Agent.GetStorageLayout().IsLean() && current.IsAnySlotRebuilt()
	r.Client.Endpoint.SetPacing(current.View.RoutingState.Epoch == 0 || current.AreMostMembersSources() || isDecoding)
	return time.Hour
}

// CheckBlob schedules the repair or deletion of the blob's pairs, if any is needed.
func (r *Reconciler) CheckBlob(id blob.ID) {
	r.Backfiller.CheckBlob(id)
	r.Collector.CheckBlob(id)
}

// GetReport describes the node's progress to the controller.
func (r *Reconciler) GetReport() membership.NodeReport {
	current, usage := r.GetRoles(), r.Store.GetUsage()
	report := membership.NodeReport{
		Epoch:            current.GetEpoch(),
		SyncedPartitions: r.Syncer.GetReportedPartitions(current.GetEpoch()),
		HeldSlots:        map[int]committee.ShardSet{},
		UnsyncedSlots:    map[int]committee.ShardSet{},
		MaxPairCounts:    make(map[int]int, current.View.Committee.GetOwnedPartitions(r.Self).Count()),
		CopiedBytes:      r.Metrics.GetRestoredBytes(),
		StoredBytes:      usage.StoredBytes,
		FreeBytes:        usage.FreeBytes,
		Writable:         usage.Writable,
	}
	report.DisconnectedSlots = map[int]committee.ShardSet{}
	report.Conversion = r.converter.GetReport()
	report.SyncedEra = r.Syncer.GetSyncedEra(current)
	report.IsAtUndecidedLimit = r.Syncer.IsAtUndecidedLimit()
	votingCount := 0
	for partition := range current.Partitions {
		voting := r.GetAuthoritativeShards(current, partition)
		votingCount += voting.Count()
		if unsynced := current.Partitions[partition].Owned.Subtract(voting); !unsynced.IsEmpty() {
			report.UnsyncedSlots[partition] = unsynced
		}
		maxPairCount := 0
		for shard := range r.Store.GetStoredShards(partition).All() {
			maxPairCount = max(maxPairCount, r.Store.GetPairCount(partition, shard))
		}
		if maxPairCount > 0 {
			report.MaxPairCounts[partition] = maxPairCount
		}
		if held := r.Releaser.GetHeldShards(current, partition); !held.IsEmpty() {
			report.HeldSlots[partition] = held
			if disconnected := r.Releaser.GetDisconnectedShards(current, partition, held); !disconnected.IsEmpty() {
				report.DisconnectedSlots[partition] = disconnected
			}
		}
	}
	r.Metrics.VotingSlots.Set(float64(votingCount))
	r.Backfiller.FillReport(&report, current)
	r.completeness.fillReport(&report, current.Partitions)
	return report
}
