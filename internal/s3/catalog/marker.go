package catalog

import (
	"context"
	"encoding/binary"
	"strconv"
	"strings"

	"github.com/vanterra/gimbal/internal/blob"
)

// Between two checkpoints, a catalog outdates its copies through markers. A marker is a reference that is never added, so its
// tombstone takes one write to the cluster and no upload. A catalog whose marker has a tombstone is an outdated copy.

const (
	markerReplicaCount = 3
	// The first two bytes of an ID determine its partition; see blob.Params.GetPartition. Those of two replicas differ by at
	// least a quarter of their range. The jitter keeps a periodic placement of partitions from putting both on the same nodes.
	markerSpacing   = 1 << 16 / markerReplicaCount
	maxMarkerJitter = markerSpacing - 1<<16/4
)

// GetMarker returns the first replica of the marker that the catalog named together with c.
func (c *Checkpoint) GetMarker() Reference {
	return ListMarkerReplicas(Reference{Name: c.Name + "/" + strconv.FormatInt(c.markerNumber, 10), Owner: RecordOwner})[0]
}

// ListMarkerReplicas returns the references that stand for marker, or nil if its name is not that of a marker. They are in
// different partitions if there are four or more. The catalog's ID and the marker's number select those, so a new checkpoint keeps them.
func ListMarkerReplicas(marker Reference) (replicas []Reference) {
	record, _ := ParseRecord(marker)
	_, markerNumber, hasNumber := strings.Cut(record.Value, "/")
	if record.Kind != CheckpointRecord || !hasNumber {
		return nil
	}
	id, seed := blob.ID(blob.Sum([]byte(marker.Name))), blob.Sum([]byte(record.CatalogID+"/"+markerNumber))
	for index := range uint16(markerReplicaCount) {
		jitter := binary.BigEndian.Uint16(seed[2+2*index:]) % maxMarkerJitter
		binary.BigEndian.PutUint16(id[:], binary.BigEndian.Uint16(seed[:])+index*markerSpacing+jitter)
		replicas = append(replicas, Reference{marker.Name, id, RecordOwner})
	}
	return replicas
}

// AdvanceMarker returns a copy of c whose marker's number is higher by count.
func (c *Checkpoint) AdvanceMarker(count int) *Checkpoint {
	next := *c
	next.markerNumber += int64(count)
	return &next
}

// HasLaterMarker reports whether c is the checkpoint earlier, after a replacement of its marker.
func (c *Checkpoint) HasLaterMarker(earlier *Checkpoint) bool {
	return c.Name == earlier.Name && c.markerNumber > earlier.markerNumber
}

// ReplaceMarker replaces the marker of current with that of next, unless another instance has replaced it or current. It returns the
// tombstones of all replaced markers and checkpoints that are still in the outbox, once the synchronous replicas have them.
func (c *Catalog) ReplaceMarker(ctx context.Context, current, next *Checkpoint) (entries []Entry, err error) {
	err = c.runTransaction(ctx, func(t *transaction) error {
		rowCount, err := t.countChanges("UPDATE catalog_state SET marker_number = $3"+whereCheckpointIsCurrent, current.Name, current.markerNumber, next.markerNumber)
		if rowCount > 0 {
			err = t.queueMarkerTombstones(current.GetMarker())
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

// queueMarkerTombstones queues a majority of the replicas of marker, because an instance of d74b435e ends only the one that an entry names.
func (t *transaction) queueMarkerTombstones(marker Reference) error {
	for _, replica := range ListMarkerReplicas(marker)[:markerReplicaCount/2+1] {
		if err := t.queueTombstone(-1, marker.Name, replica); err != nil {
			return err
		}
	}
	return nil
}
