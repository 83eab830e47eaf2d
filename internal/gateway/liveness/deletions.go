package liveness

import (
	"slices"
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/wire"
)

// tombstoneRetention exceeds the time after which every fresh shard has a certified tombstone.
const tombstoneRetention = 2 * wire.FreshnessWindow

// Deletions holds the tombstones that one gateway has certified within tombstoneRetention. Fresh shards may still lack
// them: sources, which receive no commit, and up to f owners. It is safe for concurrent use, and its zero value is empty.
type Deletions struct {
	mutex      sync.RWMutex
	tombstones map[blob.ID]map[blob.Reference][]*blob.Record
}

// AddTombstone keeps a certified tombstone for tombstoneRetention. A higher one of its reference does not replace it, since
// that may be from before a loss.
func (d *Deletions) AddTombstone(tombstone blob.Record) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.tombstones == nil {
		d.tombstones = map[blob.ID]map[blob.Reference][]*blob.Record{}
	}
	if d.tombstones[tombstone.ID] == nil {
		d.tombstones[tombstone.ID] = map[blob.Reference][]*blob.Record{}
	}
	byReference := d.tombstones[tombstone.ID]
	byReference[tombstone.Reference] = append(slices.DeleteFunc(byReference[tombstone.Reference], func(known *blob.Record) bool {
		return known.GetRank() <= tombstone.GetRank() && known.Epoch <= tombstone.Epoch
	}), &tombstone)
	time.AfterFunc(tombstoneRetention, func() { d.removeTombstone(&tombstone) })
}

func (d *Deletions) removeTombstone(tombstone *blob.Record) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	byReference := d.tombstones[tombstone.ID]
	remaining := slices.DeleteFunc(byReference[tombstone.Reference], func(known *blob.Record) bool { return known == tombstone })
	if len(remaining) > 0 {
		byReference[tombstone.Reference] = remaining
	} else if delete(byReference, tombstone.Reference); len(byReference) == 0 {
		delete(d.tombstones, tombstone.ID)
	}
}

// HasBlob reports whether d has a tombstone of blob id. d may be nil.
func (d *Deletions) HasBlob(id blob.ID) bool {
	if d == nil {
		return false
	}
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.tombstones[id] != nil
}

// isDeleted reports whether a tombstone in d replaces record. d may be nil.
func (d *Deletions) isDeleted(losses blob.Losses, record *blob.Record) bool {
	if d == nil {
		return false
	}
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return slices.ContainsFunc([]blob.Reference{record.Reference, blob.AllReferences}, func(reference blob.Reference) bool {
		return slices.ContainsFunc(d.tombstones[record.ID][reference], func(tombstone *blob.Record) bool {
			return losses.Invalidates(tombstone, record) || tombstone.GetRank() >= record.GetRank() && !losses.Invalidates(record, tombstone)
		})
	})
}
