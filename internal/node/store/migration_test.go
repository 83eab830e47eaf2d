package store

import (
	"errors"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/base/durable"
	"github.com/vanterra/gimbal/internal/committee"
)

// stopAsEarlierRelease leaves an index without a segment list, whose one-byte keys have values.
func (f *fixture) stopAsEarlierRelease(values map[byte]any) {
	numbers, err := f.index.listValues(getSegmentListKey(0), getSegmentListKey(math.MaxUint64), math.MaxInt)
	require.NoError(f.t, err)
	for _, number := range numbers {
		f.index.putKey(append([]byte{segmentListPrefix}, number[:8]...), nil)
	}
	f.index.putValue(nextSegmentKey, nil)
	f.index.putValue(missingSegmentsKey, nil)
	for key, value := range values {
		f.index.putValue(key, codec.Marshal(value))
	}
	f.stopStore()
}

func (f *fixture) readIndexValue(key byte) []byte {
	require.NoError(f.t, f.Sync())
	value, err := readValue(f.index.db.DB, key)
	require.NoError(f.t, err)
	return value
}

// returnedSegmentStates are the keys with which an earlier release reads segment 1 when it returns.
var returnedSegmentStates = map[string]map[byte]any{
	"missed":                   {missingSegmentsKey: []uint64{1}},
	"missed with a stale size": {missingSegmentsKey: []uint64{1}, indexedSizesKey: map[uint64]int64{1: 1 << 20}},
	"new since the shutdown":   {modificationTimesKey: map[uint64]int64{}},
	"after an index loss":      {lostIndexKey: 1},
}

func TestMigrationIndexesASegmentThatHasReturned(t *testing.T) {
	if testing.Short() {
		t.Skip("-short skips the power losses of four migrations")
	}
	for name, values := range returnedSegmentStates {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				blobs := f.storeLiveBlobs(3)
				content := f.restartWithoutFirstSegment()
				f.stopAsEarlierRelease(values)
				require.NoError(t, durable.WriteFile(f.disk, f.segments.getPath(1), content))
				f.startWithReadOnlyIndex()
				advanceTime(time.Minute)
				require.Equal(t, content, f.readFirstSegment())
				f.stopStore()
				f.runAfterEveryPowerLoss(f.startStore, func() {
					f.requireReadableBlobs(blobs)
					require.Empty(t, f.readLostFoundFiles())
					require.Nil(t, f.readIndexValue(lostIndexKey))
					require.Nil(t, f.readIndexValue(indexedSizesKey))
				})
			})
		})
	}
}

func TestMigrationSetsAnUnfinishedCopyAside(t *testing.T) {
	for name, values := range returnedSegmentStates {
		for _, copiedPermille := range []int{1, 125, 375} {
			for _, isPreallocated := range []bool{false, true} {
				t.Run(name, func(t *testing.T) {
					runWithFixture(t, func(t *testing.T, f *fixture) {
						blobs := f.storeLiveBlobs(4)
						content := f.restartWithoutFirstSegment()
						f.stopAsEarlierRelease(values)
						copied := slices.Clone(content[:len(content)*copiedPermille/1000])
						if isPreallocated {
							copied = append(copied, make([]byte, len(content)-len(copied))...)
						}
						file := f.startCopy(copied)
						f.startStore()
						advanceTime(time.Minute)
						f.requireReadableBlobs(blobs[:copiedPermille/250])
						require.Equal(t, [][]byte{copied}, f.readLostFoundFiles())
						f.finishCopy(file, content)
						f.requireImportableBlobs(blobs)
					})
				})
			}
		}
	}
}

func TestMigrationKeepsThePairsThatAnEarlierReleaseListedAsLost(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		blobs, content := f.storeLiveBlobs(4), f.readFirstSegment()
		f.dropUnreadablePair(blobs[3]) // The key is that of a lost pair.
		f.stopAsEarlierRelease(map[byte]any{missingSegmentsKey: []uint64{1}})
		f.setInjector(nil)
		file := f.startCopy(content[:len(content)/4*3])
		f.startStore()
		advanceTime(time.Minute)
		f.finishCopy(file, content)
		f.requireReadableBlobs(blobs[:3])
		f.requireImportableBlobs(blobs)
	})
}

func TestMigrationListsOrdinarySegmentsAndErasesTheirGarbage(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		blobs := f.storeLiveBlobs(3)
		require.NoError(t, errors.Join(blobs[0].appendPair(f.Store, 1, 0), f.DeletePair(blobs[0].id, 0), f.DeletePair(blobs[0].id, 1)))
		f.stopAsEarlierRelease(nil)
		f.runAfterEveryPowerLoss(f.startStore, func() {
			f.requireReadableBlobs(blobs[1:])
			require.False(t, blobs[0].hasContent(t, f.Store))
			require.Equal(t, []string{f.segments.getPath(1)}, f.listFiles("/data/segments", ""))
			require.Empty(t, f.readLostFoundFiles())
		})
	})
}

func TestMigrationIndexesThePairsOfAnOlderCopy(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		blobs, backup := f.storeLiveBlobs(3), f.readFirstSegment()
		require.NoError(t, f.DeletePair(blobs[1].id, 0))
		f.stopAsEarlierRelease(map[byte]any{modificationTimesKey: map[uint64]int64{1: 1}})
		require.NoError(t, durable.WriteFile(f.disk, f.segments.getPath(1), backup))
		f.startWithReadOnlyIndex()
		advanceTime(time.Minute)
		f.stopStore()
		f.setInjector(nil)
		f.startStore()
		advanceTime(time.Minute)
		f.requireReadableBlobs(blobs)
		require.Empty(t, f.readLostFoundFiles())
	})
}

func TestEarlierReleaseIsToldOfProtectedSegmentsUntilFormat3(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.dropUnreadablePair(f.storeLiveBlobs(2)[0])
		f.stopStore()
		require.NoError(t, durable.WriteFile(f.disk, f.segments.getPath(7), []byte("unknown")))
		f.startStore()
		require.Equal(t, codec.Marshal([]uint64{1, 7}), f.readIndexValue(missingSegmentsKey))
		require.Error(t, codec.Unmarshal(f.readIndexValue(modificationTimesKey), new(map[uint64]int64)))
		require.NoError(t, f.MarkFormat(committee.AccessFormat))
		f.stopStore()
		f.startStore()
		require.Nil(t, f.readIndexValue(missingSegmentsKey))
	})
}
