package crc32c

import (
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestChecksumEqualsTheStandardLibrarys(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	random, memory := rand.New(source), make([]byte, 1<<20)
	_, _ = source.Read(memory)
	for round := range 5000 {
		length := round
		if round > 4096 {
			length = random.IntN(len(memory) - 64)
		}
		seed, data := random.Uint32(), memory[random.IntN(64):][:length]
		require.Equal(t, crc32.Update(seed, castagnoliTable, data), Update(seed, data), "length %d", length)
	}
}

// BenchmarkChecksum reads blocks of a sliver's size from the processor's cache and from memory.
func BenchmarkChecksum(b *testing.B) {
	const blockSize = 11954
	updateStandard := func(seed uint32, data []byte) uint32 { return crc32.Update(seed, castagnoliTable, data) }
	for _, memorySize := range []int{256 << 10, 512 << 20} {
		memory := make([]byte, memorySize)
		_, _ = rand.NewChaCha8([32]byte{}).Read(memory)
		for name, update := range map[string]func(uint32, []byte) uint32{"standard": updateStandard, "folded": Update} {
			b.Run(fmt.Sprintf("%dKiB/%s", memorySize>>10, name), func(b *testing.B) {
				b.SetBytes(blockSize)
				for block := 0; b.Loop(); block = (block + 1) % (memorySize / blockSize) {
					update(0, memory[block*blockSize:][:blockSize])
				}
			})
		}
	}
}
