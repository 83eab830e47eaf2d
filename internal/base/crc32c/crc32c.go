// Package crc32c computes CRC-32C checksums of large blocks.
package crc32c

import "hash/crc32"

const (
	// foldSize is the bytes of one step of foldBlocks.
	foldSize = 256
	// Below minFoldedSize, the checksum of the folded block costs more than the folding saves.
	minFoldedSize = 4 * foldSize
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// Update is crc32.Update for CRC-32C. The standard library reads three distant streams, which halves its rate
// on bytes that a disk has just delivered; see journal/design/handover-streams.md.
func Update(checksum uint32, data []byte) uint32 {
	if hasFoldKernel && len(data) >= minFoldedSize {
		size := len(data) &^ (foldSize - 1)
		checksum, data = ^foldBlocks(^checksum, data[:size]), data[size:]
	}
	return crc32.Update(checksum, castagnoliTable, data)
}
