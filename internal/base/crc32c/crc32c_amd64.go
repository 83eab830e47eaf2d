package crc32c

import "github.com/klauspost/cpuid/v2"

var hasFoldKernel = cpuid.CPU.Supports(cpuid.AVX512F, cpuid.VPCLMULQDQ, cpuid.SSE42)

// foldBlocks returns the CRC-32C register after data, without the initial and final inversions. The length of data
// is a positive multiple of foldSize.
//
//go:noescape
func foldBlocks(state uint32, data []byte) uint32
