package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
)

// scanPageSize is the number of entries that a scan reads per iterator. No iterator or lock is
// held while a page is visited, so visitors may block and may change the store.
const scanPageSize = 1024

var pagePool = sync.Pool{New: func() any { return new([]Entry) }}

// idRange is an inclusive range of IDs within one partition.
type idRange struct{ first, last blob.ID }

func (r idRange) containsID(id blob.ID) bool {
	return blob.CompareIDs(r.first, id) <= 0 && blob.CompareIDs(id, r.last) <= 0
}

func (r idRange) getUpperBound() []byte { return append(getEntryKey(r.last), 0) }

// startAfter returns the part of r that is greater than id, and whether that part is not empty.
func (r idRange) startAfter(id blob.ID) (idRange, bool) {
	if blob.CompareIDs(id, r.last) >= 0 {
		return r, false
	}
	if blob.CompareIDs(id, r.first) >= 0 {
		r.first = id
		for i := len(id) - 1; i >= 0; i-- {
			if r.first[i]++; r.first[i] != 0 {
				break
			}
		}
	}
	return r, true
}

// getPrefixRange returns the IDs whose first two bytes are between first and last.
func getPrefixRange(first, last int) idRange {
	r := idRange{last: blob.ID(bytes.Repeat([]byte{0xff}, len(blob.ID{})))}
	binary.BigEndian.PutUint16(r.first[:], uint16(first))
	binary.BigEndian.PutUint16(r.last[:], uint16(last))
	return r
}

// getPartitionRange inverts Params.GetPartition, which is monotonic in the first two bytes.
func getPartitionRange(params blob.Params, partition int) idRange {
	first, next := params.GetFirstID(partition), params.GetFirstID(partition+1)
	return getPrefixRange(int(binary.BigEndian.Uint16(first[:])), int(binary.BigEndian.Uint16(next[:])-1))
}

// scanRange visits the entries of bounds in ID order, and reports whether visit accepted them all.
func (x *index) scanRange(bounds idRange, visit func(Entry) bool) (bool, error) {
	pooled := pagePool.Get().(*[]Entry)
	defer pagePool.Put(pooled)
	for hasMore := true; hasMore; {
		page, last, err := x.readPage(bounds, (*pooled)[:0])
		if err != nil {
			return false, err
		}
		*pooled = page
		for _, entry := range page {
			if !entry.isEmpty() && !visit(entry) {
				return false, nil
			}
		}
		bounds, hasMore = bounds.startAfter(last)
	}
	return true, nil
}

// readPage appends the entries from bounds.first to the returned ID, merging the buffer and Pebble.
func (x *index) readPage(bounds idRange, page []Entry) ([]Entry, blob.ID, error) {
	if !x.openLock.TryRLock() {
		return nil, blob.ID{}, ErrClosed
	}
	defer x.openLock.RUnlock()
	// The buffer is read first: an entry leaves it only after Pebble has it.
	x.mutex.RLock()
	buffer := &x.buffers[x.params.GetPartition(bounds.first)]
	for id, buffered := range buffer.entries {
		if bounds.containsID(id) {
			page = append(page, buffered.Entry)
		}
	}
	dropped := buffer.dropSequence > x.durableSequence
	x.mutex.RUnlock()

	bufferedCount := len(page)
	if !dropped {
		var err error
		if page, err = x.appendStoredEntries(page, bounds); err != nil {
			return nil, blob.ID{}, x.classifyReadError(err)
		}
	}
	if len(page)-bufferedCount == scanPageSize {
		bounds.last = page[len(page)-1].ID
	}
	if bufferedCount > 0 {
		// The stable sort and CompactFunc keep the buffered version of an entry.
		page = slices.DeleteFunc(page, func(e Entry) bool { return !bounds.containsID(e.ID) })
		slices.SortStableFunc(page, func(a, b Entry) int { return blob.CompareIDs(a.ID, b.ID) })
		page = slices.CompactFunc(page, func(a, b Entry) bool { return a.ID == b.ID })
	}
	return page, bounds.last, nil
}

func (x *index) appendStoredEntries(page []Entry, bounds idRange) (_ []Entry, err error) {
	iterator, err := x.db.NewIter(&pebble.IterOptions{LowerBound: getEntryKey(bounds.first), UpperBound: bounds.getUpperBound()})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	limit := len(page) + scanPageSize
	for valid := iterator.First(); valid && len(page) < limit; valid = iterator.Next() {
		key := iterator.Key()
		if len(key) != 1+len(blob.ID{}) {
			return nil, fmt.Errorf("invalid entry key %x", key)
		}
		value, err := iterator.ValueAndErr()
		if err != nil {
			return nil, err
		}
		entry, err := parseEntry(blob.ID(key[1:]), value)
		if err != nil {
			return nil, err
		}
		page = append(page, entry)
	}
	return page, nil
}

// ScanEntries visits the entries of partition in ID order until visit returns false. It sees every
// change that preceded the call. visit may block and may call the store. A scan that fails halfway
// returns the error.
func (x *RecordIndex) ScanEntries(partition int, visit func(Entry) bool) error {
	return x.ScanEntriesAfter(partition, nil, visit)
}

// ScanEntriesAfter is ScanEntries for the IDs greater than after, which may be nil.
func (x *RecordIndex) ScanEntriesAfter(partition int, after *blob.ID, visit func(Entry) bool) (err error) {
	bounds, hasIDs := getPartitionRange(x.params, partition), true
	if after != nil {
		bounds, hasIDs = bounds.startAfter(*after)
	}
	if hasIDs {
		_, err = x.index.scanRange(bounds, visit)
	}
	return errors.Join(err, x.getFailure())
}

// ScanEntryRange is ScanEntries for the IDs from first to last.
func (x *RecordIndex) ScanEntryRange(partition int, first, last blob.ID, visit func(Entry) bool) (err error) {
	bounds := getPartitionRange(x.params, partition)
	if blob.CompareIDs(first, bounds.first) > 0 {
		bounds.first = first
	}
	if blob.CompareIDs(last, bounds.last) < 0 {
		bounds.last = last
	}
	if blob.CompareIDs(bounds.first, bounds.last) <= 0 {
		_, err = x.index.scanRange(bounds, visit)
	}
	return errors.Join(err, x.getFailure())
}

// scanPairs visits every pair of partitions until visit returns false.
func (x *RecordIndex) scanPairs(partitions committee.PartitionSet, visit func(blob.ID, Pair) bool) error {
	for partition := range partitions.All() {
		if x.GetStoredShards(partition).IsEmpty() {
			continue
		}
		completed, err := x.index.scanRange(getPartitionRange(x.params, partition), func(entry Entry) bool {
			return !slices.ContainsFunc(entry.Pairs, func(pair Pair) bool { return !visit(entry.ID, pair) })
		})
		if !completed {
			return err
		}
	}
	return nil
}
