package daemon

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/node/store"
)

const directoryCheckInterval = time.Second

// directoryGuard detects that the path of a node's data directory leads to another directory than at the start, as after
// a mount. The node's state in memory does not describe the files there, so it would overwrite them.
type directoryGuard struct {
	path, owner string

	mutex sync.Mutex
	// directory stays open, so that its inode number is not reused.
	directory *os.File
}

func newDirectoryGuard(path, owner string) (*directoryGuard, error) {
	directory, err := os.Open(path)
	return &directoryGuard{path: path, owner: owner, directory: directory}, err
}

// checkDirectory returns an error if the directory has been replaced or detached. It accepts one that was deleted and created again
// without an owner, which the node rebuilds, and leaves errors of the disk to the operation that follows.
func (g *directoryGuard) checkDirectory() error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	original, originalError := g.directory.Stat()
	current, currentError := os.Stat(g.path)
	isDeleted := originalError == nil && original.Sys().(*syscall.Stat_t).Nlink == 0
	isDetached := errors.Is(currentError, fs.ErrNotExist) && !isDeleted
	if isReplaced := originalError == nil && currentError == nil && !os.SameFile(original, current); !isReplaced && !isDetached {
		return nil
	}
	if isBound, err := store.CheckOwner(vfs.Default, g.path, g.owner); !isDeleted || isBound || err != nil {
		return fmt.Errorf("the data directory %s was mounted, unmounted or replaced while the node was running; "+
			"start the node again: %w", g.path, syscall.ESTALE)
	}
	recreated, err := os.Open(g.path)
	if err == nil {
		_ = g.directory.Close() // nothing was written
		g.directory = recreated
	}
	return err
}

// watchDirectory returns the first error of checkDirectory, or nil when ctx ends.
func (g *directoryGuard) watchDirectory(ctx context.Context) (err error) {
	for err == nil && wait.Sleep(ctx, directoryCheckInterval) {
		err = g.checkDirectory()
	}
	return err
}

func (g *directoryGuard) closeDirectory() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	_ = g.directory.Close() // nothing was written
}
