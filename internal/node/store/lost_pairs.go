package store

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"math"
)

// A lost pair is one whose segment was missing, ended before it did, or had zeros in its place. The index lists it for as long as it is needed,
// because a copy of the file may arrive at any speed. Until then its extent is not erased, and the file is not removed.
const (
	lostPairPrefix  = 'l'
	lostPairVersion = 1
	// lostPairPageSize is the number of lost pairs that one call of pruneLostPairs examines.
	lostPairPageSize = 1024
)

func getLostPairKey(position location) []byte {
	key := binary.BigEndian.AppendUint64([]byte{lostPairPrefix, lostPairVersion}, position.segment)
	return binary.BigEndian.AppendUint64(key, uint64(position.offset))
}

func encodeLostPair(pair identifiedPair) []byte {
	return appendEntry(pair.id[:], Entry{Pairs: []Pair{pair.Pair}})
}

func parseLostPair(value []byte) (pair identifiedPair, _ error) {
	idSize := copy(pair.id[:], value)
	entry, err := parseEntry(pair.id, value[idSize:])
	if err != nil || len(entry.Pairs) != 1 {
		return pair, cmp.Or(err, fmt.Errorf("lost pair of blob %s: the value has %d pairs, expected 1", pair.id, len(entry.Pairs)))
	}
	return identifiedPair{pair.id, entry.Pairs[0]}, nil
}

// recordLostPair must precede the change that drops pair, under the same updateMutex.
func (s *Store) recordLostPair(pair identifiedPair) {
	// The file may have returned since the read that failed.
	number := pair.location.segment
	s.recordMissingSegment(number, min(s.getFileSize(number), s.getPairExtent(pair.Pair).getEnd()-1))
	s.index.putKey(getLostPairKey(pair.location), encodeLostPair(pair))
}

// recordZeroedPair is recordLostPair for a file that has its full size. The pair is retried as an unreadable one, and the
// segment does not count as returned, so that the erasure of its other pairs continues.
func (s *Store) recordZeroedPair(pair identifiedPair) {
	s.recordMissingSegment(pair.location.segment, s.segments.sealAndGetSize(pair.location.segment))
	s.index.putKey(getLostPairKey(pair.location), encodeLostPair(pair))
	s.recordUnreadablePair(pair)
}

// listLostPairs returns the first maxCount lost pairs with locations in [start, end), in that order.
func (s *Store) listLostPairs(start, end location, maxCount int) ([]identifiedPair, error) {
	values, err := s.index.listValues(getLostPairKey(start), getLostPairKey(end), maxCount)
	pairs := make([]identifiedPair, len(values))
	for index, value := range values {
		if pairs[index], err = parseLostPair(value); err != nil {
			return nil, s.index.classifyReadError(err)
		}
	}
	return pairs, err
}

// listSegmentLostPairs is listLostPairs for one segment.
func (s *Store) listSegmentLostPairs(number uint64, maxCount int) ([]identifiedPair, error) {
	if _, wasMissing := s.getIndexedSize(number); !wasMissing {
		return nil, nil
	}
	return s.listLostPairs(location{segment: number}, location{segment: number + 1}, maxCount)
}

// hasLostPairs also reports true if the index cannot be read.
func (s *Store) hasLostPairs(number uint64) bool {
	pairs, err := s.listSegmentLostPairs(number, 1)
	return len(pairs) > 0 || err != nil
}

// hasBytesInFile reports whether the file of a lost pair has at least its first byte.
func (s *Store) hasBytesInFile(pair Pair) bool {
	return pair.location.offset < s.getFileSize(pair.location.segment)
}

// loadPartialPairs lists as unreadable the lost pairs that have bytes in a file, so that a deletion, an expiry or a release
// reaches those bytes.
func (s *Store) loadPartialPairs() error {
	for number, loaded := range s.segments.segments {
		pairs, err := s.listSegmentLostPairs(number, math.MaxInt)
		if err != nil {
			return err
		}
		for _, pair := range pairs {
			if pair.location.offset >= loaded.size {
				break
			}
			entry, err := s.GetEntry(pair.id)
			if err != nil {
				return err
			}
			if !s.IncludeUnreadablePairs(entry).GetShards().Has(pair.Shard) {
				s.recordUnreadablePair(pair)
			}
		}
	}
	return nil
}

// pruneLostPairs forgets the unneeded lost pairs of one page. It must not run concurrently with itself.
func (s *Store) pruneLostPairs(ctx context.Context) error {
	pairs, err := s.listLostPairs(s.lostPairCursor, location{segment: math.MaxUint64}, lostPairPageSize+1)
	if s.lostPairCursor = (location{}); len(pairs) > lostPairPageSize {
		pairs, s.lostPairCursor = pairs[:lostPairPageSize], pairs[lostPairPageSize].location
	}
	for index := 0; index < len(pairs) && err == nil && ctx.Err() == nil; index++ {
		err = s.updateEntry(pairs[index].id, func(entry Entry) (Entry, bool) {
			s.pruneLostPair(entry, pairs[index].Pair)
			return entry, false
		})
	}
	return err
}

// pruneLostPair forgets pair if entry shows that it is unneeded. The caller holds the partition's updateMutex.
func (s *Store) pruneLostPair(entry Entry, pair Pair) {
	isRecordUnknown := entry.Record == nil && !s.index.isSynced(s.config.Params.GetPartition(entry.ID))
	if entry.GetShards().Has(pair.Shard) || !isRecordUnknown && !s.isPairNeeded(entry, pair) {
		s.forgetLostPair(pair)
	}
}

// forgetLostPair ends the protection of pair, if it is a lost pair.
func (s *Store) forgetLostPair(pair Pair) {
	if _, wasMissing := s.getIndexedSize(pair.location.segment); !wasMissing {
		return
	}
	if s.index.putKey(getLostPairKey(pair.location), nil); s.hasBytesInFile(pair) {
		s.segments.scheduleSweep(pair.location.segment)
	}
}
