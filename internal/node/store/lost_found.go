package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/vanterra/gimbal/internal/base/durable"
)

const (
	lostFoundDirectoryName = "lost+found"
	// unknownFileInterval separates the listings of the segment directory.
	unknownFileInterval = 10 * time.Second
)

// setUnknownFilesAside moves whatever is not a segment of this store from the segment directory to lost+found, and counts
// the files that await the operator. It must not run concurrently with removeEmptySegments.
func (g *garbageCollector) setUnknownFilesAside(context.Context) error {
	if time.Since(g.unknownFilesCheckedAt) < unknownFileInterval {
		return nil
	}
	g.unknownFilesCheckedAt = time.Now()
	names, err := g.store.config.FS.List(g.store.segments.directory)
	if err != nil {
		return err
	}
	fileCount := 0
	for _, name := range names {
		isListed, isLoaded := g.store.segments.getFileState(name)
		if isListed || isUnverifiedMark(name) || name == probeFileName {
			continue
		}
		// A store with a read-only index has not completed its Open, which may still adopt the file.
		if isLoaded || g.store.index.db.readOnly {
			fileCount++
		} else if moveError := g.moveToLostFound(g.store.segments.directory, name, name); moveError != nil && !errors.Is(moveError, fs.ErrNotExist) {
			fileCount, err = fileCount+1, cmp.Or(err, moveError)
		}
	}
	names, listError := g.store.config.FS.List(g.store.getPath(lostFoundDirectoryName))
	if listError != nil && !errors.Is(listError, fs.ErrNotExist) {
		return listError
	}
	g.unknownFileCount.Store(int64(fileCount + len(names)))
	g.store.metrics.unknownFiles.Set(float64(fileCount + len(names)))
	return err
}

// getFileState reports whether name is that of a listed segment, and whether it is that of any segment in the set.
func (set *segmentSet) getFileState(name string) (isListed, isLoaded bool) {
	number, isSegment := parseSegmentName(name)
	set.mutex.Lock()
	defer set.mutex.Unlock()
	target := set.segments[number]
	isLoaded = isSegment && target != nil
	return isLoaded && !target.isUnlisted, isLoaded
}

// moveToLostFound renames the entry name of sourceDirectory to newName. It replaces no file, and a program that has the file open
// can continue to write it.
func (g *garbageCollector) moveToLostFound(sourceDirectory, name, newName string) error {
	fileSystem, directory := g.store.config.FS, g.store.getPath(lostFoundDirectoryName)
	if err := g.store.retryWithReserve(func() error { return durable.CreateDirectory(fileSystem, directory) }); err != nil {
		return err
	}
	destination := fileSystem.PathJoin(directory, newName)
	for suffix := 1; ; suffix++ {
		if _, err := fileSystem.Stat(destination); errors.Is(err, fs.ErrNotExist) {
			break
		} else if err != nil {
			return err
		}
		destination = fmt.Sprintf("%s.%d", fileSystem.PathJoin(directory, newName), suffix)
	}
	if err := fileSystem.Rename(fileSystem.PathJoin(sourceDirectory, name), destination); err != nil {
		return err
	}
	g.store.config.Logger.Warn("set aside a file that the store or the cluster does not know; run 'gimbal import' on it, and then delete it", "path", destination)
	if err := durable.SyncDirectory(fileSystem, directory); err != nil {
		return err
	}
	return durable.SyncDirectory(fileSystem, sourceDirectory)
}
