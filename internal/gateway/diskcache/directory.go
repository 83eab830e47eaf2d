package diskcache

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// Files are spread evenly over directoryCount directories, so each is a random sample of the cache. Runs of
	// directoryRunLength stripes stay together, so that one liveness check covers them.
	directoryCount     = 1024
	directoryRunLength = 64
	blockSize          = 4096
	// minEstimateFileCount is the number of files from which the size is extrapolated, to within a few percent.
	minEstimateFileCount = 1 << 16
	// The cache leaves one part in reserveDivisor of its file system free, but at most maxReservedSize.
	reserveDivisor  = 20
	maxReservedSize = 4 << 30

	// A file's mode says whether it has been used since it was written.
	newFileMode, reusedFileMode fs.FileMode = 0o600, 0o400
)

// usageState is all that the cache knows about its files without accessing the disk. Each listing corrects it.
type usageState struct {
	directories [directoryCount]struct {
		mutex sync.Mutex // serializes listings and removals
		size  atomic.Int64
	}
	// countedCount is the number of directories, from the first, that have been listed since the start.
	countedCount atomic.Int64
	hasEstimate  chan struct{} // closed once getSize is accurate enough for eviction
	readSpace    func(path string) (freeSize, totalSize int64, err error)
}

// fileInfo describes one file of a listing.
type fileInfo struct {
	name     fileName
	size     int64
	useTime  time.Time // of a private file, the time of the write
	isReused bool
}

func (n fileName) getDirectoryIndex() int {
	return (int(binary.BigEndian.Uint16(n.id[:])) + n.index/directoryRunLength) % directoryCount
}

func getDirectoryPath(root string, index int) string { return fmt.Sprintf("%s/%03x", root, index) }

func (c *Cache) getPath(name fileName) string {
	return getDirectoryPath(c.config.Directory, name.getDirectoryIndex()) + "/" + name.String()
}

func getAllocatedSize(length int64) int64 { return max((length+blockSize-1)/blockSize, 1) * blockSize }

// getSize returns the size of all files. It extrapolates from the directories that have been counted.
func (c *Cache) getSize() (size int64) {
	countedCount := c.usage.countedCount.Load()
	for index := range countedCount {
		size += c.usage.directories[index].size.Load()
	}
	return size * directoryCount / max(countedCount, 1)
}

// getSizeLimit returns the capacity, or less if the file system lacks the space. size is the result of getSize.
func (c *Cache) getSizeLimit(size int64) int64 {
	freeSize, totalSize, err := c.usage.readSpace(c.config.Directory)
	if err != nil { // A write creates the directory, or reports the error.
		return c.config.Capacity
	}
	return max(min(c.config.Capacity, size+freeSize-min(totalSize/reserveDivisor, maxReservedSize)), 0)
}

func readSpace(path string) (freeSize, totalSize int64, err error) {
	var status unix.Statfs_t
	err = unix.Statfs(path, &status)
	freeSize, totalSize = getSpace(&status)
	return freeSize, totalSize, err
}

// getSpace limits freeSize to the share of the inodes that are free, since small files exhaust those first.
func getSpace(status *unix.Statfs_t) (freeSize, totalSize int64) {
	freeSize, totalSize = int64(status.Bavail*getBlockUnit(status)), int64(status.Blocks*getBlockUnit(status))
	if status.Files > 0 {
		freeSize = min(freeSize, int64(float64(totalSize)*float64(status.Ffree)/float64(status.Files)))
	}
	return freeSize, totalSize
}

// countFiles lists every directory once.
func (c *Cache) countFiles(ctx context.Context) {
	publishEstimate := sync.OnceFunc(func() { close(c.usage.hasEstimate) })
	defer publishEstimate()
	for index, fileCount := 0, 0; index < directoryCount && ctx.Err() == nil; index++ {
		fileCount += len(c.listFiles(index))
		if c.usage.countedCount.Add(1); fileCount >= minEstimateFileCount {
			publishEstimate()
		}
	}
}

// listNames returns the files of one directory that a Cache has written. Any other entry belongs to someone else.
func listNames(root string, index int) (names []fileName, _ error) {
	entries, err := os.ReadDir(getDirectoryPath(root, index))
	for _, entry := range entries {
		if name, isValid := parseFileName(entry.Name()); isValid && entry.Type().IsRegular() && name.getDirectoryIndex() == index {
			names = append(names, name)
		}
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ENOTDIR) {
		return nil, nil
	}
	return names, err
}

// listFiles returns the stripes of one directory. It removes the private files of earlier keys.
func (c *Cache) listFiles(index int) (files []fileInfo) {
	directory := &c.usage.directories[index]
	directory.mutex.Lock()
	defer directory.mutex.Unlock()
	correction := -directory.size.Load() // A concurrent write is counted at least once.
	names, err := listNames(c.config.Directory, index)
	if err != nil {
		c.reportError(causeIO, err)
	}
	for _, name := range names {
		if name.isMarker() {
			continue
		}
		path := c.getPath(name)
		info, err := os.Lstat(path)
		if err != nil || name.isPrivate() && name.keyTag != c.key.tag {
			c.removePath(path, causeInvalid)
			continue
		}
		file := fileInfo{name, getAllocatedSize(info.Size()), info.ModTime(), info.Mode().Perm() == reusedFileMode}
		files, correction = append(files, file), correction+file.size
	}
	directory.size.Add(correction)
	return files
}

// removeFile reports whether the file is gone.
func (c *Cache) removeFile(name fileName, cause removalCause) bool {
	directory, path := &c.usage.directories[name.getDirectoryIndex()], c.getPath(name)
	directory.mutex.Lock()
	defer directory.mutex.Unlock()
	info, err := os.Lstat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return true
	}
	isRemoved := c.removePath(path, cause)
	if isRemoved && err == nil {
		directory.size.Add(-min(getAllocatedSize(info.Size()), directory.size.Load()))
	}
	return isRemoved
}

func (c *Cache) removePath(path string, cause removalCause) (isRemoved bool) {
	if err := removeExisting(path); err != nil {
		c.reportError(causeIO, err)
		return false
	}
	c.metrics.removedFiles.WithLabelValues(string(cause)).Inc()
	return true
}

// removeExisting removes the file at path, if there is one.
func removeExisting(path string) error {
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// RemoveFiles removes what a Cache has stored in directory, and nothing else. It returns the first error.
func RemoveFiles(directory string) error {
	firstError := removeExisting(filepath.Join(directory, sweepFileName))
	for index := range directoryCount {
		names, err := listNames(directory, index)
		path := getDirectoryPath(directory, index)
		for _, name := range names {
			err = cmp.Or(removeExisting(path+"/"+name.String()), err)
		}
		if firstError = cmp.Or(firstError, err); len(names) > 0 {
			_ = unix.Rmdir(path) // It fails if the directory has other entries.
		}
	}
	return firstError
}
