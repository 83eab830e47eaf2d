package reconcile

import (
	"bytes"
	"slices"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/node/store"
)

// IsDenied reports whether the shards without a pair in entry call its blob absent, although it has a live record.
func (r *Reconciler) IsDenied(entry store.Entry) bool {
	return entry.IsUnacknowledged && r.Collector.GetRetention(r.GetRoles()).IsRetained(entry.Record) &&
		(r.Syncer.HasMissedWrite(entry) || r.Backfiller.IsAbandoned(entry))
}

// ListDeniedBlobs returns, in ascending order, the blobs for which IsDenied may be true.
func (r *Reconciler) ListDeniedBlobs() []blob.ID {
	ids := append(r.Store.ListUnacknowledgedBlobs(), r.Backfiller.ListAbandonedBlobs()...)
	slices.SortFunc(ids, func(a, b blob.ID) int { return bytes.Compare(a[:], b[:]) })
	return slices.Compact(ids)
}
