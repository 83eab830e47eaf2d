package blob

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func drawParams(t *rapid.T) Params {
	return Params{
		ShardCount:     3*rapid.IntRange(1, 85).Draw(t, "maxFaulty") + 1,
		PartitionCount: rapid.IntRange(1, MaxPartitionCount).Draw(t, "partitionCount"),
		StripeSize:     1 << rapid.IntRange(10, 20).Draw(t, "stripeBits"),
	}
}

func drawID(t *rapid.T, label string) ID {
	return ID(rapid.SliceOfN(rapid.Byte(), HashSize, HashSize).Draw(t, label))
}

func TestParseID(t *testing.T) {
	id := ID(Sum([]byte("content")))
	parsed, err := ParseID(strings.ToUpper(id.String()))
	require.NoError(t, err)
	require.Equal(t, id, parsed)
	for _, text := range []string{"", id.String()[1:], id.String() + "0", "g" + id.String()[1:]} {
		require.Error(t, parsed.UnmarshalText([]byte(text)), text)
	}
	require.Error(t, parsed.UnmarshalBinary(id[1:]))
	require.Equal(t, id, parsed)
}

func TestValidateRefusesParamsOutOfRange(t *testing.T) {
	require.NoError(t, GetDefaultParams().Validate())
	for _, params := range []Params{
		{1, 1, 1024}, {5, 1, 1024}, {259, 1, 1024}, {4, 0, 1024}, {4, MaxPartitionCount + 1, 1024}, {4, 1, 512}, {4, 1, 3072}, {4, 1, 2 << 20},
	} {
		require.Error(t, params.Validate(), "%+v", params)
	}
	require.Error(t, Layout{Params: GetDefaultParams(), Size: -1}.Validate())
	require.Error(t, Layout{Params: GetDefaultParams(), Size: MaxSize + 1}.Validate())
}

func TestPlacement(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		params, low, high := drawParams(t), drawID(t, "low"), drawID(t, "high")
		if bytes.Compare(low[:], high[:]) > 0 {
			low, high = high, low
		}
		require.LessOrEqual(t, params.GetPartition(low), params.GetPartition(high))
		require.Less(t, params.GetPartition(high), params.PartitionCount)
		first := params.GetFirstID(params.GetPartition(low))
		require.Equal(t, params.GetPartition(low), params.GetPartition(first))
		require.LessOrEqual(t, CompareIDs(first, low), 0)
		for shard := range params.ShardCount {
			require.Equal(t, shard, params.GetShard(low, params.GetSliverIndex(low, shard)))
		}
	})
}

func TestStripesAndGroupsCoverTheBlob(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		params := drawParams(t)
		unit := rapid.SampledFrom([]int{1, params.StripeSize, params.GetGroupSize()}).Draw(t, "unit")
		layout := Layout{Params: params, Size: int64(max(0, unit*rapid.IntRange(0, 3).Draw(t, "units")+rapid.IntRange(-1, 1).Draw(t, "extra")))}
		var stripeCount, contentSize, pairSize int
		for group := range layout.GetGroupCount() {
			first, count := layout.GetGroupStripes(group)
			require.Equal(t, stripeCount, first)
			require.EqualValues(t, contentSize, layout.GetGroupOffset(group))
			var groupLength, primarySize, secondarySize int
			for stripe := first; stripe < first+count; stripe++ {
				groupLength += layout.GetStripeLength(stripe)
				primarySize += layout.GetPrimarySize(stripe)
				secondarySize += layout.GetSecondarySize(stripe)
			}
			require.Equal(t, groupLength, layout.GetGroupLength(group))
			require.Equal(t, primarySize, layout.GetGroupPrimarySize(group))
			require.Equal(t, secondarySize, layout.GetGroupSecondarySize(group))
			stripeCount, contentSize, pairSize = stripeCount+count, contentSize+groupLength, pairSize+primarySize+secondarySize
		}
		require.Equal(t, layout.GetStripeCount(), stripeCount)
		require.EqualValues(t, layout.Size, contentSize)
		require.EqualValues(t, layout.GetPairSize(), pairSize)
	})
}

func TestStoredBytesMeetTheTargets(t *testing.T) {
	const indexBytesPerPair = 512 // allowance for the record, the index entry and the checksums
	getExpansion := func(size int64) float64 {
		layout := Layout{Params: GetDefaultParams(), Size: size}
		return float64(layout.ShardCount) * float64(layout.GetPairSize()+int64(layout.GetMetadataSize())+indexBytesPerPair) / float64(size)
	}
	for size, limit := range map[int64]float64{200_000: 6, 1 << 20: 5, 4 << 20: 4.8, 4<<20 + 1: 4.8, 2 << 30: 4.8, MaxSize: 4.8} {
		t.Logf("size %d is stored at %.3fx", size, getExpansion(size))
		require.LessOrEqual(t, getExpansion(size), limit, "size %d", size)
	}
}
