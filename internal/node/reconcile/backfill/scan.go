package backfill

import (
	"context"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/node/reconcile/assignment"
	"github.com/vanterra/gimbal/internal/node/reconcile/gc"
	"github.com/vanterra/gimbal/internal/node/store"
)

const (
	// scanRetryDelay follows a scan that failed.
	scanRetryDelay = 2 * time.Second
	// fullScanInterval bounds the effect of a missing pair for which no hint was given.
	fullScanInterval = 6 * time.Hour
	// fullDiskScanInterval separates the scans that only count the forgotten pairs of a full disk again.
	fullDiskScanInterval = 5 * time.Minute
	// clockCheckInterval bounds the time until the scans notice that a clock has gone back.
	clockCheckInterval = 20 * time.Second
	// A page of a scan ends after maxPageBlobs blobs that lack pairs, or after maxPagePairs pairs.
	maxPageBlobs = 1024
	maxPagePairs = 16384
	// The partitions without a source share maxPagePairs, so that repairs can choose among them by risk.
	minRepairPagePairs = 64
)

// partitionState is what the scans know of one partition. It outlasts epochs, so an epoch in which the node gains
// no shard of the partition needs no scan.
type partitionState struct {
	// scannedShards is the desired shards whose missing pairs are all queued or have a hint, unless isOutdated is set.
	scannedShards committee.ShardSet
	isOutdated    bool
	// forgottenCount is the failed pairs for which the queue had no room since the scan began.
	forgottenCount int
	// untrackedLostCounts is, by shard, the lost pairs for which it had no room; forgottenCount excludes them.
	// previousLostCounts is its value before the scan began.
	untrackedLostCounts, previousLostCounts map[int]int
	scanAt                                  time.Time
	// hasFailed means that the last scan ended with an error, so the next waits for scanAt in any case.
	hasFailed bool

	// scanningShards is those of the scan in progress, if any, which resumes after cursor when the queue has room.
	scanningShards committee.ShardSet
	cursor         *blob.ID
	// unscannedCount estimates the missing pairs after cursor, for the operator's view of the progress.
	unscannedCount int

	// unqueued is the shards that each blob lacks, while its hint waits for hintDelay.
	unqueued map[blob.ID]unqueuedShards
	// missingShards is what the previous report listed in MissingSlots.
	missingShards committee.ShardSet
	// reportedShards is the owned shards whose missing pairs a report of this process has counted.
	reportedShards committee.ShardSet
}

// ForgetSlot must be called when pairs of slot are deleted, or skipped because the node does not desire them.
func (b *Backfiller) ForgetSlot(slot assignment.Slot) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.restrictScan(slot.Partition, committee.NewFullSet(b.Params.ShardCount).Without(slot.Shard))
}

// restrictScan forgets what the scans have found for all but shards. The caller holds b.mutex.
func (b *Backfiller) restrictScan(partition int, shards committee.ShardSet) {
	state := &b.partitions[partition]
	if !state.scannedShards.Union(state.scanningShards).Subtract(shards).IsEmpty() {
		state.scannedShards, state.scanningShards = state.scannedShards.Intersect(
			shards,
		), state.scanningShards.Intersect(
			shards,
		)
		wait.SendSignal(b.scanSignal)
	}
}

// invalidateScan notes that partition may lack a pair that has no hint, and schedules a scan within delay. The caller
// holds b.mutex.
func (b *Backfiller) invalidateScan(partition int, delay time.Duration) {
	state := &b.partitions[partition]
	if !state.isOutdated && !state.scannedShards.IsEmpty() && b.GetSyncTime(partition) != nil {
		b.Agent.ReportNow()
	}
	state.isOutdated = true
	b.scheduleScan(partition, delay)
}

// countUntrackedLoss notes a lost pair of slot that only a later scan retries. The caller holds b.mutex.
func (b *Backfiller) countUntrackedLoss(slot assignment.Slot) {
	state := &b.partitions[slot.Partition]
	if state.untrackedLostCounts == nil {
		state.untrackedLostCounts = map[int]int{}
	}
	state.untrackedLostCounts[slot.Shard]++
	b.scheduleScan(slot.Partition, maxRetryDelay)
}

// scheduleScan requires b.mutex.
func (b *Backfiller) scheduleScan(partition int, delay time.Duration) {
	state := &b.partitions[partition]
	if scanAt := time.Now().Add(delay); scanAt.Before(state.scanAt) {
		state.scanAt = scanAt
		wait.SendSignal(b.scanSignal)
	}
}

// AdvanceScan starts the scan that AddRecords has scheduled for partition, since no more records are expected.
func (b *Backfiller) AdvanceScan(partition int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.partitions[partition].isOutdated {
		b.invalidateScan(partition, 0)
	}
}

// scanPartitions checks the hints that are due, and reads a page of each scan that the queue has room for. It returns
// the delay to the next.
func (b *Backfiller) scanPartitions(ctx context.Context, current *assignment.Roles) time.Duration {
	if delay := time.Until(current.WorkStartAt); delay > 0 {
		return delay
	}
	b.checkHints(current)
	desiredCount := 1
	for partition := range current.Partitions {
		if !current.Partitions[partition].GetDesired().IsEmpty() {
			desiredCount++
		}
	}
	delay := clockCheckInterval
	b.mutex.Lock()
	b.isScanWaiting = false
	if b.Collector.DetectClockReversal(b.GetRoles()) {
		for partition := range b.partitions {
			b.invalidateScan(partition, 0)
		}
	}
	b.mutex.Unlock()
	// The first partitions fill the queue, because an index that is written in order needs little compaction.
	for partition := 0; partition < len(b.partitions) && ctx.Err() == nil; {
		b.mutex.Lock()
		delay = min(delay, b.startDueScan(current, partition))
		pairLimit := b.getPageLimit(current, partition, max(maxPagePairs/desiredCount, minRepairPagePairs))
		if pairLimit == 0 {
			b.estimateWaitingScan(partition)
			b.isScanWaiting = b.isScanWaiting || !b.partitions[partition].scanningShards.IsEmpty()
			partition++
		}
		b.mutex.Unlock()
		if pairLimit > 0 {
			b.scanPage(current, partition, pairLimit)
		}
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(b.hints) > 0 {
		// Waiting a little longer lets one wake-up serve many hints.
		delay = min(delay, time.Until(b.hints[0].dueAt)+hintDelay/4)
	}
	return delay
}

// startDueScan starts a scan of partition if one is needed, and returns the delay until the next. The caller
// holds b.mutex.
func (b *Backfiller) startDueScan(current *assignment.Roles, partition int) time.Duration {
	state, desired := &b.partitions[partition], current.Partitions[partition].GetDesired()
	b.restrictScan(partition, desired)
	if desired.IsEmpty() {
		state.unscannedCount, state.forgottenCount = 0, 0
		return fullScanInterval
	}
	hasNewShard := desired != state.scannedShards.Union(state.scanningShards)
	if delay := time.Until(state.scanAt); !state.scanningShards.IsEmpty() && !hasNewShard {
		return fullScanInterval
	} else if delay > 0 && (!hasNewShard || state.hasFailed) {
		return delay
	}
	if state.forgottenCount > 0 && !hasNewShard && !b.Store.GetUsage().Writable && time.Since(state.scanAt) < fullDiskScanInterval {
		return maxRetryDelay // The forgotten pairs would only fail again.
	}
	if len(state.untrackedLostCounts) > 0 && !hasNewShard && b.queue.untriedCounts[partition] > 0 {
		return scanRetryDelay // The untried pairs would be counted twice.
	}
	state.previousLostCounts, state.untrackedLostCounts = state.untrackedLostCounts, nil
	if state.isOutdated {
		state.scannedShards = committee.ShardSet{}
	}
	state.isOutdated, state.forgottenCount, state.scanAt = false, 0, time.Now().Add(
		assignment.DrawDelay(fullScanInterval),
	)
	state.scanningShards, state.cursor, state.unscannedCount, state.hasFailed = desired, nil, 0, false
	return fullScanInterval
}

// estimateWaitingScan counts the records without a pair as missing, while a scan waits to read its first page. The
// caller holds b.mutex.
func (b *Backfiller) estimateWaitingScan(partition int) {
	state := &b.partitions[partition]
	if state.cursor != nil || state.unscannedCount > 0 {
		return
	}
	for shard := range state.scanningShards.Subtract(state.scannedShards).All() {
		state.unscannedCount += max(b.Store.GetRecordCount(partition)-b.Store.GetPairCount(partition, shard), 0)
	}
}

// getPageLimit returns how many pairs the partition's scan may queue now. It advances when one of its sources has few
// streams left to start, or the queue is nearly empty, so a slow source holds up only its own partitions. The caller holds b.mutex.
func (b *Backfiller) getPageLimit(current *assignment.Roles, partition, repairLimit int) int {
	state, untriedCount := &b.partitions[partition], b.queue.untriedCounts[partition]
	if state.scanningShards.IsEmpty() || b.queue.untriedCount >= maxUntriedPairs || untriedCount > maxPagePairs {
		return 0
	}
	newShards, hasSource := state.scanningShards.Subtract(state.scannedShards), false
	for shard := range newShards.All() {
		sources := current.View.Committee.GetSlot(partition, shard).Sources
		node := current.View.Committee.GetSlot(partition, shard).Owner
		if len(sources) > 0 {
			node = sources[0]
		}
		if node == b.Self || current.View.RoutingState.IsDown(node) {
			continue
		}
		if from := b.queue.sources[node]; from == nil || len(from.waiting) < from.getStreamLimit() || b.queue.untriedCount < maxPageBlobs {
			return maxPagePairs
		}
		hasSource = true
	}
	if hasSource || untriedCount > repairLimit/2 {
		return 0
	}
	return repairLimit
}

// scanPage queues the next missing pairs of partition, about pairLimit at most.
func (b *Backfiller) scanPage(current *assignment.Roles, partition, pairLimit int) {
	var (
		missing               []*missingPair
		lastID                blob.ID
		entryCount, blobCount int
		hasMore               bool
	)
	policy, state := b.Collector.GetRetention(current), &b.partitions[partition]
	b.mutex.Lock()
	shards, after := state.scanningShards, state.cursor
	b.mutex.Unlock()
	err := b.Store.ScanEntriesAfter(partition, after, func(entry store.Entry) bool {
		previousCount := len(missing)
		if missing = b.appendMissingPairs(missing, policy, entry, shards); len(missing) > previousCount {
			blobCount++
		}
		lastID, entryCount, hasMore = entry.ID, entryCount+1, len(missing) >= pairLimit || blobCount >= maxPageBlobs
		return !hasMore
	})
	b.Metrics.ScannedEntries.WithLabelValues("backfill").Add(float64(entryCount))

	b.mutex.Lock()
	defer b.mutex.Unlock()
	state.cursor, state.unscannedCount = &lastID, 0
	switch {
	case err != nil:
		b.LogStoreFailure("index scan failed", "partition", partition, "error", err)
		state.scanningShards, state.hasFailed = committee.ShardSet{}, true
		b.invalidateScan(partition, scanRetryDelay)
	case hasMore:
		state.unscannedCount = estimateUnscannedCount(b.Params, after, lastID, len(missing))
	default:
		if state.scannedShards != state.scanningShards && len(missing) == 0 && b.GetSyncTime(partition) != nil {
			b.Agent.ReportNow()
		}
		state.scannedShards, state.scanningShards, state.cursor = state.scanningShards, committee.ShardSet{}, nil
	}
	b.queuePairs(current, missing, false)
}

// queuePairs starts to obtain those of missing that are not yet tracked. The caller holds b.mutex.
func (b *Backfiller) queuePairs(current *assignment.Roles, missing []*missingPair, isUrgent bool) {
	if len(missing) == 0 {
		return
	}
	if len(b.queue.pairs) == 0 {
		b.Agent.ReportNow()
	}
	b.startAttempts(
		current,
		slices.DeleteFunc(missing, func(pair *missingPair) bool { return !b.queue.addPair(pair) }),
		isUrgent,
	)
	wait.SendSignal(b.dispatchSignal)
}

// appendMissingPairs appends the pairs of shards that entry requires and lacks.
func (b *Backfiller) appendMissingPairs(
	missing []*missingPair, policy gc.Retention, entry store.Entry, shards committee.ShardSet,
) []*missingPair {
	if shards = shards.Subtract(entry.GetShards()); shards.IsEmpty() || !policy.IsRetained(entry.Record) {
		return missing
	}
	layout := blob.Layout{Params: b.Params, Size: entry.Record.Size}.WithLean(b.Agent.GetStorageLayout().IsLean())
	for shard := range shards.All() {
		missing = append(missing, &missingPair{
			id: entry.ID, slot: assignment.Slot{Partition: b.Params.GetPartition(entry.ID), Shard: shard},
			layout: layout, record: entry.Record, isRecordCurrent: true,
		})
	}
	return missing
}
