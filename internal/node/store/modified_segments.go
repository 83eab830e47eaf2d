package store

import (
	"errors"
	"io/fs"

	"github.com/vanterra/gimbal/internal/base/codec"
)

const (
	// modificationTimesKey exists only between Close and the next Open. It maps each segment that had unindexed bytes at
	// Close to the modification time of its file in Unix seconds, which is the precision that archives preserve.
	modificationTimesKey = 'c'
	// lostIndexKey is set for good once the store has started empty or old. Its index then cannot list every missing segment.
	lostIndexKey = 'h'
)

// saveModificationTimes omits the files that another program has created or extended while the store was open.
func (s *Store) saveModificationTimes() {
	if s.getDiskFailure() != nil {
		return // Stat may block, and the value would use up reserve files.
	}
	sizes, modificationTimes := map[uint64]int64{}, map[uint64]int64{}
	s.segments.mutex.Lock()
	for number, saved := range s.segments.segments {
		if saved.size > saved.liveBytes {
			sizes[number] = saved.size
		}
	}
	s.segments.mutex.Unlock()
	for number, size := range sizes {
		if info, err := s.config.FS.Stat(s.segments.getPath(number)); err == nil && info.Size() <= size {
			modificationTimes[number] = info.ModTime().Unix()
		} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return
		}
	}
	s.index.putValue(modificationTimesKey, codec.Marshal(modificationTimes))
}

// recordModifiedSegments counts a segment as returned if another program may have written its unindexed bytes. Those may
// be needed pairs or deleted content, so they are salvaged, and the node's collector decides.
func (s *Store) recordModifiedSegments() error {
	lostIndexValue, err := readValue(s.index.db.DB, lostIndexKey)
	if err != nil {
		return err
	}
	value, err := readValue(s.index.db.DB, modificationTimesKey)
	if err != nil {
		return err
	}
	var modificationTimes map[uint64]int64
	hasModificationTimes, hasModifiedSegment := codec.Unmarshal(value, &modificationTimes) == nil, false
	for number, loaded := range s.segments.segments {
		isModified := lostIndexValue != nil && loaded.liveBytes == 0
		if savedTime, isSaved := modificationTimes[number]; hasModificationTimes {
			isModified = !isSaved || savedTime != loaded.modificationTime
			if s.index.db.readOnly {
				// This store cannot salvage or update the value, but must erase deleted pairs. It sweeps no segment.
				isModified = !isSaved && loaded.liveBytes == 0
			}
		}
		if isModified && loaded.size > loaded.liveBytes {
			s.missing.numbers[number], hasModifiedSegment = -1, true
		}
	}
	if hasModifiedSegment {
		s.putMissingSegments()
	}
	if value != nil { // Index changes are durable in order, so a crash cannot keep this one and lose the list.
		s.index.putValue(modificationTimesKey, nil)
	}
	return nil
}
