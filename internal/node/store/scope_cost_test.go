package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/knownbug"
	"github.com/vanterra/gimbal/internal/blob"
)

// Allocations measure the work, since each record that is loaded takes several.
func TestScopedLookupLoadsNoRecordOutsideItsScope(t *testing.T) {
	knownbug.ExpectFailure(t, 7735)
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
