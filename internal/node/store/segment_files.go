package store

import (
	"errors"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vanterra/gimbal/internal/node/disk"
)

// acquireSegment returns a segment with its file open, or fs.ErrNotExist. The caller must call
// releaseSegment.
func (set *segmentSet) acquireSegment(number uint64) (*segment, error) {
	set.mutex.Lock()
	target := set.segments[number]
	if target == nil {
		set.mutex.Unlock()
		return nil, fs.ErrNotExist
	}
	set.addReference(target)
	set.mutex.Unlock()
	if err := set.openFile(target); err != nil {
		set.releaseSegment(target)
		return nil, err
	}
	return target, nil
}

// acquireBackgroundFile is acquireSegment that also returns a descriptor which bypasses the page cache.
func (set *segmentSet) acquireBackgroundFile(number uint64) (*segment, vfs.File, error) {
	target, err := set.acquireSegment(number)
	if err != nil {
		return nil, nil, err
	}
	file, err := set.openBackgroundFile(target)
	if err != nil {
		set.releaseSegment(target)
	}
	return target, file, err
}

func (set *segmentSet) openBackgroundFile(target *segment) (vfs.File, error) {
	target.openMutex.Lock()
	defer target.openMutex.Unlock()
	if target.backgroundFile != nil {
		return target.backgroundFile, nil
	}
	file, err := set.fs.Open(set.getPath(target.number))
	if err != nil {
		return nil, err
	}
	disk.BypassCache(file)
	set.mutex.Lock()
	defer set.mutex.Unlock()
	target.backgroundFile, set.backgroundSegments[target] = file, true
	return file, nil
}

// closeBackgroundFiles closes those that are not in use. So a scrub opens each file by its name, and notices one that
// was removed or replaced.
func (set *segmentSet) closeBackgroundFiles() {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	for target := range set.backgroundSegments {
		set.closeBackgroundFile(target)
	}
}

func (set *segmentSet) closeBackgroundFile(target *segment) {
	if target.referenceCount == 0 && target.backgroundFile != nil {
		_ = target.backgroundFile.Close() // nothing was written
		target.backgroundFile = nil
		delete(set.backgroundSegments, target)
	}
}

func (set *segmentSet) addReference(target *segment) {
	target.referenceCount++
	if target.idleElement != nil {
		set.idleFiles.MoveToBack(target.idleElement)
	}
}

// openForWriting creates the file of a new segment only after the index lists it durably.
func (set *segmentSet) openForWriting(target *segment) error {
	if err := set.index.syncSequence(target.listSequence); err != nil {
		return err
	}
	return set.openFile(target)
}

func (set *segmentSet) openFile(target *segment) error {
	target.openMutex.Lock()
	defer target.openMutex.Unlock()
	if target.file != nil {
		return nil
	}
	var file vfs.File
	var err error
	if path := set.getPath(target.number); target.isNew {
		if file, err = set.createFile(path); err == nil {
			target.entryRequest = set.directorySync.addRequest()
		}
	} else {
		file, err = set.fs.Open(path, vfs.RandomReadsOption)
	}
	if err == nil {
		target.file, target.isNew = file, false
	}
	return err
}

// createFile fails if path has content, which FS.Create would discard.
func (set *segmentSet) createFile(path string) (vfs.File, error) {
	file, err := set.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified, vfs.RandomReadsOption)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err == nil && info.Size() > 0 {
		err = &fs.PathError{Op: "create", Path: path, Err: fs.ErrExist}
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func (set *segmentSet) releaseSegment(target *segment) {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if target.referenceCount--; target.referenceCount > 0 || target.file == nil {
		return
	}
	if target.size >= set.getSizeLimit() {
		set.deactivateSegment(target)
	}
	if set.isClosed {
		set.closeFile(target)
	} else if target.idleElement == nil && !slices.Contains(set.active[target.group], target) {
		target.idleElement = set.idleFiles.PushBack(target)
		if set.idleFiles.Len() > set.maxIdleFiles {
			set.closeFile(set.idleFiles.Front().Value.(*segment))
		}
	}
}

// closeFile removes target from the descriptor cache and closes its file unless it is in use.
// A file is reopened read-only, so the segment is sealed.
func (set *segmentSet) closeFile(target *segment) {
	if target.idleElement != nil {
		set.idleFiles.Remove(target.idleElement)
		target.idleElement = nil
	}
	set.deactivateSegment(target)
	set.closeBackgroundFile(target)
	if target.referenceCount == 0 && target.file != nil {
		_ = target.file.Close() // whatever the index refers to was synced
		target.file = nil
	}
}

// closeCachedFile closes a descriptor that may hide the removal or replacement of its file.
func (set *segmentSet) closeCachedFile(number uint64) {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if target := set.segments[number]; target != nil {
		set.closeFile(target)
	}
}

// closeFiles closes every file that is not in use. The others close on release.
func (set *segmentSet) closeFiles() {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	set.isClosed = true
	for _, target := range set.segments {
		set.closeFile(target)
	}
}
