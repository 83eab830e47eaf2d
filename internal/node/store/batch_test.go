package store

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
)

func TestCommitPairsReportsEachWriter(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		var blobs []testBlob
		var writers []*PairWriter
		for seed := range 8 {
			b := newTestBlob(t, testParams, seed, 3000)
			writer, err := f.CreatePair(b.metadata, 1, 0)
			require.NoError(t, err)
			defer writer.Abort()
			if seed != 0 {
				require.NoError(t, writer.WriteGroup(0, b.getPairGroup(0, 1)))
			}
			blobs, writers = append(blobs, b), append(writers, writer)
		}
		writers[1].Abort()
		results := f.CommitPairs(writers, nil)
		require.ErrorContains(t, results[0], "1 groups missing")
		require.ErrorIs(t, results[1], ErrWriterClosed)
		f.crashStore()
		f.startStore()
		for index, b := range blobs {
			if index < 2 {
				require.ErrorIs(t, b.readPair(t, f.Store, 1), ErrNotFound)
				continue
			}
			require.NoError(t, results[index])
			require.NoError(t, b.readPair(t, f.Store, 1))
		}
	})
}

func TestScanResumesAfterAnyID(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for seed := range 30 {
			_, err := f.MergeRecords(newTestRecord(blob.ID{byte(8 * seed)}, 0, 0))
			require.NoError(t, err)
		}
		listIDs := func(after *blob.ID) (ids []blob.ID) {
			require.NoError(t, f.ScanEntriesAfter(1, after, func(entry Entry) bool {
				ids = append(ids, entry.ID)
				return true
			}))
			return ids
		}
		all := listIDs(nil)
		require.NotEmpty(t, all)
		for index := range all {
			require.True(t, slices.Equal(all[index+1:], listIDs(&all[index])))
		}
		require.Empty(t, listIDs(&blob.ID{0xff}))
	})
}
