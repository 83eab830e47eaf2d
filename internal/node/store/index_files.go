package store

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vanterra/gimbal/internal/node/disk"
)

const manifestFilePrefix = "MANIFEST-"

var errManifestUnlinked = fmt.Errorf("%w: another program has removed or replaced the manifest of the index", ErrReopen)

// trackedFiles has the logs and the manifest that Pebble has created and not removed. It would not notice that another program has
// unlinked one, since its descriptors stay valid, and later commits would be lost with the index.
type trackedFiles struct {
	mutex sync.Mutex
	// infos has the logs and the latest manifest, by path.
	infos map[string]fs.FileInfo
	// checkedLogs has the logs that were linked at a check after their latest write.
	checkedLogs map[string]bool
	// manifest is the latest one, or nil.
	manifest *manifestFile
}

func isManifest(name string) bool { return strings.HasPrefix(path.Base(name), manifestFilePrefix) }

// addFile returns the descriptor that replaces file, which has just been created. After an error that is file.
func (t *trackedFiles) addFile(fileSystem vfs.FS, name string, file vfs.File) (vfs.File, error) {
	if path.Ext(name) != ".log" && !isManifest(name) {
		return file, nil
	}
	info, err := file.Stat()
	var directoryInfo fs.FileInfo
	if err == nil && isManifest(name) {
		directoryInfo, err = fileSystem.Stat(fileSystem.PathDir(name))
	}
	if err != nil {
		return file, err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if isManifest(name) {
		maps.DeleteFunc(t.infos, func(other string, _ fs.FileInfo) bool { return isManifest(other) })
		t.manifest = &manifestFile{File: file, name: name, directoryInfo: directoryInfo, lock: make(chan struct{}, 1)}
		file = t.manifest
	}
	t.infos[name] = info
	return file, nil
}

func (t *trackedFiles) getManifest() *manifestFile {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.manifest
}

// replaceInfo does nothing unless name is tracked.
func (t *trackedFiles) replaceInfo(name string, info fs.FileInfo) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.infos[name] != nil {
		t.infos[name] = info
	}
}

func (t *trackedFiles) forgetFile(name string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.infos, name)
	delete(t.checkedLogs, name)
}

// markLogWritten makes the next check include the log.
func (t *trackedFiles) markLogWritten(name string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.checkedLogs, name)
}

// resetChecks makes the next check include every log.
func (t *trackedFiles) resetChecks() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	clear(t.checkedLogs)
}

// startCheck returns the manifest and the logs that are not in checkedLogs, and adds those.
func (t *trackedFiles) startCheck() map[string]fs.FileInfo {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	infos := map[string]fs.FileInfo{}
	for name, info := range t.infos {
		if !t.checkedLogs[name] {
			if infos[name] = info; !isManifest(name) {
				t.checkedLogs[name] = true
			}
		}
	}
	return infos
}

func (t *trackedFiles) isTracked(name string) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.infos[name] != nil
}

// isManifestLinked reports whether the path of the latest manifest still names it.
func (t *trackedFiles) isManifestLinked(fileSystem vfs.FS) bool {
	t.mutex.Lock()
	infos := maps.Clone(t.infos)
	t.mutex.Unlock()
	for name, created := range infos {
		if isManifest(name) {
			current, err := fileSystem.Stat(name)
			return err == nil && !disk.IsOtherFile(created, current)
		}
	}
	return false
}

// listUnlinkedFiles returns the paths of startCheck that name no file or another file.
func (t *trackedFiles) listUnlinkedFiles(fileSystem vfs.FS) (names []string) {
	for name, created := range t.startCheck() {
		current, err := fileSystem.Stat(name)
		isUnlinked := errors.Is(err, fs.ErrNotExist) || err == nil && disk.IsOtherFile(created, current)
		if isUnlinked && t.isTracked(name) { // Pebble may have removed it meanwhile
			t.markLogWritten(name)
			names = append(names, name)
		}
	}
	return names
}

// replaceUnlinkedFiles reports whether every committed batch is in linked files. If a log is unlinked, it first flushes
// the memtables, and stops waiting for that only if the disk fails after closing is closed. A manifest that cannot be
// restored ends all writes, since a flush would remove logs that the manifest on disk still needs.
func (d *database) replaceUnlinkedFiles(closing <-chan struct{}) (isDurable bool) {
	names := d.fs.files.listUnlinkedFiles(d.fs)
	if slices.ContainsFunc(names, isManifest) {
		if !d.restoreManifest() {
			d.fs.abandon()
			d.fs.retryOperation(func() error { return errManifestUnlinked })
		}
		names = slices.DeleteFunc(names, isManifest)
	}
	if len(names) == 0 || d.fs.isFrozen() {
		return !d.fs.isFrozen()
	}
	flushed, err := d.AsyncFlush()
	if err != nil {
		return false
	}
	select {
	case <-flushed:
	case <-closing:
		select {
		case <-flushed:
		case <-d.fs.getFailingSignal():
			return false
		}
	}
	for _, name := range names {
		d.fs.files.forgetFile(name)
	}
	return !d.fs.isFrozen()
}
