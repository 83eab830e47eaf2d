package store

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/durable"
	"github.com/vanterra/gimbal/internal/blob"
)

const lostFoundPath = "/data/" + lostFoundDirectoryName

func (f *fixture) readLostFoundFiles() (contents [][]byte) {
	names, _ := f.disk.List(lostFoundPath)
	slices.Sort(names)
	for _, name := range names {
		content, err := durable.ReadFile(f.disk, f.disk.PathJoin(lostFoundPath, name))
		require.NoError(f.t, err)
		contents = append(contents, content)
	}
	return contents
}

// requireImportableBlobs requires that the store reports the files in lost+found, and that each of blobs is intact in one.
func (f *fixture) requireImportableBlobs(blobs []testBlob) {
	f.t.Helper()
	contents, isIntact := f.readLostFoundFiles(), map[blob.ID]bool{}
	for _, content := range contents {
		for pair, err := range ScanFile(testParams, bytes.NewReader(content), int64(len(content))) {
			require.NoError(f.t, err)
			isIntact[pair.ID] = isIntact[pair.ID] || pair.IsIntact
		}
	}
	for index, b := range blobs {
		require.True(f.t, isIntact[b.id], "blob %d", index)
	}
	require.Equal(f.t, len(contents), f.GetUsage().UnknownFileCount)
}

// startCopy creates the first segment as another program would, and keeps it open.
func (f *fixture) startCopy(content []byte) vfs.File {
	file, err := f.disk.Create(f.segments.getPath(1), vfs.WriteCategoryUnspecified)
	require.NoError(f.t, err)
	_, err = file.WriteAt(bytes.Clone(content), 0)
	require.NoError(f.t, err)
	return file
}

func (f *fixture) finishCopy(file vfs.File, content []byte) {
	_, err := file.WriteAt(bytes.Clone(content), 0)
	require.NoError(f.t, err)
	require.NoError(f.t, file.Close())
}

// segmentLosses remove the first segment, and end with a running store that has noticed.
var segmentLosses = map[string]func(f *fixture, blobs []testBlob){
	"missing at a start": func(f *fixture, _ []testBlob) { f.restartWithoutFirstSegment() },
	"removed while open": func(f *fixture, _ []testBlob) {
		require.NoError(f.t, f.disk.Remove(f.segments.getPath(1)))
		advanceTime(time.Minute)
	},
	"emptied while missing": func(f *fixture, blobs []testBlob) {
		require.NoError(f.t, f.disk.Remove(f.segments.getPath(1)))
		for _, b := range blobs {
			require.NoError(f.t, f.DeletePair(b.id, 0))
		}
		advanceTime(10 * time.Second)
	},
	"unreadable before it went missing": func(f *fixture, blobs []testBlob) {
		for _, b := range blobs {
			f.dropUnreadablePair(b)
		}
		f.stopStore()
		f.setInjector(nil)
		require.NoError(f.t, f.disk.Remove(f.segments.getPath(1)))
		f.startStore()
	},
	"missing while the index is rebuilt": func(f *fixture, _ []testBlob) {
		f.restartWithoutFirstSegment()
		f.stopStore()
		f.markIndexCorrupt()
		f.startStore()
	},
}

func TestReturnedSegmentIsSetAsideWheneverItsCopyStalls(t *testing.T) {
	for name, loseSegment := range segmentLosses {
		// The copy stalls before the first byte, in the first block, in the first pair, after a pair and at the end.
		for _, copiedPermille := range []int{0, 1, 125, 500, 1000} {
			for variant := range 4 {
				isPreallocated, isRestarted := variant&1 != 0, variant&2 != 0
				t.Run(fmt.Sprintf("%s/%d/preallocated=%t/restarted=%t", name, copiedPermille, isPreallocated, isRestarted), func(t *testing.T) {
					runWithFixture(t, func(t *testing.T, f *fixture) {
						blobs, content := f.storeLiveBlobs(4), f.readFirstSegment()
						loseSegment(f, blobs)
						copied := bytes.Clone(content[:len(content)*copiedPermille/1000])
						if isPreallocated {
							copied = append(copied, make([]byte, len(content)-len(copied))...)
						}
						file := f.startCopy(copied)
						if isRestarted {
							f.stopStore()
							f.startStore()
						}
						require.Zero(t, f.runWithReopens(20*time.Second))
						f.finishCopy(file, content)
						require.Equal(t, [][]byte{content}, f.readLostFoundFiles())
						require.Equal(t, 1, f.GetUsage().UnknownFileCount)
						require.Zero(t, f.GetUsage().PairCount)
					})
				})
			}
		}
	}
}

func TestTruncatedSegmentKeepsItsPairsAndIsSetAside(t *testing.T) {
	for _, restoreDelay := range []time.Duration{0, time.Minute} {
		for _, isOpen := range []bool{false, true} {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				blobs, content := f.storeLiveBlobs(4), f.readFirstSegment()
				f.stopStore()
				if isOpen {
					f.startStore()
				}
				f.editFile(f.segments.getPath(1), func(data []byte) []byte { return data[:len(data)*6/10] })
				if !isOpen {
					f.startStore()
				}
				require.Error(t, blobs[3].readPair(t, f.Store, 0))
				advanceTime(restoreDelay)
				f.requireReadableBlobs(blobs[:2])
				f.stopStore()
				require.NoError(t, durable.WriteFile(f.disk, f.segments.getPath(1), content))
				f.startStore()
				require.NoError(t, f.DeletePair(blobs[0].id, 0))
				advanceTime(time.Minute)
				f.requireReadableBlobs(blobs[1:2])
				// The store has never missed blobs[2] if the file returned before a read of it.
				firstDropped := 2
				if isOpen && restoreDelay == 0 {
					firstDropped = 3
				}
				f.requireReadableBlobs(blobs[2:firstDropped])
				f.requireImportableBlobs(blobs[firstDropped:])
				require.NotContains(t, f.listFiles("/data/segments", ""), f.segments.getPath(1))
			})
		}
	}
}

func TestCopyOverASegmentIsSetAsideWheneverItStalls(t *testing.T) {
	for scenario, copiedPermilles := range map[string][]int{
		"while open": {0, 1, 125, 500, 625}, "at a start": {0, 1, 125, 500, 625},
		"while the index is rebuilt": {0, 1, 125, 625}, // A file that ends after a pair looks complete without an index.
	} {
		for _, copiedPermille := range copiedPermilles {
			t.Run(fmt.Sprintf("%s/%d", scenario, copiedPermille), func(t *testing.T) {
				runWithFixture(t, func(t *testing.T, f *fixture) {
					blobs, content := f.storeLiveBlobs(4), f.readFirstSegment()
					copiedSize := len(content) * copiedPermille / 1000
					f.editFile(f.segments.getPath(1), func(data []byte) []byte { return data[:copiedSize] })
					file, err := f.disk.OpenReadWrite(f.segments.getPath(1), vfs.WriteCategoryUnspecified)
					require.NoError(t, err)
					if scenario == "while open" {
						advanceTime(time.Minute)
					}
					for restartIndex := range 2 {
						if f.stopStore(); restartIndex == 0 && scenario == "while the index is rebuilt" {
							f.markIndexCorrupt()
						}
						f.startStore()
						require.Zero(t, f.runWithReopens(time.Minute))
					}
					_, err = file.WriteAt(content[copiedSize:], int64(copiedSize))
					require.NoError(t, errors.Join(err, file.Close()))
					f.stopStore()
					f.startStore()
					advanceTime(time.Minute)
					// The store has copied the pairs that were complete, and erased them unless it had salvaged them.
					copiedCount := len(blobs) * copiedPermille / 1000
					if scenario == "while the index is rebuilt" {
						copiedCount = 0
					}
					f.requireReadableBlobs(blobs[:copiedCount])
					f.requireImportableBlobs(blobs[copiedCount:])
				})
			})
		}
	}
}

func TestSegmentThatWasAbsentDuringADeletionIsSetAside(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		blobs, path := f.storeLiveBlobs(3), f.segments.getPath(1)
		advanceTime(2 * scrubStartDelay)
		require.NoError(t, f.disk.Rename(path, "/moved"))
		require.NoError(t, f.DeletePair(blobs[0].id, 0))
		advanceTime(30 * time.Second)
		require.NoError(t, f.disk.Rename("/moved", path))
		advanceTime(time.Minute)
		f.requireImportableBlobs(blobs)
		require.False(t, blobs[0].hasContent(t, f.Store))
	})
}

func TestUnknownFilesReplaceNothingAndAreCountedUntilDeleted(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		blobs := f.storeLiveBlobs(1)
		for _, content := range []string{"first", "second"} {
			for _, name := range []string{"0000000099.segment", "notes.unverified"} {
				require.NoError(t, durable.WriteFile(f.disk, "/data/segments/"+name, []byte(content)))
			}
			advanceTime(2 * unknownFileInterval)
		}
		require.Equal(t, "first second first second", string(bytes.Join(f.readLostFoundFiles(), []byte(" "))))
		require.Equal(t, 4, f.GetUsage().UnknownFileCount)
		require.NoError(t, f.disk.RemoveAll(lostFoundPath))
		advanceTime(2 * unknownFileInterval)
		require.Zero(t, f.GetUsage().UnknownFileCount)
		f.requireReadableBlobs(blobs)
	})
}

func TestUnknownFileIsReportedOnAFullDisk(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.storeLiveBlobs(1)
		content := f.restartWithoutFirstSegment()
		f.writeFirstSegmentAt(content, 0)
		require.NoError(t, f.Sync())
		f.failWrites(syscall.ENOSPC)
		for range 2 { // The second store has a read-only index.
			advanceTime(time.Minute)
			require.Equal(t, 1, f.GetUsage().UnknownFileCount)
			require.Equal(t, content, f.readFirstSegment())
			f.stopStore()
			f.startStore()
		}
	})
}

func TestZeroedPairIsErasedLikeAnyDamagedOne(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		blobs := f.storeLiveBlobs(3)
		f.dropZeroedPair(blobs[2])
		advanceTime(time.Minute)
		require.False(t, blobs[2].hasContent(t, f.Store))
		require.Empty(t, f.readLostFoundFiles())
		f.requireReadableBlobs(blobs[:2])
	})
}

func TestSegmentNumbersAreNeverReused(t *testing.T) {
	runWithMachine(t, func(t *testing.T, m *machine) {
		var previous uint64
		for step, restart := range []func(){
			func() { m.restartWith(m.disk) },
			func() { m.restartWith(m.losePower()) },
			func() { m.stopStore(); m.markIndexCorrupt(); m.startStore(); m.finishSync() },
			func() { m.restartWith(m.disk) },
			m.replaceWithEmptyStore,
			func() {},
		} {
			b := m.storeLiveBlobs(1)[0]
			pairs, _ := m.getLocations(b.id).findPairs(b.id)
			require.Greater(t, pairs[0].location.segment, previous, "step %d", step)
			m.requireReadableBlobs([]testBlob{b})
			previous = pairs[0].location.segment
			require.NoError(t, m.DeletePair(b.id, 0))
			advanceTime(10 * time.Second)
			require.Empty(t, m.listFiles("/data/segments", ""))
			restart()
		}
	})
}

// runAfterEveryPowerLoss calls check with a store on each image that a power loss during run could leave.
func (f *fixture) runAfterEveryPowerLoss(run, check func()) {
	var mutex sync.Mutex
	var images []*vfs.MemFS
	disk := f.disk
	f.setInjector(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && !strings.Contains(op.Path, reserveDirectoryName) && !strings.Contains(op.Path, probeFileName) {
			mutex.Lock()
			defer mutex.Unlock()
			for _, percent := range []int{0, 50, 100} {
				random := rand.New(rand.NewPCG(uint64(len(images)), 0))
				images = append(images, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}))
			}
		}
		return nil
	})
	run()
	f.stopStore()
	f.setInjector(nil)
	require.Greater(f.t, len(images), 30)
	for _, image := range images {
		f.stopStore()
		f.disk = image
		f.startStore()
		advanceTime(30 * time.Second)
		check()
	}
}

func TestOwnSegmentsAreNeverSetAsideAfterAPowerLoss(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		b := newTestBlob(t, testParams, 0, 3000)
		f.runAfterEveryPowerLoss(func() {
			require.NoError(t, errors.Join(b.storePair(f.Store, 0, 0), b.appendPair(f.Store, 1, 0)))
			require.NoError(t, errors.Join(f.DeletePair(b.id, 0), f.DeletePair(b.id, 1)))
			advanceTime(5 * time.Second)
		}, func() {
			require.Empty(t, f.readLostFoundFiles())
			require.Len(t, f.listFiles("/data/segments", ""), int(f.GetUsage().PairCount))
		})
	})
}

func TestTruncatedSegmentSurvivesAPowerLossAtEveryWrite(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		blobs := f.storeLiveBlobs(4)
		cutPair := f.getIndexedExtent(blobs[2])
		truncated := f.readFirstSegment()[:cutPair.getEnd()-1]
		f.stopStore()
		require.NoError(t, durable.WriteFile(f.disk, f.segments.getPath(1), truncated))
		f.runAfterEveryPowerLoss(func() {
			f.startStore()
			advanceTime(15 * time.Second)
			require.Len(t, f.readLostFoundFiles(), 1)
		}, func() {
			f.requireReadableBlobs(blobs[:2])
			require.True(t, slices.ContainsFunc(f.readLostFoundFiles(), func(content []byte) bool {
				return len(content) == len(truncated) && bytes.HasSuffix(content, truncated[cutPair.offset:])
			}))
		})
	})
}
