package faultnode

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestSlowDiskDelaysReadsAndSyncsOnlyWhileOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := &SlowDisk{Delay: time.Second}
		file, err := disk.Wrap(vfs.NewMem()).Create("segment", vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		for isSlow, expected := range map[bool]time.Duration{false: 0, true: 2 * time.Second} {
			disk.isSlow.Store(isSlow)
			startTime := time.Now()
			_, err = file.Write([]byte("data"))
			require.NoError(t, err)
			require.NoError(t, file.Sync())
			_, err = file.ReadAt(make([]byte, 4), 0)
			require.NoError(t, err)
			require.Equal(t, expected, time.Since(startTime))
		}
	})
}
