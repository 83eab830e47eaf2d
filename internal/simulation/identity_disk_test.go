package simulation

import (
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// identityFS is the identity directory of one process. A process that has lost power can neither replace nor
// overwrite its files.
type identityFS struct {
	vfs.FS
	process *process
}

func (f identityFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	if f.process.isDead.Load() {
		return nil, syscall.EIO
	}
	return f.FS.OpenReadWrite(name, category, options...)
}

func (f identityFS) Rename(oldName, newName string) error {
	if f.process.isDead.Load() {
		return syscall.EIO
	}
	return f.FS.Rename(oldName, newName)
}
