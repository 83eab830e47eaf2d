package store

import (
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
)

// Bug 7771: the log has the format key and the segment list, and only the table in the manifest's last record has the entries.
func TestSegmentsSurviveTheLossOfTheLastManifestRecord(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		blobs := f.storeLiveBlobs(4)
		f.stopStore()
		f.startStore() // Open writes the log to a table.
		require.NoError(t, f.MarkFormat(LatestFormat))
		require.NoError(t, f.DeletePair(blobs[3].id, 0))
		advanceTime(time.Minute)
		f.stopStore()
		isOtherFile := func(path string) bool { return !strings.Contains(path, "/"+manifestFilePrefix) }
		manifestPath := slices.Max(slices.DeleteFunc(f.listFiles("/data/index", ""), isOtherFile))
		f.editFile(manifestPath, func(data []byte) []byte { return data[:len(data)-1] })
		f.startStore()
		advanceTime(time.Minute)
		f.requireReadableBlobs(blobs[:3])
	})
}

func TestCrashLeavesNoManifestGap(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		var mutex sync.Mutex
		var images []*vfs.MemFS
		random := rand.New(rand.NewPCG(7771, 0))
		f.setInjector(func(op errorfs.Op) error {
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && strings.HasPrefix(op.Path, "/data/index") {
				mutex.Lock()
				defer mutex.Unlock()
				for _, percent := range []int{0, 50, 100} {
					images = append(images, f.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}))
				}
			}
			return nil
		})
		for round := range byte(3) {
			for index := range byte(3) {
				require.NoError(t, f.syncNewRecord(blob.ID{0, round, index}))
				require.NoError(t, f.index.db.Flush())
			}
			require.NoError(t, f.index.db.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
			if round > 0 {
				require.NoError(t, f.syncNewRecord(blob.ID{1, round}))
			}
			f.stopStore()
			f.startStore()
		}
		f.setInjector(nil)
		mutex.Lock()
		defer mutex.Unlock()
		require.Greater(t, len(images), 300)
		for index, image := range images {
			require.NoError(t, checkManifestGap(image, "/data/index"), "image %d", index)
		}
	})
}
