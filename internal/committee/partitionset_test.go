package committee_test

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/committee/committeetest"
)

func TestPartitionSetMatchesSortedSlice(t *testing.T) {
	index := rapid.OneOf(rapid.IntRange(0, 8), rapid.IntRange(250, 260), rapid.IntRange(0, blob.MaxPartitionCount-1))
	rapid.Check(t, func(t *rapid.T) {
		first, second := rapid.SliceOf(index).Draw(t, "first"), rapid.SliceOf(index).Draw(t, "second")
		a, b := committee.NewPartitionSet(first...), committee.NewPartitionSet(second...)
		requireSet := func(set committee.PartitionSet, isExpected func(int) bool) {
			var expected []int
			for index := -1; index <= blob.MaxPartitionCount; index++ {
				if isExpected(index) {
					expected = append(expected, index)
				}
				if set.Has(index) != isExpected(index) {
					t.Fatalf("Has(%d) is %t for %v", index, set.Has(index), set)
				}
			}
			require.Equal(t, expected, slices.Collect(set.All()))
			require.Equal(t, committee.NewPartitionSet(expected...), set)
			require.Equal(t, len(expected), set.Count())
			require.Equal(t, len(expected) == 0, set.IsEmpty())
			var decoded committee.PartitionSet
			require.NoError(t, codec.Unmarshal(codec.Marshal(set), &decoded))
			require.Equal(t, set, decoded)
		}
		requireSet(a.Union(b), func(index int) bool { return slices.Contains(first, index) || slices.Contains(second, index) })
		requireSet(a.Intersect(b), func(index int) bool { return slices.Contains(first, index) && slices.Contains(second, index) })
		requireSet(a.Subtract(b), func(index int) bool { return slices.Contains(first, index) && !slices.Contains(second, index) })
		requireSet(a.Without(256), func(index int) bool { return slices.Contains(first, index) && index != 256 })
		changed := index.Draw(t, "changed")
		requireSet(a.With(changed), func(index int) bool { return slices.Contains(first, index) || index == changed })
		requireSet(a.Without(changed), func(index int) bool { return slices.Contains(first, index) && index != changed })
	})
}

func TestPartitionSetBelow256KeepsTheEncodingOfFormat1(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		indexes := rapid.SliceOf(rapid.IntRange(0, 255)).Draw(t, "indexes")
		require.Equal(t, codec.Marshal(committee.NewShardSet(indexes...)), codec.Marshal(committee.NewPartitionSet(indexes...)))
	})
}

func FuzzPartitionSet(f *testing.F) {
	for _, seed := range [][]byte{nil, {0}, {5, 1}, {1, 0, 16, 0, 0}, {1, 0, 16, 1, 0}, {1, 0, 1, 0, 0}, {0, 9, 0, 3, 0}, {0, 1, 0}, {0, 1, 0, 2, 0, 2, 0, 3, 0}} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var set committee.PartitionSet
		if set.UnmarshalBinary(data) == nil {
			require.Equal(t, committee.NewPartitionSet(slices.Collect(set.All())...), set)
			require.Empty(t, set.Subtract(committee.NewPartitionRange(0, blob.MaxPartitionCount)))
		}
	})
}

func TestCommitteeWithMoreDistinctSlotsThanTheElementLimit(t *testing.T) {
	if testing.Short() {
		t.Skip("signs a committee of 262,144 distinct slots")
	}
	const nodeCount = 1024
	getSlot := func(partition, shard int) committee.Slot {
		owner := committeetest.GetNodeID(partition/512*64 + shard)
		return committee.Slot{Owner: owner, Voter: committeetest.GetNodeID(512 + partition%512)}
	}
	params := blob.Params{ShardCount: 64, PartitionCount: blob.MaxPartitionCount, StripeSize: blob.MinStripeSize}
	c := committeetest.New(t, params, nodeCount, func(draft *committee.Draft) {
		for partition, slots := range draft.Slots {
			for shard := range slots {
				slots[shard] = getSlot(partition, shard)
			}
		}
	}).Committee
	require.Greater(t, len(slices.Collect(c.ListDistinctSlots())), codec.MaxElementCount)
	for _, partition := range []int{0, 255, 256, 2047, params.PartitionCount - 1} {
		for shard := range params.ShardCount {
			require.Equal(t, getSlot(partition, shard), c.GetSlot(partition, shard))
		}
	}
	require.Equal(t, committee.NewPartitionRange(3584, 4096), c.GetOwnedPartitions(committeetest.GetNodeID(7*64+3)))
}

// newFragmentedCommittee gives each slot one of nodeCount owners at random, as many reshuffles do.
func newFragmentedCommittee(t require.TestingT, nodeCount int) *committeetest.Cluster {
	random := rand.New(rand.NewPCG(1, 0))
	params := blob.Params{ShardCount: 64, PartitionCount: blob.MaxPartitionCount, StripeSize: blob.MinStripeSize}
	return committeetest.New(t, params, nodeCount, func(draft *committee.Draft) {
		for _, slots := range draft.Slots {
			for shard := range slots {
				owner := committeetest.GetNodeID(random.IntN(nodeCount))
				slots[shard] = committee.Slot{Owner: owner, Voter: owner}
			}
		}
	})
}

// Bug 6142: each run of slots copied its owner's set of partitions.
func TestFragmentedCommitteeIsParsedWithLittleMemory(t *testing.T) {
	keys := newFragmentedCommittee(t, 100)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	c, err := committee.Parse(keys.Committee.Bytes(), keys.ClusterPublicKey)
	runtime.ReadMemStats(&after)
	require.NoError(t, err)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(64<<20))

	expected := map[committee.NodeID][]int{}
	for partition := range c.Params.PartitionCount {
		for shard := range c.Params.ShardCount {
			owner := c.GetSlot(partition, shard).Owner
			expected[owner] = append(expected[owner], partition)
		}
	}
	for owner, partitions := range expected {
		require.Equal(t, slices.Compact(partitions), slices.Collect(c.GetOwnedPartitions(owner).All()))
	}
}

func BenchmarkFragmentedPartitions(b *testing.B) {
	keys := newFragmentedCommittee(b, 100)
	b.Run("Parse", func(b *testing.B) {
		for b.Loop() {
			_, err := committee.Parse(keys.Committee.Bytes(), keys.ClusterPublicKey)
			require.NoError(b, err)
		}
	})
	b.Run("With", func(b *testing.B) {
		partitions := slices.Collect(keys.Committee.GetOwnedPartitions(committeetest.GetNodeID(0)).All())
		for b.Loop() {
			committee.NewPartitionSet(partitions...)
		}
	})
}
