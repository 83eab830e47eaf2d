package store

import (
	"context"
	"errors"
	"maps"
	"slices"
	"syscall"
)

const (
	// maxUnreadablePairs bounds the pairs that are listed for a retry. The next Open salvages the others.
	maxUnreadablePairs = 1 << 16
	// maxRetryFailures ends one round of retries, since a read of a bad sector can take seconds.
	maxRetryFailures = 8
)

// unreadableSegment lists the pairs of one segment that left the index because of an error that may be transient.
// Their bytes are kept until they are readable again, replaced or unneeded: the segment is neither swept nor removed.
type unreadableSegment struct {
	pairs map[int64]identifiedPair // by offset
	// hasUnlistedPairs keeps the segment until an Open has salvaged it.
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
		s.missing.unreadable[number] = &unreadableSegment{pairs: map[int64]identifiedPair{}}
		s.putMissingSegments()
	}
	return s.missing.unreadable[number]
}

// recordUnreadablePair must precede the change that drops pair, under the same updateMutex.
func (s *Store) recordUnreadablePair(pair identifiedPair) {
	s.segments.preserveExtent(pair.location)
	s.missing.mutex.Lock()
	defer s.missing.mutex.Unlock()
	if state := s.addUnreadableSegment(pair.location.segment); s.missing.unreadablePairCount < maxUnreadablePairs {
		state.pairs[pair.location.offset] = pair
		s.missing.unreadablePairCount++
	} else {
		state.hasUnlistedPairs = true
	}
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

// listUnreadablePairs returns the pairs in an order that varies, so that none is always retried last.
func (s *Store) listUnreadablePairs() (pairs []identifiedPair) {
	s.missing.mutex.Lock()
	defer s.missing.mutex.Unlock()
	for _, state := range s.missing.unreadable {
		pairs = slices.AppendSeq(pairs, maps.Values(state.pairs))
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
		if failureCount < maxRetryFailures && s.isPairNeeded(entry, pair.Pair) {
			s.segments.closeCachedFile(pair.location.segment)
			if isIntact = s.verifyPair(pair.id, pair.Pair) == nil; !isIntact {
				failureCount++
			}
		}
		if err := s.updateEntry(pair.id, func(entry Entry) (Entry, bool) {
			isNeeded := s.isPairNeeded(entry, pair.Pair)
			if isIntact || !isNeeded {
				s.forgetUnreadablePair(pair.location)
			}
			return entry.withPair(pair.Pair), isIntact && isNeeded
		}); err != nil {
			return err
		}
	}
	for _, number := range s.takeResolvedSegments() {
		s.segments.scheduleSweep(number)
	}
	return nil
}

// isPairNeeded reports whether entry lacks pair, and has a live record or may still receive its first.
func (s *Store) isPairNeeded(entry Entry, pair Pair) bool {
	if entry.GetShards().Has(pair.Shard) {
		return false
	}
	now := s.config.Now()
	if entry.Record == nil {
		return s.hasLostIndex() || now.Sub(pair.UpdatedAt) < writerIdleTimeout
	}
	return s.hasLostIndex() || entry.Record.IsLive(now)
}

func (s *Store) forgetUnreadablePair(position location) {
	s.missing.mutex.Lock()
	defer s.missing.mutex.Unlock()
	delete(s.missing.unreadable[position.segment].pairs, position.offset)
	s.missing.unreadablePairCount--
}

// takeResolvedSegments removes and returns the segments that have no unreadable pair left.
func (s *Store) takeResolvedSegments() (numbers []uint64) {
	s.missing.mutex.Lock()
	defer s.missing.mutex.Unlock()
	for number, state := range s.missing.unreadable {
		if len(state.pairs) == 0 && !state.hasUnlistedPairs {
			delete(s.missing.unreadable, number)
			numbers = append(numbers, number)
		}
	}
	if len(numbers) > 0 {
		s.putMissingSegments()
	}
	return numbers
}
