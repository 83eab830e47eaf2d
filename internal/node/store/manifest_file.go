package store

import (
	"errors"
	"io"
	"io/fs"
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vanterra/gimbal/internal/base/durable"
	"github.com/vanterra/gimbal/internal/node/disk"
)

// manifestFile is the descriptor below the retryFile of a manifest. If another program removes the file, restoreFile moves
// the descriptor to a copy between two of Pebble's calls.
type manifestFile struct {
	vfs.File
	name string
	// directoryInfo describes the index's directory at the creation of the file.
	directoryInfo fs.FileInfo
	// lock guards File and isClosed. It is held during I/O, so it is no mutex.
	lock     chan struct{}
	isClosed bool
}

func (m *manifestFile) runLocked(operation func() error) error {
	m.lock <- struct{}{}
	defer func() { <-m.lock }()
	return operation()
}

func (m *manifestFile) WriteAt(data []byte, offset int64) (count int, err error) {
	err = m.runLocked(func() error {
		count, err = m.File.WriteAt(data, offset)
		return err
	})
	return count, err
}

func (m *manifestFile) Sync() error { return m.runLocked(func() error { return m.File.Sync() }) }

func (m *manifestFile) SyncData() error {
	return m.runLocked(func() error { return m.File.SyncData() })
}

func (m *manifestFile) Close() error {
	return m.runLocked(func() error {
		m.isClosed = true
		return m.File.Close()
	})
}

// isRemoved reports whether the file is missing from the directory in which it was created. Another directory, or another
// file at its path, may belong to another index.
func (m *manifestFile) isRemoved(fileSystem vfs.FS) bool {
	if _, err := fileSystem.Stat(m.name); !errors.Is(err, fs.ErrNotExist) {
		return false
	}
	directoryInfo, err := fileSystem.Stat(fileSystem.PathDir(m.name))
	return err == nil && !disk.IsOtherFile(m.directoryInfo, directoryInfo)
}

// restoreFile writes the manifest again if it satisfies isRemoved, and gives files the new one. The caller syncs the directory.
func (m *manifestFile) restoreFile(fileSystem vfs.FS, files *trackedFiles) (isRestored bool, err error) {
	err = m.runLocked(func() error {
		if m.isClosed || !m.isRemoved(fileSystem) {
			return nil
		}
		temporaryPath := m.name + ".tmp"
		copied, err := fileSystem.Create(temporaryPath, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		_, copyError := io.Copy(copied, io.NewSectionReader(m.File, 0, math.MaxInt64))
		info, err := copied.Stat()
		if err = errors.Join(copyError, err, copied.Sync()); err == nil {
			err = fileSystem.Rename(temporaryPath, m.name)
		}
		if err != nil {
			return errors.Join(err, copied.Close())
		}
		_ = m.File.Close() // The copy has its content.
		m.File, isRestored = copied, true
		files.replaceInfo(m.name, info)
		return nil
	})
	return isRestored, err
}

// restoreManifest writes the latest manifest again if another program has removed it, and reports whether it is linked. While
// that fails, the store refuses writes.
func (d *database) restoreManifest() (isLinked bool) {
	for !d.fs.files.isManifestLinked(d.fs) { // The copy can be removed too.
		manifest, isRestored := d.fs.files.getManifest(), false
		if !d.fs.retryOperation(func() (err error) {
			isRestored, err = manifest.restoreFile(d.fs.FS, &d.fs.files)
			return err
		}) || !isRestored && manifest == d.fs.files.getManifest() {
			return false
		}
		d.logger.Warn("restored a file of the index that another program has removed", "path", manifest.name)
	}
	return d.fs.retryOperation(func() error { return durable.SyncDirectory(d.fs.FS, d.path) })
}
