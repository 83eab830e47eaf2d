package diskcache

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vanterra/gimbal/internal/base/wait"
)

// The policy is 2Q on a sample. A file is new until it is read, or written again soon after its eviction. New files are
// evicted first, down to a small share of the cache, so a scan displaces only that share.
const (
	newShareDivisor = 8
	// One round lists at least minSampleFileCount files, and evicts one part in evictionDivisor of their size.
	minSampleFileCount = 4096
	evictionDivisor    = 16
	// Eviction begins when only one part in headroomDivisor of the limit is free, so that writes rarely wait for it.
	headroomDivisor = 32
	// maxGhostCount limits the fingerprints of evicted files to 32 MiB.
	maxGhostCount = 8 << 20
	// sizeCheckInterval is how soon the cache yields to other users of its file system.
	sizeCheckInterval = time.Second
)

type evictionState struct {
	mutex              sync.Mutex
	nextDirectoryIndex int
	// ghosts is a direct-mapped table of the fingerprints of evicted files.
	ghosts []atomic.Uint32
}

func (e *evictionState) getGhost(name fileName) (slot *atomic.Uint32, fingerprint uint32) {
	slotIndex := (binary.BigEndian.Uint64(name.id[8:]) + uint64(name.index)) % uint64(len(e.ghosts))
	return &e.ghosts[slotIndex], (binary.BigEndian.Uint32(name.id[16:]) + uint32(name.index)) | 1<<31
}

func (e *evictionState) hasGhost(name fileName) bool {
	slot, fingerprint := e.getGhost(name)
	return slot.Load() == fingerprint
}

// maintainSize counts the files, and then keeps them within the limit while nothing is written.
func (c *Cache) maintainSize(ctx context.Context) {
	for c.countFiles(ctx); wait.Sleep(ctx, sizeCheckInterval); {
		c.makeRoom()
	}
}

// getFreeSize returns the space that remains after the running writes. It may be negative.
func (c *Cache) getFreeSize() (freeSize, limit int64) {
	writingSize := c.queue.writingSize.Load() // A write that ends meanwhile is counted twice, and not missed.
	size := c.getSize()
	limit = c.getSizeLimit(size)
	return limit - size - writingSize, limit
}

// makeRoom evicts files, and reports whether the running writes fit. It waits for another eviction only if they do not.
func (c *Cache) makeRoom() bool {
	switch freeSize, limit := c.getFreeSize(); {
	case freeSize < 0:
		c.evictor.mutex.Lock()
	case freeSize >= limit/headroomDivisor || !c.evictor.mutex.TryLock():
		return true
	}
	defer c.evictor.mutex.Unlock()
	for {
		if freeSize, limit := c.getFreeSize(); freeSize >= limit/headroomDivisor || !c.evictSample() {
			return freeSize >= 0
		}
	}
}

// evictSample reports whether it has removed a file. The caller holds evictor.mutex.
func (c *Cache) evictSample() (hasEvicted bool) {
	var newFiles, reusedFiles []fileInfo
	var newSize, totalSize int64
	sample := c.listSample()
	slices.SortFunc(sample, func(a, b fileInfo) int { return a.useTime.Compare(b.useTime) })
	for _, file := range sample {
		if totalSize += file.size; file.isReused {
			reusedFiles = append(reusedFiles, file)
		} else {
			newFiles, newSize = append(newFiles, file), newSize+file.size
		}
	}
	for evictedSize := int64(0); evictedSize < totalSize/evictionDivisor; {
		var victim fileInfo
		if len(reusedFiles) == 0 || newSize > totalSize/newShareDivisor {
			victim, newFiles, newSize = newFiles[0], newFiles[1:], newSize-newFiles[0].size
			slot, fingerprint := c.evictor.getGhost(victim.name)
			slot.Store(fingerprint)
		} else {
			victim, reusedFiles = reusedFiles[0], reusedFiles[1:]
		}
		hasEvicted, evictedSize = c.removeFile(victim.name, causeEvicted) || hasEvicted, evictedSize+victim.size
	}
	return hasEvicted
}

// listSample lists the next of the counted directories.
func (c *Cache) listSample() (sample []fileInfo) {
	countedCount := int(c.usage.countedCount.Load())
	for range countedCount {
		index := c.evictor.nextDirectoryIndex % countedCount
		if c.evictor.nextDirectoryIndex = index + 1; c.usage.directories[index].size.Load() > 0 {
			if sample = append(sample, c.listFiles(index)...); len(sample) >= minSampleFileCount {
				break
			}
		}
	}
	return sample
}
