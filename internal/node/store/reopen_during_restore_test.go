package store

import (
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/durable"
)

func TestReopenKeepsAStalledRestoreOfUnlistedPairs(t *testing.T) {
	// Each case ends with a running store that lacks segment 1, and lists no lost pair for it.
	for name, loseSegment := range map[string]func(f *fixture, blobs []testBlob){
		"unreadable before it went missing": func(f *fixture, blobs []testBlob) {
			f.failSegmentOperations(syscall.EIO, errorfs.OpFileReadAt)
			for _, stored := range blobs {
				require.Error(f.t, stored.readPair(f.t, f.Store, 0))
			}
			f.stopStore()
			f.failSegmentOperations(nil)
			require.NoError(f.t, f.disk.Remove(f.segments.getPath(1)))
			f.startStore()
		},
		"missed by an earlier release, and another segment returns": func(f *fixture, blobs []testBlob) {
			f.restartWithoutFirstSegment()
			require.NoError(f.t, blobs[0].storePair(f.Store, 1, 0))
			f.stopAsEarlierRelease(map[uint64]int64{})
			otherPath := f.segments.getPath(2)
			otherContent, err := durable.ReadFile(f.disk, otherPath)
			require.NoError(f.t, err)
			require.NoError(f.t, f.disk.Remove(otherPath))
			f.startStore()
			require.NoError(f.t, durable.WriteFile(f.disk, otherPath, otherContent))
		},
		"missed by an earlier release, and short at the upgrade": func(f *fixture, _ []testBlob) {
			content := f.restartWithoutFirstSegment()
			f.stopAsEarlierRelease(map[uint64]int64{})
			f.writeFirstSegmentAt(content[:len(content)/3], 0)
			f.startStore()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(_ *testing.T, f *fixture) {
				blobs, content := f.storeLiveBlobs(4), f.readFirstSegment()
				loseSegment(f, blobs)
				copiedSize := len(content) / 3
				f.writeFirstSegmentAt(make([]byte, len(content)), 0)
				f.writeFirstSegmentAt(content[:copiedSize], 0)
				f.runWithReopens(time.Minute)
				f.writeFirstSegmentAt(content[copiedSize:], copiedSize)
				f.runWithReopens(time.Minute)
				f.stopStore()
				f.startStore()
				f.requireReadableBlobs(blobs)
			})
		})
	}
}
