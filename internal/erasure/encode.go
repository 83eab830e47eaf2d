package erasure

import (
	"fmt"
	"slices"

	"github.com/vanterra/gimbal/internal/blob"
)

// EncodeGroup returns the n pair groups of one group's content, ordered by sliver index. They are consecutive slices
// of buffer if its capacity is at least n * l.GetPairGroupSize(group), and otherwise of a new allocation.
func (c *Codec) EncodeGroup(l blob.Layout, group int, content, buffer []byte) ([][]byte, error) {
	if err := c.checkGroup(l, group); err != nil {
		return nil, err
	}
	if len(content) != l.GetGroupLength(group) {
		return nil, fmt.Errorf("content of group %d has %d bytes, expected %d", group, len(content), l.GetGroupLength(group))
	}
	pairSize := l.GetPairGroupSize(group)
	buffer = slices.Grow(buffer[:0], l.ShardCount*pairSize)
	pairGroups := make([][]byte, l.ShardCount)
	for i := range pairGroups {
		pairGroups[i] = buffer[i*pairSize : (i+1)*pairSize]
	}
	first, count := l.GetGroupStripes(group)
	for index := range count {
		if err := c.EncodeStripe(l, first+index, content[index*l.StripeSize:][:l.GetStripeLength(first+index)], pairGroups); err != nil {
			return nil, err
		}
	}
	return pairGroups, nil
}

// EncodeStripe fills one stripe's slivers in the pair groups of its group, which are ordered by sliver index.
func (c *Codec) EncodeStripe(l blob.Layout, stripe int, content []byte, pairGroups [][]byte) error {
	if err := c.checkStripeContent(l, stripe, content); err != nil {
		return err
	}
	first, _ := l.GetGroupStripes(l.GetGroup(stripe))
	rowCount, columnCount := l.GetDecodeThreshold(), l.GetQuorum()
	symbolOffset, symbolSize, rowSize := l.SumSymbolSizes(first, stripe-first), l.GetSymbolSize(stripe), l.GetPrimarySize(stripe)
	slivers := make([][]byte, l.ShardCount)
	for index := range slivers {
		slivers[index] = pairGroups[index][symbolOffset*columnCount:][:rowSize]
	}
	copyRuns(slivers[:rowCount], 0, content, rowSize, 0, rowSize)
	c.getPrimaryParity().computeOutputs(slivers[:rowCount], slivers[rowCount:])
	if l.IsLean {
		return nil
	}
	offset := l.GetGroupPrimarySize(l.GetGroup(stripe)) + symbolOffset*rowCount
	for index := range slivers {
		slivers[index] = pairGroups[index][offset:][:symbolSize*rowCount]
	}
	for row := range rowCount {
		copyRuns(slivers[:columnCount], row*symbolSize, content[min(row*rowSize, len(content)):], symbolSize, 0, symbolSize)
	}
	c.getSecondaryParity().computeOutputs(slivers[:columnCount], slivers[columnCount:])
	return nil
}

// copyRuns cuts source, padded with zeros, into runs of runSize bytes. It copies bytes start to end of run i to
// destinations[i] at offset.
func copyRuns(destinations [][]byte, offset int, source []byte, runSize, start, end int) {
	for index, destination := range destinations {
		destination = destination[offset:][:end-start]
		if copiedSize := copy(destination, source[min(index*runSize+start, len(source)):]); copiedSize < len(destination) {
			clear(destination[copiedSize:])
		}
	}
}

// EncodeBlob encodes a blob that is in memory. The pair groups are indexed by group, then by sliver index.
func (c *Codec) EncodeBlob(content []byte) (*blob.Metadata, [][][]byte, error) {
	layout := blob.Layout{Params: c.params, Size: int64(len(content))}
	builder, err := blob.NewMetadataBuilder(layout, c.params.HashStripes(content))
	if err != nil {
		return nil, nil, err
	}
	groups := make([][][]byte, layout.GetGroupCount())
	for group := range groups {
		groups[group], err = c.EncodeGroup(layout, group, content[layout.GetGroupOffset(group):][:layout.GetGroupLength(group)], nil)
		if err != nil {
			return nil, nil, err
		}
		builder.AddGroup(group, layout.HashGroup(group, groups[group]))
	}
	return builder.Build(), groups, nil
}
