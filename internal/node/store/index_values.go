package store

import (
	"errors"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/vanterra/gimbal/internal/base/wait"
)

// bufferedValue is the latest value of a key other than an entry, row or marker, or nil if it is deleted.
type bufferedValue struct {
	value    []byte
	sequence uint64
}

// putValue sets a one-byte key, in order with the other changes. It returns the change's sequence number.
func (x *index) putValue(key byte, value []byte) uint64 { return x.putKey([]byte{key}, value) }

// putKey is putValue for a key of any length. A nil value deletes the key.
func (x *index) putKey(key, value []byte) uint64 {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.sequence++
	x.values[string(key)] = bufferedValue{value, x.sequence}
	wait.SendSignal(x.changed)
	return x.sequence
}

// listValues returns the values of the first maxCount keys of putKey in [start, end), in that order.
func (x *index) listValues(start, end []byte, maxCount int) (values [][]byte, _ error) {
	if !x.openLock.TryRLock() {
		return nil, ErrClosed
	}
	defer x.openLock.RUnlock()
	// The buffer is read first: a value leaves it only after Pebble has it.
	found := map[string][]byte{}
	x.mutex.RLock()
	for key, buffered := range x.values {
		if string(start) <= key && key < string(end) {
			found[key] = buffered.value
		}
	}
	x.mutex.RUnlock()
	iterator, err := x.db.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
	if err != nil {
		return nil, x.classifyReadError(err)
	}
	for isValid, count := iterator.First(), 0; isValid && count < maxCount && err == nil; isValid = iterator.Next() {
		if _, isBuffered := found[string(iterator.Key())]; !isBuffered {
			var value []byte
			value, err = iterator.ValueAndErr()
			found[string(iterator.Key())], count = slices.Clone(value), count+1
		}
	}
	if err := errors.Join(err, iterator.Close()); err != nil {
		return nil, x.classifyReadError(err)
	}
	for _, key := range slices.Sorted(maps.Keys(found)) {
		if found[key] != nil && len(values) < maxCount {
			values = append(values, found[key])
		}
	}
	return values, nil
}

// addValues adds the values that are not durable to batch. The caller holds x.mutex.
func (x *index) addValues(batch *pebble.Batch) {
	for key, buffered := range x.values {
		if buffered.value == nil {
			_ = batch.Delete([]byte(key), nil)
		} else {
			_ = batch.Set([]byte(key), buffered.value, nil)
		}
	}
}

// clearMarkers removes the synced marker of every partition in one change, and keeps it for GetLastMarker.
func (x *index) clearMarkers() {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.sequence++
	for partition := range x.buffers {
		if value := encodeMarker(x.buffers[partition].marker); x.buffers[partition].synced && value != nil {
			x.values[string(getFormerMarkerKey(partition))] = bufferedValue{value, x.sequence}
		}
		x.buffers[partition].synced, x.buffers[partition].markerSequence = false, x.sequence
	}
	wait.SendSignal(x.changed)
}

func (x *index) getSequence() uint64 {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return x.sequence
}
