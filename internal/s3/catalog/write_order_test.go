package catalog

import (
	"crypto/rand"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (f fixture) beginWrite(t *testing.T, arrivalTime time.Time, isOverwrite bool) *Object {
	object := f.reserveObject(t, "key", time.Hour)
	var err error
	arrival := f.RecordArrival(t.Context())
	arrival.time = arrivalTime
	object.Order, err = f.GetWriteOrder(t.Context(), f.bucket, "key", arrival, isOverwrite)
	require.NoError(t, err)
	return object
}

// requireCommit commits object, and requires that the key then has expected.
func (f fixture) requireCommit(t *testing.T, object, expected *Object) {
	require.NoError(t, f.PutObject(t.Context(), f.bucket, object, allowChange, confirmCaller))
	actual, err := f.FindObject(t.Context(), f.bucket, "key")
	require.NoError(t, err)
	require.Equal(t, expected.Reference, actual.Reference)
}

func TestWriteThatBeginsAfterACommitAppliesWithAnyClock(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f fixture) {
		for _, clockOffset := range []time.Duration{0, time.Hour, 0, -time.Hour, -time.Hour} {
			for _, isOverwrite := range []bool{true, false} {
				object := f.beginWrite(t, time.Now().Add(clockOffset), isOverwrite)
				f.requireCommit(t, object, object)
			}
		}
	})
}

func TestOnlyAnOverwriteMakesEarlierWritesObsolete(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f fixture) {
		now, errFailedCondition := time.Now(), errors.New("failed condition")
		earlier, conditional := f.beginWrite(t, now, true), f.beginWrite(t, now, false)
		later := f.beginWrite(t, now.Add(time.Second), true)
		f.requireCommit(t, later, later)
		require.NoError(t, f.DeleteExpiredOverwrites(t.Context()))
		require.NoError(t, f.DeleteObject(t.Context(), f.bucket, "key", earlier.Order, allowChange))
		requireCode(t, "ConditionalRequestConflict", f.DeleteObject(t.Context(), f.bucket, "key", conditional.Order, allowChange))
		requireCode(t, "ConditionalRequestConflict", f.PutObject(t.Context(), f.bucket, conditional, allowChange, confirmCaller))
		require.ErrorIs(t, f.PutObject(t.Context(), f.bucket, conditional, func(*Object) error { return errFailedCondition }, confirmCaller),
			errFailedCondition)
		f.requireCommit(t, earlier, later)
		require.Equal(t, []string{earlier.Reference}, f.claimNames(t))

		// A write cannot be ordered before one whose condition has seen the key without it.
		earlier, conditional = f.beginWrite(t, now.Add(2*time.Second), true), f.beginWrite(t, now.Add(3*time.Second), false)
		f.requireCommit(t, conditional, conditional)
		f.requireCommit(t, earlier, earlier)
	})
}

func TestOverwriteExpires(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f fixture) {
		object := f.beginWrite(t, time.Now().Add(-overwriteRetention-time.Second), true)
		f.requireCommit(t, object, object)
		require.NoError(t, f.DeleteExpiredOverwrites(t.Context()))
		sequence, err := getOverwriteSequence(t.Context(), f.Catalog, f.bucket, "key")
		require.NoError(t, err)
		require.Zero(t, sequence)
	})
}

func TestOverwriteBetweenArrivalAndGetWriteOrderMakesAWriteObsolete(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f fixture) {
		arrival, earlier := f.RecordArrival(t.Context()), f.reserveObject(t, "key", time.Hour)
		later := f.beginWrite(t, time.Now().Add(time.Second), true)
		f.requireCommit(t, later, later)
		var err error
		earlier.Order, err = f.GetWriteOrder(t.Context(), f.bucket, "key", arrival, true)
		require.NoError(t, err)
		f.requireCommit(t, earlier, later)
	})
}

func TestDeletionOfAnOverlongKeySucceeds(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f fixture) {
		key := make([]byte, 3*MaxKeySize)
		rand.Read(key)
		require.NoError(t, f.DeleteObject(t.Context(), f.bucket, string(key), WriteOrder{1, true}, allowChange))
	})
}
