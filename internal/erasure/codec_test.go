package erasure

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/klauspost/reedsolomon"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/vanterra/gimbal/internal/blob"
)

var testShardCounts = []int{4, 16, 64, 100, 256}

// fixture is one encoded blob.
type fixture struct {
	codec    *Codec
	layout   blob.Layout
	content  []byte
	metadata *blob.Metadata
	groups   [][][]byte
	random   *rand.Rand
}

func newFixture(t require.TestingT, params blob.Params, size int, seed uint64, useKernel bool) *fixture {
	codec, err := NewCodec(params)
	require.NoError(t, err)
	codec.useKernel = useKernel && hasKernel
	f := &fixture{codec: codec, content: make([]byte, size), random: rand.New(rand.NewPCG(seed, 0))}
	_, _ = rand.NewChaCha8([32]byte{byte(seed)}).Read(f.content)
	f.metadata, f.groups, err = codec.EncodeBlob(f.content)
	require.NoError(t, err)
	f.layout = f.metadata.GetLayout()
	return f
}

func newParams(shardCount, stripeSize int) blob.Params {
	return blob.Params{ShardCount: shardCount, PartitionCount: 1, StripeSize: stripeSize}
}

func (f *fixture) drawIndexes(count int) []int { return f.random.Perm(f.layout.ShardCount)[:count] }

func (f *fixture) getSlivers(stripe int, indexes []int) []Sliver {
	group := f.layout.GetGroup(stripe)
	first, _ := f.layout.GetGroupStripes(group)
	offset := f.layout.GetRangePrimarySize(first, stripe-first)
	slivers := make([]Sliver, len(indexes))
	for i, index := range indexes {
		slivers[i] = Sliver{index, f.groups[group][index][offset:][:f.layout.GetPrimarySize(stripe)]}
	}
	return slivers
}

func (f *fixture) checkDecode(t require.TestingT) {
	for stripe := range f.layout.GetStripeCount() {
		length := f.layout.GetStripeLength(stripe)
		guard := bytes.Repeat([]byte{0xa5}, 300)
		buffer := append(bytes.Repeat([]byte{0xa5}, length), guard...)
		slivers := f.getSlivers(stripe, f.drawIndexes(f.layout.GetDecodeThreshold()))
		require.NoError(t, f.codec.DecodeStripe(f.layout, stripe, slivers, buffer[:length]))
		require.True(t, bytes.Equal(f.content[f.layout.GetStripeOffset(stripe):][:length], buffer[:length]), "stripe %d", stripe)
		require.Equal(t, guard, buffer[length:])
	}
}

func (f *fixture) checkRepair(t require.TestingT) {
	for group, pairGroups := range f.groups {
		target := f.random.IntN(f.layout.ShardCount)
		forSecondary, forPrimary, primaries := map[int][]byte{}, map[int][]byte{}, map[int][]byte{}
		for i, index := range f.drawIndexes(f.layout.GetQuorum()) {
			var symbols []byte
			symbols, forPrimary[index] = f.codec.GetSymbols(f.layout, group, pairGroups[index], target)
			if i < f.layout.GetDecodeThreshold() {
				forSecondary[index], primaries[index] = symbols, pairGroups[index][:f.layout.GetGroupPrimarySize(group)]
			}
		}
		repaired, err := f.codec.RepairPairGroup(f.layout, group, target, forSecondary, forPrimary)
		require.NoError(t, err)
		require.NoError(t, f.metadata.VerifyPairGroup(group, target, repaired))
		rebuilt, err := f.codec.RebuildPairGroup(f.layout, group, target, primaries)
		require.NoError(t, err)
		require.True(t, bytes.Equal(pairGroups[target], rebuilt))
		several := map[int][]byte{}
		for _, index := range f.drawIndexes(1 + f.random.IntN(f.layout.GetDecodeThreshold())) {
			several[index] = bytes.Repeat([]byte{0xA5}, len(rebuilt))
		}
		require.NoError(t, f.codec.RebuildPairGroups(f.layout, group, primaries, several))
		for index, pairGroup := range several {
			require.True(t, bytes.Equal(pairGroups[index], pairGroup))
		}
	}
}

func TestRoundTripAtSizeBoundaries(t *testing.T) {
	for _, shardCount := range testShardCounts {
		t.Run(fmt.Sprint("n=", shardCount), func(t *testing.T) {
			t.Parallel()
			params := newParams(shardCount, blob.DefaultStripeSize)
			symbolCount := params.GetDecodeThreshold() * params.GetQuorum()
			for _, boundary := range []int{1, params.GetQuorum(), symbolCount, 64 * symbolCount, params.StripeSize, params.GetGroupSize()} {
				for size := boundary - 1; size <= boundary+1; size++ {
					f := newFixture(t, params, size, uint64(size), true)
					f.checkDecode(t)
					f.checkRepair(t)
				}
			}
		})
	}
}

func TestKernelAndLibraryAgree(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		params := newParams(rapid.SampledFrom(testShardCounts).Draw(t, "shardCount"), 1<<rapid.IntRange(10, 18).Draw(t, "stripeBits"))
		size, seed := rapid.IntRange(0, 3*params.StripeSize).Draw(t, "size"), rapid.Uint64().Draw(t, "seed")
		kernel, library := newFixture(t, params, size, seed, true), newFixture(t, params, size, seed, false)
		require.Equal(t, library.metadata.GetHash(), kernel.metadata.GetHash())
		for _, f := range []*fixture{kernel, library} {
			f.checkDecode(t)
			f.checkRepair(t)
		}
	})
}

// The library derives its default matrix by inverting a Vandermonde matrix, independently of the Lagrange rows.
func TestEncodingIsTheStandardReedSolomonCode(t *testing.T) {
	for _, shardCount := range testShardCounts {
		f := newFixture(t, newParams(shardCount, blob.DefaultStripeSize), 300_000, 1, true)
		var primaries, secondaries [][]byte
		for _, pairGroup := range f.groups[0] {
			primarySize := f.layout.GetGroupPrimarySize(0)
			primaries, secondaries = append(primaries, pairGroup[:primarySize]), append(secondaries, pairGroup[primarySize:])
		}
		for systematicCount, slivers := range map[int][][]byte{f.layout.GetDecodeThreshold(): primaries, f.layout.GetQuorum(): secondaries} {
			encoder, err := reedsolomon.New(systematicCount, shardCount-systematicCount)
			require.NoError(t, err)
			isValid, err := encoder.Verify(slivers)
			require.NoError(t, err)
			require.True(t, isValid, "n=%d with %d systematic slivers", shardCount, systematicCount)
		}
	}
}

func TestEncodeOverwritesAReusedBuffer(t *testing.T) {
	f := newFixture(t, newParams(16, 4096), 5000, 1, true)
	pairGroups, err := f.codec.EncodeGroup(f.layout, 0, f.content, bytes.Repeat([]byte{0xff}, 1<<16))
	require.NoError(t, err)
	require.Equal(t, f.groups[0], pairGroups)
}

func TestMalformedInputIsRefused(t *testing.T) {
	f := newFixture(t, newParams(4, 1024), 1000, 1, true)
	valid := f.getSlivers(0, []int{1, 3})
	for name, slivers := range map[string][]Sliver{
		"too few":        valid[:1],
		"repeated index": {valid[0], valid[0]},
		"index too high": {valid[0], {4, valid[1].Data}},
		"short sliver":   {valid[0], {3, valid[1].Data[1:]}},
	} {
		require.Error(t, f.codec.DecodeStripe(f.layout, 0, slivers, make([]byte, 1000)), name)
	}
	require.Error(t, f.codec.DecodeStripe(f.layout, 1, valid, nil))
	require.Error(t, f.codec.DecodeStripe(f.layout, 0, valid, make([]byte, 999)))
	_, err := f.codec.EncodeGroup(f.layout, 0, f.content[1:], nil)
	require.Error(t, err)
	symbol := make([]byte, f.layout.GetGroupSymbolSize(0))
	two := map[int][]byte{1: symbol, 2: symbol}
	_, err = f.codec.RepairPairGroup(f.layout, 0, 0, two, two)
	require.ErrorContains(t, err, "expected 3")
	_, err = f.codec.RebuildPairGroup(f.layout, 0, 4, nil)
	require.ErrorContains(t, err, "target sliver index")
}

// runBenchmark runs the operation that prepare returns, for each shard count and both implementations.
func runBenchmark(b *testing.B, size int, prepare func(*fixture) func() error) {
	for _, shardCount := range testShardCounts[1:] {
		for _, useKernel := range slices.Compact([]bool{hasKernel, false}) {
			b.Run(fmt.Sprintf("n=%d/kernel=%t", shardCount, useKernel), func(b *testing.B) {
				operation := prepare(newFixture(b, newParams(shardCount, blob.DefaultStripeSize), size, 1, useKernel))
				b.SetBytes(int64(size))
				b.ReportAllocs()
				for b.Loop() {
					if err := operation(); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
	}
}

func BenchmarkDecodeStripe(b *testing.B) {
	runBenchmark(b, blob.DefaultStripeSize, func(f *fixture) func() error {
		patterns, next := make([][]Sliver, 64), 0
		for i := range patterns {
			patterns[i] = f.getSlivers(0, f.drawIndexes(f.layout.GetDecodeThreshold()))
		}
		content := make([]byte, len(f.content))
		return func() error {
			next++
			return f.codec.DecodeStripe(f.layout, 0, patterns[next%len(patterns)], content)
		}
	})
}

func BenchmarkEncodeGroup(b *testing.B) {
	runBenchmark(b, 4<<20, func(f *fixture) func() error {
		buffer := make([]byte, f.layout.ShardCount*f.layout.GetPairGroupSize(0))
		return func() error {
			_, err := f.codec.EncodeGroup(f.layout, 0, f.content, buffer)
			return err
		}
	})
}

// BenchmarkDecodeColdStripe cycles through 500 MB, as a busy gateway does, so neither slivers nor content are cached.
func BenchmarkDecodeColdStripe(b *testing.B) {
	f := newFixture(b, blob.GetDefaultParams(), blob.DefaultStripeSize, 1, true)
	patterns, contents := make([][]Sliver, 1000), make([][]byte, 1000)
	for i := range patterns {
		patterns[i], contents[i] = f.getSlivers(0, f.drawIndexes(f.layout.GetDecodeThreshold())), slices.Clone(f.content)
		for j := range patterns[i] {
			patterns[i][j].Data = slices.Clone(patterns[i][j].Data)
		}
	}
	b.SetBytes(blob.DefaultStripeSize)
	for i := 0; b.Loop(); i++ {
		if err := f.codec.DecodeStripe(f.layout, 0, patterns[i%len(patterns)], contents[i%len(contents)]); err != nil {
			b.Fatal(err)
		}
	}
}
