package store

import (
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
		records[index] = UndecidedRecord{blob.Record{ExpiresAt: int64(index + 1)}, committee.NewShardSet(index % 4)}
	}
	require.NoError(t, opened.AddUndecidedRecords(records[1:]))
	require.Error(t, opened.AddUndecidedRecords(records[:1]))
	require.NoError(t, opened.Close())

	opened, err = Open(config)
	require.NoError(t, err)
	require.Equal(t, records[1:], opened.ListUndecidedRecords())
	opened.index.putValue(undecidedRecordsKey, []byte{undecidedRecordsVersion + 1})
	require.NoError(t, opened.Close())

	_, err = Open(config)
	require.ErrorIs(t, err, ErrIncompatible)
}
