package catalog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestInstancesOrderWritesAfterTheClockHasSteppedBack(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f fixture) {
		// This write was committed while the clock was an hour ahead.
		ahead := f.beginUpload(t, "key")
		ahead.Order = Arrival{ahead.Order.Sequence + time.Hour.Microseconds(), time.Now().Add(time.Hour)}.GetOrder("key", time.Now().Add(time.Minute))
		f.requireCommit(t, ahead, ahead)
		other := openFixture(t, f.location)
		for range 100 {
			f.beginWrite(t)
		}
		earlier := f.beginUpload(t, "key")
		earlier.BlobID[0]++
		time.Sleep(2 * clockStepTolerance)
		later := other.beginUpload(t, "key")
		later.Order.SignedAt = later.Order.arrivedAt.Unix()
		other.requireCommit(t, later, later)
		require.ErrorIs(t, f.commitUpload(t.Context(), earlier), ErrOvertaken)
	})
}

func TestWriteIsRefusedIfTheClockStepsBackDuringIt(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f fixture) {
		upload := f.beginUpload(t, "key")
		upload.Order.ReceivedAt = time.Now()
		stepped := upload
		stepped.Order.ReceivedAt = time.Now().Add(-time.Hour) // An hour has passed, but not on the catalog's clock.
		require.ErrorIs(t, f.commitUpload(t.Context(), stepped), ErrWriteExpired)
		f.requireCommit(t, upload, upload)
	})
}

func TestReplacementIsNeverOlderThanItsPredecessor(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f fixture) {
		first, second := f.beginUpload(t, "key"), f.beginUpload(t, "key")
		first.ModifiedAt = second.ModifiedAt.Add(time.Minute)
		f.requireCommit(t, first, first)
		f.requireCommit(t, second, second)
		actual, err := f.FindObject(t.Context(), f.bucket, "key")
		require.NoError(t, err)
		require.Equal(t, first.ModifiedAt, actual.ModifiedAt)
	})
}
