package spool

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
)

func TestHungDiskFailsOnlyTheBodiesThatNeedIt(t *testing.T) {
	hungKinds := map[string]errorfs.OpKind{
		"create": errorfs.OpCreate, "remove": errorfs.OpRemove, "usage": errorfs.OpGetDiskUsage,
		"preallocate": errorfs.OpFilePreallocate, "write": errorfs.OpFileWriteAt, "read": errorfs.OpFileReadAt,
	}
	for name, hungKind := range hungKinds {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { checkHungDisk(t, hungKind) })
		})
	}
}

func checkHungDisk(t *testing.T, hungKind errorfs.OpKind) {
	diskRecovered := make(chan struct{})
	spooler := newSpooler(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == hungKind {
			<-diskRecovered
		}
		return nil
	})))
	spoolBody := func(size, expectedSize int) error {
		params := blob.Params{ShardCount: 4, PartitionCount: 1, StripeSize: 4 << 10}
		content, err := spooler.ReadBody(t.Context(), params, "", bytes.NewReader(make([]byte, size)), int64(expectedSize))
		if err != nil {
			return err
		}
		defer content.ReleaseCharge()
		defer content.Release()
		_, err = spooler.BuildMetadata(t.Context(), content)
		return err
	}
	const size = 100 << 10
	startTime, fileResult := time.Now(), make(chan error)
	go func() { fileResult <- spoolBody(size, maxMemoryBodySize+1) }()
	synctest.Wait()

	require.NoError(t, spoolBody(size, size), "a body in memory")
	require.Zero(t, time.Since(startTime), "the wait of a body in memory")
	require.ErrorIs(t, <-fileResult, ErrUnavailable)
	require.ErrorIs(t, spoolBody(size, 0), ErrUnavailable, "a later body in a file")
	require.Equal(t, diskTimeout, time.Since(startTime), "only the first body waits for the timeout")

	close(diskRecovered)
	synctest.Wait()
	require.NoError(t, spoolBody(size, 0), "a body in a file after the recovery")
}
