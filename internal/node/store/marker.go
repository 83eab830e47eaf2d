package store

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
)

// Marker is the value of a partition's synced marker.
type Marker struct {
	// Era is that of a complete round. The index has every record that was certified before it, unless that has been replaced
	// or dropped.
	Era blob.Era `cbor:"1,keyasint"`
	// Epoch is that of the round. A cluster that has lost its state repeats eras, but no epoch.
	Epoch uint64 `cbor:"2,keyasint"`
}

// formerMarkerPrefix is followed by the key of a marker that an old store has lost. The value is that marker.
const formerMarkerPrefix = 'o'

func getFormerMarkerKey(partition int) []byte {
	return append([]byte{formerMarkerPrefix}, getMarkerKey(partition)...)
}

// encodeMarker returns the empty value of the earlier formats for era 0.
func encodeMarker(marker Marker) []byte {
	if marker.Era == 0 {
		return nil
	}
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32(nil, uint32(marker.Era)), marker.Epoch)
}

func decodeMarker(value []byte) Marker {
	var encoded [12]byte
	copy(encoded[:], value)
	return Marker{blob.Era(binary.LittleEndian.Uint32(encoded[:])), binary.LittleEndian.Uint64(encoded[4:])}
}

func (x *index) loadMarker(partition int) error {
	value, closer, err := x.db.Get(getMarkerKey(partition))
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	defer closer.Close()
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.buffers[partition].synced = true
	x.buffers[partition].marker = decodeMarker(value)
	return nil
}

func (x *index) getMarker(partition int) (_ Marker, hasMarker bool) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	if buffer := &x.buffers[partition]; buffer.synced {
		return buffer.marker, true
	}
	return Marker{}, false
}

// setMarker replaces a marker of an earlier era. It creates a missing one only if isCreated.
func (x *index) setMarker(partition int, marker Marker, isCreated bool) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if buffer := &x.buffers[partition]; buffer.synced && buffer.marker.Era < marker.Era || !buffer.synced && isCreated {
		x.sequence++
		buffer.synced, buffer.marker, buffer.markerSequence = true, marker, x.sequence
		wait.SendSignal(x.changed)
	}
}

// GetMarker returns the era of the synced marker of partition, also if the floor has passed it.
func (x *RecordIndex) GetMarker(partition int) (era blob.Era, hasMarker bool) {
	if x.getFailure() != nil {
		return 0, false
	}
	marker, hasMarker := x.index.getMarker(partition)
	return marker.Era, hasMarker
}

// GetLastMarker returns the synced marker of partition, or else the one that the store had before it was found old, or the
// zero value. No old record of the index had been deleted before that era.
func (x *RecordIndex) GetLastMarker(partition int) (Marker, error) {
	return x.index.getLastMarker(partition)
}

func (x *index) getLastMarker(partition int) (Marker, error) {
	if marker, hasMarker := x.getMarker(partition); hasMarker {
		return marker, nil
	}
	key := getFormerMarkerKey(partition)
	values, err := x.listValues(key, append(slices.Clone(key), 0), 1)
	return decodeMarker(slices.Concat(values...)), err
}

// ForgetLastMarker must precede the merge of an old record that may be deleted, into an index without a marker.
func (x *RecordIndex) ForgetLastMarker(partition int) {
	x.index.putKey(getFormerMarkerKey(partition), nil)
}

// IsSynced reports whether partition has a synced marker of the floor's era or a later one. With an earlier one, the
// index may have missed a tombstone that the others have dropped.
func (x *RecordIndex) IsSynced(partition int) bool {
	era, hasMarker := x.GetMarker(partition)
	return hasMarker && (x.getEra == nil || era >= x.getEra().GetFloorEra())
}

// RaiseMarker replaces an existing marker of an earlier era, without waiting for the disk. No crash keeps that change and
// loses an earlier one.
func (x *RecordIndex) RaiseMarker(partition int, marker Marker) {
	x.index.setMarker(partition, marker, false)
}

// MarkSynced is RaiseMarker, but also creates the marker, and makes it durable.
func (s *Store) MarkSynced(partition int, marker Marker) error {
	s.index.setMarker(partition, marker, true)
	return s.Sync()
}

// GetMarker is RecordIndex.GetLastMarker.
func (c *ClosedIndex) GetMarker(partition int) (Marker, error) {
	if err := c.index.loadMarker(partition); err != nil {
		return Marker{}, err
	}
	return c.index.getLastMarker(partition)
}
