package store

import (
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/durable"
)

func TestSalvagedPairsSurviveAPowerLoss(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		blobs := f.storeLiveBlobs(2)
		content := f.restartWithoutFirstSegment()
		require.NoError(t, durable.SyncDirectory(f.disk, f.segments.directory))
		f.stopStore()
		f.writeFirstSegmentAt(content, 0)
		f.markIndexCorrupt()
		f.startStore()
		f.requireReadableBlobs(blobs)
		f.crashStore()
		f.startStore()
		f.requireReadableBlobs(blobs)
	})
}

func TestSegmentThatASalvageCannotSyncOrReadIsSetAside(t *testing.T) {
	for _, kind := range []errorfs.OpKind{errorfs.OpFileSyncData, errorfs.OpOpen, errorfs.OpFileReadAt, errorfs.OpStat} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			blobs := f.storeLiveBlobs(2)
			f.stopStore()
			f.markIndexCorrupt()
			f.failSegmentOperations(syscall.EIO, kind)
			f.startStore()
			f.setInjector(nil)
			f.runWithReopens(time.Minute)
			require.Zero(t, f.GetUsage().PairCount)
			f.requireImportableBlobs(blobs)
		})
	}
}
