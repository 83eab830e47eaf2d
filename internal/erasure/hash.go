package erasure

import (
	"fmt"

	"github.com/vanterra/gimbal/internal/base/bufferpool"
	"github.com/vanterra/gimbal/internal/blob"
)

const (
	// windowSize is how much of each sliver is encoded and hashed at a time. It is one vector of the BLAKE3 kernel.
	windowSize = 16 << 10
	// windowStride is no multiple of the page size, so the windows use different sets of the L1 cache.
	windowStride = windowSize + 1<<10
)

// GetHashMemorySize returns the memory that HashGroup uses.
func GetHashMemorySize(params blob.Params) int { return params.ShardCount * windowStride }

// HashGroup equals l.HashGroup of the full encoding of a group with the content stripes. It keeps only one window of the
// slivers, which stays in the processor's cache.
func (c *Codec) HashGroup(l blob.Layout, group int, stripes [][]byte) (blob.GroupHashes, error) {
	if err := c.checkGroup(l, group); err != nil {
		return nil, err
	}
	first, count := l.GetGroupStripes(group)
	if len(stripes) != count {
		return nil, fmt.Errorf("group %d has %d stripes, expected %d", group, len(stripes), count)
	}
	memory, symbolSize := bufferpool.Get(GetHashMemorySize(l.Params)), l.GetGroupSymbolSize(group)
	defer bufferpool.Put(memory)
	primaries := c.newSliverHasher(c.getPrimaryParity(), l.GetDecodeThreshold(), l.GetQuorum()*symbolSize, memory)
	for index, stripe := range stripes {
		if err := c.checkStripeContent(l, first+index, stripe); err != nil {
			return nil, err
		}
		primaries.addRuns(stripe, l.GetPrimarySize(first+index))
	}
	primaryHashes := primaries.computeHashes()
	secondaries := c.newSliverHasher(c.getSecondaryParity(), l.GetQuorum(), l.GetDecodeThreshold()*symbolSize, memory)
	for index, stripe := range stripes {
		for row := range l.GetDecodeThreshold() {
			secondaries.addRuns(stripe[min(row*l.GetPrimarySize(first+index), len(stripe)):], l.GetSymbolSize(first+index))
		}
	}
	return blob.JoinGroupHashes(primaryHashes, secondaries.computeHashes()), nil
}

// sliverHasher hashes all slivers of one dimension, from the bytes of the systematic ones.
type sliverHasher struct {
	parity          *transform
	systematicCount int
	windows         [][]byte
	filledSize      int
	subtrees        [][]blob.StripeHash // by sliver index, then by window
}

func (c *Codec) newSliverHasher(parity *transform, systematicCount, sliverSize int, memory []byte) *sliverHasher {
	shardCount := c.params.ShardCount
	h := &sliverHasher{
		parity: parity, systematicCount: systematicCount, windows: make([][]byte, shardCount), subtrees: make([][]blob.StripeHash, shardCount),
	}
	for index := range h.windows {
		h.windows[index], h.subtrees[index] = memory[index*windowStride:][:windowSize], make([]blob.StripeHash, 0, sliverSize/windowSize+1)
	}
	return h
}

// addRuns appends to each systematic sliver one run of source, as in copyRuns.
func (h *sliverHasher) addRuns(source []byte, runSize int) {
	for start := 0; start < runSize; {
		if h.filledSize == windowSize {
			h.hashWindows()
		}
		size := min(runSize-start, windowSize-h.filledSize)
		copyRuns(h.windows[:h.systematicCount], h.filledSize, source, runSize, start, start+size)
		start, h.filledSize = start+size, h.filledSize+size
	}
}

func (h *sliverHasher) hashWindows() {
	h.parity.computeOutputs(h.windows[:h.systematicCount], h.windows[h.systematicCount:])
	for index, window := range h.windows {
		h.subtrees[index] = append(h.subtrees[index], blob.Params{StripeSize: windowSize}.HashStripe(len(h.subtrees[index]), window))
	}
	h.filledSize = 0
}

// computeHashes ends the slivers, and returns their hashes.
func (h *sliverHasher) computeHashes() []blob.Hash {
	for index, window := range h.windows {
		h.windows[index] = window[:h.filledSize]
	}
	h.hashWindows()
	hashes := make([]blob.Hash, len(h.subtrees))
	for index, subtrees := range h.subtrees {
		hashes[index] = blob.Hash(blob.ComputeID(subtrees))
	}
	return hashes
}
