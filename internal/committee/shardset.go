package committee

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"iter"
	"math/bits"
)

const shardSetSize = 32

// ShardSet is a set of shard indexes in [0, 256). The zero value is empty.
type ShardSet [4]uint64

// PartitionSet is a set of partition indexes, which have the same range.
type PartitionSet = ShardSet

// NewShardSet returns the set of the given indexes.
func NewShardSet(indexes ...int) ShardSet {
	var set ShardSet
	for _, index := range indexes {
		set = set.With(index)
	}
	return set
}

// NewFullSet returns the set of the indexes in [0, count).
func NewFullSet(count int) ShardSet {
	var set ShardSet
	for word := range set {
		set[word] = 1<<max(count-64*word, 0) - 1
	}
	return set
}

// Has reports whether index is in the set. It is false for an index outside [0, 256).
func (s ShardSet) Has(index int) bool {
	return uint(index) < 256 && s[index>>6]&(1<<(index&63)) != 0
}

// With returns the set with index added.
func (s ShardSet) With(index int) ShardSet {
	s[index>>6] |= 1 << (index & 63)
	return s
}

// Without returns the set with index removed.
func (s ShardSet) Without(index int) ShardSet {
	s[index>>6] &^= 1 << (index & 63)
	return s
}

// Union returns the indexes that are in either set.
func (s ShardSet) Union(other ShardSet) ShardSet {
	return ShardSet{s[0] | other[0], s[1] | other[1], s[2] | other[2], s[3] | other[3]}
}

// Intersect returns the indexes that are in both sets.
func (s ShardSet) Intersect(other ShardSet) ShardSet {
	return ShardSet{s[0] & other[0], s[1] & other[1], s[2] & other[2], s[3] & other[3]}
}

// Subtract returns the indexes that are not in other.
func (s ShardSet) Subtract(other ShardSet) ShardSet {
	return ShardSet{s[0] &^ other[0], s[1] &^ other[1], s[2] &^ other[2], s[3] &^ other[3]}
}

// Count returns the number of indexes.
func (s ShardSet) Count() int {
	return bits.OnesCount64(s[0]) + bits.OnesCount64(s[1]) + bits.OnesCount64(s[2]) + bits.OnesCount64(s[3])
}

// IsEmpty reports whether the set has no index.
func (s ShardSet) IsEmpty() bool { return s == ShardSet{} }

// All yields the indexes in increasing order.
func (s ShardSet) All() iter.Seq[int] {
	return func(yield func(int) bool) {
		for wordIndex, word := range s {
			for ; word != 0; word &= word - 1 {
				if !yield(wordIndex<<6 + bits.TrailingZeros64(word)) {
					return
				}
			}
		}
	}
}

// MarshalBinary returns the little-endian bitmap without its trailing zero bytes.
func (s ShardSet) MarshalBinary() ([]byte, error) {
	return bytes.TrimRight(s.appendBitmap(make([]byte, 0, shardSetSize)), "\x00"), nil
}

// UnmarshalBinary decodes the output of MarshalBinary.
func (s *ShardSet) UnmarshalBinary(data []byte) error {
	if len(data) > shardSetSize {
		return fmt.Errorf("shard set has %d bytes, limit is %d", len(data), shardSetSize)
	}
	var bitmap [shardSetSize]byte
	copy(bitmap[:], data)
	for word := range s {
		s[word] = binary.LittleEndian.Uint64(bitmap[8*word:])
	}
	return nil
}

func (s ShardSet) appendBitmap(buffer []byte) []byte {
	for _, word := range s {
		buffer = binary.LittleEndian.AppendUint64(buffer, word)
	}
	return buffer
}
