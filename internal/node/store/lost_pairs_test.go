package store

import (
	"bytes"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
)

// runWithReopens advances the time by duration, and reopens the store after ErrReopen as a node does.
func (f *fixture) runWithReopens(duration time.Duration) (reopenCount int) {
	for range duration / time.Second {
		if advanceTime(time.Second); f.getFailure() != nil {
			require.ErrorIs(f.t, f.getFailure(), ErrReopen)
			f.stopStore()
			f.startStore()
			reopenCount++
		}
	}
	return reopenCount
}

func (f *fixture) countLostPairs() int {
	pairs, err := f.listLostPairs(location{}, location{segment: math.MaxUint64}, math.MaxInt)
	require.NoError(f.t, err)
	return len(pairs)
}

func TestSegmentSurvivesRestartsDuringItsRestore(t *testing.T) {
	for _, scenario := range []string{"missing at a start", "short at a start", "overwritten while open", "preallocated"} {
		// The copy stalls before the first byte, in the first block, in the first pair, after a pair and in a later pair.
		for _, copiedPermille := range []int{0, 1, 125, 500, 625} {
			t.Run(fmt.Sprintf("%s/%d", scenario, copiedPermille), func(t *testing.T) {
				runWithFixture(t, func(t *testing.T, f *fixture) {
					blobs := f.storeLiveBlobs(4)
					content, path := f.readFirstSegment(), f.segments.getPath(1)
					if scenario == "missing at a start" || scenario == "preallocated" {
						f.stopStore()
						require.NoError(t, f.disk.Remove(path))
						f.startStore()
					}
					file, err := f.disk.Create(path, vfs.WriteCategoryUnspecified)
					require.NoError(t, err)
					writeBytes := func(data []byte, offset int) {
						_, err := file.WriteAt(bytes.Clone(data), int64(offset))
						require.NoError(t, err)
					}
					if scenario == "preallocated" {
						writeBytes(make([]byte, len(content)), 0)
					}
					copiedSize := len(content) * copiedPermille / 1000
					writeBytes(content[:copiedSize], 0)
					if scenario == "overwritten while open" {
						f.runWithReopens(time.Minute)
					}
					for range 2 {
						f.stopStore()
						f.startStore()
						require.Zero(t, f.runWithReopens(time.Minute))
					}
					writeBytes(content[copiedSize:], copiedSize)
					require.NoError(t, file.Close())
					f.stopStore()
					f.startStore()
					advanceTime(time.Minute)
					f.requireReadableBlobs(blobs)
					require.Zero(t, f.countLostPairs())
				})
			})
		}
	}
}

func TestRebuiltIndexKeepsThePairInWhichASegmentEnds(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		blobs := f.storeLiveBlobs(3)
		content, path := f.readFirstSegment(), f.segments.getPath(1)
		f.stopStore()
		f.editFile(path, func(data []byte) []byte { return data[:len(content)/2] })
		f.markIndexCorrupt()
		f.startStore()
		require.NoError(t, f.syncNewRecord(blobs[1].id))
		advanceTime(2 * writerIdleTimeout)
		f.stopStore()
		f.editFile(path, func(data []byte) []byte { return append(data, content[len(content)/2:]...) })
		f.startStore()
		f.requireReadableBlobs(blobs)
	})
}

func TestTruncatedSegmentKeepsOnlyWhatIsNeeded(t *testing.T) {
	for name, endNeed := range map[string]func(*fixture, testBlob) error{
		"repair":  func(f *fixture, b testBlob) error { return b.storePair(f.Store, 0, 0) },
		"release": func(f *fixture, b testBlob) error { return f.DeletePair(b.id, 0) },
		"deletion": func(f *fixture, b testBlob) error {
			_, err := f.MergeRecords(newTestRecord(b.id, 1, 0))
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				blobs := f.storeLiveBlobs(2)
				f.stopStore()
				f.editFile(f.segments.getPath(1), func(data []byte) []byte { return data[:len(data)/4] })
				truncated := f.readFirstSegment()
				f.startStore()
				advanceTime(time.Minute)
				require.Equal(t, truncated, f.readFirstSegment())

				require.NoError(t, endNeed(f, blobs[0]))
				advanceTime(time.Minute)
				require.Equal(t, make([]byte, len(truncated)), f.readFirstSegment())

				require.NoError(t, blobs[1].storePair(f.Store, 0, 0))
				advanceTime(time.Minute)
				require.EqualValues(t, -1, f.getFileSize(1))
				require.Zero(t, f.countLostPairs())
			})
		})
	}
}

func TestPruningReachesTheLostPairsAfterAPageOfNeededOnes(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		stored := f.storeLiveBlobs(1)[0]
		for offset := range int64(3 * lostPairPageSize) {
			pair := Pair{Shard: 1, location: location{100, offset}}
			if offset > lostPairPageSize {
				pair.Shard = 0 // which the entry has
			}
			f.recordLostPair(identifiedPair{stored.id, pair})
		}
		advanceTime(4 * maintenanceInterval)
		require.Equal(t, lostPairPageSize+1, f.countLostPairs())
	})
}

func FuzzParseLostPair(f *testing.F) {
	f.Add(encodeLostPair(identifiedPair{blob.ID{1}, Pair{Shard: 2, BlobSize: 3, UpdatedAt: time.Unix(4, 0), location: location{5, 6}}}))
	f.Fuzz(func(t *testing.T, value []byte) {
		if pair, err := parseLostPair(value); err == nil {
			reparsed, err := parseLostPair(encodeLostPair(pair))
			require.NoError(t, err)
			require.Equal(t, pair, reparsed)
		}
	})
}
