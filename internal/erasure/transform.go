package erasure

import (
	"fmt"
	"slices"

	"github.com/klauspost/reedsolomon"
)

// transform maps the values of polynomials at source points to their values at target points, for every byte position
// of equally long vectors. Once prepared it is safe for concurrent use. Preparing it again reuses its memory.
type transform struct {
	rows     []byte              // one row of coefficients per target
	matrices []uint64            // rows, in the form that the GFNI kernel reads
	encoder  reedsolomon.Encoder // may apply rows when the GFNI kernel is not used
}

// buildMatrix requires distinct sources, and at most 256 sources and targets together.
func (t *transform) buildMatrix(sources, targets []int, useKernel bool) {
	t.rows = appendLagrangeRows(t.rows[:0], sources, targets)
	t.matrices, t.encoder = t.matrices[:0], nil
	if useKernel {
		t.matrices = appendKernelMatrices(t.matrices, t.rows, len(sources))
	}
}

// buildEncoder speeds up a transform that is applied many times. An encoder has its own pools and 30 KB or more of
// buffers, so one per decoded stripe would keep the collector busy.
func (t *transform) buildEncoder(sourceCount int) {
	encoder, err := reedsolomon.New(sourceCount, len(t.rows)/sourceCount,
		reedsolomon.WithCustomMatrix(slices.Collect(slices.Chunk(t.rows, sourceCount))),
		reedsolomon.WithInversionCache(false), reedsolomon.WithMaxGoroutines(1))
	if err != nil {
		panic(fmt.Sprintf("transform of %d coefficients from %d sources: %v", len(t.rows), sourceCount, err))
	}
	t.encoder = encoder
}

// computeOutputs overwrites outputs, which must not overlap inputs.
func (t *transform) computeOutputs(inputs, outputs [][]byte) {
	length := len(inputs[0])
	hasOtherLength := func(vector []byte) bool { return len(vector) != length }
	if len(inputs)*len(outputs) != len(t.rows) ||
		slices.ContainsFunc(inputs, hasOtherLength) || slices.ContainsFunc(outputs, hasOtherLength) {
		panic(fmt.Sprintf("transform of %d coefficients got %d inputs and %d outputs, expected all of length %d",
			len(t.rows), len(inputs), len(outputs), length))
	}
	switch {
	case length == 0 || len(outputs) == 0:
	case len(t.matrices) > 0:
		applyKernel(t.matrices, inputs, outputs)
	case t.encoder == nil:
		var field reedsolomon.LowLevel
		for target, output := range outputs {
			row := t.rows[target*len(inputs):]
			field.GalMulSlice(row[0], inputs[0], output)
			for source := 1; source < len(inputs); source++ {
				field.GalMulSliceXor(row[source], inputs[source], output)
			}
		}
	default:
		if err := t.encoder.Encode(slices.Concat(inputs, outputs)); err != nil {
			panic(fmt.Sprintf("transform of vectors of length %d: %v", length, err))
		}
	}
}
