// Package route assigns each chunk of a blob to one owner among the gateways, by rendezvous hashing. A gateway that
// joins or leaves moves only its own share. Every process and client computes the same order from the same names.
package route

import (
	"cmp"
	"encoding/binary"
	"hash/fnv"
	"slices"
)

// ChunkSize consecutive bytes of a blob have the same owner, so a large blob spreads over the gateways.
const ChunkSize = 16 << 20

const (
	// IDHeader has the name of a gateway or an edge in its answers to /readyz.
	IDHeader = "X-Gateway-Id"
	// RoutedHeader marks a read whose sender has chosen the gateway by the blob, so that the gateway asks no other.
	RoutedHeader = "X-Routed"
)

// A gateway is overloaded above loadMargin open requests plus loadFactor times the mean of the others.
const loadMargin, loadFactor = 16, 3

// Seed stands for the name of a gateway.
type Seed uint64

// NewSeed hashes name with FNV-1a.
func NewSeed(name string) Seed {
	hash := fnv.New64a()
	hash.Write([]byte(name))
	return Seed(mixBits(hash.Sum64()))
}

// Key stands for one chunk of a blob.
type Key uint64

// NewKey returns the key of the chunk of blobID that starts at chunkIndex times ChunkSize.
func NewKey(blobID [32]byte, chunkIndex int) Key {
	return Key(mixBits(binary.BigEndian.Uint64(blobID[16:]) + uint64(chunkIndex)))
}

// GetScore ranks a gateway for k. The highest score is the owner's, and the next one its first substitute's.
func (k Key) GetScore(seed Seed) uint64 { return mixBits(uint64(k) ^ uint64(seed)) }

// FindOwner returns the first of RankSeeds. seeds must not be empty.
func (k Key) FindOwner(seeds []Seed) (owner int) {
	for index, seed := range seeds {
		if k.GetScore(seed) > k.GetScore(seeds[owner]) {
			owner = index
		}
	}
	return owner
}

// RankSeeds returns the indexes of seeds by descending score.
func (k Key) RankSeeds(seeds []Seed) []int {
	indexes := make([]int, len(seeds))
	for index := range indexes {
		indexes[index] = index
	}
	slices.SortFunc(indexes, func(a, b int) int { return cmp.Compare(k.GetScore(seeds[b]), k.GetScore(seeds[a])) })
	return indexes
}

// IsOverloaded reports whether a gateway with openCount requests should pass a further one to its substitute.
// totalOpenCount is the sum over all gatewayCount gateways.
func IsOverloaded(openCount, totalOpenCount, gatewayCount int) bool {
	return gatewayCount > 1 && openCount > loadMargin+loadFactor*(totalOpenCount-openCount)/(gatewayCount-1)
}

// mixBits is the finalizer of SplitMix64. Unlike hash/maphash, it gives every process the same result.
func mixBits(value uint64) uint64 {
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}
