package disk

import (
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// GuardedFS calls Check before each operation that opens or changes a file by its path, and fails with its error.
type GuardedFS struct {
	vfs.FS
	Check func() error
}

func openChecked[File any](check func() error, open func() (File, error)) (file File, _ error) {
	if err := check(); err != nil {
		return file, err
	}
	return open()
}

func (g GuardedFS) runChecked(operation func() error) error {
	if err := g.Check(); err != nil {
		return err
	}
	return operation()
}

// Create implements vfs.FS.
func (g GuardedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return openChecked(g.Check, func() (vfs.File, error) { return g.FS.Create(name, category) })
}

// Open implements vfs.FS.
func (g GuardedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return openChecked(g.Check, func() (vfs.File, error) { return g.FS.Open(name, options...) })
}

// OpenReadWrite implements vfs.FS.
func (g GuardedFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return openChecked(g.Check, func() (vfs.File, error) { return g.FS.OpenReadWrite(name, category, options...) })
}

// Lock implements vfs.FS.
func (g GuardedFS) Lock(name string) (io.Closer, error) {
	return openChecked(g.Check, func() (io.Closer, error) { return g.FS.Lock(name) })
}

// Remove implements vfs.FS.
func (g GuardedFS) Remove(name string) error {
	return g.runChecked(func() error { return g.FS.Remove(name) })
}

// RemoveAll implements vfs.FS.
func (g GuardedFS) RemoveAll(name string) error {
	return g.runChecked(func() error { return g.FS.RemoveAll(name) })
}

// Rename implements vfs.FS.
func (g GuardedFS) Rename(oldName, newName string) error {
	return g.runChecked(func() error { return g.FS.Rename(oldName, newName) })
}

// MkdirAll implements vfs.FS.
func (g GuardedFS) MkdirAll(name string, mode os.FileMode) error {
	return g.runChecked(func() error { return g.FS.MkdirAll(name, mode) })
}
