package store

import (
	"encoding/binary"

	"github.com/vanterra/gimbal/internal/blob"
)

// On disk, a pair is a sequence of blocks, each followed by a checksum: the metadata in blocks of
// metadataBlockSize, then for each group one block per primary sliver and one for all secondaries.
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
	return blockRun{r.offset + int64(first*(r.blockSize+checksumSize)), r.blockSize, count, r.getBlockSize(first + count - 1)}
}

func getMetadataRun(layout blob.Layout) blockRun {
	size := layout.GetMetadataSize()
	count := (size + metadataBlockSize - 1) / metadataBlockSize
	return blockRun{0, metadataBlockSize, count, size - (count-1)*metadataBlockSize}
}

// getGroupRuns returns the blocks of the primary and of the secondary slivers of group.
func getGroupRuns(layout blob.Layout, group int) (primaries, secondaries blockRun) {
	first, count := layout.GetGroupStripes(group)
	offset := getMetadataRun(layout).getEndOffset()
	if group > 0 { // only the last group can be short
		offset += int64(first+group)*checksumSize + int64(group)*int64(layout.GetPairGroupSize(0))
	}
	primaries = blockRun{offset, layout.GetPrimarySize(first), count, layout.GetPrimarySize(first + count - 1)}
	return primaries, blockRun{primaries.getEndOffset(), 0, 1, layout.GetGroupSecondarySize(group)}
}

func getStoredLength(layout blob.Layout) int64 {
	_, secondaries := getGroupRuns(layout, layout.GetGroupCount()-1)
	return secondaries.getEndOffset()
}

// checksumSeed binds checksums to a blob and a shard. Together with a block's offset in its pair,
// it exposes misdirected writes and stale index entries, and lets compaction copy blocks unchanged.
type checksumSeed uint32

func getChecksumSeed(id blob.ID, shard int) checksumSeed {
	return checksumSeed(binary.LittleEndian.Uint32(id[28:]) ^ uint32(shard)<<24)
}

func (seed checksumSeed) computeChecksum(offset int64, block []byte) uint32 {
	return updateChecksum(uint32(seed)+uint32(offset), block)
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
