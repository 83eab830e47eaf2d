package store

import (
	"fmt"
	"slices"
	"sync"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/committee"
)

// Releases up to 81d8f49 have no segment list. These keys say which files they would read before they erase any byte.
const (
	// missingSegmentsKey holds the numbers of the segments that were once missing, short or unreadable.
	missingSegmentsKey = 'm'
	// indexedSizesKey holds how much of those was indexed. Without it, they read more.
	indexedSizesKey = 'n'
	// modificationTimesKey maps the segments that had garbage at a shutdown to their times, in Unix seconds.
	modificationTimesKey = nextSegmentKey
	// lostIndexKey exists if the store has once started empty or old.
	lostIndexKey = 'h'
)

// rollbackList maintains missingSegmentsKey until the store is marked with format 3, so that release 81d8f49 does not
// erase an unlisted segment or an unreadable pair after a rollback.
type rollbackList struct {
	index     *index
	getFormat func() int
	mutex     sync.Mutex
	numbers   []uint64 // sorted
}

func (l *rollbackList) loadNumbers() error {
	value, err := readValue(l.index.db.DB, missingSegmentsKey)
	if value == nil {
		return err
	}
	if err := codec.Unmarshal(value, &l.numbers); err != nil {
		return fmt.Errorf("list of missing segments: %w", err)
	}
	slices.Sort(l.numbers)
	return nil
}

func (l *rollbackList) hasSegment(number uint64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	_, isFound := slices.BinarySearch(l.numbers, number)
	return isFound
}

func (l *rollbackList) addSegment(number uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if position, isFound := slices.BinarySearch(l.numbers, number); !isFound && l.getFormat() < committee.AccessFormat {
		l.numbers = slices.Insert(l.numbers, position, number)
		l.index.putValue(missingSegmentsKey, codec.Marshal(l.numbers[max(0, len(l.numbers)-codec.MaxElementCount):]))
	}
}

// migrateSegments lists the files of a store that an earlier release has used last. It indexes the pairs that the next
// start of that release would have, and does not list a file that may be an unfinished copy.
func (l loader) migrateSegments() error {
	set, isReadOnly := l.segments, l.index.db.readOnly
	lostIndexValue, err := readValue(l.index.db.DB, lostIndexKey)
	if err != nil {
		return err
	}
	value, err := readValue(l.index.db.DB, modificationTimesKey)
	if err != nil {
		return err
	}
	var modificationTimes map[uint64]int64
	wasShutDown := codec.Unmarshal(value, &modificationTimes) == nil
	var candidates []*segment
	for number, loaded := range set.segments {
		savedTime, isSaved := modificationTimes[number]
		isModified := wasShutDown && (!isSaved || savedTime != loaded.modificationTime) && loaded.size > loaded.liveBytes
		if isReadOnly { // Such a store has erased pairs without updating the times, and must continue to erase.
			isModified = isModified && !isSaved && loaded.liveBytes == 0
		}
		wasMissing := set.rollbackList.hasSegment(number)
		if isModified || wasMissing && loaded.needsSweep ||
			loaded.liveBytes == 0 && (wasMissing || lostIndexValue != nil && !wasShutDown) {
			candidates = append(candidates, loaded)
		}
	}
	if l.collector.isMigrationPending = isReadOnly; !isReadOnly {
		if _, err := l.salvageSegments(candidates); err != nil {
			return err
		}
	}
	for _, candidate := range candidates {
		garbageBytes := candidate.size - candidate.liveBytes
		if candidate.liveBytes == 0 || garbageBytes > 0 && garbageBytes != l.collector.erasedBytes[candidate.number] {
			set.unlistSegment(candidate.number)
		}
		candidate.needsSweep = garbageBytes > 0 // An older copy has the bytes that were erased since.
	}
	for _, pair := range l.unreadable.listPairs() {
		set.unlistSegment(pair.location.segment)
	}
	for _, loaded := range set.segments {
		if loaded.erasureTime = 0; loaded.size > loaded.liveBytes {
			loaded.erasureTime = loaded.modificationTime
		}
		if !loaded.isUnlisted {
			set.listSegment(loaded)
		}
	}
	return nil
}

// deleteObsoleteKeys must follow saveNextNumber, which ends the migration.
func (l loader) deleteObsoleteKeys() {
	l.index.putValue(indexedSizesKey, nil)
	l.index.putValue(lostIndexKey, nil)
	if l.GetFormat() >= committee.AccessFormat {
		l.index.putValue(missingSegmentsKey, nil)
	}
}
