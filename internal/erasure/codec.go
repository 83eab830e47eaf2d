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

// Sliver is one primary sliver of one stripe.
type Sliver struct {
	Index int
	Data  []byte
}

// DecodeStripe fills content, of length l.GetStripeLength(stripe), from f+1 primary slivers with distinct indexes.
func (c *Codec) DecodeStripe(l blob.Layout, stripe int, slivers []Sliver, content []byte) error {
	if err := c.checkStripeContent(l, stripe, content); err != nil {
		return err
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

func (c *Codec) checkStripeContent(l blob.Layout, stripe int, content []byte) error {
	if l.Params != c.params || stripe < 0 || stripe >= l.GetStripeCount() || len(content) != l.GetStripeLength(stripe) {
		return fmt.Errorf("stripe %d of length %d is not part of layout %+v under %+v", stripe, len(content), l, c.params)
	}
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
