package store

import (
	"bytes"
	"errors"
	"fmt"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/durable"
	"github.com/vanterra/gimbal/internal/node/disk"
)

// hasContent reports whether a segment holds the first or last 16 bytes of b's pair of shard 0, or its ID.
func (b testBlob) hasContent(t *testing.T, s *Store) bool {
	names, err := s.config.FS.List(s.segments.directory)
	require.NoError(t, err)
	pairGroup := b.getPairGroup(0, 0)
	for _, name := range names {
		content, err := durable.ReadFile(s.config.FS, s.config.FS.PathJoin(s.segments.directory, name))
		require.NoError(t, err)
		for _, sample := range [][]byte{b.id[:], pairGroup[:16], pairGroup[len(pairGroup)-16:]} {
			if bytes.Contains(content, sample) {
				return true
			}
		}
	}
	return false
}

func TestDeletedContentLeavesTheFiles(t *testing.T) {
	for name, interrupt := range map[string]func(*fixture){
		"running": func(*fixture) {},
		"crash":   func(f *fixture) { require.NoError(f.t, f.Sync()); f.crashStore(); f.startStore() },
		"stop":    func(f *fixture) { f.stopStore(); f.startStore() },
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				blobs := f.storeBlobs(100, 4096)
				require.True(t, blobs[50].hasContent(t, f.Store))
				require.NoError(t, f.DeletePair(blobs[50].id, 0))
				interrupt(f)
				advanceTime(time.Minute)
				f.crashStore()
				f.startStore()
				require.False(t, blobs[50].hasContent(t, f.Store))
				for _, b := range append(blobs[:50], blobs[51:]...) {
					require.NoError(t, b.readPair(t, f.Store, 0))
				}
			})
		})
	}
}

func TestRestartDoesNotEraseAgain(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.DeletePair(f.storeBlobs(10, 4096)[5].id, 0))
		advanceTime(2 * erasedBytesSaveInterval)
		require.Positive(t, testutil.ToFloat64(f.metrics.erasedBytes))
		f.crashStore()
		f.startStore()
		advanceTime(time.Minute)
		require.Zero(t, testutil.ToFloat64(f.metrics.erasedBytes))
	})
}

func TestGarbageBeyondTheMemoryLimitIsSwept(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		blobs := f.storeBlobs(10, 4096)
		addCount := func(count int) {
			f.segments.mutex.Lock()
			defer f.segments.mutex.Unlock()
			f.segments.garbageCount += count
		}
		addCount(maxGarbageExtents)
		require.NoError(t, f.DeletePair(blobs[5].id, 0))
		addCount(-maxGarbageExtents)
		advanceTime(time.Minute)
		require.False(t, blobs[5].hasContent(t, f.Store))
		require.NoError(t, errors.Join(blobs[4].readPair(t, f.Store, 0), blobs[6].readPair(t, f.Store, 0)))
	})
}

func TestHolesReturnSpaceWithoutCopying(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("hole punching needs Linux")
	}
	s, err := Open(Config{FS: disk.DefaultFS, Directory: t.TempDir(), Params: testParams})
	require.NoError(t, err)
	defer s.Close()
	var blobs []testBlob
	for seed := range 20 {
		blobs = append(blobs, newTestBlob(t, testParams, seed, 100_000))
		require.NoError(t, blobs[seed].storePair(s, 0, 0))
	}
	// The second pass meets the blocks that the first had to leave.
	for _, indexes := range [][]int{{1, 3, 5, 7, 9}, {2, 4, 6, 8}} {
		for _, index := range indexes {
			require.NoError(t, s.DeletePair(blobs[index].id, 0))
		}
		for _, target := range s.segments.segments {
			target.lastGarbageAt = time.Time{}
		}
		require.NoError(t, s.collector.collectGarbage(t.Context()))
	}
	usage := s.GetUsage()
	require.LessOrEqual(t, usage.StoredBytes, usage.LiveBytes+4*disk.BlockSize)
	require.Zero(t, testutil.ToFloat64(s.metrics.compactedBytes))
	for index, b := range blobs {
		if index >= 1 && index <= 9 {
			require.False(t, b.hasContent(t, s))
		} else {
			require.NoError(t, b.readPair(t, s, 0))
		}
	}
}

func TestReleaseOfASlotRemovesItsFiles(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.slotCount = 6
		blobs := f.storeBlobs(30, 3000)
		expectedBytes := f.getSegmentFileBytes()
		for _, b := range blobs {
			require.NoError(t, b.storePair(f.Store, 1, 0))
		}
		require.Len(t, f.listFiles("/data/segments", ""), 6)
		for _, b := range blobs {
			require.NoError(t, f.DeletePair(b.id, 0))
		}
		advanceTime(time.Minute)
		require.Equal(t, expectedBytes, f.getSegmentFileBytes())
		require.Zero(t, testutil.ToFloat64(f.metrics.erasedBytes)+testutil.ToFloat64(f.metrics.compactedBytes))
	})
}

func TestReadsDoNotSealTheActiveSegment(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		var blobs []testBlob
		for seed := range 2 * f.config.MaxOpenSegments {
			blobs = append(blobs, newTestBlob(t, testParams, seed, 100))
			require.NoError(t, blobs[seed].appendPair(f.Store, 0, 0))
		}
		for _, written := range blobs {
			require.NoError(t, written.storePair(f.Store, 1, 0))
			for _, b := range blobs {
				require.NoError(t, b.readPair(t, f.Store, 0))
			}
		}
		require.Len(t, f.listFiles("/data/segments", ""), len(blobs)+1)
	})
}

// The file system in memory has no holes, so its segments need compaction.
func TestCompactionReturnsSpaceUnderConcurrentReads(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		blobs := f.storeBlobs(40, 20000)
		expectedBytes := disk.AlignUp(f.getSegmentFileBytes() / 4)
		var staleReaders []*PairReader
		for _, b := range []testBlob{blobs[0], blobs[39]} {
			entry, err := f.GetEntry(b.id)
			require.NoError(t, err)
			reader, err := f.OpenPair(entry, 0)
			require.NoError(t, err)
			staleReaders = append(staleReaders, reader)
		}
		for _, b := range blobs[10:] {
			require.NoError(t, f.DeletePair(b.id, 0))
		}
		var readers sync.WaitGroup
		for _, b := range blobs[:10] {
			readers.Go(func() {
				for range 150 {
					assert.NoError(t, b.readPair(t, f.Store, 0))
					time.Sleep(100 * time.Millisecond)
				}
			})
		}
		readers.Wait()
		_, err := staleReaders[0].ReadGroup(0, true)
		require.NoError(t, err)
		_, err = staleReaders[1].ReadGroup(0, true)
		require.ErrorIs(t, err, ErrNotFound)
		require.Zero(t, testutil.ToFloat64(f.metrics.lostPairs))
		staleReaders[0].Close()
		staleReaders[1].Close()
		advanceTime(maintenanceInterval)
		require.Equal(t, expectedBytes, f.getSegmentFileBytes())
		require.Equal(t, expectedBytes, f.GetUsage().StoredBytes)
	})
}

// capacityFS is a disk of a fixed size that counts the blocks of segments that are not all zeros.
type capacityFS struct {
	vfs.FS
	capacity int64
}

func (c capacityFS) GetDiskUsage(directory string) (vfs.DiskUsage, error) {
	available := c.capacity
	names, _ := c.List(directory + "/segments")
	for _, name := range names {
		content, _ := durable.ReadFile(c.FS, directory+"/segments/"+name)
		for ; len(content) > 0; content = content[min(len(content), disk.BlockSize):] {
			if len(bytes.Trim(content[:min(len(content), disk.BlockSize)], "\x00")) > 0 {
				available -= disk.BlockSize
			}
		}
	}
	return vfs.DiskUsage{AvailBytes: uint64(max(0, available)), TotalBytes: uint64(c.capacity)}, nil
}

func TestDeletingFreesSpaceOnAFullDisk(t *testing.T) {
	// Small pairs need compaction, of a segment ten times the reserve.
	for _, size := range []int{1000, 100_000} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				const capacity = 2 << 20
				f.stopStore()
				f.wrapFS = func(base vfs.FS) vfs.FS { return capacityFS{base, capacity} }
				f.startStore()
				var blobs []testBlob
				for err := error(nil); !errors.Is(err, ErrFull); {
					require.NoError(t, err)
					blobs = append(blobs, newTestBlob(t, testParams, len(blobs), size))
					err = blobs[len(blobs)-1].storePair(f.Store, 0, 0)
				}
				blobs = blobs[:len(blobs)-1]
				require.False(t, f.GetUsage().Writable)
				for index := 0; index < len(blobs); index += 2 {
					require.NoError(t, f.DeletePair(blobs[index].id, 0))
				}
				advanceTime(time.Minute)
				require.Greater(t, f.GetUsage().FreeBytes, int64(capacity*2/5))
				for index := 1; index < len(blobs); index += 2 {
					require.NoError(t, blobs[index].readPair(t, f.Store, 0))
				}
			})
		})
	}
}

func TestPairThatWasErasedOnADiskTooFullForTheIndexDoesNotReturn(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		blobs := f.storeBlobs(3, 4096)
		f.setInjector(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileWriteAt && strings.Contains(op.Path, "/index/") {
				return syscall.ENOSPC
			}
			return nil
		})
		require.NoError(t, f.DeletePair(blobs[1].id, 0))
		advanceTime(10 * time.Second)
		require.False(t, blobs[1].hasContent(t, f.Store))
		f.crashStore()
		f.setInjector(nil)
		f.startStore()
		require.EqualValues(t, 2, f.GetUsage().PairCount)
		advanceTime(10 * time.Second)
		require.Empty(t, f.listFiles("/data/segments", unverifiedSuffix))
	})
}

func TestDeletedContentLeavesASegmentOverwrittenWithAnOlderCopy(t *testing.T) {
	for _, isCrash := range []bool{true, false} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			blobs, backup := f.storeBlobs(10, 4096), f.readFirstSegment()
			require.NoError(t, f.DeletePair(blobs[5].id, 0))
			advanceTime(2 * erasedBytesSaveInterval)
			require.False(t, blobs[5].hasContent(t, f.Store), "before the restore")
			if isCrash {
				f.crashStore()
			}
			f.stopStore()
			f.writeFirstSegmentAt(backup, 0)
			f.startStore()
			advanceTime(time.Minute)
			require.False(t, blobs[5].hasContent(t, f.Store), "after the restore")
			f.requireReadableBlobs(blobs[:5])
		})
	}
}
