package disk

import "github.com/cockroachdb/pebble/v2/vfs"

// maxBatchCount is the most reads that the kernel receives at once.
const maxBatchCount = 64

// Read is one request of a batch.
type Read struct {
	File   vfs.File
	Buffer []byte
	Offset int64
	// Size is set to the number of bytes read. It is below the length of Buffer after an error.
	Size int
}

// readBatch performs reads. It submits those of files with direct I/O together, so that scattered extents take one
// system call and one wait, as adjacent ones do.
func readBatch(reads []Read) {
	for len(reads) > 0 {
		count := submitReads(reads[:min(len(reads), maxBatchCount)])
		if count == 0 {
			reads[0].Size, _ = reads[0].File.ReadAt(reads[0].Buffer, reads[0].Offset)
		}
		reads = reads[max(count, 1):]
	}
}
