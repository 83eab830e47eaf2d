package store

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
)

const (
	unreadablePairPrefix  = 'l'
	unreadablePairVersion = 1
	// maxUnreadablePairs bounds an unreadableSet. The segment of any further pair is set aside.
	maxUnreadablePairs = 1 << 16
)

// unreadableSet holds the pairs that left their entries because of an error that may be transient, in memory and in the
// index. Their bytes are kept until they are readable again, replaced or unneeded.
type unreadableSet struct {
	index    *index
	segments *segmentSet

	mutex     sync.Mutex // acquired after segmentSet.mutex
	pairs     map[blob.ID][]Pair
	pairCount int
	// segmentCounts counts the pairs by segment, and slotCounts by partition and shard. Neither holds a zero.
	segmentCounts map[uint64]int
	slotCounts    []map[int]int
}

func newUnreadableSet(index *index, segments *segmentSet) *unreadableSet {
	return &unreadableSet{
		index: index, segments: segments, pairs: map[blob.ID][]Pair{}, segmentCounts: map[uint64]int{},
		slotCounts: make([]map[int]int, index.params.PartitionCount),
	}
}

func getUnreadablePairKey(position location) []byte {
	key := binary.BigEndian.AppendUint64([]byte{unreadablePairPrefix, unreadablePairVersion}, position.segment)
	return binary.BigEndian.AppendUint64(key, uint64(position.offset))
}

func encodeUnreadablePair(pair identifiedPair) []byte {
	return appendEntry(pair.id[:], Entry{Pairs: []Pair{pair.Pair}})
}

func parseUnreadablePair(value []byte) (pair identifiedPair, _ error) {
	idSize := copy(pair.id[:], value)
	entry, err := parseEntry(pair.id, value[idSize:])
	if err != nil || len(entry.Pairs) != 1 {
		return pair, cmp.Or(err, fmt.Errorf("unreadable pair of blob %s: the value has %d pairs, expected 1", pair.id, len(entry.Pairs)))
	}
	return identifiedPair{pair.id, entry.Pairs[0]}, nil
}

// loadPairs reads the set from the index. It omits the pairs of missing segments, which earlier releases list too.
func (u *unreadableSet) loadPairs() error {
	end := getUnreadablePairKey(location{segment: math.MaxUint64})
	values, err := u.index.listValues(getUnreadablePairKey(location{}), end, math.MaxInt)
	for _, value := range values {
		pair, err := parseUnreadablePair(value)
		if err != nil {
			return err
		}
		if u.segments.segments[pair.location.segment] == nil || !u.addPair(pair) {
			u.segments.unlistSegment(pair.location.segment)
			u.index.putKey(getUnreadablePairKey(pair.location), nil)
		}
	}
	return err
}

// recordPair must precede the change that drops pair, under the same updateMutex.
func (u *unreadableSet) recordPair(pair identifiedPair) {
	if u.segments.rollbackList.addSegment(pair.location.segment); u.addPair(pair) {
		u.index.putKey(getUnreadablePairKey(pair.location), encodeUnreadablePair(pair))
	} else {
		u.segments.unlistSegment(pair.location.segment)
	}
}

// addPair reports whether the set has room for pair, or has it already.
func (u *unreadableSet) addPair(pair identifiedPair) bool {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.findPair(pair) >= 0 {
		return true
	}
	if u.pairCount >= maxUnreadablePairs {
		return false
	}
	u.pairs[pair.id] = append(u.pairs[pair.id], pair.Pair)
	u.countPair(pair, 1)
	return true
}

// findPair returns the index of pair in u.pairs[pair.id], or -1. The caller holds u.mutex.
func (u *unreadableSet) findPair(pair identifiedPair) int {
	return slices.IndexFunc(u.pairs[pair.id], func(other Pair) bool { return other.location == pair.location })
}

// removePair requires the updateMutex of the pair's partition.
func (u *unreadableSet) removePair(pair identifiedPair) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	index := u.findPair(pair)
	if index < 0 {
		return
	}
	if u.pairs[pair.id] = slices.Delete(u.pairs[pair.id], index, index+1); len(u.pairs[pair.id]) == 0 {
		delete(u.pairs, pair.id)
	}
	u.countPair(pair, -1)
	u.index.putKey(getUnreadablePairKey(pair.location), nil)
}

// countPair adds (sign 1) or removes (sign -1) pair in the counts. The caller holds u.mutex.
func (u *unreadableSet) countPair(pair identifiedPair, sign int) {
	u.pairCount += sign
	if u.segmentCounts[pair.location.segment] += sign; u.segmentCounts[pair.location.segment] == 0 {
		delete(u.segmentCounts, pair.location.segment)
	}
	shardCounts := &u.slotCounts[u.index.params.GetPartition(pair.id)]
	if *shardCounts == nil {
		*shardCounts = map[int]int{}
	}
	if (*shardCounts)[pair.Shard] += sign; (*shardCounts)[pair.Shard] == 0 {
		delete(*shardCounts, pair.Shard)
	}
}

func (u *unreadableSet) getShards(partition int) (shards committee.ShardSet) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	for shard := range u.slotCounts[partition] {
		shards = shards.With(shard)
	}
	return shards
}

func (u *unreadableSet) getPairs(id blob.ID) []Pair {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return slices.Clone(u.pairs[id])
}

func (u *unreadableSet) hasSegment(number uint64) bool {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.segmentCounts[number] > 0
}

// listPairs returns the pairs in an order that varies, so that none is always retried last.
func (u *unreadableSet) listPairs() (pairs []identifiedPair) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	for id, listed := range u.pairs {
		for _, pair := range listed {
			pairs = append(pairs, identifiedPair{id, pair})
		}
	}
	return pairs
}
