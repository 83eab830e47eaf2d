//go:build !amd64

package erasure

const hasKernel = false

func appendKernelMatrices([]uint64, []byte, int) []uint64 { panic("the GFNI kernel requires amd64") }

func applyKernel([]uint64, [][]byte, [][]byte) { panic("the GFNI kernel requires amd64") }
