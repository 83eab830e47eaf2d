package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/node/disk"
)

// conversionBatchBytes is the stored length of the groups that a conversion reads at once.
const conversionBatchBytes = 1 << 20

// LayoutCounts counts the pairs of the blobs that can be lean.
type LayoutCounts struct {
	FullPairCount, LeanPairCount int64
	// OmittedBytes is the size of the secondary slivers that the lean pairs lack.
	OmittedBytes int64
}

// GetUnconvertedCount returns the number of pairs whose Pair.IsLean differs from isLean.
func (c LayoutCounts) GetUnconvertedCount(isLean bool) int64 {
	if isLean {
		return c.FullPairCount
	}
	return c.LeanPairCount
}

// countLayout is countRecords for the layout of a pair.
func (x *RecordIndex) countLayout(partition int, pair Pair, sign int) {
	counts := &x.partitions[partition].layoutCounts
	if layout := x.getLayout(pair); layout.IsLean {
		counts.LeanPairCount += int64(sign)
		counts.OmittedBytes += int64(sign) * (layout.WithLean(false).GetPairSize() - layout.GetPairSize())
	} else if layout.CanBeLean() {
		counts.FullPairCount += int64(sign)
	}
}

// GetLayoutCounts returns the sum over partitions.
func (x *RecordIndex) GetLayoutCounts(partitions committee.PartitionSet) (sum LayoutCounts) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for partition := range partitions.All() {
		counts := x.partitions[partition].layoutCounts
		sum.FullPairCount += counts.FullPairCount
		sum.LeanPairCount += counts.LeanPairCount
		sum.OmittedBytes += counts.OmittedBytes
	}
	return sum
}

// LeanGroup is one group of a lean pair that becomes full.
type LeanGroup struct {
	// Metadata has the full layout.
	Metadata  *blob.Metadata
	Index     int
	Primaries []byte
	// Secondaries is the result of Conversion.ComputeSecondaries. Unless it matches Metadata, the pair stays lean.
	Secondaries []byte
}

// Conversion describes the slot whose pairs ConvertPairs rewrites.
type Conversion struct {
	Partition, Shard int
	// IsLean is the layout that they get.
	IsLean bool
	// AdmitBatch precedes each batch of byteCount bytes. Its error ends the conversion.
	AdmitBatch func(byteCount int) error
	// ComputeSecondaries sets the Secondaries of those groups that it can. It is needed unless IsLean.
	ComputeSecondaries func(groups []*LeanGroup)
}

// ConvertPairs rewrites the pairs of conversion that have the other layout, except those
// whose secondary slivers are unavailable. Like a compaction, it points the index at a durable copy if the original is
// still current, and only then frees the original. So each pair is whole in one of the layouts after any crash.
func (s *Store) ConvertPairs(ctx context.Context, conversion Conversion) error {
	if conversion.IsLean && s.GetFormat() < committee.AccessFormat {
		return fmt.Errorf("store: a lean pair needs format %d, but the store has format %d", committee.AccessFormat, s.GetFormat())
	}
	pairs, err := s.listPairs(conversion.Partition, committee.NewShardSet(conversion.Shard))
	if err != nil {
		return err
	}
	pairs = slices.DeleteFunc(pairs, func(pair identifiedPair) bool {
		return s.getLayout(pair.Pair).WithLean(conversion.IsLean).IsLean == pair.IsLean
	})
	c := &converter{Conversion: conversion, store: s, appender: &PairAppender{store: s, isRelocating: true}}
	defer c.appender.Close()
	for groups := range s.batchGroups(pairs, conversionBatchBytes) {
		if groups = slices.DeleteFunc(groups, c.isSkipped); len(groups) > 0 {
			if err = c.convertGroups(ctx, groups); err != nil {
				break
			}
		}
	}
	if c.hasWriteFailed {
		return err
	}
	return errors.Join(err, c.commitPairs(ctx))
}

// converter is the state of one call of ConvertPairs.
type converter struct {
	Conversion
	store          *Store
	appender       *PairAppender
	hasWriteFailed bool
	// metadata is that of the latest pair that becomes full.
	metadata *blob.Metadata
	// skipped is the location of the latest pair that was skipped.
	skipped          *location
	uncommittedBytes int64
}

func (c *converter) isSkipped(group storedGroup) bool {
	return c.skipped != nil && *c.skipped == group.location
}

func (c *converter) convertGroups(ctx context.Context, groups []storedGroup) error {
	byteCount := 0
	for index := range groups {
		groups[index].omitSecondaries()
		byteCount += groups[index].contentSize
	}
	if err := c.AdmitBatch(byteCount); err != nil {
		return err
	}
	// Only a conversion that frees space may use the reserve.
	if c.store.isDiskFailing() || !c.IsLean && !c.store.GetUsage().Writable {
		return ErrFull
	}
	contents, err := c.readContents(ctx, groups)
	if err != nil {
		return err
	}
	if !c.IsLean {
		c.addSecondaries(groups, contents)
	}
	for index, group := range groups {
		pair := appendedPair{identifiedPair: group.identifiedPair}
		if pair.IsLean = c.IsLean; c.isSkipped(group) {
			continue
		}
		if contents[index] == nil || !c.appender.canAppend(pair.identifiedPair, group.index) {
			c.skipped = &pair.location
			continue
		}
		if err := c.appender.appendGroup(ctx, pair, group.index, nil, contents[index]); err != nil {
			c.hasWriteFailed = true
			return err
		}
		c.store.metrics.convertedBytes.Add(float64(len(contents[index])))
	}
	c.uncommittedBytes += int64(byteCount)
	if c.uncommittedBytes < min(maxCopyBatchBytes, cmp.Or(c.store.getReserveBytes()/4, maxCopyBatchBytes)) {
		return nil
	}
	return c.commitPairs(ctx)
}

// readContents returns the bytes of each group, or nil if its pair is missing.
func (c *converter) readContents(ctx context.Context, groups []storedGroup) ([][]byte, error) {
	content, err := c.store.readStoredGroups(ctx, disk.Normal, groups, make([]bool, len(groups)))
	if err != nil {
		return nil, err
	}
	defer content.Release()
	contents := make([][]byte, len(groups))
	for index, blocks := range content.Groups {
		contents[index] = slices.Concat(blocks...)
	}
	return contents, nil
}

// addSecondaries appends the verified secondary slivers to each of contents, or sets it to nil.
func (c *converter) addSecondaries(groups []storedGroup, contents [][]byte) {
	var requested []*LeanGroup
	var indexes []int
	for index, group := range groups {
		primaries := contents[index]
		if group.index == 0 && primaries != nil {
			metadataSize := group.runs[0].getDataLength()
			c.metadata, _ = blob.ParseMetadata(primaries[:metadataSize]) // nil skips the pair
			primaries = primaries[metadataSize:]
		}
		if primaries == nil || c.metadata == nil || c.metadata.GetID() != group.id {
			contents[index] = nil
			continue
		}
		requested = append(requested, &LeanGroup{Metadata: c.metadata, Index: group.index, Primaries: primaries})
		indexes = append(indexes, index)
	}
	c.ComputeSecondaries(requested)
	for position, group := range requested {
		index, sliverIndex := indexes[position], c.store.config.Params.GetSliverIndex(group.Metadata.GetID(), c.Shard)
		if group.Metadata.VerifySecondary(group.Index, sliverIndex, group.Secondaries) == nil {
			contents[index] = append(contents[index], group.Secondaries...)
		} else {
			contents[index] = nil
		}
	}
}

func (c *converter) commitPairs(ctx context.Context) error {
	c.uncommittedBytes = 0
	batch, err := c.appender.CutBatch(ctx)
	if c.hasWriteFailed = err != nil; c.hasWriteFailed {
		return err
	}
	return batch.Commit(ctx, nil)
}
