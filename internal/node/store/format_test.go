package store

import (
	"maps"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/durable"
)

// readTree returns the content of every file under directory, and an entry for every directory.
func (f *fixture) readTree(directory string) map[string]string {
	tree := map[string]string{directory + "/": ""}
	for _, path := range f.listFiles(directory, "") {
		if info, err := f.disk.Stat(path); err == nil && info.IsDir() {
			maps.Copy(tree, f.readTree(path))
			continue
		}
		content, err := durable.ReadFile(f.disk, path)
		require.NoError(f.t, err)
		tree[path] = string(content)
	}
	return tree
}

// recordCrashImages returns what a power loss before each write of action, and after the last, would leave.
func (f *fixture) recordCrashImages(action func()) (images []*vfs.MemFS) {
	recorded := make(chan *vfs.MemFS, 1000)
	f.setInjector(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			recorded <- f.disk.CrashClone(vfs.CrashCloneCfg{})
			recorded <- f.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
		}
		return nil
	})
	action()
	f.setInjector(nil)
	for len(recorded) > 0 {
		images = append(images, <-recorded)
	}
	return append(images, f.disk.CrashClone(vfs.CrashCloneCfg{}))
}

func TestStoreOfAnotherReleaseOrOwnerIsRefusedUnchanged(t *testing.T) {
	for name, edit := range map[string]func(*fixture, *Config){
		"later lock": func(f *fixture, _ *Config) {
			require.NoError(f.t, f.disk.Rename("/data/lock/"+formatLockName(LatestFormat), "/data/lock/"+formatLockName(LatestFormat+1)))
		},
		"later Pebble format": func(f *fixture, _ *Config) {
			marker, _, err := atomicfs.LocateMarker(f.disk, "/data/index", pebbleFormatMarker)
			require.NoError(f.t, err)
			require.NoError(f.t, marker.Move("099"))
			require.NoError(f.t, marker.Close())
		},
		"later format key": func(f *fixture, _ *Config) {
			db, err := pebble.Open("/data/index", &pebble.Options{FS: unlockedFS{f.disk}, Logger: pebbleLogger{f.config.Logger}})
			require.NoError(f.t, err)
			require.NoError(f.t, db.Set([]byte{formatPrefix}, []byte(getFormatValue(testParams, LatestFormat+1)), pebble.Sync))
			require.NoError(f.t, db.Close())
		},
		"other parameters": func(_ *fixture, config *Config) { config.Params.PartitionCount++ },
		"other owner":      func(_ *fixture, config *Config) { config.Owner = "n1" },
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				f.fillIndex()
				require.NoError(t, f.MarkFormat(LatestFormat))
				f.stopStore()
				config := f.getConfig()
				edit(f, &config)
				before := f.readTree("/data")
				_, err := Open(config)
				require.ErrorIs(t, err, ErrIncompatible)
				require.Equal(t, before, f.readTree("/data"))
			})
		})
	}
}

func TestMarkingSurvivesAPowerLossAtEveryWrite(t *testing.T) {
	for _, step := range []struct{ from, to int }{{1, 2}, {1, 3}, {2, 3}} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			b := f.fillIndex()
			require.NoError(t, f.MarkFormat(step.from))
			require.Equal(t, step.from, f.GetFormat())
			images := f.recordCrashImages(func() { require.NoError(t, f.MarkFormat(step.to)) })
			require.Greater(t, len(images), 6)
			for index, image := range images {
				f.stopStore()
				f.disk = image
				f.startStore()
				require.Contains(t, []int{step.from, step.to}, f.GetFormat())
				if index == len(images)-1 {
					require.Equal(t, step.to, f.GetFormat())
				}
				require.True(t, f.GetFormat() == 1 || f.hasLockDirectory())
				require.NoError(t, f.MarkFormat(step.to))
				f.crashStore()
				f.startStore()
				require.Equal(t, step.to, f.GetFormat())
				require.True(t, f.IsSynced(0))
				require.Equal(t, 3000, f.GetRecordCount(0))
				require.NoError(t, b.readPair(t, f.Store, 0))
			}
		})
	}
}

// A release of format 2 refuses a store whose lock directory has any name but "format-2".
func TestLockDirectoryNamesOnlyTheMarkedFormats(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.MarkFormat(2))
		f.stopStore()
		f.startStore()
		require.Equal(t, []string{"/data/lock/format-2"}, f.listFiles("/data/lock", ""))
		require.NoError(t, f.MarkFormat(3))
		require.NoError(t, f.MarkFormat(2))
		require.Equal(t, 3, f.GetFormat())
		require.Contains(t, f.listFiles("/data/lock", ""), "/data/lock/format-3")
	})
}

// Format 1 takes this lock before it opens the index.
func TestFormat1CanLockOnlyAnUnmarkedStore(t *testing.T) {
	config := Config{FS: vfs.Default, Directory: t.TempDir(), Params: testParams}
	for _, isMarked := range []bool{false, true} {
		s, err := Open(config)
		require.NoError(t, err)
		if isMarked {
			require.NoError(t, s.MarkFormat(LatestFormat))
		}
		_, err = Open(config)
		require.ErrorContains(t, err, "another process")
		require.NoError(t, s.Close())
		if lock, err := vfs.Default.Lock(s.getPath(lockName)); isMarked {
			require.ErrorIs(t, err, syscall.EISDIR)
		} else {
			require.NoError(t, err)
			require.NoError(t, lock.Close())
		}
	}
}
