package catalog

import (
	"context"
	"strconv"

	"github.com/vanterra/gimbal/internal/blob"
)

// Between two checkpoints, a catalog outdates its copies through markers. A marker is a reference that is never added, so its
// tombstone takes one write to the cluster and no upload. A catalog whose marker has a tombstone is an outdated copy.

// GetMarker returns the marker that the catalog named together with c.
func (c *Checkpoint) GetMarker() Reference {
	name := c.Name + "/" + strconv.FormatInt(c.markerNumber, 10)
	return Reference{name, blob.ID(blob.Sum([]byte(name))), RecordOwner}
}

// HasLaterMarker reports whether c is the checkpoint earlier, after a replacement of its marker.
func (c *Checkpoint) HasLaterMarker(earlier *Checkpoint) bool {
	return c.Name == earlier.Name && c.markerNumber > earlier.markerNumber
}

// ReplaceMarker replaces the marker of current, unless another instance has replaced it or current. It returns the
// tombstones of all replaced markers and checkpoints that are still in the outbox, once the synchronous replicas have them.
func (c *Catalog) ReplaceMarker(ctx context.Context, current *Checkpoint) (entries []Entry, err error) {
	err = c.runTransaction(ctx, func(t *transaction) error {
		rowCount, err := t.countChanges("UPDATE catalog_state SET marker_number = marker_number + 1"+whereCheckpointIsCurrent, current.Name, current.markerNumber)
		if marker := current.GetMarker(); rowCount > 0 {
			err = t.queueTombstone(-1, marker.Name, marker)
		} else if err == nil {
			err = t.requireReplication()
		}
		if err == nil { // The other entries without a bucket have no key.
			entries, err = queryRows[Entry](t.ctx, t, selectEntries+" WHERE bucket_id = -1 AND object_key > $1", "")
		}
		return err
	})
	return entries, err
}
