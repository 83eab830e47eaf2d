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
}

// Validate checks the parameters and the size. All other methods require a valid layout and indexes in range.
func (l Layout) Validate() error {
	if l.Size < 0 || l.Size > MaxSize {
		return fmt.Errorf("blob size is %d, expected 0 to %d", l.Size, int64(MaxSize))
	}
	return l.Params.Validate()
}

// GroupSize returns the content length of every group but the last.
func (p Params) GroupSize() int {
	return max(minGroupSize, 1<<bits.Len(uint(groupBytesPerShard*p.ShardCount-1)))
}

// StripesPerGroup returns the stripe count of every group but the last.
func (p Params) StripesPerGroup() int { return p.GroupSize() / p.StripeSize }

// StripeCount returns the number of stripes, at least 1.
func (l Layout) StripeCount() int {
	return max(1, int((l.Size+int64(l.StripeSize)-1)/int64(l.StripeSize)))
}

// StripeOffset returns the position of the stripe in the content.
func (l Layout) StripeOffset(stripe int) int64 { return int64(stripe) * int64(l.StripeSize) }

// StripeLength returns the content length of the stripe.
func (l Layout) StripeLength(stripe int) int {
	return int(min(int64(l.StripeSize), l.Size-l.StripeOffset(stripe)))
}

// SymbolSize returns the smallest symbol size whose matrix holds the stripe.
func (l Layout) SymbolSize(stripe int) int {
	symbolCount := l.DecodeThreshold() * l.Quorum()
	return (l.StripeLength(stripe) + symbolCount - 1) / symbolCount
}

// SumSymbolSizes returns the length of one symbol from each of stripeCount stripes.
func (l Layout) SumSymbolSizes(firstStripe, stripeCount int) int {
	if stripeCount == 0 {
		return 0
	}
	return (stripeCount-1)*l.SymbolSize(firstStripe) + l.SymbolSize(firstStripe+stripeCount-1)
}

// PrimarySize returns the length of one primary sliver of the stripe.
func (l Layout) PrimarySize(stripe int) int { return l.Quorum() * l.SymbolSize(stripe) }

// SecondarySize returns the length of one secondary sliver of the stripe.
func (l Layout) SecondarySize(stripe int) int { return l.DecodeThreshold() * l.SymbolSize(stripe) }

// RangePrimarySize returns the length of one shard's primary slivers of stripeCount stripes.
func (l Layout) RangePrimarySize(firstStripe, stripeCount int) int {
	return l.Quorum() * l.SumSymbolSizes(firstStripe, stripeCount)
}

// GroupCount returns the number of groups, at least 1.
func (l Layout) GroupCount() int { return l.GetGroup(l.StripeCount()-1) + 1 }

// GetGroup returns the group that contains the stripe.
func (l Layout) GetGroup(stripe int) int { return stripe / l.StripesPerGroup() }

// GroupStripes returns the range of stripes in the group.
func (l Layout) GroupStripes(group int) (first, count int) {
	first = group * l.StripesPerGroup()
	return first, min(l.StripesPerGroup(), l.StripeCount()-first)
}

// GroupOffset returns the position of the group in the content.
func (l Layout) GroupOffset(group int) int64 { return int64(group) * int64(l.GroupSize()) }

// GroupLength returns the content length of the group.
func (l Layout) GroupLength(group int) int {
	return int(min(int64(l.GroupSize()), l.Size-l.GroupOffset(group)))
}

// GroupSymbolSize returns the length of one symbol from each stripe of the group.
func (l Layout) GroupSymbolSize(group int) int { return l.SumSymbolSizes(l.GroupStripes(group)) }

// GroupPrimarySize returns the length of the primary slivers in one pair group.
func (l Layout) GroupPrimarySize(group int) int { return l.Quorum() * l.GroupSymbolSize(group) }

// GroupSecondarySize returns the length of the secondary slivers in one pair group.
func (l Layout) GroupSecondarySize(group int) int {
	return l.DecodeThreshold() * l.GroupSymbolSize(group)
}

// PairGroupSize returns the length of one pair group.
func (l Layout) PairGroupSize(group int) int {
	return l.GroupPrimarySize(group) + l.GroupSecondarySize(group)
}

// PairSize returns the length of all pair groups of one shard, without the metadata.
func (l Layout) PairSize() int64 {
	last := l.GroupCount() - 1
	return int64(last)*int64(l.PairGroupSize(0)) + int64(l.PairGroupSize(last))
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

// MetadataSize returns the length of the encoded metadata.
func (l Layout) MetadataSize() int { return l.getPairHashesOffset(l.GroupCount(), 0) }

func (l Layout) getPairHashesOffset(group, sliverIndex int) int {
	return metadataHeaderSize + (l.StripeCount()-1)*parentSize + (group*l.ShardCount+sliverIndex)*pairHashesSize
}
