package erasure

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/vanterra/gimbal/internal/blob"
)

func (f *fixture) getStripes(group int) (stripes [][]byte) {
	first, count := f.layout.GetGroupStripes(group)
	for stripe := first; stripe < first+count; stripe++ {
		stripes = append(stripes, f.content[f.layout.GetStripeOffset(stripe):][:f.layout.GetStripeLength(stripe)])
	}
	return stripes
}

func requireEqualGroupHashes(t require.TestingT, f *fixture) {
	for group, pairGroups := range f.groups {
		hashes, err := f.codec.HashGroup(f.layout.WithLean(true), group, f.getStripes(group))
		require.NoError(t, err)
		require.Equal(t, f.layout.HashGroup(group, pairGroups), hashes, "group %d of layout %+v", group, f.layout)
	}
}

func TestHashGroupEqualsTheHashesOfTheEncoding(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		params := newParams(rapid.SampledFrom(testShardCounts).Draw(t, "shardCount"), blob.MinStripeSize<<rapid.IntRange(4, 10).Draw(t, "stripeShift"))
		requireEqualGroupHashes(t, newFixture(t, params, rapid.IntRange(0, 600_000).Draw(t, "size"), 1, rapid.Bool().Draw(t, "useKernel")))
	})
	// With 4 shards, 6 windows of content fill the last window of both slivers exactly.
	for _, size := range []int{0, 6*windowSize - 1, 6 * windowSize, 6*windowSize + 1, 4 << 20, 4<<20 + 1, 5_000_000} {
		for _, shardCount := range []int{4, blob.DefaultShardCount} {
			requireEqualGroupHashes(t, newFixture(t, newParams(shardCount, blob.DefaultStripeSize), size, 2, true))
		}
	}
}

func BenchmarkHashGroup(b *testing.B) {
	runBenchmark(b, 4<<20, func(f *fixture) func() error {
		return func() error {
			_, err := f.codec.HashGroup(f.layout, 0, f.getStripes(0))
			return err
		}
	})
}
