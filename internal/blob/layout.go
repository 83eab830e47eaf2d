package blob

import (
	"fmt"
	"math/bits"
)

// MaxSize is the size in bytes of the largest blob that the formats support.
const MaxSize = 16 << 30

const (
	minGroupSize = 4 << 20
	// groupBytesPerShard keeps the sliver hashes, of which every shard stores all, below 6.25% of the content.
	groupBytesPerShard = 64 << 10
	// maxSmallStripeCount is the most stripes of a blob that is never lean: 4 MiB with the default stripe size.
	maxSmallStripeCount = 16
)

// Layout is the geometry of one blob.
//
// The content is cut into stripes. A stripe, padded with zeros, is a matrix of f+1 rows by 2f+1 columns of symbols.
// A primary sliver is one row of the code that extends the columns, and a secondary sliver is one column of the code
// that extends the rows.
//
// A group is a run of consecutive stripes: the unit of sliver hashing, transfer and repair. A pair group is one
// shard's bytes of one group: its primary slivers in stripe order, then its secondary slivers in stripe order.
//
// An empty blob has one stripe and one group, both of length 0.
type Layout struct {
	Params
	Size int64
	// IsLean means that the pair groups have no secondary slivers. It describes one pair and not the blob: the
	// metadata has the hashes of the secondary slivers in either case. Only WithLean sets it.
	IsLean bool
}

// CanBeLean reports whether the blob is large enough for lean pairs.
func (l Layout) CanBeLean() bool { return l.Size > maxSmallStripeCount*int64(l.StripeSize) }

// WithLean returns l with IsLean set if isLean and CanBeLean, and otherwise cleared.
func (l Layout) WithLean(isLean bool) Layout {
	l.IsLean = isLean && l.CanBeLean()
	return l
}

// Validate checks the parameters and the size. All other methods require a valid layout and indexes in range.
func (l Layout) Validate() error {
	if l.Size < 0 || l.Size > MaxSize {
		return fmt.Errorf("blob size is %d, expected 0 to %d", l.Size, int64(MaxSize))
	}
	return l.Params.Validate()
}

// GetGroupSize returns the content length of every group but the last.
func (p Params) GetGroupSize() int {
	return max(minGroupSize, 1<<bits.Len(uint(groupBytesPerShard*p.ShardCount-1)))
}

// GetStripesPerGroup returns the stripe count of every group but the last.
func (p Params) GetStripesPerGroup() int { return p.GetGroupSize() / p.StripeSize }

// GetStripeCount returns the number of stripes, at least 1.
func (l Layout) GetStripeCount() int {
	return max(1, int((l.Size+int64(l.StripeSize)-1)/int64(l.StripeSize)))
}

// GetStripeOffset returns the position of the stripe in the content.
func (l Layout) GetStripeOffset(stripe int) int64 { return int64(stripe) * int64(l.StripeSize) }

// GetStripeLength returns the content length of the stripe.
func (l Layout) GetStripeLength(stripe int) int {
	return int(min(int64(l.StripeSize), l.Size-l.GetStripeOffset(stripe)))
}

// GetSymbolSize returns the smallest symbol size whose matrix holds the stripe.
func (l Layout) GetSymbolSize(stripe int) int {
	symbolCount := l.GetDecodeThreshold() * l.GetQuorum()
	return (l.GetStripeLength(stripe) + symbolCount - 1) / symbolCount
}

// SumSymbolSizes returns the length of one symbol from each of stripeCount stripes.
func (l Layout) SumSymbolSizes(firstStripe, stripeCount int) int {
	if stripeCount == 0 {
		return 0
	}
	return (stripeCount-1)*l.GetSymbolSize(firstStripe) + l.GetSymbolSize(firstStripe+stripeCount-1)
}

// GetPrimarySize returns the length of one primary sliver of the stripe.
func (l Layout) GetPrimarySize(stripe int) int { return l.GetQuorum() * l.GetSymbolSize(stripe) }

// GetSecondarySize returns the length of one secondary sliver of the stripe.
func (l Layout) GetSecondarySize(stripe int) int {
	return l.GetDecodeThreshold() * l.GetSymbolSize(stripe)
}

// GetRangePrimarySize returns the length of one shard's primary slivers of stripeCount stripes.
func (l Layout) GetRangePrimarySize(firstStripe, stripeCount int) int {
	return l.GetQuorum() * l.SumSymbolSizes(firstStripe, stripeCount)
}

// GetGroupCount returns the number of groups, at least 1.
func (l Layout) GetGroupCount() int { return l.GetGroup(l.GetStripeCount()-1) + 1 }

// GetGroup returns the group that contains the stripe.
func (l Layout) GetGroup(stripe int) int { return stripe / l.GetStripesPerGroup() }

// GetGroupStripes returns the range of stripes in the group.
func (l Layout) GetGroupStripes(group int) (first, count int) {
	first = group * l.GetStripesPerGroup()
	return first, min(l.GetStripesPerGroup(), l.GetStripeCount()-first)
}

// GetGroupOffset returns the position of the group in the content.
func (l Layout) GetGroupOffset(group int) int64 { return int64(group) * int64(l.GetGroupSize()) }

// GetGroupLength returns the content length of the group.
func (l Layout) GetGroupLength(group int) int {
	return int(min(int64(l.GetGroupSize()), l.Size-l.GetGroupOffset(group)))
}

// GetGroupSymbolSize returns the length of one symbol from each stripe of the group.
func (l Layout) GetGroupSymbolSize(group int) int { return l.SumSymbolSizes(l.GetGroupStripes(group)) }

// GetGroupPrimarySize returns the length of the primary slivers in one pair group.
func (l Layout) GetGroupPrimarySize(group int) int {
	return l.GetQuorum() * l.GetGroupSymbolSize(group)
}

// GetGroupSecondarySize returns the length of the secondary slivers in one pair group.
func (l Layout) GetGroupSecondarySize(group int) int {
	if l.IsLean {
		return 0
	}
	return l.GetDecodeThreshold() * l.GetGroupSymbolSize(group)
}

// GetPairGroupSize returns the length of one pair group.
func (l Layout) GetPairGroupSize(group int) int {
	return l.GetGroupPrimarySize(group) + l.GetGroupSecondarySize(group)
}

// GetPairSize returns the length of all pair groups of one shard, without the metadata.
func (l Layout) GetPairSize() int64 {
	last := l.GetGroupCount() - 1
	return int64(last)*int64(l.GetPairGroupSize(0)) + int64(l.GetPairGroupSize(last))
}

// The metadata is a header, the chaining-value tree and the sliver hashes.
const (
	// metadataHeaderSize covers version (1), shard count (2), partition count (2), stripe size (4), size (8) and ID.
	metadataHeaderSize = 17 + HashSize
	// parentSize is the length of a parent node of the tree: the chaining values of its two children.
	parentSize = 2 * HashSize
	// pairHashesSize is the length of the primary and secondary hashes of one pair group.
	pairHashesSize = 2 * HashSize
)

// GetMetadataSize returns the length of the encoded metadata.
func (l Layout) GetMetadataSize() int { return l.getPairHashesOffset(l.GetGroupCount(), 0) }

func (l Layout) getPairHashesOffset(group, sliverIndex int) int {
	return metadataHeaderSize + (l.GetStripeCount()-1)*parentSize + (group*l.ShardCount+sliverIndex)*pairHashesSize
}

// ClampStripeCount returns how many of the stripeCount stripes from firstStripe exist.
func (l Layout) ClampStripeCount(firstStripe, stripeCount int) int {
	return max(0, min(stripeCount, l.GetStripeCount()-firstStripe))
}
