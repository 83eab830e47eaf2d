package store

import (
	"encoding/binary"

	"github.com/vanterra/gimbal/internal/base/crc32c"
	"github.com/vanterra/gimbal/internal/blob"
)

// On disk, a pair is a sequence of blocks, each followed by a checksum: the metadata in blocks of
// metadataBlockSize, then for each group one block per primary sliver and one for all secondaries,
// which is empty in a lean pair.
const (
	checksumSize      = 4
	metadataBlockSize = 4096
)

// blockRun is a sequence of adjacent blocks of one pair.
type blockRun struct {
	offset    int64 // from the start of the pair
	blockSize int   // of all blocks but the last
	count     int
	lastSize  int
	// group is 0 for the metadata.
	group       int
	isSecondary bool
}

func (r blockRun) getDataLength() int   { return (r.count-1)*r.blockSize + r.lastSize }
func (r blockRun) getStoredLength() int { return r.getDataLength() + r.count*checksumSize }
func (r blockRun) getEndOffset() int64  { return r.offset + int64(r.getStoredLength()) }

func (r blockRun) getBlockSize(block int) int {
	if block == r.count-1 {
		return r.lastSize
	}
	return r.blockSize
}

// getBlock returns the content of one block, given the stored form of the run.
func (r blockRun) getBlock(stored []byte, block int) []byte {
	return stored[block*(r.blockSize+checksumSize):][:r.getBlockSize(block)]
}

// getSubrun returns count blocks, starting with first.
func (r blockRun) getSubrun(first, count int) blockRun {
	r.offset, r.count, r.lastSize = r.offset+int64(first*(r.blockSize+checksumSize)), count, r.getBlockSize(first+count-1)
	return r
}

// convertRuns returns where runs of a pair with the layout from are in a pair with the layout to. isFound is false if
// they include secondary slivers, which only one of two different layouts has.
func convertRuns(runs []blockRun, from, to blob.Layout) (converted []blockRun, isFound bool) {
	for _, run := range runs {
		if run.isSecondary && from != to {
			return nil, false
		}
		run.offset += int64(run.group) * int64(to.GetPairGroupSize(0)-from.GetPairGroupSize(0))
		converted = append(converted, run)
	}
	return converted, true
}

func getMetadataRun(layout blob.Layout) blockRun {
	size := layout.GetMetadataSize()
	count := (size + metadataBlockSize - 1) / metadataBlockSize
	return blockRun{blockSize: metadataBlockSize, count: count, lastSize: size - (count-1)*metadataBlockSize}
}

// getGroupRuns returns the blocks of the primary and of the secondary slivers of group.
func getGroupRuns(layout blob.Layout, group int) (primaries, secondaries blockRun) {
	first, count := layout.GetGroupStripes(group)
	offset := getMetadataRun(layout).getEndOffset()
	if group > 0 { // only the last group can be short
		offset += int64(first+group)*checksumSize + int64(group)*int64(layout.GetPairGroupSize(0))
	}
	primaries = blockRun{offset, layout.GetPrimarySize(first), count, layout.GetPrimarySize(first + count - 1), group, false}
	return primaries, blockRun{primaries.getEndOffset(), 0, 1, layout.GetGroupSecondarySize(group), group, true}
}

func getStoredLength(layout blob.Layout) int64 {
	_, secondaries := getGroupRuns(layout, layout.GetGroupCount()-1)
	return secondaries.getEndOffset()
}

// checksumSeed binds checksums to a blob, a shard and a layout. Together with a block's offset in its pair,
// it exposes misdirected writes and stale index entries, and lets compaction copy blocks unchanged.
type checksumSeed uint32

// leanSeedBit lets a salvage tell the layout of a pair from its first block.
const leanSeedBit = 1 << 23

func getChecksumSeed(id blob.ID, pair Pair) checksumSeed {
	seed := checksumSeed(binary.LittleEndian.Uint32(id[28:]) ^ uint32(pair.Shard)<<24)
	if pair.IsLean {
		seed ^= leanSeedBit
	}
	return seed
}

func (seed checksumSeed) computeChecksum(offset int64, block []byte) uint32 {
	return crc32c.Update(uint32(seed)+uint32(offset), block)
}

// appendBlocks appends the stored form of run, whose content is data.
func (seed checksumSeed) appendBlocks(stored []byte, run blockRun, data []byte) []byte {
	offset := run.offset
	for block := range run.count {
		size := run.getBlockSize(block)
		stored = append(stored, data[:size]...)
		stored = binary.LittleEndian.AppendUint32(stored, seed.computeChecksum(offset, data[:size]))
		data, offset = data[size:], offset+int64(size+checksumSize)
	}
	return stored
}

// isIntact reports whether every block of the stored form of run matches its checksum.
func (seed checksumSeed) isIntact(run blockRun, stored []byte) bool {
	offset := run.offset
	for block := range run.count {
		size := run.getBlockSize(block)
		if binary.LittleEndian.Uint32(stored[size:]) != seed.computeChecksum(offset, stored[:size]) {
			return false
		}
		stored, offset = stored[size+checksumSize:], offset+int64(size+checksumSize)
	}
	return true
}
