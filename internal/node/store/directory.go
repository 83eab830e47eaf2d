package store

import (
	"errors"
	"fmt"
	"io/fs"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/vanterra/gimbal/internal/base/durable"
	"github.com/vanterra/gimbal/internal/blob"
)

// storeDirectory is the files of a store other than its index and segments: its subdirectories, locks and reserve.
type storeDirectory struct {
	fs     vfs.FS
	path   string
	params blob.Params
	format formatState
	// hasUnsyncedDirectory means that a power loss could still remove the whole store.
	hasUnsyncedDirectory atomic.Bool
}

func (d *storeDirectory) getPath(name string) string { return d.fs.PathJoin(d.path, name) }

// createDirectories succeeds on a disk that refuses writes if the directories exist, since that can still be served
// from. Sync then fails until they are durable.
func (d *storeDirectory) createDirectories() error {
	for _, path := range d.getDirectories() {
		if err := durable.CreateDirectory(d.fs, path); err != nil {
			if _, statError := d.fs.Stat(path); statError != nil {
				return err
			}
			d.hasUnsyncedDirectory.Store(true)
		}
	}
	return nil
}

func (d *storeDirectory) getDirectories() []string {
	return []string{d.path, d.getPath(segmentDirectoryName), d.getPath(indexDirectoryName)}
}

// syncDirectories completes what createDirectories could not.
func (d *storeDirectory) syncDirectories() error {
	if !d.hasUnsyncedDirectory.Load() {
		return nil
	}
	for _, path := range d.getDirectories() {
		if err := durable.CreateDirectory(d.fs, path); err != nil {
			return fmt.Errorf("%w: %w", ErrFull, err)
		}
	}
	d.hasUnsyncedDirectory.Store(false)
	return nil
}

// setIndexAside replaces the index with an empty one. It keeps the old files, which hold the commit
// records, unless those of an earlier index are still there. The corrupt file makes this atomic: a
// crash never leaves part of the old index in use.
func (d *storeDirectory) setIndexAside() error {
	fileSystem, corruptPath := d.fs, d.getPath(corruptFileName)
	if err := durable.WriteFile(fileSystem, corruptPath, nil); err != nil {
		return err
	}
	if _, err := fileSystem.Stat(d.getPath(damagedDirectoryName)); errors.Is(err, fs.ErrNotExist) {
		if err := fileSystem.Rename(d.getPath(indexDirectoryName), d.getPath(damagedDirectoryName)); err != nil {
			return err
		}
	}
	if err := fileSystem.RemoveAll(d.getPath(indexDirectoryName)); err != nil {
		return err
	}
	if err := durable.CreateDirectory(fileSystem, d.getPath(indexDirectoryName)); err != nil {
		return err
	}
	if err := fileSystem.Remove(corruptPath); err != nil {
		return err
	}
	return durable.SyncDirectory(fileSystem, d.path)
}
