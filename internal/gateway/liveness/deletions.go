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
	tombstones map[blob.ID]map[blob.Reference]*blob.Record
}

// AddTombstone keeps a certified tombstone, or the one of its reference that supersedes it, for tombstoneRetention.
func (d *Deletions) AddTombstone(tombstone blob.Record) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.tombstones == nil {
		d.tombstones = map[blob.ID]map[blob.Reference]*blob.Record{}
	}
	if d.tombstones[tombstone.ID] == nil {
		d.tombstones[tombstone.ID] = map[blob.Reference]*blob.Record{}
	}
	if known := d.tombstones[tombstone.ID][tombstone.Reference]; known != nil && known.Supersedes(tombstone) {
		tombstone = *known
	}
	d.tombstones[tombstone.ID][tombstone.Reference] = &tombstone
	time.AfterFunc(tombstoneRetention, func() { d.removeTombstone(&tombstone) })
}

func (d *Deletions) removeTombstone(tombstone *blob.Record) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if byReference := d.tombstones[tombstone.ID]; byReference[tombstone.Reference] == tombstone {
		if delete(byReference, tombstone.Reference); len(byReference) == 0 {
			delete(d.tombstones, tombstone.ID)
		}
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
func (d *Deletions) isDeleted(record *blob.Record) bool {
	if d == nil {
		return false
	}
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return slices.ContainsFunc([]blob.Reference{record.Reference, blob.AllReferences}, func(reference blob.Reference) bool {
		tombstone := d.tombstones[record.ID][reference]
		return tombstone != nil && tombstone.GetRank() >= record.GetRank()
	})
}
