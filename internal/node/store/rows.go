package store

import (
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"github.com/vanterra/gimbal/internal/blob"
)

// rowPrefix starts the keys of the rows that a blob with several records has beside its entry.
const rowPrefix = 'r'

// rowChanges maps the key of a row, without the prefix and the blob ID, to its value. A nil value deletes the row.
type rowChanges map[string][]byte

// bufferedRow is a row change that is not durable.
type bufferedRow struct {
	value    []byte
	sequence uint64
}

type row struct {
	key   string
	value []byte
}

func getRowKey(id blob.ID, key string) []byte {
	return slices.Concat([]byte{rowPrefix}, id[:], []byte(key))
}

// getPrefixEnd returns a key above every key that starts with prefix. No key continues with so many 0xff.
func getPrefixEnd(prefix string) string { return prefix + strings.Repeat("\xff", 64) }

// bufferRows adds changes with the current sequence number. The caller holds x.mutex.
func (x *index) bufferRows(buffer *partitionBuffer, id blob.ID, changes rowChanges) {
	for key, value := range changes {
		if buffer.rows == nil {
			buffer.rows = map[blob.ID]map[string]bufferedRow{}
		}
		if buffer.rows[id] == nil {
			buffer.rows[id] = map[string]bufferedRow{}
		}
		buffer.rows[id][key] = bufferedRow{value, x.sequence}
		x.cache.putRow(rowAddress{id, key}, value)
	}
}

// addRowsToBatch adds the buffered rows of a partition. The caller holds x.mutex.
func (b *partitionBuffer) addRowsToBatch(batch *pebble.Batch) {
	for id, rows := range b.rows {
		for key, buffered := range rows {
			if buffered.value == nil {
				_ = batch.Delete(getRowKey(id, key), nil)
			} else {
				_ = batch.Set(getRowKey(id, key), buffered.value, nil)
			}
		}
	}
}

// removeDurableRows forgets the row changes up to sequence. The caller holds x.mutex.
func (b *partitionBuffer) removeDurableRows(sequence uint64) {
	maps.DeleteFunc(b.rows, func(_ blob.ID, rows map[string]bufferedRow) bool {
		maps.DeleteFunc(rows, func(_ string, buffered bufferedRow) bool { return buffered.sequence <= sequence })
		return len(rows) == 0
	})
}

// getRow returns the value of one row of blob id, or nil.
func (x *index) getRow(id blob.ID, key string) ([]byte, error) {
	if !x.openLock.TryRLock() {
		return nil, ErrClosed
	}
	defer x.openLock.RUnlock()
	x.mutex.RLock()
	buffer := &x.buffers[x.params.GetPartition(id)]
	buffered, isBuffered := buffer.rows[id][key]
	if !isBuffered {
		buffered.value, isBuffered = x.cache.findRow(rowAddress{id, key})
	}
	isDropped, entrySequence := buffer.dropSequence > x.durableSequence, buffer.entrySequence
	x.mutex.RUnlock()
	if isBuffered || isDropped {
		return buffered.value, nil
	}
	value, closer, err := x.db.Get(getRowKey(id, key))
	if err == nil {
		defer closer.Close()
		value = slices.Clone(value)
	} else if !errors.Is(err, pebble.ErrNotFound) {
		return nil, x.classifyReadError(err)
	}
	x.fillCache(id, entrySequence, func() { x.cache.putRow(rowAddress{id, key}, value) })
	return value, nil
}

// copyBufferedRows returns the row changes of blob id, and whether its stored rows are dropped. It must precede a read of
// Pebble: a row leaves the buffer only after Pebble has it.
func (x *index) copyBufferedRows(id blob.ID) (changes rowChanges, isDropped bool) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	changes = rowChanges{}
	buffer := &x.buffers[x.params.GetPartition(id)]
	for key, buffered := range buffer.rows[id] {
		changes[key] = buffered.value
	}
	return changes, buffer.dropSequence > x.durableSequence
}

// visitRowValues calls visit, in no order, with the value of each row of blob id in [start, next). It chooses next, at most end, so
// that it reads at most limit rows from Pebble. A value is valid only during its call.
func (x *index) visitRowValues(id blob.ID, start, end string, limit int, visit func(value []byte)) (next string, err error) {
	if !x.openLock.TryRLock() {
		return "", ErrClosed
	}
	defer x.openLock.RUnlock()
	changes, isDropped := x.copyBufferedRows(id)
	if !isDropped {
		iterator, err := x.db.NewIter(&pebble.IterOptions{LowerBound: getRowKey(id, start), UpperBound: getRowKey(id, end)})
		if err != nil {
			return "", x.classifyReadError(err)
		}
		for iterator.First(); iterator.Valid() && err == nil; iterator.Next() {
			key := iterator.Key()[1+len(id):]
			if limit--; limit < 0 {
				end = string(key)
				break
			} else if _, isChanged := changes[string(key)]; !isChanged {
				var value []byte
				if value, err = iterator.ValueAndErr(); err == nil {
					visit(value)
				}
			}
		}
		if err := errors.Join(err, iterator.Close()); err != nil {
			return "", x.classifyReadError(err)
		}
	}
	for key, value := range changes {
		if value != nil && start <= key && key < end {
			visit(value)
		}
	}
	return end, nil
}

// readRows returns the first limit rows of blob id with keys in [start, end), as they are after pending.
func (x *index) readRows(id blob.ID, start, end string, limit int, pending rowChanges) ([]row, error) {
	if !x.openLock.TryRLock() {
		return nil, ErrClosed
	}
	defer x.openLock.RUnlock()
	changes, isDropped := x.copyBufferedRows(id)
	maps.Copy(changes, pending)

	var rows []row
	if !isDropped {
		var err error
		if rows, err = x.readStoredRows(id, start, end, limit, changes); err != nil {
			return nil, x.classifyReadError(err)
		}
	}
	for key, value := range changes {
		if value != nil && start <= key && key < end {
			rows = append(rows, row{key, value})
		}
	}
	slices.SortFunc(rows, func(a, b row) int { return strings.Compare(a.key, b.key) })
	return rows[:min(limit, len(rows))], nil
}

// readStoredRows is readRows for the rows in Pebble that have no change.
func (x *index) readStoredRows(id blob.ID, start, end string, limit int, changes rowChanges) (rows []row, err error) {
	iterator, err := x.db.NewIter(&pebble.IterOptions{LowerBound: getRowKey(id, start), UpperBound: getRowKey(id, end)})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	for isValid := iterator.First(); isValid && len(rows) < limit; isValid = iterator.Next() {
		key := string(iterator.Key()[1+len(id):])
		if _, isChanged := changes[key]; isChanged {
			continue
		}
		value, err := iterator.ValueAndErr()
		if err != nil {
			return nil, err
		}
		rows = append(rows, row{key, slices.Clone(value)})
	}
	return rows, nil
}
