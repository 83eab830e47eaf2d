package store

import (
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
)

// The synced marker of a partition names the era of a complete round. The index has every record that was certified
// before that era, unless it has been replaced or dropped.

// encodeMarker returns the empty value of the earlier formats for era 0.
func encodeMarker(era blob.Era) []byte {
	if era == 0 {
		return nil
	}
	return binary.LittleEndian.AppendUint32(nil, uint32(era))
}

func (x *index) loadMarker(partition int) error {
	value, closer, err := x.db.Get(getMarkerKey(partition))
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	defer closer.Close()
	var encoded [4]byte
	copy(encoded[:], value)
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.buffers[partition].synced, x.buffers[partition].markerEra = true, blob.Era(binary.LittleEndian.Uint32(encoded[:]))
	return nil
}

func (x *index) getMarker(partition int) (era blob.Era, hasMarker bool) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	if buffer := &x.buffers[partition]; buffer.synced {
		return buffer.markerEra, true
	}
	return 0, false
}

// setMarker raises the marker to era. It creates a missing one only if isCreated.
func (x *index) setMarker(partition int, era blob.Era, isCreated bool) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if buffer := &x.buffers[partition]; buffer.synced && buffer.markerEra < era || !buffer.synced && isCreated {
		x.sequence++
		buffer.synced, buffer.markerEra, buffer.markerSequence = true, era, x.sequence
		wait.SendSignal(x.changed)
	}
}

// GetMarker returns the synced marker of partition, also if the floor has passed it.
func (x *RecordIndex) GetMarker(partition int) (era blob.Era, hasMarker bool) {
	if x.getFailure() != nil {
		return 0, false
	}
	return x.index.getMarker(partition)
}

// IsSynced reports whether partition has a synced marker of the floor's era or a later one. With an earlier one, the
// index may have missed a tombstone that the others have dropped.
func (x *RecordIndex) IsSynced(partition int) bool {
	era, hasMarker := x.GetMarker(partition)
	return hasMarker && (x.getEra == nil || era >= x.getEra().GetFloorEra())
}

// RaiseMarker raises an existing marker of partition to era, without waiting for the disk. No crash keeps that change and
// loses an earlier one.
func (x *RecordIndex) RaiseMarker(partition int, era blob.Era) {
	x.index.setMarker(partition, era, false)
}

// MarkSynced is RaiseMarker, but also creates the marker, and makes it durable.
func (s *Store) MarkSynced(partition int, era blob.Era) error {
	s.index.setMarker(partition, era, true)
	return s.Sync()
}

// GetMarker is RecordIndex.GetMarker.
func (c *ClosedIndex) GetMarker(partition int) (era blob.Era, hasMarker bool, _ error) {
	err := c.index.loadMarker(partition)
	era, hasMarker = c.index.getMarker(partition)
	return era, hasMarker, err
}
