package membership

import (
	"io"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vanterra/gimbal/internal/base/durable"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

const (
	// reserveFile holds the disk space with which a node follows the epochs on a full disk. A node in an old epoch
	// learns of no deletion, and releases no slot.
	reserveFile = "reserve"
	// The reserve has minReserveSize bytes plus reserveFactor times the size of the committee, which grows in a rotation.
	minReserveSize = 16 << 10
	reserveFactor  = 2
)

// writeWithReserve is durable.WriteFile for the file name, and gives up the reserve if the disk is full.
func (a *Agent) writeWithReserve(name string, content []byte) error {
	fileSystem := a.config.FS
	path := fileSystem.PathJoin(a.config.Directory, name)
	err := durable.WriteFile(fileSystem, path, content)
	if a.config.Self.Role != identity.RoleNode || name != committeeFile && name != acceptanceFile {
		return err
	}
	if durable.IsOutOfSpace(err) && fileSystem.Remove(fileSystem.PathJoin(a.config.Directory, reserveFile)) == nil {
		err = durable.WriteFile(fileSystem, path, content)
	}
	a.refillReserve(max(len(content), len(a.documents.Committee)))
	return err
}

// refillReserve grows the reserve as far as the disk allows. The next write of a committee tries again.
func (a *Agent) refillReserve(committeeSize int) {
	path, size := a.config.FS.PathJoin(a.config.Directory, reserveFile), int64(minReserveSize+reserveFactor*committeeSize)
	if info, err := a.config.FS.Stat(path); err == nil && info.Size() >= size {
		return
	}
	if file, err := a.config.FS.Create(path, vfs.WriteCategoryUnspecified); err == nil {
		// A file system that compresses would allocate nothing for zeros.
		_, _ = io.CopyN(file, rand.NewChaCha8([32]byte{}), size)
		_ = file.Close()
	}
}
