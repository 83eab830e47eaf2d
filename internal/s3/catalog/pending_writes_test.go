package catalog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Bug 7942.
func TestWriteDoesNotCommitAfterItsReferenceHasBecomeAnOrphan(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f fixture) {
		upload := f.beginUpload(t, "key")
		reference := Reference{upload.Reference, upload.BlobID, f.bucket.Owner}
		startTime := f.GetEarliestTime()
		require.NoError(t, f.BeginWrite(t.Context(), reference))
		claimed, err := f.ClaimPendingWrites(t.Context(), startTime.Add(PendingWriteTimeout-time.Second), 10)
		require.NoError(t, err)
		require.Empty(t, claimed)
		claimed, err = f.ClaimPendingWrites(t.Context(), f.GetLatestTime().Add(PendingWriteTimeout+time.Second), 10)
		require.NoError(t, err)
		require.Equal(t, []Reference{reference}, claimed)

		require.NoError(t, f.OrphanWrite(t.Context(), reference))
		require.NoError(t, f.RenewPendingWrite(t.Context(), reference.Name))
		_, err = f.PutObject(t.Context(), f.bucket, upload.Object, Write{Order: f.beginWrite(t).Order, IsPending: true})
		require.ErrorIs(t, err, ErrWriteExpired)
		orphanCount, err := f.CountOrphans(t.Context())
		require.NoError(t, err)
		require.EqualValues(t, 1, orphanCount)
	})
}

// Bug 8421.
func TestFailedWriteQueuesItsReferenceAgainAfterItsTimeout(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f fixture) {
		upload := f.beginUpload(t, "key")
		reference := Reference{upload.Reference, upload.BlobID, f.bucket.Owner}
		require.NoError(t, f.BeginWrite(t.Context(), reference))
		require.NoError(t, f.DiscardTimedOutWrite(t.Context(), reference))
		require.NoError(t, f.DeleteGarbage(t.Context(), reference))

		// The cluster gets the reference only now.
		_, err := f.PutObject(t.Context(), f.bucket, upload.Object, Write{Order: f.beginWrite(t).Order, IsPending: true})
		require.ErrorIs(t, err, ErrWriteExpired)
		require.NoError(t, f.DiscardWrite(t.Context(), f.bucket, "key", reference))
		require.Equal(t, []string{reference.Name}, f.claimNames(t))
	})
}

// Bug 8560.
func TestWriteIsPendingUntilOneOfItsBlobsTimesOut(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f fixture) {
		upload := f.beginUpload(t, "key")
		first := Reference{upload.Reference, upload.BlobID, f.bucket.Owner}
		second := first
		second.BlobID[0]++
		require.NoError(t, f.BeginWrite(t.Context(), first))
		require.NoError(t, f.BeginWrite(t.Context(), second))
		require.NoError(t, f.RequirePendingWrite(t.Context(), first.Name, 2))
		require.NoError(t, f.DiscardTimedOutWrite(t.Context(), second))
		require.ErrorIs(t, f.RequirePendingWrite(t.Context(), first.Name, 2), ErrWriteExpired)
	})
}
