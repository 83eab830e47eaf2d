// Package erasure implements the two-dimensional Reed-Solomon code over the geometry of blob.Layout. It does no I/O
// and verifies nothing: callers check results against the blob ID or the metadata.
//
// Think of a stripe as an n x n matrix of symbols. Its top left f+1 rows by 2f+1 columns are the content. Every column
// is a polynomial of degree f evaluated at the row indexes, and every row is a polynomial of degree 2f evaluated at
// the column indexes. Primary sliver i is the first 2f+1 symbols of row i, and secondary sliver i is the first f+1
// symbols of column i. So each pair can compute its whole row and column, and they cross those of every other pair.
package erasure

import (
	"fmt"
	"slices"
	"sync"

	"github.com/vanterra/gimbal/internal/blob"
)

// Codec encodes, decodes and repairs the blobs of one cluster. It is safe for concurrent use.
type Codec struct {
	params    blob.Params
	useKernel bool
	points    []int // 0 to n-1

	// Only writers need these two, so they are built on first use.
	getPrimaryParity   func() *transform
	getSecondaryParity func() *transform

	workspaces sync.Pool // of *workspace
	extensions sync.Map  // see getExtension
}

// workspace is the reusable memory of one call.
type workspace struct {
	transform        transform
	sources, targets []int
	inputs, outputs  [][]byte
	paddedRow        []byte
}

// NewCodec returns the codec for params.
func NewCodec(params blob.Params) (*Codec, error) {
	if err := params.Validate(); err != nil {
		return nil, err
	}
	codec := &Codec{params: params, useKernel: hasKernel, points: make([]int, params.ShardCount)}
	for i := range codec.points {
		codec.points[i] = i
	}
	codec.getPrimaryParity = codec.deferParityTransform(params.GetDecodeThreshold())
	codec.getSecondaryParity = codec.deferParityTransform(params.GetQuorum())
	codec.workspaces.New = func() any { return new(workspace) }
	return codec, nil
}

func (c *Codec) deferParityTransform(systematicCount int) func() *transform {
	return sync.OnceValue(func() *transform {
		return c.newTransform(c.points[:systematicCount], c.points[systematicCount:])
	})
}

func (c *Codec) newTransform(sources, targets []int) *transform {
	result := new(transform)
	if result.buildMatrix(sources, targets, c.useKernel); !c.useKernel {
		result.buildEncoder(len(sources))
	}
	return result
}

// EncodeGroup returns the n pair groups of one group's content, ordered by sliver index. They are consecutive slices
// of buffer if its capacity is at least n * l.GetPairGroupSize(group), and otherwise of a new allocation.
func (c *Codec) EncodeGroup(l blob.Layout, group int, content, buffer []byte) ([][]byte, error) {
	if err := c.checkGroup(l, group); err != nil {
		return nil, err
	}
	pairSize := l.GetPairGroupSize(group)
	buffer = slices.Grow(buffer[:0], l.ShardCount*pairSize)
	pairGroups := make([][]byte, l.ShardCount)
	for i := range pairGroups {
		pairGroups[i] = buffer[i*pairSize : (i+1)*pairSize]
	}
	if err := c.EncodeGroupInto(l, group, content, pairGroups); err != nil {
		return nil, err
	}
	return pairGroups, nil
}

// EncodeGroupInto is EncodeGroup with a separate buffer of length l.GetPairGroupSize(group) for each sliver index.
func (c *Codec) EncodeGroupInto(l blob.Layout, group int, content []byte, pairGroups [][]byte) error {
	if err := c.checkGroup(l, group); err != nil {
		return err
	}
	if len(content) != l.GetGroupLength(group) {
		return fmt.Errorf("content of group %d has %d bytes, expected %d", group, len(content), l.GetGroupLength(group))
	}
	shardCount, rowCount, columnCount := l.ShardCount, l.GetDecodeThreshold(), l.GetQuorum()
	pairSize, primarySize := l.GetPairGroupSize(group), l.GetGroupPrimarySize(group)
	primaries, secondaries := make([][]byte, shardCount), make([][]byte, shardCount)
	for i := range shardCount {
		primaries[i], secondaries[i] = pairGroups[i][:primarySize], pairGroups[i][primarySize:pairSize]
	}
	for offset, symbolSize := range iterateSymbols(l, group) {
		stripe := content[:min(len(content), l.StripeSize)]
		content = content[len(stripe):]
		for rowIndex := range rowCount {
			row := primaries[rowIndex][offset*columnCount:][:symbolSize*columnCount]
			copiedSize := copy(row, stripe)
			clear(row[copiedSize:])
			stripe = stripe[copiedSize:]
			for column := 0; column < columnCount && !l.IsLean; column++ {
				copy(secondaries[column][offset*rowCount+rowIndex*symbolSize:], row[column*symbolSize:][:symbolSize])
			}
		}
	}
	// The code acts on each byte position separately, so one pass covers all stripes of the group.
	c.getPrimaryParity().computeOutputs(primaries[:rowCount], primaries[rowCount:])
	if !l.IsLean {
		c.getSecondaryParity().computeOutputs(secondaries[:columnCount], secondaries[columnCount:])
	}
	return nil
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

// Sliver is one primary sliver of one stripe.
type Sliver struct {
	Index int
	Data  []byte
}

// DecodeStripe fills content, of length l.GetStripeLength(stripe), from f+1 primary slivers with distinct indexes.
func (c *Codec) DecodeStripe(l blob.Layout, stripe int, slivers []Sliver, content []byte) error {
	if l.Params != c.params || stripe < 0 || stripe >= l.GetStripeCount() || len(content) != l.GetStripeLength(stripe) {
		return fmt.Errorf("stripe %d of length %d is not part of layout %+v under %+v", stripe, len(content), l, c.params)
	}
	rowSize := l.GetPrimarySize(stripe)
	if err := c.checkSlivers(slivers, l.GetDecodeThreshold(), rowSize); err != nil {
		return err
	}
	w := c.workspaces.Get().(*workspace)
	defer c.workspaces.Put(w)
	w.sources, w.targets, w.inputs, w.outputs = w.sources[:0], w.targets[:0], w.inputs[:0], w.outputs[:0]
	var isPresent [blob.MaxShardCount]bool
	for _, sliver := range slivers {
		isPresent[sliver.Index] = true
		w.sources, w.inputs = append(w.sources, sliver.Index), append(w.inputs, sliver.Data)
	}
	var partialRow []byte // the end of content, if it is in a missing row that also holds padding
	for row := 0; row*rowSize < len(content); row++ {
		if isPresent[row] {
			continue
		}
		output := content[row*rowSize : min((row+1)*rowSize, len(content))]
		if len(output) < rowSize {
			w.paddedRow = slices.Grow(w.paddedRow[:0], rowSize)[:rowSize]
			partialRow, output = output, w.paddedRow
		}
		w.targets, w.outputs = append(w.targets, row), append(w.outputs, output)
	}
	if len(w.targets) > 0 {
		w.transform.buildMatrix(w.sources, w.targets, c.useKernel)
		w.transform.computeOutputs(w.inputs, w.outputs)
		copy(partialRow, w.paddedRow)
	}
	for _, sliver := range slivers {
		copy(content[min(sliver.Index*rowSize, len(content)):], sliver.Data)
	}
	clear(w.inputs)
	clear(w.outputs)
	return nil
}

func (c *Codec) checkGroup(l blob.Layout, group int) error {
	if l.Params != c.params || group < 0 || group >= l.GetGroupCount() {
		return fmt.Errorf("group %d is not part of layout %+v under %+v", group, l, c.params)
	}
	return nil
}

func (c *Codec) checkSlivers(slivers []Sliver, expectedCount, expectedSize int) error {
	if len(slivers) != expectedCount {
		return fmt.Errorf("got data of %d sliver indexes, expected %d", len(slivers), expectedCount)
	}
	var isPresent [blob.MaxShardCount]bool
	for _, sliver := range slivers {
		if sliver.Index < 0 || sliver.Index >= c.params.ShardCount || isPresent[sliver.Index] {
			return fmt.Errorf("sliver index %d is repeated or outside 0 to %d", sliver.Index, c.params.ShardCount-1)
		}
		if len(sliver.Data) != expectedSize {
			return fmt.Errorf("data of sliver index %d has %d bytes, expected %d", sliver.Index, len(sliver.Data), expectedSize)
		}
		isPresent[sliver.Index] = true
	}
	return nil
}
