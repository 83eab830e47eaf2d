package store

import (
	"bytes"
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/durable"
	"github.com/vanterra/gimbal/internal/blob"
)

func (f *fixture) markIndexCorrupt() {
	require.NoError(f.t, durable.WriteFile(f.disk, "/data/"+corruptFileName, nil))
}

func TestSalvageKeepsExactlyTheIntactPairs(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		var blobs []testBlob
		for index, size := range []int{0, 1, 3000, 3000, 3000, 200_000, 5 << 20, 100} {
			b := newTestBlob(t, testParams, index, size)
			blobs = append(blobs, b)
			require.NoError(t, b.storePair(f.Store, index%testParams.ShardCount, 2))
			// One aborted write leaves a gap, and one leaves the start of a pair.
			for groupCount := range min(2, len(b.pairGroups)) {
				shard := (index + 1) % testParams.ShardCount
				writer, err := f.CreatePair(b.metadata, shard, 0)
				require.NoError(t, err)
				if groupCount > 0 {
					require.NoError(t, writer.WriteGroup(0, b.getPairGroup(0, shard)))
				}
				writer.Abort()
			}
		}
		damagedOffsets := map[int]int64{2: 20, 3: 2000} // in the first block, and in a sliver
		for index, offset := range damagedOffsets {
			entry, err := f.GetEntry(blobs[index].id)
			require.NoError(t, err)
			position := entry.Pairs[0].location
			f.editFile(f.segments.getPath(position.segment), func(data []byte) []byte { data[position.offset+offset]++; return data })
		}
		f.stopStore()
		f.markIndexCorrupt()
		f.startStore()

		require.EqualValues(t, len(blobs)-len(damagedOffsets), f.GetUsage().PairCount)
		advanceTime(time.Minute) // for compaction
		for index, b := range blobs {
			if _, isDamaged := damagedOffsets[index]; !isDamaged {
				require.NoError(t, b.readPair(t, f.Store, index%testParams.ShardCount), "blob %d", index)
			}
		}
	})
}

func TestSalvageSurvivesAPowerLossAtEveryWrite(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		blobs := f.storeBlobs(3, 3000)
		f.stopStore()
		f.markIndexCorrupt()
		images := make(chan *vfs.MemFS, 1000)
		f.setInjector(func(op errorfs.Op) error {
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				images <- f.disk.CrashClone(vfs.CrashCloneCfg{})
			}
			return nil
		})
		f.startStore()
		f.stopStore()
		f.setInjector(nil)
		require.Greater(t, len(images), 10)
		for len(images) > 0 {
			f.stopStore()
			f.disk = <-images
			f.startStore()
			advanceTime(2 * maintenanceInterval)
			for _, b := range blobs {
				require.NoError(t, b.readPair(t, f.Store, 0))
			}
		}
	})
}

func TestSalvageWaitsForAFullDisk(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		b := f.storeBlobs(1, 3000)[0]
		f.stopStore()
		f.markIndexCorrupt()
		f.failWrites(syscall.ENOSPC)
		_, err := Open(f.getConfig())
		require.ErrorIs(t, err, ErrFull)
		f.setInjector(nil)
		f.startStore()
		require.NoError(t, b.readPair(t, f.Store, 0))
	})
}

func TestSalvageSkipsASegmentThatDisappearsAfterTheListing(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		b := f.storeBlobs(1, 3000)[0]
		removedPath := f.segments.getPath(1000)
		f.stopStore()
		require.NoError(t, durable.WriteFile(f.disk, removedPath, make([]byte, 100)))
		f.markIndexCorrupt()
		var wasOpened atomic.Bool
		f.setInjector(func(op errorfs.Op) error {
			if op.Kind != errorfs.OpOpen || op.Path != removedPath {
				return nil
			}
			wasOpened.Store(true)
			return syscall.ENOENT
		})
		f.startStore()
		require.True(t, wasOpened.Load())
		require.NoError(t, b.readPair(t, f.Store, 0))
	})
}

func TestOnlyALastingReadErrorInTheIndexCausesASalvage(t *testing.T) {
	for _, isLasting := range []bool{false, true} {
		t.Run(fmt.Sprint(isLasting), func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				b := f.fillIndex()
				table := f.listFiles("/data/index", ".sst")[0]
				var isFailing atomic.Bool
				isFailing.Store(true)
				f.setInjector(func(op errorfs.Op) error {
					if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(table, op.Path) && isFailing.Load() {
						return syscall.EIO
					}
					return nil
				})
				require.ErrorIs(t, f.ScanEntries(0, func(Entry) bool { return true }), syscall.EIO)
				require.ErrorIs(t, <-f.runResult, ErrReopen)
				f.stopStore()
				isFailing.Store(isLasting)
				f.startStore()
				isFailing.Store(false)
				require.Equal(t, !isLasting, f.IsSynced(0))
				require.NoError(t, b.readPair(t, f.Store, 0))
			})
		})
	}
}

func FuzzFindPair(f *testing.F) {
	b := newTestBlob(f, testParams, 0, 100)
	f.Add(getChecksumSeed(b.id, Pair{Shard: 1}).appendBlocks([]byte("gap"), getMetadataRun(b.metadata.GetLayout()), b.metadata.Bytes()))
	f.Fuzz(func(t *testing.T, data []byte) {
		if found, isFound := findPair(testParams, data); isFound {
			require.Less(t, found.location.offset, int64(len(data)))
			require.Less(t, found.Shard, testParams.ShardCount)
			require.NoError(t, blob.Layout{Params: testParams, Size: found.BlobSize}.Validate())
		}
	})
}

func TestSalvageFindsThePairsAfterAnAbortedCopy(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		aborted, intact := newTestBlob(t, testParams, 1, 9<<20), newTestBlob(t, testParams, 2, 3000)
		appender := f.NewPairAppender()
		require.NoError(t, aborted.appendGroups(appender, 0, 0, 0, 1))
		require.NoError(t, intact.appendGroups(appender, 0, 0, 0, 1))
		require.NoError(t, commitBatch(appender))
		appender.Close()
		f.stopStore()
		f.markIndexCorrupt()
		f.startStore()
		require.NoError(t, intact.readPair(t, f.Store, 0))
	})
}

func FuzzScanFile(f *testing.F) {
	b := newTestBlob(f, testParams, 0, 100)
	seed, layout, pairGroup := getChecksumSeed(b.id, Pair{Shard: 1}), b.metadata.GetLayout(), b.getPairGroup(0, 1)
	primaries, secondaries := getGroupRuns(layout, 0)
	stored := seed.appendBlocks(seed.appendBlocks(nil, getMetadataRun(layout), b.metadata.Bytes()), primaries, pairGroup)
	f.Add(seed.appendBlocks(stored, secondaries, pairGroup[primaries.getDataLength():]))
	f.Fuzz(func(t *testing.T, data []byte) {
		for pair, err := range ScanFile(testParams, bytes.NewReader(data), int64(len(data))) {
			require.NoError(t, err)
			require.True(t, !pair.IsIntact || pair.Offset+getStoredLength(pair.Layout) <= int64(len(data)))
		}
	})
}
