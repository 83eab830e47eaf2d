package erasure

import "github.com/klauspost/cpuid/v2"

// The library reaches GFNI with more than 10 inputs only by starting goroutines, allocates per matrix, and handles the
// last length % 64 bytes of each vector without vector instructions. This kernel has none of those costs; see
// journal/design/shard-layout.md.
var hasKernel = cpuid.CPU.Supports(cpuid.GFNI, cpuid.AVX512F, cpuid.AVX512BW, cpuid.BMI2)

const (
	tileHeight = 4    // outputs per call of multiplyTile
	tileWidth  = 1024 // bytes per call of multiplyTile, so that the inputs stay in the L1 cache between tiles
)

// bitMatrices[c] is multiplication by c, as the 8x8 bit matrix operand of VGF2P8AFFINEQB: its byte 7-i selects the
// input bits whose parity is output bit i.
var bitMatrices = func() (matrices [256]uint64) {
	for coefficient := 1; coefficient < len(matrices); coefficient++ {
		for inputBit := range 8 {
			product := uint64(powers[(logarithms[coefficient]+inputBit)%groupOrder])
			for outputBit := range 8 {
				matrices[coefficient] |= (product >> outputBit & 1) << (8*(7-outputBit) + inputBit)
			}
		}
	}
	return matrices
}()

// appendKernelMatrices orders the coefficients by tile, input and output. The last tile repeats the last row.
func appendKernelMatrices(matrices []uint64, rows []byte, inputCount int) []uint64 {
	rowCount := len(rows) / inputCount
	for firstRow := 0; firstRow < rowCount; firstRow += tileHeight {
		for input := range inputCount {
			for row := firstRow; row < firstRow+tileHeight; row++ {
				matrices = append(matrices, bitMatrices[rows[min(row, rowCount-1)*inputCount+input]])
			}
		}
	}
	return matrices
}

func applyKernel(matrices []uint64, inputs, outputs [][]byte) {
	length := len(inputs[0])
	for start := 0; start < length; start += tileWidth {
		for firstRow := 0; firstRow < len(outputs); firstRow += tileHeight {
			var tile [tileHeight]*byte
			for i := range tile {
				tile[i] = &outputs[min(firstRow+i, len(outputs)-1)][0]
			}
			multiplyTile(&matrices[firstRow*len(inputs)], inputs, &tile, start, min(start+tileWidth, length))
		}
	}
}

// multiplyTile computes bytes start to end of four outputs. It accesses no byte outside that range.
//
//go:noescape
func multiplyTile(matrices *uint64, inputs [][]byte, outputs *[tileHeight]*byte, start, end int)
