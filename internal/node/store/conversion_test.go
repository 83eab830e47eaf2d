package store

import (
	"bytes"
	"fmt"
	"io/fs"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/node/disk"
)

// withLean returns b as a pair in that layout stores it.
func (b testBlob) withLean(isLean bool) testBlob {
	result := testBlob{id: b.id, metadata: b.metadata.WithLean(isLean)}
	for group, pairGroups := range b.pairGroups {
		var shortened [][]byte
		for _, pairGroup := range pairGroups {
			shortened = append(shortened, pairGroup[:result.metadata.GetLayout().GetPairGroupSize(group)])
		}
		result.pairGroups = append(result.pairGroups, shortened)
	}
	return result
}

// storeConvertibleBlobs stores shard 0 of a blob of each size in one layout, and returns the full blobs.
func (f *fixture) storeConvertibleBlobs(isLean bool, sizes ...int) (blobs []testBlob) {
	require.NoError(f.t, f.MarkFormat(committee.AccessFormat))
	for seed, size := range sizes {
		blobs = append(blobs, newTestBlob(f.t, testParams, seed, size))
		require.NoError(f.t, blobs[seed].withLean(isLean).storePair(f.Store, 0, 2))
	}
	return blobs
}

// convertBlobs converts shard 0. onBatch, if set, precedes each batch.
func (f *fixture) convertBlobs(blobs []testBlob, isLean bool, onBatch func()) {
	for partition := range testParams.PartitionCount {
		require.NoError(f.t, f.ConvertPairs(f.t.Context(), Conversion{
			Partition: partition, IsLean: isLean,
			AdmitBatch: func(int) error {
				if onBatch != nil {
					onBatch()
				}
				return nil
			},
			ComputeSecondaries: func(groups []*LeanGroup) {
				for _, group := range groups {
					for _, b := range blobs {
						if b.id == group.Metadata.GetID() {
							group.Secondaries = b.getPairGroup(group.Index, 0)[len(group.Primaries):]
						}
					}
				}
			},
		}))
	}
}

func (f *fixture) getFirstPair(b testBlob) Pair {
	entry, err := f.GetEntry(b.id)
	require.NoError(f.t, err)
	require.NotEmpty(f.t, entry.Pairs)
	return entry.Pairs[0]
}

func (f *fixture) countLayouts() LayoutCounts {
	return f.GetLayoutCounts(committee.NewPartitionRange(0, testParams.PartitionCount))
}

func runInBothDirections(t *testing.T, test func(t *testing.T, f *fixture, isLean bool)) {
	for _, isLean := range []bool{true, false} {
		t.Run(fmt.Sprint("to lean ", isLean), func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) { test(t, f, isLean) })
		})
	}
}

func TestConversionRewritesOnlyLargeBlobs(t *testing.T) {
	runInBothDirections(t, func(t *testing.T, f *fixture, isLean bool) {
		blobs := f.storeConvertibleBlobs(!isLean, 0, 16<<10, 16<<10+1, 70_000, 4<<20+1)
		require.EqualValues(t, 3, f.countLayouts().GetUnconvertedCount(isLean))
		before := f.getFirstPair(blobs[4])
		advanceTime(time.Second)
		f.convertBlobs(blobs, isLean, nil)
		for range 2 {
			var liveBytes, omittedBytes int64
			for _, b := range blobs {
				layout := b.withLean(isLean).metadata.GetLayout()
				liveBytes += getStoredLength(layout)
				omittedBytes += b.metadata.GetLayout().GetPairSize() - layout.GetPairSize()
				require.NoError(t, b.withLean(isLean).readPair(t, f.Store, 0))
			}
			expected := map[bool]LayoutCounts{true: {LeanPairCount: 3, OmittedBytes: omittedBytes}, false: {FullPairCount: 3}}[isLean]
			require.Equal(t, expected, f.countLayouts())
			require.Equal(t, liveBytes, f.GetUsage().LiveBytes)
			f.crashStore()
			f.startStore()
		}
		after := f.getFirstPair(blobs[4])
		require.Equal(t, []any{before.Generation, before.UpdatedAt}, []any{after.Generation, after.UpdatedAt})
	})
}

func TestConversionSurvivesAPowerLossAtEveryWrite(t *testing.T) {
	runInBothDirections(t, func(t *testing.T, f *fixture, isLean bool) {
		blobs := f.storeConvertibleBlobs(!isLean, 20_000, 3000, 600_000, 30_000)
		images := make(chan *vfs.MemFS, 1000)
		f.setInjector(func(op errorfs.Op) error {
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				images <- f.disk.CrashClone(vfs.CrashCloneCfg{})
			}
			return nil
		})
		f.convertBlobs(blobs, isLean, nil)
		advanceTime(10 * time.Second) // The originals are erased.
		f.setInjector(nil)
		require.Greater(t, len(images), 10)
		for len(images) > 0 {
			f.stopStore()
			f.disk = <-images
			f.startStore()
			for _, b := range blobs {
				require.NoError(t, b.withLean(f.getFirstPair(b).IsLean).readPair(t, f.Store, 0))
			}
			f.convertBlobs(blobs, isLean, nil)
			require.Zero(t, f.countLayouts().GetUnconvertedCount(isLean))
		}
	})
}

func TestReaderFollowsAConvertedPair(t *testing.T) {
	runInBothDirections(t, func(t *testing.T, f *fixture, isLean bool) {
		// The second pair keeps the segment, so that the original is erased and not unlinked.
		blobs := f.storeConvertibleBlobs(!isLean, 4<<20+5000)
		require.NoError(t, blobs[0].storePair(f.Store, 1, 0))
		b, layout := blobs[0], blobs[0].metadata.GetLayout()
		reader, err := f.OpenPair(Entry{ID: b.id, Pairs: []Pair{f.getFirstPair(b)}}, 0)
		require.NoError(t, err)
		defer reader.Close()
		f.convertBlobs(blobs, isLean, nil)
		advanceTime(time.Minute)
		_, slivers, err := reader.ReadSlivers(layout.GetStripesPerGroup()+1, 2, nil)
		require.NoError(t, err)
		require.Equal(t, b.getPairGroup(1, 0)[layout.GetPrimarySize(0):][:2*layout.GetPrimarySize(0)], bytes.Join(slivers, nil))
		_, err = reader.ReadGroup(1, true)
		require.ErrorIs(t, err, ErrNotFound)
		require.NoError(t, b.withLean(isLean).readPair(t, f.Store, 0))
	})
}

func TestConversionRevivesNoDeletedPair(t *testing.T) {
	runInBothDirections(t, func(t *testing.T, f *fixture, isLean bool) {
		blobs := f.storeConvertibleBlobs(!isLean, 20_000)
		f.convertBlobs(blobs, isLean, func() { require.NoError(t, f.DeletePair(blobs[0].id, 0)) })
		require.ErrorIs(t, blobs[0].readPair(t, f.Store, 0), ErrNotFound)
		require.Zero(t, f.countLayouts())
		advanceTime(time.Minute)
		require.Zero(t, f.getSegmentFileBytes())
	})
}

func TestPairStaysLeanAfterWrongSecondaries(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		blobs := f.storeConvertibleBlobs(true, 4<<20+5000, 20_000, 21_000, 22_000, 23_000)
		last := blobs[0].getPairGroup(1, 0)
		last[len(last)-1]++
		f.convertBlobs(blobs, false, nil)
		for index, b := range blobs {
			require.NoError(t, b.withLean(index == 0).readPair(t, f.Store, 0))
		}
	})
}

func TestSalvageAndScanFileFindBothLayouts(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		b := f.storeConvertibleBlobs(true, 70_000)[0]
		require.NoError(t, b.storePair(f.Store, 1, 0))
		content, layouts := f.readFirstSegment(), map[int]blob.Layout{}
		for pair, err := range ScanFile(testParams, bytes.NewReader(content), int64(len(content))) {
			require.NoError(t, err)
			require.True(t, pair.IsIntact)
			layouts[pair.Shard] = pair.Layout
		}
		require.Equal(t, map[int]blob.Layout{0: b.withLean(true).metadata.GetLayout(), 1: b.metadata.GetLayout()}, layouts)
		f.stopStore()
		f.markIndexCorrupt()
		f.startStore()
		require.NoError(t, b.withLean(true).readPair(t, f.Store, 0))
		require.NoError(t, b.readPair(t, f.Store, 1))
	})
}

func TestReadGroupsOmitsSecondariesOnlyOfLargeBlobs(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		blobs := f.storeConvertibleBlobs(false, 3000, 20_000)
		keys := []GroupKey{{ID: blobs[0].id, OmitsSecondaries: true}, {ID: blobs[1].id, OmitsSecondaries: true}, {ID: blobs[1].id}}
		content, err := f.ReadGroups(t.Context(), disk.Normal, 0, keys, 1<<20)
		require.NoError(t, err)
		defer content.Release()
		require.Equal(t, []bool{false, true, false}, content.IsLean)
		for index, b := range []testBlob{blobs[0], blobs[1].withLean(true), blobs[1]} {
			require.Equal(t, append(bytes.Clone(b.metadata.Bytes()), b.getPairGroup(0, 0)...), bytes.Join(content.Groups[index], nil))
		}
	})
}

func TestLeanPairsNeedFormat3(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.MarkFormat(committee.ReferenceFormat))
		require.ErrorContains(t, newTestBlob(t, testParams, 0, 20_000).withLean(true).storePair(f.Store, 0, 0), "needs format 3")
		require.ErrorContains(t, f.ConvertPairs(t.Context(), Conversion{IsLean: true}), "needs format 3")
	})
}

// The scrubber and the compaction read from a list of pairs that can be hours old.
func TestOutdatedPairListDropsNoConvertedPair(t *testing.T) {
	runInBothDirections(t, func(t *testing.T, f *fixture, isLean bool) {
		blobs := f.storeConvertibleBlobs(!isLean, 4<<20+5000)
		b, original := blobs[0], f.getFirstPair(blobs[0])
		f.convertBlobs(blobs, isLean, nil)
		advanceTime(time.Minute)
		_, err := f.disk.Stat(f.segments.getPath(original.location.segment))
		require.ErrorIs(t, err, fs.ErrNotExist)
		for index := range b.pairGroups {
			groups := []storedGroup{getStoredGroup(testParams, identifiedPair{b.id, original}, index)}
			content, err := f.readStoredGroups(t.Context(), disk.Normal, groups, []bool{false})
			require.NoError(t, err)
			require.NoError(t, b.withLean(isLean).readPair(t, f.Store, 0))
			require.Nil(t, content.Groups[0], "the secondary slivers of the listed layout do not exist")
			content.Release()

			groups[0].omitSecondaries()
			content, err = f.readStoredGroups(t.Context(), disk.Normal, groups, []bool{false})
			require.NoError(t, err)
			require.Len(t, slices.Concat(content.Groups[0]...), groups[0].contentSize)
			require.True(t, bytes.HasSuffix(slices.Concat(content.Groups[0]...), b.withLean(true).getPairGroup(index, 0)))
			content.Release()
		}
	})
}
