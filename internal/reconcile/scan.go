package reconcile

import (
	"context"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/store"
)

const (
	// hintDelay lets the upload behind a new record finish before its pair counts as missing.
	hintDelay    = time.Second
	maxHintCount = 8192
	// scanRetryDelay follows a scan that failed or had to postpone a deletion.
	scanRetryDelay = 2 * time.Second
	// maxQueuedPairs bounds the pairs that wait for their first attempt, over all partitions.
	maxQueuedPairs  = 16384
	maxGarbageBlobs = 16384
	// A new epoch's scans for expired pairs are spread over expiryScanSteps steps.
	expiryScanSteps = 8
	expiryScanStep  = 250 * time.Millisecond
)

// hint names a blob whose entry changed, so that it is checked without a scan.
type hint struct {
	id    blob.ID
	dueAt time.Time
}

// scanKey is the conditions of a scan. When they change, the partition is scanned again.
type scanKey struct {
	epoch                  uint64
	desired, authoritative committee.ShardSet
	isReported             bool
}

// continuesScan reports whether k is the epoch after previous, and gives the node the same shards.
func (k scanKey) continuesScan(previous scanKey) bool {
	return k.epoch == previous.epoch+1 && k.desired == previous.desired && k.authoritative == previous.authoritative && !k.isReported
}

// scanState is the result of a partition's last scan.
type scanState struct {
	key   scanKey
	dueAt time.Time
	// isComplete means that every pair that was missing at the time has been queued.
	isComplete bool
	// isTruncated means that the scan stopped at its quota, and resumes after cursor when the queue has room.
	isTruncated bool
	cursor      *blob.ID
	// unscannedCount estimates the missing pairs after cursor, for the operator's view of the progress.
	unscannedCount int
	// isOutdated means that a pair has become missing since the scan began, and has no hint.
	isOutdated bool
}

// CheckBlob schedules the repair or deletion of the blob's pairs, if any is needed.
func (r *Reconciler) CheckBlob(id blob.ID) {
	missing := r.getMissingShards(id)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	dueAt := time.Now().Add(hintDelay)
	if len(r.hints) == 0 {
		r.scanSignal.notify()
	}
	if len(r.hints) < maxHintCount {
		r.hints = append(r.hints, hint{id, dueAt})
		r.setUnqueuedShards(id, missing)
		return
	}
	partition := r.params.GetPartition(id)
	r.requestScan(partition, dueAt)
	if scan := &r.partitions[partition].scan; !missing.IsEmpty() && !scan.isOutdated {
		scan.isOutdated = true
		r.config.Agent.ReportNow()
	}
}

// requestScan schedules a scan no later than dueAt. The caller holds r.mutex.
func (r *Reconciler) requestScan(partition int, dueAt time.Time) {
	if scan := &r.partitions[partition].scan; dueAt.Before(scan.dueAt) {
		scan.dueAt = dueAt
	}
}

// getScanKey returns the current conditions of partition. The caller holds r.mutex.
func (r *Reconciler) getScanKey(current *roles, partition int) scanKey {
	return scanKey{
		epoch: current.getEpoch(), desired: current.partitions[partition].getDesired(),
		authoritative: r.getAuthoritativeShards(current, partition),
		isReported:    r.partitions[partition].reportedEpoch == current.getEpoch(),
	}
}

// scanPartitions checks the hints and partitions that are due, and returns the delay to the next.
func (r *Reconciler) scanPartitions(ctx context.Context, current *roles) time.Duration {
	if delay := time.Until(current.workStartAt); delay > 0 {
		return delay
	}
	r.checkHints(current)
	desiredCount := 1
	for partition := range current.partitions {
		if !current.partitions[partition].getDesired().IsEmpty() {
			desiredCount++
		}
	}
	quota := maxQueuedPairs / desiredCount
	for partition := range r.partitions {
		if ctx.Err() == nil && r.beginScan(current, partition, quota) {
			r.scanPartition(current, partition, quota)
		}
	}

	r.mutex.Lock()
	defer r.mutex.Unlock()
	delay := r.config.PendingTimeout
	if len(r.hints) > 0 {
		// Waiting a little longer lets one wake-up serve many hints.
		delay = time.Until(r.hints[0].dueAt) + hintDelay/4
	}
	for partition := range r.partitions {
		delay = min(delay, time.Until(r.partitions[partition].scan.dueAt))
	}
	return delay
}

// beginScan reports whether partition must be scanned now, and resets its scan state unless the scan resumes.
func (r *Reconciler) beginScan(current *roles, partition, quota int) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	scan := &r.partitions[partition].scan
	key, now := r.getScanKey(current, partition), time.Now()
	if scan.isComplete && key.continuesScan(scan.key) {
		// No pair is missing that was not before. Some may have expired, which is not urgent.
		scan.key = key
		r.requestScan(partition, now.Add(time.Duration(1+partition%expiryScanSteps)*expiryScanStep))
	}
	if key == scan.key && now.Before(scan.dueAt) {
		return scan.isTruncated && r.queue.getUntriedCount(partition) <= quota/2
	}
	*scan = scanState{key: key, dueAt: now.Add(r.config.PendingTimeout), isComplete: scan.isComplete && !scan.isOutdated && key == scan.key}
	return true
}

// scanPartition queues up to quota missing pairs of partition, and deletes its unneeded ones.
func (r *Reconciler) scanPartition(current *roles, partition, quota int) {
	var (
		missing     []*pairCopy
		garbage     []blob.ID
		isTruncated bool
	)
	policy, desired := r.getRetention(current), current.partitions[partition].getDesired()
	r.mutex.Lock()
	scan := &r.partitions[partition].scan
	after := scan.cursor
	r.mutex.Unlock()
	var lastID blob.ID
	err := r.config.Store.ScanEntriesAfter(partition, after, func(entry store.Entry) bool {
		lastID = entry.ID
		missing = r.appendMissingPairs(missing, policy, entry, desired)
		if hasGarbage(policy, entry) && len(garbage) < maxGarbageBlobs {
			garbage = append(garbage, entry.ID)
		}
		isTruncated = len(missing) >= quota
		return !isTruncated
	})
	if err != nil {
		r.logStoreFailure("index scan failed", "partition", partition, "error", err)
	}
	// Pairs of one slot are adjacent in the queue, so that symbol requests can be batched.
	slices.SortStableFunc(missing, func(a, b *pairCopy) int { return a.slot.shard - b.slot.shard })
	r.queueCopies(current, missing, false)

	r.mutex.Lock()
	scan.cursor = &lastID
	wasComplete := scan.isComplete
	scan.isComplete, scan.isTruncated = err == nil && !isTruncated, err == nil && isTruncated
	if scan.unscannedCount = 0; scan.isTruncated {
		scan.unscannedCount = estimateUnscannedCount(r.params, after, lastID, len(missing))
	}
	isChanged := scan.isComplete != wasComplete
	r.mutex.Unlock()
	if isChanged && !desired.IsEmpty() {
		r.config.Agent.ReportNow()
	}

	isDone := err == nil && len(garbage) < maxGarbageBlobs
	for _, id := range garbage {
		isDone = r.collectGarbage(id) && isDone
	}
	if !isDone {
		r.postponeScan(partition)
	}
}

func (r *Reconciler) postponeScan(partition int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.requestScan(partition, time.Now().Add(scanRetryDelay))
}

// checkHints does for each due hint what a scan would do.
func (r *Reconciler) checkHints(current *roles) {
	r.mutex.Lock()
	now := time.Now()
	dueCount, _ := slices.BinarySearchFunc(r.hints, now, func(h hint, now time.Time) int { return h.dueAt.Compare(now) })
	due := r.hints[:dueCount]
	r.hints = r.hints[dueCount:]
	r.mutex.Unlock()

	var missing []*pairCopy
	policy := r.getRetention(current)
	for _, hint := range due {
		partition := r.params.GetPartition(hint.id)
		entry, err := r.config.Store.GetEntry(hint.id)
		if err != nil || hasGarbage(policy, entry) && !r.collectGarbage(hint.id) {
			r.postponeScan(partition)
			continue
		}
		missing = r.appendMissingPairs(missing, policy, entry, current.partitions[partition].getDesired())
	}
	// A missed write may be on only 2f + 1 shards, which is closer to loss than a moving slot.
	r.queueCopies(current, missing, true)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, hint := range due {
		r.setUnqueuedShards(hint.id, committee.ShardSet{})
	}
}

// appendMissingPairs appends the desired pairs that entry lacks and that are not yet queued.
func (r *Reconciler) appendMissingPairs(missing []*pairCopy, policy retention, entry store.Entry, desired committee.ShardSet) []*pairCopy {
	shards := desired.Subtract(entry.GetShards())
	if shards.IsEmpty() || !policy.isRetained(entry.Record) {
		return missing
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for shard := range shards.All() {
		pair := &pairCopy{
			id: entry.ID, slot: slotKey{r.params.GetPartition(entry.ID), shard},
			layout: blob.Layout{Params: r.params, Size: entry.Record.Size},
		}
		if !r.queue.recheckPair(pair) {
			missing = append(missing, pair)
		}
	}
	return missing
}
