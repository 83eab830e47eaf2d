package reconcile

import (
	"slices"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/store"
)

func hasGarbage(policy retention, entry store.Entry) bool {
	return len(entry.Pairs) == 0 && policy.isObsolete(entry.Record) || slices.ContainsFunc(entry.Pairs, func(pair store.Pair) bool {
		return isDeleted(entry.Record, pair) || policy.isCollectable(entry.Record, pair)
	})
}

// collectGarbage deletes the blob's pairs that are deleted, expired or abandoned, or else its obsolete
// record. It returns false if one has to be retried.
func (r *Reconciler) collectGarbage(id blob.ID) (isDone bool) {
	partition := r.params.GetPartition(id)
	guard := &r.partitions[partition].guard
	guard.Lock()
	defer guard.Unlock()
	entry, err := r.config.Store.GetEntry(id)
	if err != nil {
		return false
	}
	policy := r.getRetention(r.getRoles())
	if len(entry.Pairs) == 0 && policy.isObsolete(entry.Record) {
		return r.config.Store.DeleteRecord(*entry.Record) == nil
	}
	isDone = true
	for _, pair := range entry.Pairs {
		switch {
		case isDeleted(entry.Record, pair), policy.isCollectable(entry.Record, pair) && r.IsFresh(partition):
			isDone = r.deletePair(id, pair.Shard, "collected") && isDone
		case policy.isCollectable(entry.Record, pair):
			isDone = false
		}
	}
	return isDone
}

// deletePair deletes one pair. The caller holds the partition's guard exclusively.
func (r *Reconciler) deletePair(id blob.ID, shard int, reason string) (isDeleted bool) {
	if err := r.config.Store.DeletePair(id, shard); err != nil {
		r.logStoreFailure("cannot delete a pair", "blob", id, "shard", shard, "error", err)
		return false
	}
	r.metrics.deletedPairs.WithLabelValues(reason).Inc()
	return true
}
