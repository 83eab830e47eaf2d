package gc

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/committee/committeetest"
	"github.com/vanterra/gimbal/internal/node/reconcile/assignment/assignmenttest"
	"github.com/vanterra/gimbal/internal/node/store"
)

// A release has offered both records. A catch-up has since removed the second, and has given the index a recent marker.
func TestArchiveOmitsARecordThatTheIndexHasRemoved(t *testing.T) {
	params, fileSystem := blob.Params{ShardCount: 4, PartitionCount: 1, StripeSize: 16 << 10}, vfs.NewMem()
	index, err := store.Open(store.Config{FS: fileSystem, Directory: "/store", Params: params})
	require.NoError(t, err)
	defer index.Close()
	cluster := committeetest.New(t, params, 4, func(draft *committee.Draft) { draft.Format, draft.Era = committee.LatestFormat, 20 })
	collector := New(assignmenttest.NewNode(t, cluster, "n0", index), time.Hour)
	var records []blob.Record
	for _, id := range assignmenttest.StorePairs(t, index, params, 0, 2) {
		records = append(records, blob.Record{ID: id, ExpiresAt: blob.NoExpiry})
	}
	kept := records[0]
	_, err = index.MergeRecords(kept)
	require.NoError(t, err)
	require.NoError(t, index.MarkSynced(0, store.Marker{Era: 20, Epoch: 1}))

	require.NoError(t, collector.SetAsideRecords(t.Context(), 0, records, committee.NewShardSet(0), func([]blob.Record) error { return nil }))
	names, err := fileSystem.List("/store/lost+found")
	require.NoError(t, err)
	require.Len(t, names, 1)
	file, err := fileSystem.Open("/store/lost+found/" + names[0])
	require.NoError(t, err)
	defer file.Close()
	header, err := store.ReadArchiveHeader(file)
	require.NoError(t, err)
	require.Equal(t, []blob.Record{kept}, header.Records)
}
