package store

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
)

func TestUndecidedRecordsAreBoundedDurableAndVersioned(t *testing.T) {
	config := Config{FS: vfs.NewMem(), Directory: "store", Params: blob.Params{ShardCount: 4, PartitionCount: 1, StripeSize: blob.MinStripeSize}}
	opened, err := Open(config)
	require.NoError(t, err)
	records := make([]UndecidedRecord, MaxUndecidedRecordCount+1)
	for index := range records {
		id := blob.ID{byte(index >> 16), byte(index >> 8), byte(index)}
		records[index] = UndecidedRecord{blob.Record{ID: id, ExpiresAt: int64(index + 1)}, committee.NewShardSet(index % 4)}
	}
	require.NoError(t, opened.AddUndecidedRecords(records[1:]))
	require.Error(t, opened.AddUndecidedRecords(records[:1]))
	opened.RemoveUndecidedRecords(func(record blob.Record) bool { return record == records[1].Record })
	require.NoError(t, opened.AddUndecidedRecords([]UndecidedRecord{{records[2].Record, committee.NewShardSet(0)}}))
	records[2].Lacking = records[2].Lacking.With(0)
	require.NoError(t, opened.Close())

	opened, err = Open(config)
	require.NoError(t, err)
	require.True(t, slices.Equal(records[2:], opened.ListUndecidedRecords()))
	require.Equal(t, records[5:6], opened.GetUndecidedRecords(records[5].Record.ID))
	require.Equal(t, records[2], opened.ListUndecidedRecordsAfter(&records[1].Record)[0])
	require.Equal(t, records[3], opened.ListUndecidedRecordsAfter(&records[2].Record)[0])
	opened.index.putKey(getUndecidedKey(records[0].Record), []byte{undecidedRecordsVersion + 1})
	require.NoError(t, opened.Close())

	_, err = Open(config)
	require.ErrorIs(t, err, ErrIncompatible)
}
