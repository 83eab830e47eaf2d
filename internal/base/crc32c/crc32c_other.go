//go:build !amd64

package crc32c

const hasFoldKernel = false

func foldBlocks(uint32, []byte) uint32 { panic("the CRC-32C kernel requires amd64") }
