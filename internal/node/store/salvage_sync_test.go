package store

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/durable"
	"github.com/vanterra/gimbal/internal/base/knownbug"
)

func TestSalvagedPairsSurviveAPowerLoss(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		blobs := f.storeLiveBlobs(2)
		content := f.restartWithoutFirstSegment()
		require.NoError(t, durable.SyncDirectory(f.disk, f.segments.directory))
		f.stopStore()
		f.writeFirstSegmentAt(content, 0)
		f.startStore()
		f.requireReadableBlobs(blobs)
		f.crashStore()
		f.startStore()
		f.requireReadableBlobs(blobs)
	})
}

func TestRestoredZeroedPairSurvivesAPowerLoss(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		blobs, content := f.storeLiveBlobs(2), f.readFirstSegment()
		checksumOffset := len(content) - checksumSize
		f.writeFirstSegmentAt(make([]byte, checksumSize), checksumOffset)
		require.ErrorIs(t, blobs[1].readPair(t, f.Store, 0), ErrCorrupt)
		file, err := f.disk.Open(f.segments.getPath(1))
		require.NoError(t, err)
		require.NoError(t, file.Sync())
		require.NoError(t, file.Close())
		f.writeFirstSegmentAt(content[checksumOffset:], checksumOffset)
		advanceTime(2 * maintenanceInterval)
		f.requireReadableBlobs(blobs)
		f.crashStore()
		f.startStore()
		f.requireReadableBlobs(blobs)
	})
}

func TestDeletedContentLeavesASegmentWhoseSyncFailedDuringItsSalvage(t *testing.T) {
	knownbug.ExpectFailure(t, 288)
	runWithFixture(t, func(t *testing.T, f *fixture) {
		blobs := f.storeLiveBlobs(2)
		content := f.restartWithoutFirstSegment()
		f.stopStore()
		f.writeFirstSegmentAt(content, 0)
		f.setInjector(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSyncData && strings.HasSuffix(op.Path, getSegmentName(1)) {
				return syscall.EIO
			}
			return nil
		})
		f.startStore()
		f.setInjector(nil)
		require.NoError(t, f.DeletePair(blobs[0].id, 0))
		advanceTime(5 * time.Minute)
		require.False(t, blobs[0].hasContent(t, f.Store))
	})
}
