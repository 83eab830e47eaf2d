package diskcache

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/vanterra/gimbal/internal/base/bufferpool"
	"github.com/vanterra/gimbal/internal/blob"
)

const (
	writerCount        = 4
	maxQueuedFileCount = 4096
)

// writeQueue holds each file until its write has ended, so a read finds it at once, and never half written.
type writeQueue struct {
	mutex sync.RWMutex
	files map[fileName][]byte
	names chan queuedName // of the files that no writer has taken
	// size is the memory of files, and writingSize the space that the running writes will take.
	size, writingSize atomic.Int64
}

type queuedName struct {
	name      fileName
	expiresAt int64
}

// AddStripe queues a copy of stripe, or drops it if the disk has fallen behind. It does not block. expiresAt ends the
// reference by which it was read, and is in Unix milliseconds or blob.NoExpiry.
func (c *Cache) AddStripe(id blob.ID, stripe Stripe, isPrivate bool, expiresAt int64) {
	if c.queue.size.Load()+int64(len(stripe.Data)) > c.config.QueueCapacity {
		c.metrics.droppedWrites.Inc()
		return
	}
	if isPrivate {
		c.hasPrivateFiles.Store(true)
	}
	name, file := c.getFileName(id, stripe.Index, isPrivate), c.encodeFile(stripe, isPrivate)
	c.queue.mutex.Lock()
	defer c.queue.mutex.Unlock()
	switch {
	case c.queue.files[name] != nil:
		bufferpool.Put(file)
	case len(c.queue.files) == maxQueuedFileCount:
		bufferpool.Put(file)
		c.metrics.droppedWrites.Inc()
	default:
		c.queue.files[name] = file
		c.queue.size.Add(int64(cap(file)))
		c.queue.names <- queuedName{name, expiresAt}
	}
}

// copyFile returns a buffer from bufferpool, or nil if name is not queued.
func (q *writeQueue) copyFile(name fileName) []byte {
	q.mutex.RLock()
	defer q.mutex.RUnlock()
	if file := q.files[name]; file != nil {
		return append(bufferpool.Get(len(file))[:0], file...)
	}
	return nil
}

// writeQueuedFiles returns once ctx has ended and the queue is empty.
func (c *Cache) writeQueuedFiles(ctx context.Context) {
	<-c.usage.hasEstimate
	for ctx.Err() == nil || len(c.queue.names) > 0 {
		select {
		case queued := <-c.queue.names:
			c.writeQueuedFile(queued.name)
			c.createMarker(queued.name, queued.expiresAt)
		case <-ctx.Done():
		}
	}
}

func (c *Cache) writeQueuedFile(name fileName) {
	c.queue.mutex.RLock()
	file := c.queue.files[name]
	c.queue.mutex.RUnlock()
	size := getAllocatedSize(int64(len(file)))
	c.queue.writingSize.Add(size)
	if size > c.config.Capacity || !c.makeRoom() {
		c.metrics.droppedWrites.Inc()
	} else if err := c.createFile(name, file); err == nil {
		c.usage.directories[name.getDirectoryIndex()].size.Add(size)
		c.metrics.writtenBytes.Add(float64(size))
	} else if !errors.Is(err, fs.ErrExist) {
		c.reportError(causeIO, err)
	}
	c.queue.writingSize.Add(-size)
	c.queue.mutex.Lock()
	defer c.queue.mutex.Unlock()
	delete(c.queue.files, name)
	c.queue.size.Add(-int64(cap(file)))
	bufferpool.Put(file)
}

// createFile neither syncs nor renames: a read detects and removes what a crash has truncated.
func (c *Cache) createFile(name fileName, content []byte) error {
	const flags = os.O_WRONLY | os.O_CREATE | os.O_EXCL
	path, mode := c.getPath(name), newFileMode
	if c.evictor.hasGhost(name) {
		mode = reusedFileMode
	}
	file, err := os.OpenFile(path, flags, mode)
	if errors.Is(err, fs.ErrNotExist) {
		if err = os.MkdirAll(filepath.Dir(path), 0o700); err == nil {
			file, err = os.OpenFile(path, flags, mode)
		}
	}
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err = errors.Join(err, file.Close()); err != nil {
		_ = os.Remove(path) // Otherwise a read removes it.
	}
	return err
}
