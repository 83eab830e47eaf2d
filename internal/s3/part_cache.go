package s3

import (
	"slices"
	"sync"
	"time"
)

const (
	maxCachedPartCount = 1024
	// partCacheTimeout frees the parts of an upload that is abandoned, or that another instance has ended.
	partCacheTimeout = 15 * time.Minute
	// freeSizeFactor is the least ratio of the file system's free bytes to the cached bytes.
	freeSizeFactor = 3
)

// partCache keeps the spool files of parts that the cluster has stored, so that a completion need not download them.
type partCache struct {
	// getFreeSize returns the bytes that are available in the spool's file system.
	getFreeSize func() int64

	mutex sync.Mutex
	parts []cachedPart // oldest first
	// openCount and openSize also include the files that completions have taken.
	openCount int
	openSize  int64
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

// evictParts closes the oldest files until the others are unexpired and within the limits.
func (c *partCache) evictParts() {
	for {
		maxSize := c.getFreeSize() / freeSizeFactor
		c.mutex.Lock()
		if len(c.parts) == 0 || c.openCount <= maxCachedPartCount && c.openSize <= maxSize && time.Now().Before(c.parts[0].expiresAt) {
			c.mutex.Unlock()
			return
		}
		oldest := c.parts[0].spoolFile
		c.parts = slices.Delete(c.parts, 0, 1)
		c.mutex.Unlock()
		c.releaseFiles(oldest)
	}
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
