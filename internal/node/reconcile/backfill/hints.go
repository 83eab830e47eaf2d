package backfill

import (
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/node/reconcile/assignment"
)

const (
	// hintDelay lets the upload behind a new record finish before its pair counts as missing.
	hintDelay    = time.Second
	maxHintCount = 8192
	// maxMissedWrites bounds the queued pairs that came from hints.
	maxMissedWrites = 32768
)

// hint names a blob that lacks a pair, so that it is queued without a scan.
type hint struct {
	id    blob.ID
	dueAt time.Time
	// missedShards is those whose missing pair is a missed write.
	missedShards committee.ShardSet
}

// unqueuedShards is the shards that lack a blob's pair, and those of them for which that is not a missed write.
type unqueuedShards struct{ missing, older committee.ShardSet }

// AddRecords schedules the transfer of the pairs that records, which the index has just received, require.
func (b *Backfiller) AddRecords(partition int, records []blob.Record) {
	// An index that is not fresh may be receiving all its records, for which one scan is cheaper.
	if len(records) > 0 && !b.IsFresh(partition) {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.invalidateScan(partition, hintDelay)
		return
	}
	for index := range records {
		b.addHint(records[index].ID, true)
	}
}

// CheckBlob schedules the transfer of the blob's pairs, if any is missing.
func (b *Backfiller) CheckBlob(id blob.ID) { b.addHint(id, false) }

func (b *Backfiller) addHint(id blob.ID, hasNewRecord bool) {
	current, partition := b.GetRoles(), b.Params.GetPartition(id)
	entry, err := b.Store.GetEntry(id)
	if err == nil && !b.Collector.GetRetention(current).IsRetained(entry.Record) {
		return
	}
	own := &current.Partitions[partition]
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.restrictScan(partition, own.GetDesired())
	missing := own.GetDesired().Subtract(entry.GetShards())
	switch {
	case missing.IsEmpty():
		b.setUnqueuedShards(id, unqueuedShards{})
	case len(b.hints) >= maxHintCount || len(b.queue.pairs)-b.queue.untriedCount-b.queue.failedCount >= maxMissedWrites:
		b.invalidateScan(partition, hintDelay)
	default:
		// Only an authoritative shard can miss a write. Until its scan has ended, the record may be that of an older blob.
		state := &b.partitions[partition]
		previous := state.unqueued[id]
		missed := previous.missing
		if hasNewRecord && !state.isOutdated {
			missed = missed.Union(state.scannedShards.Intersect(b.GetAuthoritativeShards(current, partition)))
		}
		missed = missed.Subtract(previous.older)
		if b.hints = append(b.hints, hint{id, time.Now().Add(hintDelay), missed}); len(b.hints) == 1 {
			wait.SendSignal(b.scanSignal)
		}
		older := missing.Subtract(missed)
		for shard := range missing.All() {
			if b.queue.pairs[pairKey{id, shard}] != nil {
				older = older.Without(shard)
			}
		}
		b.setUnqueuedShards(id, unqueuedShards{missing, older})
	}
}

// setUnqueuedShards makes the report count shards as incomplete before their pairs of blob id are
// queued. The caller holds b.mutex.
func (b *Backfiller) setUnqueuedShards(id blob.ID, shards unqueuedShards) {
	state := &b.partitions[b.Params.GetPartition(id)]
	wasEmpty := len(state.unqueued) == 0
	switch {
	case shards.missing.IsEmpty():
		delete(state.unqueued, id)
	case wasEmpty:
		state.unqueued = map[blob.ID]unqueuedShards{id: shards}
	default:
		state.unqueued[id] = shards
	}
	if isEmpty := len(state.unqueued) == 0; isEmpty != wasEmpty && !state.scannedShards.IsEmpty() {
		b.Agent.ReportNow()
	}
}

// checkHints does for each due hint what a scan would do.
func (b *Backfiller) checkHints(current *assignment.Roles) {
	b.mutex.Lock()
	dueCount, _ := slices.BinarySearchFunc(
		b.hints,
		time.Now(),
		func(h hint, now time.Time) int { return h.dueAt.Compare(now) },
	)
	due := b.hints[:dueCount]
	b.hints = b.hints[dueCount:]
	b.mutex.Unlock()

	var missing []*missingPair
	policy := b.Collector.GetRetention(current)
	for _, hint := range due {
		partition := b.Params.GetPartition(hint.id)
		if entry, err := b.Store.GetEntry(hint.id); err == nil {
			for _, pair := range b.appendMissingPairs(nil, policy, entry, current.Partitions[partition].GetDesired()) {
				pair.isMissedWrite = hint.missedShards.Has(pair.slot.Shard) && b.IsFresh(partition)
				missing = append(missing, pair)
			}
			continue
		}
		b.mutex.Lock()
		b.invalidateScan(partition, scanRetryDelay)
		b.mutex.Unlock()
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	// A missed write may be on only 2f + 1 shards, which is closer to loss than a moving slot.
	b.queuePairs(current, missing, true)
	for _, hint := range due {
		b.setUnqueuedShards(hint.id, unqueuedShards{})
	}
}
