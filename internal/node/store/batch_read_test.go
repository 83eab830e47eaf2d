package store

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
)

func TestBatchesAgreeWithSingleLookups(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		random := rand.New(rand.NewPCG(1, 0))
		for step := range 30 {
			// The IDs repeat, span partitions, and are sorted in two steps of three.
			records := make([]blob.Record, random.IntN(3*maxRunLength))
			for index := range records {
				id := blob.ID{byte(random.Uint32()), byte(random.IntN(4))}
				records[index] = newTestRecord(id, 0, random.Int64N(int64(step+2)))
			}
			if step%3 > 0 {
				slices.SortFunc(records, func(a, b blob.Record) int { return blob.CompareIDs(a.ID, b.ID) })
			}
			entries, err := f.GetEntries(getRecordIDs(records))
			require.NoError(t, err)
			expectedNew, highest := []blob.Record{}, map[blob.ID]int64{}
			for index, record := range records {
				entry, err := f.GetEntry(record.ID)
				require.NoError(t, err)
				require.Equal(t, entry, entries[index])
				if highest[record.ID] = max(highest[record.ID], record.ExpiresAt); entry.Record != nil {
					highest[record.ID] = max(highest[record.ID], entry.Record.ExpiresAt)
				}
				if isNew, _ := f.IsNewRecord(record); isNew {
					expectedNew = append(expectedNew, record)
				}
			}
			selected, err := f.SelectNewRecords(records)
			require.NoError(t, err)
			require.Equal(t, expectedNew, selected)

			_, err = f.MergeRecords(records...)
			require.NoError(t, err)
			for id, expiry := range highest {
				entry, _ := f.GetEntry(id)
				require.Equal(t, expiry, entry.Record.ExpiresAt)
			}
			if step%2 == 0 {
				require.NoError(t, f.Sync())
			} else if step%5 == 0 {
				require.NoError(t, f.DropIndex(0))
			}
		}
	})
}
