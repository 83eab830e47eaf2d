package blob

import (
	"encoding/binary"
	"math/bits"

	"lukechampine.com/blake3/guts"
)

// vectorSize is the input length that the BLAKE3 vector kernel compresses in one call.
const vectorSize = guts.MaxSIMD * guts.ChunkSize

// Sum returns the plain BLAKE3 hash of data. Unlike blake3.Sum256 it starts no goroutines, which halves its CPU time
// on a busy process, and it does not allocate.
func Sum(data []byte) Hash { return getRootHash(compressSubtree(data, 0)) }

// StripeHash is the root node of one stripe's BLAKE3 subtree. It does not depend on the size of the blob, so an
// uploader can compute it while the content is still arriving.
type StripeHash struct{ node guts.Node }

// HashStripe hashes the content of one stripe. Only the last stripe of a blob may be shorter than StripeSize.
func (p Params) HashStripe(stripe int, content []byte) StripeHash {
	return StripeHash{compressSubtree(content, uint64(stripe)*uint64(p.StripeSize/guts.ChunkSize))}
}

// HashStripes hashes all stripes of a blob that is in memory.
func (p Params) HashStripes(content []byte) []StripeHash {
	layout := Layout{Params: p, Size: int64(len(content))}
	hashes := make([]StripeHash, layout.GetStripeCount())
	for stripe := range hashes {
		hashes[stripe] = p.HashStripe(stripe, content[layout.GetStripeOffset(stripe):][:layout.GetStripeLength(stripe)])
	}
	return hashes
}

// ComputeID returns the ID of the blob with these stripes, of which there must be at least one.
func ComputeID(stripes []StripeHash) ID { return ID(getRootHash(buildTree(stripes, nil))) }

// buildTree returns the root of the tree over stripes. Unless parents is nil, it receives the parent nodes in pre-order.
func buildTree(stripes []StripeHash, parents []byte) guts.Node {
	if len(stripes) == 1 {
		return stripes[0].node
	}
	leftCount := getLeftCount(len(stripes))
	var leftParents, rightParents []byte
	if parents != nil {
		leftParents, rightParents = parents[parentSize:], parents[leftCount*parentSize:]
	}
	left := getChainingValue(buildTree(stripes[:leftCount], leftParents))
	right := getChainingValue(buildTree(stripes[leftCount:], rightParents))
	if parents != nil {
		copy(parents, left[:])
		copy(parents[HashSize:], right[:])
	}
	return joinSubtrees(left, right)
}

// getLeftCount returns how many of leafCount > 1 leaves are in the left subtree: the largest smaller power of two.
func getLeftCount(leafCount int) int { return 1 << (bits.Len(uint(leafCount-1)) - 1) }

// compressSubtree returns the root node of the subtree over data, which starts at chunk firstChunk of the input.
func compressSubtree(data []byte, firstChunk uint64) guts.Node {
	switch {
	case len(data) <= vectorSize:
		// The capacity is clipped because the kernel would read up to it, racing with the owner of those bytes.
		return guts.CompressSlice(data[:len(data):len(data)], &guts.IV, firstChunk, 0)
	case len(data) == guts.MaxSIMD*vectorSize:
		// The parents of this subtree also fill a vector.
		var values [guts.MaxSIMD][8]uint32
		for i := range values {
			vector := (*[vectorSize]byte)(data[i*vectorSize:])
			values[i] = guts.ChainingValue(
				guts.CompressBuffer(vector, vectorSize, &guts.IV, firstChunk+uint64(i*guts.MaxSIMD), 0))
		}
		return guts.MergeEigentree(values[:], &guts.IV, 0)
	}
	leftSize := getLeftCount(len(data))
	left := guts.ChainingValue(compressSubtree(data[:leftSize], firstChunk))
	right := guts.ChainingValue(compressSubtree(data[leftSize:], firstChunk+uint64(leftSize/guts.ChunkSize)))
	return guts.ParentNode(left, right, &guts.IV, 0)
}

func joinSubtrees(left, right Hash) guts.Node {
	var leftWords, rightWords [8]uint32
	for i := range leftWords {
		leftWords[i] = binary.LittleEndian.Uint32(left[4*i:])
		rightWords[i] = binary.LittleEndian.Uint32(right[4*i:])
	}
	return guts.ParentNode(leftWords, rightWords, &guts.IV, 0)
}

func getChainingValue(node guts.Node) (value Hash) {
	for i, word := range guts.ChainingValue(node) {
		binary.LittleEndian.PutUint32(value[4*i:], word)
	}
	return value
}

func getRootHash(node guts.Node) Hash {
	node.Flags |= guts.FlagRoot
	return getChainingValue(node)
}
