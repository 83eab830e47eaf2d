package store

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/vanterra/gimbal/internal/wait"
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

// clearMarkers removes the synced marker of every partition in one change.
func (x *index) clearMarkers() {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.sequence++
	for partition := range x.buffers {
		x.buffers[partition].synced, x.buffers[partition].markerSequence = false, x.sequence
	}
	wait.SendSignal(x.changed)
}

func (x *index) getSequence() uint64 {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return x.sequence
}
