package store

import (
	"fmt"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// Each Open replays a WAL, whose flush makes a compaction due.
func TestOneFailedOperationDuringOpenLosesNothing(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		blobs := f.storeBlobs(4, 100)
		require.NoError(t, f.index.db.Flush())
		for _, b := range blobs {
			require.NoError(t, b.storePair(f.Store, 1, 0))
		}
		f.crashStore()
		image := f.disk
		for failedIndex, isReached := int64(1), true; isReached; failedIndex++ {
			f.disk = image.CrashClone(vfs.CrashCloneCfg{})
			var operationCount atomic.Int64
			description := "no failure"
			f.setInjector(func(op errorfs.Op) error {
				if operationCount.Add(1) != failedIndex {
					return nil
				}
				description = fmt.Sprintf("failed operation %d, of kind %d, on %s", failedIndex, op.Kind, op.Path)
				return syscall.EIO
			})
			if s, err := Open(f.getConfig()); err == nil {
				_ = s.Close() // The failed operation may be one of its own.
			}
			synctest.Wait()
			isReached = operationCount.Load() >= failedIndex
			f.setInjector(nil)
			f.startStore()
			for _, b := range blobs {
				require.NoError(t, b.readPair(t, f.Store, 0), description)
				require.NoError(t, b.readPair(t, f.Store, 1), description)
			}
			f.stopStore()
		}
	})
}
