package copykeeper

import (
	"github.com/vanterra/gimbal/internal/node/copystore"
	"github.com/vanterra/gimbal/internal/node/store"
)

const fileBlockSize = 4096

// spaceLimits make copies yield their space to pairs. They have room while the free space is at least 1/storedDivisor of the
// stored bytes, or else while they take at most 1/freeDivisor of it, as on a full node whose bytes are in large blobs.
type spaceLimits struct{ storedDivisor, freeDivisor int64 }

// Beyond admissionLimits the node adds no copy, and beyond evictionLimits it removes all.
var (
	admissionLimits = spaceLimits{storedDivisor: 2, freeDivisor: 10}
	evictionLimits  = spaceLimits{storedDivisor: 3, freeDivisor: 5}
)

func (l spaceLimits) allowsCopies(copyBytes, storedBytes, freeBytes int64) bool {
	return freeBytes >= storedBytes/l.storedDivisor || copyBytes < freeBytes/l.freeDivisor
}

func (k *Keeper) hasRoom(limits spaceLimits, usage store.Usage) bool {
	copyBytes := k.GetCopyBytes()
	return !usage.IsFull() && limits.allowsCopies(copyBytes, usage.StoredBytes, k.backfiller.GetSpareBytes(usage, copyBytes))
}

// GetCopyBytes estimates the disk space of all copies.
func (k *Keeper) GetCopyBytes() (copyBytes int64) {
	for partition := range k.copyBytes {
		copyBytes += k.copyBytes[partition].Load()
	}
	return copyBytes
}

func getFileSize(contentSize int64) int64 {
	return (copystore.HeaderSize + contentSize + fileBlockSize - 1) / fileBlockSize * fileBlockSize
}
