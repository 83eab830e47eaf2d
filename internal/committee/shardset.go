package committee

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"iter"
	"math/bits"
)

const shardSetSize = 32

// ShardSet is a set of shard indexes in [0, 256). The zero value is empty. The compiler keeps a struct in registers,
// but not an array.
type ShardSet struct{ word0, word1, word2, word3 uint64 }

func newSetFromWords(words [4]uint64) ShardSet {
	return ShardSet{words[0], words[1], words[2], words[3]}
}

func (s ShardSet) getWords() [4]uint64 { return [4]uint64{s.word0, s.word1, s.word2, s.word3} }

// newSingleton relies on a shift by 64 or more giving 0.
func newSingleton(index int) ShardSet {
	return ShardSet{1 << uint(index), 1 << uint(index-64), 1 << uint(index-128), 1 << uint(index-192)}
}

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
	var words [4]uint64
	for word := range words {
		words[word] = 1<<max(count-64*word, 0) - 1
	}
	return newSetFromWords(words)
}

// Has reports whether index is in the set. It is false for an index outside [0, 256).
func (s ShardSet) Has(index int) bool {
	return s.word0>>uint(index)&1|s.word1>>uint(index-64)&1|s.word2>>uint(index-128)&1|s.word3>>uint(index-192)&1 != 0
}

// With returns the set with index added.
func (s ShardSet) With(index int) ShardSet {
	return s.Union(newSingleton(index))
}

// Without returns the set with index removed.
func (s ShardSet) Without(index int) ShardSet {
	return s.Subtract(newSingleton(index))
}

// Union returns the indexes that are in either set.
func (s ShardSet) Union(other ShardSet) ShardSet {
	return ShardSet{s.word0 | other.word0, s.word1 | other.word1, s.word2 | other.word2, s.word3 | other.word3}
}

// Intersect returns the indexes that are in both sets.
func (s ShardSet) Intersect(other ShardSet) ShardSet {
	return ShardSet{s.word0 & other.word0, s.word1 & other.word1, s.word2 & other.word2, s.word3 & other.word3}
}

// Subtract returns the indexes that are not in other.
func (s ShardSet) Subtract(other ShardSet) ShardSet {
	return ShardSet{s.word0 &^ other.word0, s.word1 &^ other.word1, s.word2 &^ other.word2, s.word3 &^ other.word3}
}

// Count returns the number of indexes.
func (s ShardSet) Count() int {
	return bits.OnesCount64(s.word0) + bits.OnesCount64(s.word1) + bits.OnesCount64(s.word2) + bits.OnesCount64(s.word3)
}

// IsEmpty reports whether the set has no index.
func (s ShardSet) IsEmpty() bool { return s.word0|s.word1|s.word2|s.word3 == 0 }

// All yields the indexes in increasing order.
func (s ShardSet) All() iter.Seq[int] {
	return func(yield func(int) bool) {
		for wordIndex, word := range s.getWords() {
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
	var words [4]uint64
	for word := range words {
		words[word] = binary.LittleEndian.Uint64(bitmap[8*word:])
	}
	*s = newSetFromWords(words)
	return nil
}

func (s ShardSet) appendBitmap(buffer []byte) []byte {
	for _, word := range s.getWords() {
		buffer = binary.LittleEndian.AppendUint64(buffer, word)
	}
	return buffer
}
