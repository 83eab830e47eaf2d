package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
)

func TestUnacknowledgedShardsOutlastAHandoverButNotAnUpload(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		params := f.getConfig().Params
		b := newTestBlob(t, params, 1, 100)
		requireMarked := func(expected committee.ShardSet) {
			require.NoError(t, f.Sync())
			f.crashStore()
			f.startStore()
			marked, err := f.GetUnacknowledgedShards(b.id)
			require.NoError(t, err)
			require.Equal(t, expected, marked)
			require.Len(t, f.ListUnacknowledgedBlobs(), min(expected.Count(), 1))
		}
		_, err := f.MergeRecords(newTestRecord(b.id, 0, blob.NoExpiry))
		require.NoError(t, err)
		require.NoError(t, f.updateEntry(b.id, func(entry Entry) (Entry, bool) {
			entry.IsUnacknowledged = true // without the row
			return entry, true
		}))
		requireMarked(committee.NewFullSet(params.ShardCount))
		require.NoError(t, f.ClearUnacknowledged(b.id))

		require.NoError(t, f.MarkUnacknowledged(Entry{ID: b.id}, committee.NewShardSet(1)))
		require.NoError(t, b.appendPair(f.Store, 0, 0))
		require.NoError(t, f.MarkUnacknowledged(Entry{ID: b.id}, committee.NewShardSet(2)))
		requireMarked(committee.NewShardSet(1))

		require.NoError(t, b.storePair(f.Store, 1, 0))
		requireMarked(committee.ShardSet{})
		value, err := f.index.getRow(b.id, unacknowledgedRow)
		require.NoError(t, err)
		require.Nil(t, value)
	})
}

func TestClosedIndexListsOnlyTheTombstonesOfAnUnacknowledgedBlob(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for _, id := range []blob.ID{{0, 1}, {0, 2}} {
			_, err := f.MergeRecords(newTestRecord(id, 0, blob.NoExpiry))
			require.NoError(t, err)
			require.NoError(t, f.MarkUnacknowledged(Entry{ID: id}, committee.NewShardSet(1)))
		}
		tombstone := newTestRecord(blob.ID{0, 2}, 1, blob.NoExpiry)
		_, err := f.MergeRecords(tombstone)
		require.NoError(t, err)
		f.stopStore()
		index, err := OpenClosedIndex(f.disk, "/data/index", testParams)
		require.NoError(t, err)
		defer index.Close()
		records, err := index.ListRecords(0)
		require.NoError(t, err)
		require.Equal(t, []blob.Record{tombstone}, records)
	})
}
