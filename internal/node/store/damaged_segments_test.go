package store

import (
	"os"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/durable"
)

func TestOneReadDropsEveryLostPairOfItsSegment(t *testing.T) {
	for name, test := range map[string]struct {
		damageFile  func(f *fixture, path string)
		intactCount int
	}{
		"truncated": {func(f *fixture, path string) {
			f.editFile(path, func(data []byte) []byte { return data[:len(data)/2-1] })
		}, 3},
		"truncated and extended": {func(f *fixture, path string) {
			f.editFile(path, func(data []byte) []byte { clear(data[len(data)/2:]); return data })
		}, 4},
		"removed":    {func(f *fixture, path string) { require.NoError(f.t, f.disk.Remove(path)) }, 0},
		"unopenable": {func(f *fixture, _ string) { f.failSegmentOperations(syscall.EACCES, errorfs.OpOpen) }, 0},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				blobs := f.storeLiveBlobs(8)
				f.segments.closeCachedFile(1)
				test.damageFile(f, f.segments.getPath(1))
				require.Error(t, blobs[7].readPair(t, f.Store, 0))
				advanceTime(2 * maintenanceInterval)
				for index, b := range blobs {
					_, wasReported := f.lostPairs.Load(b.id)
					require.Equal(t, index >= test.intactCount, wasReported, "blob %d", index)
				}
				f.requireReadableBlobs(blobs[:test.intactCount])
			})
		})
	}
}

func TestPairInAReplacedSegmentIsNotAcknowledged(t *testing.T) {
	config := Config{FS: vfs.Default, Directory: t.TempDir(), Params: testParams}
	opened, err := Open(config)
	require.NoError(t, err)
	defer func() { require.NoError(t, opened.Close()) }()
	earlier, later := newTestBlob(t, testParams, 0, 3000), newTestBlob(t, testParams, 1, 3000)
	require.NoError(t, earlier.storePair(opened, 0, 0))
	content, err := os.ReadFile(opened.segments.getPath(1))
	require.NoError(t, err)
	require.NoError(t, durable.WriteFile(vfs.Default, opened.segments.getPath(1), content))
	require.Error(t, later.storePair(opened, 0, 0))
	require.NoError(t, opened.maintainDisk(t.Context()))
	require.NoError(t, later.storePair(opened, 0, 0))
	require.NoError(t, opened.Close())

	opened, err = Open(config)
	require.NoError(t, err)
	require.NoError(t, earlier.readPair(t, opened, 0))
	require.NoError(t, later.readPair(t, opened, 0))
}
