package store

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
)

// Key prefixes; see docs/internals/disk-format.md.
const (
	entryPrefix  = 'e'
	formatPrefix = 'f'
	markerPrefix = 's'
)

const (
	flushDelay         = 250 * time.Millisecond // bounds the age of a change that nobody syncs
	maxBufferedEntries = 16384
)

// index maps blob IDs to entries. Changes go to a write buffer, which one goroutine commits to
// Pebble in atomic, synced batches. So a change never waits for the disk, and a crash leaves a
// prefix of the changes.
type index struct {
	db           *database
	params       blob.Params
	onCorruption func(error)
	hasReadError atomic.Bool  // set by EIO
	openLock     sync.RWMutex // read-locked while db is read; locked forever by close

	changed, syncRequested chan struct{} // wake the flush loop
	closing, closed        chan struct{}

	mutex           sync.RWMutex // guards the fields below
	buffers         []partitionBuffer
	bufferedCount   int
	values          map[string]bufferedValue // by key, until they are durable
	sequence        uint64                   // of the last change
	durableSequence uint64
	flushed         chan struct{} // closed and replaced when durableSequence advances

	cache indexCache
	// flushingSequence is the last change of the batch that is being written, or 0.
	flushingSequence atomic.Uint64
}

// partitionBuffer holds the changes of one partition that are not durable.
type partitionBuffer struct {
	entries        map[blob.ID]*bufferedEntry
	rows           map[blob.ID]map[string]bufferedRow
	synced         bool // whether the marker exists
	marker         Marker
	entrySequence  uint64 // of the last change to entries
	markerSequence uint64 // of the last change to synced
	dropSequence   uint64 // until it is durable, the partition's entries in Pebble are obsolete
}

// bufferedEntry is immutable.
type bufferedEntry struct {
	Entry
	sequence uint64
}

func newIndex(db *database, params blob.Params, onCorruption func(error)) *index {
	x := &index{
		db: db, params: params, onCorruption: onCorruption,
		changed: make(chan struct{}, 1), syncRequested: make(chan struct{}, 1),
		closing: make(chan struct{}), closed: make(chan struct{}), flushed: make(chan struct{}),
		buffers: make([]partitionBuffer, params.PartitionCount), values: map[string]bufferedValue{},
	}
	go x.runFlushLoop()
	return x
}

func getEntryKey(id blob.ID) []byte { return append([]byte{entryPrefix}, id[:]...) }

// getMarkerKey appends the high byte of partition only if it is not zero, since formats 1 and 2 have none.
func getMarkerKey(partition int) []byte {
	if partition > math.MaxUint8 {
		return []byte{markerPrefix, byte(partition), byte(partition >> 8)}
	}
	return []byte{markerPrefix, byte(partition)}
}

func (x *index) getEntry(id blob.ID) (Entry, error) {
	if !x.openLock.TryRLock() {
		return Entry{}, ErrClosed
	}
	defer x.openLock.RUnlock()
	x.mutex.RLock()
	buffer := &x.buffers[x.params.GetPartition(id)]
	buffered, found := buffer.entries[id]
	if !found {
		buffered, found = x.cache.findEntry(id)
	}
	dropped, entrySequence := buffer.dropSequence > x.durableSequence, buffer.entrySequence
	x.mutex.RUnlock()
	if found {
		return buffered.Entry, nil
	}
	if dropped {
		return Entry{ID: id}, nil
	}
	value, closer, err := x.db.Get(getEntryKey(id))
	if errors.Is(err, pebble.ErrNotFound) {
		x.fillCache(id, entrySequence, func() { x.cache.putEntry(&bufferedEntry{Entry: Entry{ID: id}}) })
		return Entry{ID: id}, nil
	}
	if err != nil {
		return Entry{}, x.classifyReadError(err)
	}
	defer closer.Close()
	entry, err := parseEntry(id, value)
	return entry, x.classifyReadError(err)
}

// classifyReadError reports err as corruption unless it is nil or came from the operating system.
func (x *index) classifyReadError(err error) error {
	if err == nil {
		return nil
	}
	if !isSystemError(err) {
		x.onCorruption(err)
	} else if errors.Is(err, syscall.EIO) {
		x.hasReadError.Store(true)
	}
	return fmt.Errorf("store: read index: %w", err)
}

// waitForBufferSpace blocks while the write buffer is full.
func (x *index) waitForBufferSpace() error {
	if x.isBufferFull() {
		return x.syncChanges()
	}
	return nil
}

func (x *index) isBufferFull() bool {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return x.bufferedCount >= maxBufferedEntries
}

// putEntry replaces an entry; an empty one deletes it.
func (x *index) putEntry(entry Entry) { x.putEntryAndRows(entry, nil) }

// putEntryAndRows is putEntry that also changes rows of the blob, atomically. It returns the change's sequence number.
func (x *index) putEntryAndRows(entry Entry, changes rowChanges) uint64 {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	buffer := &x.buffers[x.params.GetPartition(entry.ID)]
	if buffer.entries == nil {
		buffer.entries = map[blob.ID]*bufferedEntry{}
	}
	x.sequence++
	x.bufferedCount -= len(buffer.entries)
	buffered := &bufferedEntry{entry, x.sequence}
	buffer.entries[entry.ID] = buffered
	x.cache.putEntry(buffered)
	buffer.entrySequence = x.sequence
	x.bufferedCount += len(buffer.entries)
	x.bufferRows(buffer, entry.ID, changes)
	wait.SendSignal(x.changed)
	return x.sequence
}

func (x *index) getDurableSequence() uint64 {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return x.durableSequence
}

// dropPartition removes the marker and every entry of partition in one change.
func (x *index) dropPartition(partition int) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.sequence++
	x.bufferedCount -= len(x.buffers[partition].entries)
	x.buffers[partition] = partitionBuffer{entrySequence: x.sequence, markerSequence: x.sequence, dropSequence: x.sequence}
	x.cache = indexCache{}
	wait.SendSignal(x.changed)
}

// syncChanges waits until all earlier changes are durable. It returns ErrFull at once if the disk
// refuses writes; the changes then stay in the buffer and become durable when it recovers.
func (x *index) syncChanges() error { return x.syncSequence(x.getSequence()) }

// syncEntry is syncChanges for the changes of blob id. It does no I/O if those are durable.
func (x *index) syncEntry(id blob.ID) error {
	x.mutex.RLock()
	buffered := x.buffers[x.params.GetPartition(id)].entries[id]
	x.mutex.RUnlock()
	if buffered == nil {
		return nil
	}
	return x.syncSequence(buffered.sequence)
}

// syncSequence is syncChanges for the changes up to the sequence number target.
func (x *index) syncSequence(target uint64) error {
	x.mutex.RLock()
	for x.durableSequence < target {
		flushed := x.flushed
		x.mutex.RUnlock()
		if target > x.flushingSequence.Load() {
			wait.SendSignal(x.syncRequested)
		}
		select {
		case <-flushed:
		case <-x.db.fs.getFailingSignal():
			return ErrFull
		case <-x.closed:
			return ErrClosed
		}
		x.mutex.RLock()
	}
	x.mutex.RUnlock()
	return nil
}

func (x *index) runFlushLoop() {
	defer close(x.closed)
	for isClosing := false; !isClosing; {
		select {
		case <-x.changed:
			select {
			case <-time.After(flushDelay):
			case <-x.syncRequested:
			case <-x.closing:
			}
		case <-x.syncRequested:
		case <-x.closing:
			isClosing = true
			x.db.fs.files.resetChecks()
		}
		if !x.db.readOnly {
			gatherWriters()
			x.flushBuffers()
		}
	}
}

func (x *index) flushBuffers() {
	batch := x.db.NewBatch()
	defer batch.Close()
	sequence := x.fillBatch(batch)
	x.flushingSequence.Store(sequence)
	defer x.flushingSequence.Store(0)
	if batch.Empty() {
		x.db.replaceUnlinkedFiles(x.closing)
		return
	}
	if err := batch.Commit(pebble.Sync); err != nil {
		x.onCorruption(err) // retryFS hides every error of the disk
		return
	}
	if !x.db.replaceUnlinkedFiles(x.closing) {
		return
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for i := range x.buffers {
		buffer := &x.buffers[i]
		if buffer.entries == nil {
			continue
		}
		if buffer.removeDurableRows(sequence); buffer.entrySequence <= sequence {
			x.bufferedCount, buffer.entries = x.bufferedCount-len(buffer.entries), nil
		}
		for id, buffered := range buffer.entries {
			if buffered.sequence <= sequence {
				delete(buffer.entries, id)
				x.bufferedCount--
			}
		}
		if len(buffer.entries) == 0 {
			buffer.entries, buffer.rows = nil, nil // a map never shrinks
		}
	}
	maps.DeleteFunc(x.values, func(_ string, buffered bufferedValue) bool { return buffered.sequence <= sequence })
	x.durableSequence = sequence
	close(x.flushed)
	x.flushed = make(chan struct{})
}

// fillBatch adds every buffered change to batch and returns the sequence number of the last.
// The methods of an unindexed batch return no errors.
func (x *index) fillBatch(batch *pebble.Batch) uint64 {
	x.mutex.RLock()
	sequence, entries := x.sequence, make([]*bufferedEntry, 0, x.bufferedCount)
	x.addValues(batch)
	for partition := range x.buffers {
		buffer := &x.buffers[partition]
		if buffer.dropSequence > x.durableSequence {
			bounds := getPartitionRange(x.params, partition)
			_ = batch.DeleteRange(getEntryKey(bounds.first), bounds.getUpperBound(), nil)
			_ = batch.DeleteRange(getRowKey(bounds.first, ""), getRowKey(bounds.last, getPrefixEnd("")), nil)
		}
		if buffer.markerSequence > x.durableSequence {
			if key := getMarkerKey(partition); buffer.synced {
				_ = batch.Set(key, encodeMarker(buffer.marker), nil)
			} else {
				_ = batch.Delete(key, nil)
			}
		}
		buffer.addRowsToBatch(batch)
		for _, buffered := range buffer.entries {
			entries = append(entries, buffered)
		}
	}
	x.mutex.RUnlock()

	// The memtable inserts ascending keys without a search.
	slices.SortFunc(entries, func(a, b *bufferedEntry) int { return bytes.Compare(a.ID[:], b.ID[:]) })
	var value []byte
	key := getEntryKey(blob.ID{})
	for _, entry := range entries {
		if copy(key[1:], entry.ID[:]); entry.isEmpty() {
			_ = batch.Delete(key, nil)
		} else {
			value = appendEntry(value[:0], entry.Entry)
			_ = batch.Set(key, value, nil)
		}
	}
	return sequence
}

// close flushes the buffer if the disk allows it, and closes the database.
func (x *index) close() error {
	x.openLock.Lock()
	x.db.fs.abandon()
	close(x.closing)
	<-x.closed
	x.db.backgroundCalls.Wait()
	defer x.db.fs.retained.closeFiles()
	return errors.Join(x.db.Close(), x.db.restoreRemovedFiles())
}
