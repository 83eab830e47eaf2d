package store

import (
	"context"
	"errors"
	"slices"
	"syscall"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
)

const (
	// maxUnreadablePairs bounds the pairs that are listed for a retry. The next Open salvages the others.
	maxUnreadablePairs = 1 << 16
	// maxRetryFailures ends one round of retries, since a read of a bad sector can take seconds.
	maxRetryFailures = 8
)

// unreadableSegment counts the pairs of one segment that left the index because of an error that may be transient.
// Their bytes are kept until they are readable again, replaced or unneeded: a sweep skips them, and the segment is not removed.
type unreadableSegment struct {
	listedPairCount int
	// hasUnlistedPairs keeps the segment, unswept, until an Open has salvaged it.
	hasUnlistedPairs bool
}

// isFileError reports whether err is from the operating system, and means neither a missing file nor a lack of resources.
func isFileError(err error) bool {
	var errno syscall.Errno
	return errors.As(err, &errno) && !errno.Temporary() && errno != syscall.ENOENT && errno != syscall.ENOMEM
}

// isUnreadableFile is isBadSector for every error that concerns one file.
func (s *Store) isUnreadableFile(err error) bool { return isFileError(err) && s.probeDisk() == nil }

// addUnreadableSegment returns the existing or new state of a segment. The caller holds s.missing.mutex.
func (s *Store) addUnreadableSegment(number uint64) *unreadableSegment {
	if s.missing.unreadable[number] == nil {
		s.missing.unreadable[number] = &unreadableSegment{}
		s.putMissingSegments()
	}
	return s.missing.unreadable[number]
}

// recordUnreadablePair must precede any change that drops pair, under the same updateMutex.
func (s *Store) recordUnreadablePair(pair identifiedPair) {
	s.missing.mutex.Lock()
	defer s.missing.mutex.Unlock()
	if state := s.addUnreadableSegment(pair.location.segment); s.missing.unreadablePairCount < maxUnreadablePairs {
		if s.missing.unreadablePairs == nil {
			s.missing.unreadablePairs, s.missing.unreadableSlots = map[blob.ID][]Pair{}, map[int]map[int]int{}
		}
		s.missing.unreadablePairs[pair.id] = append(s.missing.unreadablePairs[pair.id], pair.Pair)
		s.countUnreadablePair(pair, 1)
	} else {
		state.hasUnlistedPairs = true
	}
}

// countUnreadablePair adds (sign 1) or removes (sign -1) a listed pair in the counts. The caller holds s.missing.mutex.
func (s *Store) countUnreadablePair(pair identifiedPair, sign int) {
	s.missing.unreadablePairCount += sign
	s.missing.unreadable[pair.location.segment].listedPairCount += sign
	partition := s.config.Params.GetPartition(pair.id)
	if s.missing.unreadableSlots[partition] == nil {
		s.missing.unreadableSlots[partition] = map[int]int{}
	}
	pairCounts := s.missing.unreadableSlots[partition]
	if pairCounts[pair.Shard] += sign; pairCounts[pair.Shard] == 0 {
		delete(pairCounts, pair.Shard)
	}
}

// GetHeldShards returns the shards of partition that have an indexed pair or a listed unreadable one.
func (s *Store) GetHeldShards(partition int) committee.ShardSet {
	// A pair enters one of the two sets before it leaves the other, so both are read under one lock.
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.missing.mutex.Lock()
	defer s.missing.mutex.Unlock()
	shards := s.partitions[partition].storedShards
	for shard := range s.missing.unreadableSlots[partition] {
		shards = shards.With(shard)
	}
	return shards
}

// IncludeUnreadablePairs returns entry with the listed unreadable pairs of the shards that it lacks. DeletePairs deletes
// those too.
func (s *Store) IncludeUnreadablePairs(entry Entry) Entry {
	for _, pair := range s.getUnreadablePairs(entry.ID) {
		if _, isIndexed := entry.GetPair(pair.Shard); !isIndexed {
			entry = entry.withPair(pair)
		}
	}
	return entry
}

func (s *Store) getUnreadablePairs(id blob.ID) []Pair {
	s.missing.mutex.Lock()
	defer s.missing.mutex.Unlock()
	return slices.Clone(s.missing.unreadablePairs[id])
}

// HasUnlistedPairs reports whether an unreadable segment may have pairs of unknown blobs, which a later Open salvages.
func (s *Store) HasUnlistedPairs() bool {
	for _, statError := range s.segments.statErrors {
		if isFileError(statError) {
			return true
		}
	}
	s.missing.mutex.Lock()
	defer s.missing.mutex.Unlock()
	for _, state := range s.missing.unreadable {
		if state.hasUnlistedPairs {
			return true
		}
	}
	return false
}

// recordIncompleteSalvage makes the next Open salvage the segment again.
func (s *Store) recordIncompleteSalvage(number uint64) {
	s.missing.mutex.Lock()
	defer s.missing.mutex.Unlock()
	s.addUnreadableSegment(number).hasUnlistedPairs = true
}

func (s *Store) hasUnreadablePairs(number uint64) bool {
	s.missing.mutex.Lock()
	defer s.missing.mutex.Unlock()
	return s.missing.unreadable[number] != nil
}

// hasUnlistedSegmentPairs is HasUnlistedPairs for one loaded segment.
func (s *Store) hasUnlistedSegmentPairs(number uint64) bool {
	s.missing.mutex.Lock()
	defer s.missing.mutex.Unlock()
	state := s.missing.unreadable[number]
	return state != nil && state.hasUnlistedPairs
}

// listUnreadablePairs returns the pairs in an order that varies, so that none is always retried last.
func (s *Store) listUnreadablePairs() (pairs []identifiedPair) {
	s.missing.mutex.Lock()
	defer s.missing.mutex.Unlock()
	for id, listed := range s.missing.unreadablePairs {
		for _, pair := range listed {
			pairs = append(pairs, identifiedPair{id, pair})
		}
	}
	return pairs
}

// retryUnreadablePairs indexes the unreadable pairs that are intact now, and forgets those that are unneeded. It must
// not run concurrently with sweepSegments, which would take a pair that it indexes for garbage.
func (s *Store) retryUnreadablePairs(ctx context.Context) error {
	failureCount := 0
	for _, pair := range s.listUnreadablePairs() {
		entry, err := s.GetEntry(pair.id)
		if err != nil || ctx.Err() != nil {
			return err
		}
		isIntact := false
		if failureCount < maxRetryFailures && s.isPairNeeded(entry, pair.Pair) && s.isWithinSegment(pair.Pair) {
			s.segments.closeCachedFile(pair.location.segment)
			// Another program may have written a lost pair, without syncing it.
			isIntact = s.verifyPair(pair.id, pair.Pair) == nil &&
				(!s.hasLostPairs(pair.location.segment) || s.segments.syncSegmentFile(pair.location.segment) == nil)
			if !isIntact {
				failureCount++
			}
		}
		isNeeded := false
		if err := s.updateEntry(pair.id, func(entry Entry) (Entry, bool) {
			isNeeded = s.isPairNeeded(entry, pair.Pair) && slices.Contains(s.getUnreadablePairs(pair.id), pair.Pair)
			s.pruneLostPair(entry, pair.Pair)
			return entry.withPair(pair.Pair), isIntact && isNeeded
		}); err != nil {
			return err
		}
		if isIntact || !isNeeded {
			s.forgetUnreadablePair(pair)
		}
		if !isNeeded {
			s.segments.scheduleSweep(pair.location.segment)
		}
	}
	for _, number := range s.takeResolvedSegments() {
		s.segments.scheduleSweep(number)
	}
	return nil
}

// isWithinSegment reports whether pair ends within its file, and within the part of it that the store has opened.
func (s *Store) isWithinSegment(pair Pair) bool {
	fileSize := s.getFileSize(pair.location.segment)
	s.segments.mutex.Lock()
	defer s.segments.mutex.Unlock()
	target := s.segments.segments[pair.location.segment]
	return target != nil && s.getPairExtent(pair).getEnd() <= min(fileSize, target.size)
}

// isPairNeeded reports whether entry lacks pair, and has a reference or may still receive its first. Expiry is left to
// the caller of DeletePairs, since it takes a second clock (invariant I4).
func (s *Store) isPairNeeded(entry Entry, pair Pair) bool {
	if entry.GetShards().Has(pair.Shard) {
		return false
	}
	if entry.Record == nil {
		return s.hasLostIndex() || s.config.Now().Sub(pair.UpdatedAt) < writerIdleTimeout
	}
	return s.hasLostIndex() || !entry.Record.IsTombstone()
}

// forgetUnreadablePair removes at most one occurrence of pair, which a read may have dropped again since it was indexed.
func (s *Store) forgetUnreadablePair(pair identifiedPair) {
	s.missing.mutex.Lock()
	defer s.missing.mutex.Unlock()
	listed := s.missing.unreadablePairs[pair.id]
	index := slices.Index(listed, pair.Pair)
	if index < 0 {
		return
	}
	if s.missing.unreadablePairs[pair.id] = slices.Delete(listed, index, index+1); len(listed) == 1 {
		delete(s.missing.unreadablePairs, pair.id)
	}
	s.countUnreadablePair(pair, -1)
}

// takeResolvedSegments removes and returns the segments that have no unreadable pair left.
func (s *Store) takeResolvedSegments() (numbers []uint64) {
	s.missing.mutex.Lock()
	defer s.missing.mutex.Unlock()
	for number, state := range s.missing.unreadable {
		if state.listedPairCount == 0 && !state.hasUnlistedPairs {
			delete(s.missing.unreadable, number)
			numbers = append(numbers, number)
		}
	}
	if len(numbers) > 0 {
		s.putMissingSegments()
	}
	return numbers
}
