package store

import "hash/crc32"

const (
	// foldSize is the bytes of one step of foldBlocks.
	foldSize = 256
	// Below minFoldedSize, the checksum of the folded block costs more than the folding saves.
	minFoldedSize = 4 * foldSize
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// updateChecksum is crc32.Update for CRC-32C. The standard library reads three distant streams, which halves its rate
// on bytes that a disk has just delivered; see journal/design/handover-streams.md.
func updateChecksum(checksum uint32, data []byte) uint32 {
	if hasFoldKernel && len(data) >= minFoldedSize {
		size := len(data) &^ (foldSize - 1)
		checksum, data = ^foldBlocks(^checksum, data[:size]), data[size:]
	}
	return crc32.Update(checksum, castagnoliTable, data)
}
