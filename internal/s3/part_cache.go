package s3

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/s3/catalog"
)

const (
	maxCachedPartCount = 1024
	// descriptorFactor is the least ratio of the process's limit of open files to the cached files.
	descriptorFactor = 4
	// partCacheTimeout frees the parts of an upload that is abandoned.
	partCacheTimeout = 15 * time.Minute
	// freeSizeFactor is the least ratio of the file system's free bytes to the cached bytes.
	freeSizeFactor = 3
)

// partCache keeps the spool files of parts that the cluster has stored, so that a completion need not download them.
type partCache struct {
	// getFreeSize returns the bytes that are available in the spool's file system.
	getFreeSize func() int64
	maxCount    int

	mutex sync.Mutex
	parts []cachedPart // oldest first
	// openCount and openSize also include the files that completions have taken.
	openCount int
	openSize  int64
	// reservedSize is the final size of the spool files that are being written.
	reservedSize int64
}

type cachedPart struct {
	*spoolFile
	uploadID  string
	expiresAt time.Time
}

// addPart takes ownership of file.
func (c *partCache) addPart(uploadID string, file *spoolFile) {
	c.mutex.Lock()
	c.parts = append(c.parts, cachedPart{file, uploadID, time.Now().Add(partCacheTimeout)})
	c.openCount, c.openSize = c.openCount+1, c.openSize+file.size
	c.mutex.Unlock()
	c.evictParts()
}

// reserveSpace evicts the parts that would exceed their limit once size more bytes are written to the spool.
func (c *partCache) reserveSpace(size int64) (endReservation func()) {
	addReservedSize := func(size int64) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.reservedSize += size
	}
	addReservedSize(size)
	c.evictParts()
	return func() { addReservedSize(-size) }
}

// evictParts closes the oldest files until the others are unexpired and within the limits.
func (c *partCache) evictParts() {
	for {
		freeSize := c.getFreeSize()
		c.mutex.Lock()
		maxSize := (freeSize - c.reservedSize) / freeSizeFactor
		if len(c.parts) == 0 || c.openCount <= c.maxCount && c.openSize <= maxSize && time.Now().Before(c.parts[0].expiresAt) {
			c.mutex.Unlock()
			return
		}
		oldest := c.parts[0].spoolFile
		c.parts = slices.Delete(c.parts, 0, 1)
		c.mutex.Unlock()
		c.releaseFiles(oldest)
	}
}

// evictEndedUploads closes the files of uploads that any instance has completed or aborted, or that have expired.
func (c *partCache) evictEndedUploads(ctx context.Context, source *catalog.Catalog) error {
	var uploadIDs []string
	c.mutex.Lock()
	for _, part := range c.parts {
		uploadIDs = append(uploadIDs, part.uploadID)
	}
	c.mutex.Unlock()
	slices.Sort(uploadIDs)
	endedIDs, err := source.SelectEndedUploads(ctx, slices.Compact(uploadIDs))
	for _, uploadID := range endedIDs {
		c.releaseFiles(c.takeFiles(uploadID)...)
	}
	return err
}

// takeFiles removes the parts of an upload. The caller must pass the result to releaseFiles.
func (c *partCache) takeFiles(uploadID string) (files []*spoolFile) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.parts = slices.DeleteFunc(c.parts, func(part cachedPart) bool {
		if part.uploadID == uploadID {
			files = append(files, part.spoolFile)
		}
		return part.uploadID == uploadID
	})
	return files
}

func (c *partCache) releaseFiles(files ...*spoolFile) {
	for _, file := range files {
		c.mutex.Lock()
		c.openCount, c.openSize = c.openCount-1, c.openSize-file.size
		c.mutex.Unlock()
		_ = file.Close() // Its content is no longer needed.
	}
}
