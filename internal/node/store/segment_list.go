package store

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"

	"github.com/vanterra/gimbal/internal/base/codec"
)

// The index lists the segments that the store has created. A number is durably listed before its file exists, and until
// the file's removal is durable. Whatever the index does not refer to in a listed segment is garbage. In any other file,
// the store erases only the pairs that it has deleted or copied, after identifying each (obsolete_pairs.go, invariant I10).
const (
	// segmentListPrefix is followed by a segment's number. The value is that number and segment.erasureTime.
	segmentListPrefix = 'd'
	// nextSegmentKey holds segmentSet.nextNumber. Release 81d8f49 deletes or overwrites this key whenever it opens the
	// store, so a valid value also shows that the list is complete.
	nextSegmentKey = 'c'
	// segmentNumberBits is the width of a segment's number. It fits the Unix time in milliseconds.
	segmentNumberBits = 47
)

func getSegmentListKey(number uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{segmentListPrefix}, number)
}

// loadList marks the files that the index does not list, and removes the numbers without a file from the list. If an
// earlier release has used the store last, isComplete is false and no file is marked.
func (set *segmentSet) loadList() (isComplete bool, _ error) {
	value, err := readValue(set.index.db.DB, nextSegmentKey)
	if err := cmp.Or(err, set.rollbackList.loadNumbers()); err != nil {
		return false, err
	}
	var nextNumber uint64
	isComplete = codec.Unmarshal(value, &nextNumber) == nil
	set.nextNumber = max(set.nextNumber, nextNumber)
	for _, loaded := range set.segments {
		loaded.isUnlisted = isComplete
	}
	values, err := set.index.listValues(getSegmentListKey(0), getSegmentListKey(math.MaxUint64), math.MaxInt)
	if err != nil {
		return false, err
	}
	for _, value := range values {
		if len(value) != 16 {
			return false, fmt.Errorf("a value in the segment list has %d bytes, expected 16", len(value))
		}
		number := binary.BigEndian.Uint64(value)
		if set.nextNumber = max(set.nextNumber, number+1); set.segments[number] != nil {
			set.segments[number].isUnlisted, set.segments[number].erasureTime = false, int64(binary.BigEndian.Uint64(value[8:]))
		} else {
			set.deleteListKey(number)
		}
	}
	for number, loaded := range set.segments {
		if loaded.isUnlisted {
			set.rollbackList.addSegment(number)
		}
	}
	return isComplete, nil
}

// listSegment requires set.mutex, or that Open has not returned.
func (set *segmentSet) listSegment(target *segment) (sequence uint64) {
	value := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, target.number), uint64(target.erasureTime))
	target.isUnlisted = false
	return set.index.putKey(getSegmentListKey(target.number), value)
}

// saveNextNumber has the requirement of listSegment.
func (set *segmentSet) saveNextNumber() {
	set.index.putValue(nextSegmentKey, codec.Marshal(set.nextNumber))
}

func (set *segmentSet) deleteListKey(number uint64) { set.index.putKey(getSegmentListKey(number), nil) }

// unlistSegment records that the file of a segment is missing, or may have content that the store has not written or
// cannot read. Compaction then copies the pairs that remain indexed, and the file is set aside. It must precede the
// index change that drops a pair for that reason.
func (set *segmentSet) unlistSegment(number uint64) {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if target := set.segments[number]; target != nil {
		if target.isUnlisted {
			return
		}
		set.deactivateSegment(target)
		set.takeGarbage(target)
		target.isUnlisted = true
	}
	set.rollbackList.addSegment(number)
	set.deleteListKey(number)
}
