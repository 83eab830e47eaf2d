package committee

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"iter"
	"math"
	"slices"
	"sort"

	"github.com/vanterra/gimbal/internal/blob"
)

// PartitionSet is an immutable, comparable set of partition indexes. The zero value is empty. It stores ranges, since a
// node's partitions are mostly consecutive, so its size does not follow the partition count.
type PartitionSet struct {
	// bounds is strictly increasing big-endian uint16 values: the first index of each range, and the index after it.
	bounds string
}

// NewPartitionSet returns the set of the given indexes.
func NewPartitionSet(indexes ...int) (set PartitionSet) {
	for _, index := range indexes {
		set = set.With(index)
	}
	return set
}

// NewPartitionRange returns the set of the indexes in [start, end).
func NewPartitionRange(start, end int) PartitionSet {
	if start >= end {
		return PartitionSet{}
	}
	return PartitionSet{string([]byte{byte(start >> 8), byte(start), byte(end >> 8), byte(end)})}
}

func (s PartitionSet) getBoundCount() int { return len(s.bounds) / 2 }

// getBound returns math.MaxInt beyond the last bound.
func (s PartitionSet) getBound(position int) int {
	if position >= s.getBoundCount() {
		return math.MaxInt
	}
	return int(s.bounds[2*position])<<8 | int(s.bounds[2*position+1])
}

// Has reports whether index is in the set.
func (s PartitionSet) Has(index int) bool { return s.countBoundsUpTo(index)%2 == 1 }

// countBoundsUpTo returns the number of bounds that are at most index.
func (s PartitionSet) countBoundsUpTo(index int) int {
	return sort.Search(s.getBoundCount(), func(position int) bool { return s.getBound(position) > index })
}

// With returns the set with index added.
func (s PartitionSet) With(index int) PartitionSet { return s.setMembership(index, true) }

// Without returns the set with index removed.
func (s PartitionSet) Without(index int) PartitionSet { return s.setMembership(index, false) }

// setMembership only copies the bounds around index, since callers build sets of a thousand ranges one index at a time.
func (s PartitionSet) setMembership(index int, isMember bool) PartitionSet {
	if s.Has(index) == isMember {
		return s
	}
	start, end := 2*s.countBoundsUpTo(index-1), 2*s.countBoundsUpTo(index+1)
	toggled := PartitionSet{s.bounds[start:end]}.combineSets(NewPartitionRange(index, index+1), func(isInFirst, isInSecond bool) bool {
		return isInFirst != isInSecond
	})
	return PartitionSet{s.bounds[:start] + toggled.bounds + s.bounds[end:]}
}

// Union returns the indexes that are in either set.
func (s PartitionSet) Union(other PartitionSet) PartitionSet {
	return s.combineSets(other, func(isInFirst, isInSecond bool) bool { return isInFirst || isInSecond })
}

// Intersect returns the indexes that are in both sets.
func (s PartitionSet) Intersect(other PartitionSet) PartitionSet {
	return s.combineSets(other, func(isInFirst, isInSecond bool) bool { return isInFirst && isInSecond })
}

// Subtract returns the indexes that are not in other.
func (s PartitionSet) Subtract(other PartitionSet) PartitionSet {
	return s.combineSets(other, func(isInFirst, isInSecond bool) bool { return isInFirst && !isInSecond })
}

func (s PartitionSet) combineSets(other PartitionSet, isSelected func(isInFirst, isInSecond bool) bool) PartitionSet {
	bounds := make([]byte, 0, 128)
	for first, second := 0, 0; first < s.getBoundCount() || second < other.getBoundCount(); {
		bound := min(s.getBound(first), other.getBound(second))
		if s.getBound(first) == bound {
			first++
		}
		if other.getBound(second) == bound {
			second++
		}
		if isInRange := len(bounds)%4 != 0; isSelected(first%2 == 1, second%2 == 1) != isInRange {
			bounds = binary.BigEndian.AppendUint16(bounds, uint16(bound))
		}
	}
	if string(bounds) == s.bounds {
		return s // This saves the allocation.
	}
	return PartitionSet{string(bounds)}
}

// Count returns the number of indexes.
func (s PartitionSet) Count() (count int) {
	for position := 0; position < s.getBoundCount(); position += 2 {
		count += s.getBound(position+1) - s.getBound(position)
	}
	return count
}

// IsEmpty reports whether the set has no index.
func (s PartitionSet) IsEmpty() bool { return s.bounds == "" }

// All yields the indexes in increasing order.
func (s PartitionSet) All() iter.Seq[int] {
	return func(yield func(int) bool) {
		for position := 0; position < s.getBoundCount(); position += 2 {
			for index := s.getBound(position); index < s.getBound(position+1); index++ {
				if !yield(index) {
					return
				}
			}
		}
	}
}

// String lists the indexes.
func (s PartitionSet) String() string { return fmt.Sprint(slices.Collect(s.All())) }

// MarshalBinary encodes a set of indexes below 256 as a ShardSet, which every format reads. Any other set is its bounds
// and a zero byte, with which no ShardSet ends.
func (s PartitionSet) MarshalBinary() ([]byte, error) {
	if !s.IsEmpty() && s.getBound(s.getBoundCount()-1) > blob.MaxShardCount {
		return append([]byte(s.bounds), 0), nil
	}
	return NewShardSet(slices.Collect(s.All())...).MarshalBinary()
}

// UnmarshalBinary decodes the output of MarshalBinary.
func (s *PartitionSet) UnmarshalBinary(data []byte) error {
	bounds, hasBounds := bytes.CutSuffix(data, []byte{0})
	if !hasBounds {
		var bitmap ShardSet
		err := bitmap.UnmarshalBinary(data)
		builder := make(partitionSetBuilder, 0, 128)
		for index := range bitmap.All() {
			builder.addIndex(index)
		}
		*s = PartitionSet{string(builder)}
		return err
	}
	decoded := PartitionSet{string(bounds)}
	isValid := len(bounds)%4 == 0
	for position := range decoded.getBoundCount() {
		bound := decoded.getBound(position)
		isValid = isValid && bound < decoded.getBound(position+1) && bound <= blob.MaxPartitionCount
	}
	if !isValid {
		return fmt.Errorf("partition set of %d bytes is not increasing ranges within [0, %d)", len(data), blob.MaxPartitionCount)
	}
	*s = decoded
	return nil
}

// partitionSetBuilder collects the bounds of a PartitionSet in linear time.
type partitionSetBuilder []byte

// addIndex adds index, which must be at least the previous one.
func (b *partitionSetBuilder) addIndex(index int) {
	if last := len(*b) - 2; last >= 0 && int(binary.BigEndian.Uint16((*b)[last:])) >= index {
		binary.BigEndian.PutUint16((*b)[last:], uint16(index+1))
	} else {
		*b = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(*b, uint16(index)), uint16(index+1))
	}
}
