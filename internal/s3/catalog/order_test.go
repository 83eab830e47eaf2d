package catalog

import (
	"crypto/rand"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// requireCommit commits upload, and requires that the key then has expected.
func (f fixture) requireCommit(t *testing.T, upload, expected pendingWrite) {
	t.Helper()
	require.NoError(t, f.commitUpload(t.Context(), upload))
	actual, err := f.FindObject(t.Context(), f.bucket, upload.Key)
	require.NoError(t, err)
	require.Equal(t, expected.Reference, actual.Reference)
}

func TestWriteThatBeginsAfterACommitAppliesWithAnyClock(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f fixture) {
		ahead := openFixture(t, f.location)
		ahead.lastSequence = time.Now().Add(time.Hour).UnixMicro()
		for _, instance := range []fixture{f, ahead, f, f, ahead} {
			upload := instance.beginUpload(t, "key")
			f.requireCommit(t, upload, upload)
		}
	})
}

func TestSequenceAndDateOrderAWrite(t *testing.T) {
	const applied, skipped, refused = "applied", "skipped", "refused"
	acceptObject := func(*Object) error { return nil }
	runWithFixture(t, func(t *testing.T, f fixture) {
		for name, test := range map[string]struct {
			arrivesFirst     bool
			accessKey        string
			signedAt         int64
			check, lastCheck Precondition
			expected         string
		}{
			"later":                            {false, "same", 100, nil, nil, applied},
			"later after a conditional write":  {false, "same", 100, acceptObject, acceptObject, applied},
			"later with an earlier date":       {false, "same", 94, nil, nil, refused},
			"later with a jittered date":       {false, "same", 95, nil, nil, applied},
			"later with another clock":         {false, "other", 94, nil, nil, applied},
			"later and presigned":              {false, "same", 0, nil, nil, applied},
			"earlier":                          {true, "same", 100, nil, nil, skipped},
			"earlier with an earlier date":     {true, "same", 94, nil, nil, skipped},
			"earlier with a later date":        {true, "same", 106, nil, nil, refused},
			"earlier with another clock":       {true, "other", 106, nil, nil, skipped},
			"earlier and conditional":          {true, "same", 100, acceptObject, nil, refused},
			"earlier than a conditional write": {true, "same", 100, nil, acceptObject, refused},
		} {
			last, upload := f.beginUpload(t, name), f.beginUpload(t, name)
			if test.arrivesFirst {
				last, upload = upload, last
			}
			last.Order.AccessKey, last.Order.SignedAt, last.Check = "same", 100, test.lastCheck
			upload.Order.AccessKey, upload.Order.SignedAt, upload.Check = test.accessKey, test.signedAt, test.check
			f.requireCommit(t, last, last)
			switch test.expected {
			case applied:
				f.requireCommit(t, upload, upload)
				require.Equal(t, []string{last.Reference}, f.claimNames(t), name)
			case skipped:
				f.requireCommit(t, upload, last)
				require.Equal(t, []string{upload.Reference}, f.claimNames(t), name)
			default:
				require.ErrorIs(t, f.commitUpload(t.Context(), upload), ErrOvertaken, name)
			}
		}
	})
}

func TestDateIsCappedAtTheArrival(t *testing.T) {
	arrival := Arrival{1, time.Unix(100, 900e6)}
	require.EqualValues(t, 100, arrival.GetOrder("key", time.Unix(400, 0)).SignedAt)
	require.EqualValues(t, 70, arrival.GetOrder("key", time.Unix(70, 0)).SignedAt)
	require.Zero(t, arrival.GetOrder("key", time.Time{}).SignedAt)
}

func TestFailedConditionIsReportedInsteadOfTheOrder(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f fixture) {
		earlier, later, errFailedCondition := f.beginUpload(t, "key"), f.beginUpload(t, "key"), errors.New("failed condition")
		earlier.Check = func(*Object) error { return errFailedCondition }
		f.requireCommit(t, later, later)
		require.ErrorIs(t, f.commitUpload(t.Context(), earlier), errFailedCondition)
	})
}

func TestWriteWithoutEffectOvertakesEarlierOnes(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f fixture) {
		upload := f.beginUpload(t, "absent")
		require.NoError(t, f.commitDeletion(t.Context(), "absent", f.beginWrite(t)))
		require.ErrorIs(t, f.commitUpload(t.Context(), upload), ErrOvertaken)

		require.NoError(t, f.commitUpload(t.Context(), f.beginUpload(t, "key")))
		publication := f.beginWrite(t)
		_, _, err := f.SetVisibility(t.Context(), f.bucket, "key", false, f.beginWrite(t).Order)
		require.NoError(t, err)
		_, _, err = f.SetVisibility(t.Context(), f.bucket, "key", true, publication.Order)
		require.ErrorIs(t, err, ErrObjectChanged)
	})
}

// The later upload would have been private if the earlier one had preceded it.
func TestPrivateUploadIsNotSkippedForOneThatFollowsItsBucket(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f fixture) {
		deletion, private, later := f.beginWrite(t), f.beginUpload(t, "key"), f.beginUpload(t, "key")
		later.IsPublic, later.FollowsBucket = true, true
		f.requireCommit(t, later, later)
		require.ErrorIs(t, f.commitUpload(t.Context(), private), ErrOvertaken)
		require.NoError(t, f.commitDeletion(t.Context(), "key", deletion))
	})
}

func TestOvertakenPartDoesNotReplaceALaterOne(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f fixture) {
		upload := &Upload{ID: "id", Key: "key", ExpiresAt: time.Now().Add(time.Hour)}
		require.NoError(t, f.CreateUpload(t.Context(), f.bucket, upload))
		first, second := f.beginWrite(t).Order, f.beginWrite(t).Order
		require.NoError(t, f.PutPart(t.Context(), f.bucket, upload, Part{Number: 1, Digest: Digest{ETag: "second"}}, second, 1))
		for number, expected := range map[int32]error{1: ErrOvertaken, 2: nil} {
			require.Equal(t, expected, f.PutPart(t.Context(), f.bucket, upload, Part{Number: number, Digest: Digest{ETag: "first"}}, first, 1))
		}
		parts, err := f.ListParts(t.Context(), upload, 0, 10)
		require.NoError(t, err)
		require.Equal(t, []string{"second", "first"}, []string{parts[0].ETag, parts[1].ETag})
	})
}

func TestWriteIsRefusedOnceItsSuccessorIsForgotten(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f fixture) {
		earlier := f.beginUpload(t, "key")
		require.NoError(t, f.commitDeletion(t.Context(), "key", f.beginWrite(t)))
		for _, age := range []time.Duration{maxWriteDuration - time.Minute, maxWriteDuration + 2*expiryStep} {
			require.NoError(t, f.DeleteExpiredWrites(t.Context(), time.Now().Add(age)))
			last, err := findLastWrite(t.Context(), f, writeTarget{f.bucket, "key", ""})
			require.NoError(t, err)
			require.Equal(t, age < maxWriteDuration, last.Sequence > earlier.Order.Sequence)
		}
		require.ErrorIs(t, f.commitUpload(t.Context(), earlier), ErrWriteExpired)
		// A repeated completion has a new order, but the reference of its first request.
		earlier.Write = f.beginWrite(t)
		require.ErrorIs(t, f.commitUpload(t.Context(), earlier), ErrWriteExpired)
		later := f.beginUpload(t, "key")
		f.requireCommit(t, later, later)
	})
}

func TestDeletionOfAnOverlongKeySucceeds(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f fixture) {
		key := make([]byte, 3*MaxKeySize)
		rand.Read(key)
		require.NoError(t, f.commitDeletion(t.Context(), string(key), f.beginWrite(t)))
	})
}
