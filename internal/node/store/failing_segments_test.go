package store_test

import (
	"errors"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/erasure"
	"github.com/vanterra/gimbal/internal/node/reconcile/assignment/assignmenttest"
)

// The controller evicts a node only if it reports a failed disk without interruption.
func TestDiskStaysFailedWhileNoSegmentCanBeCreated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		params := blob.Params{ShardCount: 4, PartitionCount: 1, StripeSize: blob.MinStripeSize}
		target := assignmenttest.OpenStoreOnFS(t, params, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && strings.Contains(op.Path, "/segments/") {
				return syscall.EROFS
			}
			return nil
		})))
		assignmenttest.StartStore(t, target)
		encoder, err := erasure.NewCodec(params)
		require.NoError(t, err)
		metadata, pairGroups, err := encoder.EncodeBlob([]byte("content"))
		require.NoError(t, err)
		writer, err := target.CreatePair(metadata, 0, 0)
		if err == nil {
			err = errors.Join(writer.WriteGroup(0, pairGroups[0][params.GetSliverIndex(metadata.GetID(), 0)]), writer.Commit())
		}
		require.ErrorIs(t, err, syscall.EROFS)
		for elapsed := time.Duration(0); elapsed < time.Minute; elapsed += time.Second {
			require.True(t, target.GetUsage().HasFailedDisk(), "%s after the failed write", elapsed)
			time.Sleep(time.Second)
		}
	})
}
