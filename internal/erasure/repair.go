package erasure

import (
	"fmt"
	"iter"
	"maps"
	"slices"

	"github.com/vanterra/gimbal/internal/blob"
)

// GetSymbols returns what the holder of pairGroup contributes to the repair of the pair at targetIndex, one symbol per
// stripe each: from its primary for the target's secondary, and from its secondary for the target's primary.
// It panics unless l is not lean, group and targetIndex are in range and pairGroup has length l.GetPairGroupSize(group).
func (c *Codec) GetSymbols(l blob.Layout, group int, pairGroup []byte, targetIndex int) (forSecondary, forPrimary []byte) {
	if err := c.checkTarget(l, group, targetIndex); err != nil {
		panic(err)
	}
	if len(pairGroup) != l.GetPairGroupSize(group) {
		panic(fmt.Sprintf("pair group %d has %d bytes, expected %d", group, len(pairGroup), l.GetPairGroupSize(group)))
	}
	primarySize := l.GetGroupPrimarySize(group)
	return c.GetSecondarySymbols(l, group, pairGroup[:primarySize], targetIndex),
		c.GetPrimarySymbols(l, group, pairGroup[primarySize:], targetIndex)
}

// GetSecondarySymbols returns the first result of GetSymbols, which needs only the group's primary slivers.
func (c *Codec) GetSecondarySymbols(l blob.Layout, group int, primaries []byte, targetIndex int) []byte {
	return c.extendSlivers(l, group, primaries, l.GetQuorum(), targetIndex)
}

// GetPrimarySymbols returns the second result of GetSymbols, which needs only the group's secondary slivers.
func (c *Codec) GetPrimarySymbols(l blob.Layout, group int, secondaries []byte, targetIndex int) []byte {
	return c.extendSlivers(l, group, secondaries, l.GetDecodeThreshold(), targetIndex)
}

// RepairPairGroup rebuilds the pair group at targetIndex from the results of GetSymbols, keyed by the sliver index of
// their sender. It uses the f+1 lowest indexes of forSecondary and the 2f+1 lowest of forPrimary.
func (c *Codec) RepairPairGroup(l blob.Layout, group, targetIndex int, forSecondary, forPrimary map[int][]byte) ([]byte, error) {
	if err := c.checkTarget(l, group, targetIndex); err != nil {
		return nil, err
	}
	columnSymbols, err := c.selectSlivers(forSecondary, l.GetDecodeThreshold(), l.GetGroupSymbolSize(group))
	if err != nil {
		return nil, fmt.Errorf("symbols for the secondary: %w", err)
	}
	rowSymbols, err := c.selectSlivers(forPrimary, l.GetQuorum(), l.GetGroupSymbolSize(group))
	if err != nil {
		return nil, fmt.Errorf("symbols for the primary: %w", err)
	}
	pairGroup, primarySize := make([]byte, l.GetPairGroupSize(group)), l.GetGroupPrimarySize(group)
	c.interpolateSlivers(l, group, rowSymbols, pairGroup[:primarySize])
	c.interpolateSlivers(l, group, columnSymbols, pairGroup[primarySize:])
	return pairGroup, nil
}

// RepairSecondaries rebuilds only the secondary slivers of RepairPairGroup, for which lean pairs suffice.
func (c *Codec) RepairSecondaries(l blob.Layout, group int, forSecondary map[int][]byte) ([]byte, error) {
	columnSymbols, err := c.selectSlivers(forSecondary, l.GetDecodeThreshold(), l.GetGroupSymbolSize(group))
	if err != nil {
		return nil, fmt.Errorf("symbols for the secondary: %w", err)
	}
	secondaries := make([]byte, l.WithLean(false).GetGroupSecondarySize(group))
	c.interpolateSlivers(l, group, columnSymbols, secondaries)
	return secondaries, nil
}

// RebuildPairGroups fills pairGroups, which are keyed by sliver index and have length l.GetPairGroupSize(group), in one
// pass over the group's primary slivers. Of those, which have the same keys, it uses the f+1 lowest.
func (c *Codec) RebuildPairGroups(l blob.Layout, group int, primaries, pairGroups map[int][]byte) error {
	targets := slices.Sorted(maps.Keys(pairGroups))
	for _, targetIndex := range targets {
		if err := c.checkTarget(l, group, targetIndex); err != nil {
			return err
		}
	}
	primarySize := l.GetGroupPrimarySize(group)
	rows, err := c.selectSlivers(primaries, l.GetDecodeThreshold(), primarySize)
	if err != nil {
		return fmt.Errorf("primary slivers: %w", err)
	}
	sources, inputs, outputs := make([]int, len(rows)), make([][]byte, len(rows)), make([][]byte, len(targets))
	for i, row := range rows {
		sources[i], inputs[i] = row.Index, row.Data
	}
	for i, targetIndex := range targets {
		outputs[i] = pairGroups[targetIndex][:primarySize]
	}
	c.newTransform(sources, targets).computeOutputs(inputs, outputs)
	if l.IsLean {
		return nil
	}
	for _, targetIndex := range targets {
		for i := range rows {
			rows[i].Data = c.GetSecondarySymbols(l, group, inputs[i], targetIndex)
		}
		c.interpolateSlivers(l, group, rows, pairGroups[targetIndex][primarySize:])
	}
	return nil
}

// RebuildPairGroup is RebuildPairGroups for one new pair group.
func (c *Codec) RebuildPairGroup(l blob.Layout, group, targetIndex int, primaries map[int][]byte) ([]byte, error) {
	if err := c.checkGroup(l, group); err != nil {
		return nil, err
	}
	pairGroup := make([]byte, l.GetPairGroupSize(group))
	return pairGroup, c.RebuildPairGroups(l, group, primaries, map[int][]byte{targetIndex: pairGroup})
}

// extendSlivers evaluates each of a group's slivers, which have symbolCount symbols, at targetIndex.
func (c *Codec) extendSlivers(l blob.Layout, group int, slivers []byte, symbolCount, targetIndex int) []byte {
	extension := c.getExtension(symbolCount, targetIndex)
	symbols, inputs := make([]byte, l.GetGroupSymbolSize(group)), make([][]byte, symbolCount)
	for offset, symbolSize := range iterateSymbols(l, group) {
		splitSymbols(inputs, slivers[offset*symbolCount:], symbolSize)
		extension.computeOutputs(inputs, [][]byte{symbols[offset:][:symbolSize]})
	}
	return symbols
}

// getExtension returns the transform from symbolCount systematic symbols to targetIndex. Preparing one takes longer
// than applying it to a small pair, and a codec needs at most 2n.
func (c *Codec) getExtension(symbolCount, targetIndex int) *transform {
	key := [2]int{symbolCount, targetIndex}
	extension, isCached := c.extensions.Load(key)
	if !isCached {
		extension, _ = c.extensions.LoadOrStore(key, c.newTransform(c.points[:symbolCount], []int{targetIndex}))
	}
	return extension.(*transform)
}

// interpolateSlivers fills a group's slivers, which have len(known) symbols each, from as many other symbols.
func (c *Codec) interpolateSlivers(l blob.Layout, group int, known []Sliver, slivers []byte) {
	symbolCount := len(known)
	sources, inputs, outputs := make([]int, symbolCount), make([][]byte, symbolCount), make([][]byte, symbolCount)
	isKnown := make([]bool, l.ShardCount)
	for i, symbols := range known {
		sources[i], isKnown[symbols.Index] = symbols.Index, true
	}
	targets := slices.DeleteFunc(slices.Clone(c.points[:symbolCount]), func(index int) bool { return isKnown[index] })
	interpolation, missing := c.newTransform(sources, targets), make([][]byte, len(targets))
	for offset, symbolSize := range iterateSymbols(l, group) {
		splitSymbols(outputs, slivers[offset*symbolCount:], symbolSize)
		for i, symbols := range known {
			inputs[i] = symbols.Data[offset:][:symbolSize]
			if symbols.Index < symbolCount {
				copy(outputs[symbols.Index], inputs[i])
			}
		}
		for i, target := range targets {
			missing[i] = outputs[target]
		}
		interpolation.computeOutputs(inputs, missing)
	}
}

// iterateSymbols yields, for each stripe of the group, the sum of the earlier symbol sizes and its own symbol size.
func iterateSymbols(l blob.Layout, group int) iter.Seq2[int, int] {
	return func(yield func(offset, symbolSize int) bool) {
		first, count := l.GetGroupStripes(group)
		for i := range count {
			if !yield(i*l.GetSymbolSize(first), l.GetSymbolSize(first+i)) {
				return
			}
		}
	}
}

func splitSymbols(symbols [][]byte, sliver []byte, symbolSize int) {
	for i := range symbols {
		symbols[i] = sliver[i*symbolSize:][:symbolSize]
	}
}

// selectSlivers returns the count entries with the lowest indexes: systematic ones need no arithmetic.
func (c *Codec) selectSlivers(available map[int][]byte, count, expectedSize int) ([]Sliver, error) {
	indexes := slices.Sorted(maps.Keys(available))
	selected := make([]Sliver, min(count, len(indexes)))
	for i := range selected {
		selected[i] = Sliver{indexes[i], available[indexes[i]]}
	}
	return selected, c.checkSlivers(selected, count, expectedSize)
}

func (c *Codec) checkTarget(l blob.Layout, group, targetIndex int) error {
	if targetIndex < 0 || targetIndex >= c.params.ShardCount {
		return fmt.Errorf("target sliver index is %d, expected 0 to %d", targetIndex, c.params.ShardCount-1)
	}
	return c.checkGroup(l, group)
}
