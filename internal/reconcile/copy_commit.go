package reconcile

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/store"
)

// parseMetadata returns a copy of data as metadata, if record names it.
func parseMetadata(record blob.Record, data []byte) (*blob.Metadata, error) {
	metadata, err := blob.ParseMetadata(slices.Clone(data))
	if err != nil || metadata.GetHash() != record.MetadataHash {
		return nil, fmt.Errorf("%w: the metadata of blob %s does not match its record", errInvalidData, record.ID)
	}
	return metadata, nil
}

// writeGroup verifies pairGroup and writes it. The pair's metadata is already set.
func (r *Reconciler) writeGroup(group *groupCopy, pairGroup []byte, method string) (err error) {
	pair := group.pair
	if pair.writer == nil {
		if pair.writer, err = r.config.Store.CreatePair(pair.metadata, pair.slot.shard, pair.record.Generation); err != nil {
			return err
		}
		// A pair that was written after the expiry would count as a new upload, and be collected late.
		pair.writer.LimitUpdateTime(pair.record.ExpiresAt)
	}
	err = pair.writer.WriteGroup(group.group, pairGroup)
	if errors.Is(err, blob.ErrMismatch) {
		return fmt.Errorf("%w: %w", errInvalidData, err)
	}
	if err == nil {
		r.metrics.addRestored(method, group.getSize())
	}
	return err
}

// finishGroups records the outcomes of groups, which are of one slot. After a pair's last group it
// stores the pair, or schedules another attempt.
func (r *Reconciler) finishGroups(groups []*groupCopy) {
	var ended []*pairCopy
	r.mutex.Lock()
	for _, group := range groups {
		if r.queue.finishGroup(group, group.err) {
			ended = append(ended, group.pair)
		}
	}
	r.mutex.Unlock()
	r.copySignal.notify()
	if len(ended) == 0 {
		return
	}
	slot := ended[0].slot
	r.commitPairs(slot.partition, ended)

	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, pair := range ended {
		if pair.err != nil && !errors.Is(pair.err, errUnneeded) {
			r.config.Logger.Debug("cannot obtain a pair", "blob", pair.id, "shard", slot.shard, "error", pair.err)
		}
		wasLost := pair.state == stateLost
		if r.queue.finishAttempt(pair, pair.err, time.Now()); pair.state == stateLost && !wasLost {
			r.config.Logger.Error("a blob cannot be rebuilt; upload it again or delete it", "blob", pair.id, "shard", slot.shard)
		}
	}
	if r.partitions[slot.partition].scan.isTruncated {
		r.scanSignal.notify()
	}
	// A report that the pacer refuses travels with a later one, or with the next heartbeat.
	counts := r.queue.slotCounts[slot]
	if counts[stateUntried]+counts[stateFailed] == 0 && (r.queue.isIdle() || r.pacer.reports.Allow()) {
		r.config.Agent.ReportNow()
	}
}

// commitPairs stores those of pairs that have no error, and discards the others. Their attempts have
// no open group, so no other goroutine uses their err or writer.
func (r *Reconciler) commitPairs(partition int, pairs []*pairCopy) {
	var (
		complete []*pairCopy
		writers  []*store.PairWriter
	)
	for _, pair := range pairs {
		if pair.err == nil {
			complete, writers = append(complete, pair), append(writers, pair.writer)
		} else if pair.writer != nil {
			pair.writer.Abort()
		}
	}
	guard := r.GetGuard(partition)
	guard.Lock()
	defer guard.Unlock()
	for index, err := range r.config.Store.CommitPairs(writers) {
		pair := complete[index]
		if pair.err = err; err != nil {
			continue
		}
		// A tombstone that arrived during the copy found no pair to delete.
		if entry, err := r.config.Store.GetEntry(pair.id); err != nil || entry.Record == nil || *entry.Record != pair.record {
			r.CheckBlob(pair.id)
		}
	}
}
