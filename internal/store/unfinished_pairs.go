package store

import (
	"encoding/binary"
	"math"

	"github.com/vanterra/gimbal/internal/wait"
)

// An unfinished pair is the first pair of a new segment while its PairWriter is open. Only a store with lostIndexKey lists
// them, because it salvages such segments after a crash, and would take its own partial write for a partial copy.
const (
	unfinishedPairPrefix  = 'w'
	unfinishedPairVersion = 1
)

func getUnfinishedPairKey(number uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{unfinishedPairPrefix, unfinishedPairVersion}, number)
}

// recordUnfinishedPair starts a sync of the index without waiting for it. If a crash precedes it, the pair is kept as a lost one.
func (s *Store) recordUnfinishedPair(pair identifiedPair) {
	if s.hasLostIndexKey && pair.location.offset == 0 {
		s.index.putKey(getUnfinishedPairKey(pair.location.segment), encodeLostPair(pair))
		wait.SendSignal(s.index.syncRequested)
	}
}

func (s *Store) forgetUnfinishedPair(position location) {
	if s.hasLostIndexKey && position.offset == 0 {
		s.index.putKey(getUnfinishedPairKey(position.segment), nil)
	}
}

// discardUnfinishedPairs forgets the lost pairs that the salvage has made of the unfinished pairs of an earlier process. Those
// were never committed, unless the index is old.
func (s *Store) discardUnfinishedPairs() error {
	values, err := s.index.listValues(getUnfinishedPairKey(0), getUnfinishedPairKey(math.MaxUint64), math.MaxInt)
	if err != nil {
		return err
	}
	for _, value := range values {
		unfinished, err := parseLostPair(value)
		if err != nil {
			return err
		}
		lostPairs, err := s.listSegmentLostPairs(unfinished.location.segment, 1)
		if err != nil {
			return err
		}
		// A rollback may have reused the segment's number. A pair that was indexed before its loss has a known generation.
		if !s.hasLostIndex() && len(lostPairs) > 0 && lostPairs[0].Generation == unknownGeneration &&
			lostPairs[0].id == unfinished.id && lostPairs[0].Shard == unfinished.Shard && lostPairs[0].location == unfinished.location {
			s.forgetLostPair(unfinished.Pair)
			continue // The key stays until removeSegmentFile, since an Open before that would salvage the pair again.
		}
		s.forgetUnfinishedPair(unfinished.location)
	}
	return nil
}
