package disk

import (
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Reader is an open file.
type Reader interface {
	io.ReaderAt
	io.Closer
}

// Opener opens the files of one directory tree for a few reads each. It is safe for concurrent use.
type Opener struct {
	FS vfs.FS

	state openerState
}

// OpenFile is FS.Open. With DefaultFS, it bypasses the Go scheduler if the kernel has the path in memory.
// It then also skips GuardedFS.Check, so the caller must not trust the content.
func (o *Opener) OpenFile(path string) (Reader, error) {
	if file := o.openCached(path); file != nil {
		return file, nil
	}
	return o.FS.Open(path)
}
