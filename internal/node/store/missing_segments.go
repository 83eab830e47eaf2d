package store

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/blob"
)

const (
	// missingSegmentsKey holds the numbers of the segments that were missing, short or unreadable while the index
	// referred to them.
	missingSegmentsKey = 'm'
	// indexedSizesKey holds the positive sizes in missingSegments.numbers, except those of unreadable segments.
	indexedSizesKey = 'n'
)

// missingSegments keeps a segment that returns from being taken for garbage (invariant I10).
type missingSegments struct {
	mutex sync.Mutex // acquired after segmentSet.mutex
	// numbers maps each to the file size up to which the index has all its pairs, or to -1.
	numbers             map[uint64]int64
	unreadable          map[uint64]*unreadableSegment
	unreadablePairCount int
	// unreadablePairs has the listed pairs of those segments, and unreadableSlots counts them by partition and shard.
	unreadablePairs map[blob.ID][]Pair
	unreadableSlots map[int]map[int]int
}

func (s *Store) loadMissingSegments() error {
	value, err := readValue(s.index.db.DB, missingSegmentsKey)
	if value == nil {
		return err
	}
	var numbers []uint64
	if err := codec.Unmarshal(value, &numbers); err != nil {
		return fmt.Errorf("list of missing segments: %w", err)
	}
	var sizes map[uint64]int64
	if value, err = readValue(s.index.db.DB, indexedSizesKey); value != nil {
		_ = codec.Unmarshal(value, &sizes) // without it, more is salvaged
	}
	for _, number := range numbers {
		s.missing.numbers[number] = cmp.Or(sizes[number], -1)
		s.segments.nextNumber = max(s.segments.nextNumber, number+1)
	}
	return err
}

// recordMissingSegment makes a segment count as returned once its file exceeds size, which is -1 if it is missing.
func (s *Store) recordMissingSegment(number uint64, size int64) {
	s.missing.mutex.Lock()
	defer s.missing.mutex.Unlock()
	if knownSize, isKnown := s.missing.numbers[number]; !isKnown || size < knownSize {
		s.missing.numbers[number] = size
		s.putMissingSegments()
	}
}

func (s *Store) getIndexedSize(number uint64) (size int64, wasMissing bool) {
	s.missing.mutex.Lock()
	defer s.missing.mutex.Unlock()
	size, wasMissing = s.missing.numbers[number]
	return size, wasMissing
}

func (s *Store) getFileSize(number uint64) int64 {
	if info, err := s.config.FS.Stat(s.segments.getPath(number)); err == nil {
		return info.Size()
	}
	return -1
}

// mayHoldUnindexedPairs reports whether target must be left as it is: because it has returned, or because
// the index that describes it still may.
func (s *Store) mayHoldUnindexedPairs(target *segment) bool {
	size, wasMissing := s.getIndexedSize(target.number)
	s.segments.mutex.Lock()
	isUnexplained := target.needsSweep
	s.segments.mutex.Unlock()
	return wasMissing && s.getFileSize(target.number) > size || isUnexplained && s.hasLostIndex()
}

func (s *Store) hasLostIndex() bool {
	recency := s.GetRecency()
	return recency == Empty || recency == Old
}

func (s *Store) putMissingSegments() {
	numbers := slices.AppendSeq(slices.Collect(maps.Keys(s.missing.numbers)), maps.Keys(s.missing.unreadable))
	slices.Sort(numbers)
	numbers = slices.Compact(numbers)
	numbers = numbers[max(0, len(numbers)-codec.MaxElementCount):]
	sizes := map[uint64]int64{}
	for _, number := range numbers {
		if size := s.missing.numbers[number]; size > 0 && s.missing.unreadable[number] == nil {
			sizes[number] = size
		}
	}
	s.index.putValue(indexedSizesKey, codec.Marshal(sizes))
	s.index.putValue(missingSegmentsKey, codec.Marshal(numbers))
}

// salvageReturnedSegments indexes the segments that were missing or shorter before. An old index knows nothing of the
// pairs that were written since, so with isOld it also reads the segments that have bytes it cannot account for.
func (s *Store) salvageReturnedSegments(isOld bool) error {
	var returned []*segment
	for number, candidate := range s.segments.segments {
		// After a rollback, an earlier release may have dropped pairs without lowering size.
		if size, wasMissing := s.missing.numbers[number]; wasMissing && candidate.size > size || (isOld || wasMissing) && candidate.needsSweep {
			returned = append(returned, candidate)
		}
	}
	if len(returned) == 0 || s.index.db.readOnly { // a store that was opened read-only is opened again
		return nil
	}
	if err := s.salvageSegments(returned); err != nil {
		return err
	}
	for _, candidate := range returned {
		// The segment stays listed, because it may still be incomplete.
		if _, wasMissing := s.missing.numbers[candidate.number]; wasMissing {
			s.missing.numbers[candidate.number] = candidate.size
			candidate.needsSweep = true // a copy may have garbage that was erased in the original
		}
	}
	s.putMissingSegments()
	return nil
}
