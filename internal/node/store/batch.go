package store

import (
	"errors"
	"iter"

	"github.com/cockroachdb/pebble/v2"

	"github.com/vanterra/gimbal/internal/blob"
)

const (
	// A run of at least minRunLength IDs is read with one iterator, which costs a fifth of a lookup for each.
	minRunLength = 4
	// maxRunLength bounds how long a batch holds a partition's updateMutex.
	maxRunLength = 256
)

// splitRuns yields the offset and the IDs of each run: IDs of one partition that do not descend.
func (x *RecordIndex) splitRuns(ids []blob.ID) iter.Seq2[int, []blob.ID] {
	return func(yield func(int, []blob.ID) bool) {
		for start, end := 0, 0; start < len(ids); start = end {
			partition := x.params.GetPartition(ids[start])
			for end++; end < min(len(ids), start+maxRunLength); end++ {
				if blob.CompareIDs(ids[end-1], ids[end]) > 0 || x.params.GetPartition(ids[end]) != partition {
					break
				}
			}
			if !yield(start, ids[start:end]) {
				return
			}
		}
	}
}

// readRun sets entries to those of the IDs of run.
func (x *RecordIndex) readRun(run []blob.ID, entries []Entry) (err error) {
	if len(run) >= minRunLength {
		return errors.Join(x.getFailure(), x.index.readRun(run, entries))
	}
	for index := 0; index < len(run) && err == nil; index++ {
		entries[index], err = x.GetEntry(run[index])
	}
	return err
}

func (x *index) readRun(run []blob.ID, entries []Entry) (err error) {
	if !x.openLock.TryRLock() {
		return ErrClosed
	}
	defer x.openLock.RUnlock()
	// The buffer is read first: an entry leaves it only after Pebble has it.
	var isBuffered [maxRunLength]bool
	x.mutex.RLock()
	buffer := &x.buffers[x.params.GetPartition(run[0])]
	for index, id := range run {
		entries[index] = Entry{ID: id}
		if buffered := buffer.entries[id]; buffered != nil {
			entries[index], isBuffered[index] = buffered.Entry, true
		}
	}
	isDropped := buffer.dropSequence > x.durableSequence
	x.mutex.RUnlock()
	if isDropped {
		return nil
	}
	bounds, key := idRange{run[0], run[len(run)-1]}, getEntryKey(blob.ID{})
	iterator, err := x.db.NewIter(&pebble.IterOptions{
		LowerBound: getEntryKey(bounds.first), UpperBound: bounds.getUpperBound(),
	})
	if err != nil {
		return x.classifyReadError(err)
	}
	for index := 0; index < len(run) && err == nil; index++ {
		if copy(key[1:], run[index][:]); isBuffered[index] {
			continue
		}
		if !iterator.SeekGE(key) {
			break
		}
		if string(iterator.Key()) == string(key) {
			var value []byte
			if value, err = iterator.ValueAndErr(); err == nil {
				entries[index], err = parseEntry(run[index], value)
			}
		}
	}
	return x.classifyReadError(errors.Join(err, iterator.Close()))
}

// GetEntries is GetEntry for each of ids. It is cheapest if they are in order.
func (x *RecordIndex) GetEntries(ids []blob.ID) ([]Entry, error) {
	entries := make([]Entry, len(ids))
	for offset, run := range x.splitRuns(ids) {
		if err := x.readRun(run, entries[offset:]); err != nil {
			return nil, err
		}
	}
	return entries, nil
}

// updateBatch is updateRecords for each of ids, in order, until an error. update gets the index of the ID.
// While IsIndexFull, it changes only blobs that have or need pairs, so that deletions still take effect.
func (x *RecordIndex) updateBatch(ids []blob.ID, update func(int, *recordSet) (bool, error)) error {
	entries := make([]Entry, min(len(ids), maxRunLength))
	for offset, run := range x.splitRuns(ids) {
		spaceError := x.index.waitForBufferSpace()
		if spaceError != nil && !errors.Is(spaceError, ErrFull) {
			return spaceError
		}
		if err := x.visitRun(run, entries, func(index int, records *recordSet) error {
			previous := records.entry
			if spaceError != nil && !previous.hasOrNeedsPairs() {
				return spaceError
			}
			isChanged, err := update(offset+index, records)
			if isChanged && err == nil {
				x.applyChanges(previous, records)
			} else {
				records.entry = previous
			}
			return err
		}); err != nil {
			return err
		}
	}
	return nil
}

func (e Entry) hasOrNeedsPairs() bool {
	return len(e.Pairs) > 0 || e.Record != nil && !e.Record.IsTombstone()
}

// visitRun calls visit with the records of each ID of run, under their partition's updateMutex. entries is scratch
// space.
func (x *RecordIndex) visitRun(run []blob.ID, entries []Entry, visit func(int, *recordSet) error) error {
	state := &x.partitions[x.params.GetPartition(run[0])]
	state.updateMutex.Lock()
	defer state.updateMutex.Unlock()
	err := x.readRun(run, entries)
	records := x.newRecordSet(Entry{})
	for index := 0; index < len(run) && err == nil; index++ {
		if records.changes = nil; index == 0 || run[index] != run[index-1] {
			records.entry = entries[index]
		}
		err = visit(index, &records)
	}
	return err
}

func getRecordIDs(records []blob.Record) []blob.ID {
	ids := make([]blob.ID, len(records))
	for index := range records {
		ids[index] = records[index].ID
	}
	return ids
}

// SelectNewRecords returns those of records for which IsNewRecord is true.
func (x *RecordIndex) SelectNewRecords(records []blob.Record) ([]blob.Record, error) {
	selected, entries := make([]blob.Record, 0, len(records)), make([]Entry, min(len(records), maxRunLength))
	for offset, run := range x.splitRuns(getRecordIDs(records)) {
		if err := x.visitRun(run, entries, func(index int, stored *recordSet) error {
			isNew, err := stored.isNewRecord(&records[offset+index])
			if isNew {
				selected = append(selected, records[offset+index])
			}
			return err
		}); err != nil {
			return nil, err
		}
	}
	return selected, nil
}

// SelectRecordsWithPairs returns those of records whose blob has or needs a pair.
func (x *RecordIndex) SelectRecordsWithPairs(records []blob.Record) ([]blob.Record, error) {
	return x.selectRecords(records, Entry.hasOrNeedsPairs)
}

// selectRecords returns those of records whose blob's entry satisfies isSelected.
func (x *RecordIndex) selectRecords(records []blob.Record, isSelected func(Entry) bool) (selected []blob.Record, _ error) {
	entries, err := x.GetEntries(getRecordIDs(records))
	for index, entry := range entries {
		if isSelected(entry) {
			selected = append(selected, records[index])
		}
	}
	return selected, err
}
