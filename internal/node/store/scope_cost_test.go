package store

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
)

// Bug 7735. Allocations measure the work, since each record that is loaded takes several.
func TestScopedLookupLoadsNoRecordOutsideItsScope(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const referenceCount = 2000
		id, audience := blob.ID{0, 7}, blob.Audience{Owner: "a", Scope: blob.ScopeOutsideS3}
		mergeRecord := func(name string, expiresAt int64) {
			_, err := f.MergeRecords(blob.Record{
				ID: id, Reference: blob.Reference{Owner: audience.Owner, Name: name}, Generation: uint32(blob.KindPrivate), ExpiresAt: expiresAt,
			})
			require.NoError(t, err)
		}
		mergeRecord("plain", 9)
		for index := range referenceCount {
			if mergeRecord(fmt.Sprint("s3/", index), blob.NoExpiry); index%100 == 0 {
				require.NoError(t, f.Sync())
			}
		}
		allocationCount := testing.AllocsPerRun(3, func() {
			_, found, err := f.FindScopedRecord(id, audience, f.GetVisibilityVersion(id, audience.Owner), time.UnixMilli(4))
			require.NoError(t, err)
			require.Equal(t, "plain", found.Reference.Name)
		})
		require.Less(t, int(allocationCount), referenceCount, "allocations of one lookup")
	})
}

func TestScopedLookupScansSeveralPagesOfRecords(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		id, audience := blob.ID{0, 7}, blob.Audience{Owner: "a", Scope: blob.ScopeOutsideS3}
		newRecord := func(name string, expiresAt int64) blob.Record {
			return blob.Record{ID: id, Reference: blob.Reference{Owner: audience.Owner, Name: name}, Generation: uint32(blob.KindPrivate), ExpiresAt: expiresAt}
		}
		var records []blob.Record
		for index := range scopeScanPageSize + scanPageSize {
			records = append(records, newRecord(fmt.Sprint("s3/", index), blob.NoExpiry))
		}
		for page := range slices.Chunk(records, 100) {
			_, err := f.MergeRecords(page...)
			require.NoError(t, err)
			require.NoError(t, f.Sync())
		}
		// The keys are hashes, so these records are in both pages. Each outlasts the earlier ones.
		for index := range 40 {
			expected := newRecord(fmt.Sprint("plain", index), int64(10+index))
			_, err := f.MergeRecords(expected)
			require.NoError(t, err)
			if index%2 == 0 {
				require.NoError(t, f.Sync())
			}
			_, found, err := f.FindScopedRecord(id, audience, f.GetVisibilityVersion(id, audience.Owner), time.UnixMilli(4))
			require.NoError(t, err)
			require.Equal(t, &expected, found)
		}
	})
}
