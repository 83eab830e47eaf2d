package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
)

func TestScopedRecordIsFoundBehindPagesOfOthers(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		id, now := blob.ID{0, 7}, time.UnixMilli(4)
		mergeRecord := func(owner, name string, expiresAt int64) *blob.Record {
			record := blob.Record{ID: id, Reference: blob.Reference{Owner: owner, Name: name}, Generation: uint32(blob.KindPrivate), ExpiresAt: expiresAt}
			_, err := f.MergeRecords(record)
			require.NoError(t, err)
			return &record
		}
		requireRecord := func(expected *blob.Record, scope blob.Scope, name string) {
			_, found, err := f.FindScopedRecord(id, blob.Audience{Owner: "a", Scope: scope, ReferenceName: name}, f.GetVisibilityVersion(id, "a"), now)
			require.NoError(t, err)
			require.Equal(t, expected, found)
		}
		only := mergeRecord("a", "s3/only", 6)
		requireRecord(only, blob.ScopeUnretained, "")
		requireRecord(nil, blob.ScopeOutsideS3, "")
		for index := range scanPageSize + 1 {
			mergeRecord("a", fmt.Sprint(blob.RetainedPrefix, index), blob.NoExpiry)
			if index%100 == 0 {
				require.NoError(t, f.Sync())
			}
		}
		mergeRecord("a", "expired", now.UnixMilli())
		mergeRecord("b", "plain", 9)
		requireRecord(only, blob.ScopeUnretained, "")
		requireRecord(nil, blob.ScopeOutsideS3, "")
		requireRecord(nil, blob.ScopeReference, "expired")
		requireRecord(nil, blob.ScopeReference, "plain")

		version := f.GetVisibilityVersion(id, "a")
		earlier, later := mergeRecord("a", "earlier", 5), mergeRecord("a", "later", 7)
		requireRecord(later, blob.ScopeOutsideS3, "")
		requireRecord(earlier, blob.ScopeReference, "earlier")
		_, _, err := f.FindScopedRecord(id, blob.Audience{Owner: "a", Scope: blob.ScopeReference, ReferenceName: "absent"}, version, now)
		require.ErrorIs(t, err, ErrRecordsChanged)
	})
}
