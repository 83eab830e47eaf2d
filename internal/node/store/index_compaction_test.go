package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
)

func TestDroppedRecordsReturnTheirSpace(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		getTableBytes := func() int64 {
			require.NoError(t, f.Sync())
			require.NoError(t, f.index.db.Flush())
			time.Sleep(time.Minute)
			return f.index.db.Metrics().Total().TablesSize
		}
		records := make([]blob.Record, 5500)
		for index := range records {
			records[index] = newTestRecord(blob.ID(blob.Sum(fmt.Append(nil, index))), 0, blob.NoExpiry)
		}
		kept, dropped := records[:500], records[500:]
		_, err := f.MergeRecords(kept...)
		require.NoError(t, err)
		newBytes := getTableBytes()
		_, err = f.MergeRecords(dropped...)
		require.NoError(t, err)
		require.Greater(t, getTableBytes(), 8*newBytes)
		for _, record := range dropped {
			require.NoError(t, f.DeleteRecord(record))
		}
		require.Less(t, getTableBytes(), newBytes*6/5)
	})
}

func TestMarkerKeepsItsEraAndCountsOnlyFromTheFloor(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.RaiseMarker(1, Marker{Era: 300})
		require.NoError(t, f.MarkSynced(0, Marker{Era: 300}))
		require.NoError(t, f.MarkSynced(0, Marker{Era: 299}))
		f.crashStore()
		f.startStore()
		for era, isSynced := range map[blob.Era]bool{300 + blob.RetainedEraCount: true, 301 + blob.RetainedEraCount: false} {
			f.getEra = func() blob.Era { return era }
			require.Equal(t, []bool{isSynced, false}, []bool{f.IsSynced(0), f.IsSynced(1)}, "era %d", era)
		}
	})
}
