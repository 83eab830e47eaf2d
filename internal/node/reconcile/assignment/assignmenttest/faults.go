package assignmenttest

import (
	"context"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/node/store"
)

// NewUnreadableFS returns a file system in memory on which reads of segments fail until isReadable is set.
func NewUnreadableFS() (_ vfs.FS, isReadable *atomic.Bool) {
	isReadable = new(atomic.Bool)
	return errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if !isReadable.Load() && op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".segment") {
			return syscall.EIO
		}
		return nil
	})), isReadable
}

// StartStore runs the background tasks of target until the test ends or stop is called.
func StartStore(t testing.TB, target *store.Store) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	runError := make(chan error, 1)
	go func() {
		defer close(runError)
		runError <- target.Run(ctx)
	}()
	stop = func() {
		cancel()
		require.NoError(t, <-runError)
	}
	t.Cleanup(stop)
	return stop
}
