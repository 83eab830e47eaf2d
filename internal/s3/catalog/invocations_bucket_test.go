package catalog

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

func (f fixture) beginInvocation(t *testing.T, id string) Write {
	write := f.beginWrite(t)
	write.Order.Invocation.ID = id
	return write
}

// Bug 8260.
func TestRetriedDeletionSparesTheObjectOfANewBucketWithTheSameName(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f fixture) {
		require.NoError(t, f.commitDeletion(t.Context(), "key", f.beginInvocation(t, "deletion")))
		_, err := f.DeleteBucket(t.Context(), f.bucket, Order{}, confirmCaller)
		require.NoError(t, err)
		f.bucket, err = f.CreateBucket(t.Context(), f.bucket.Name, f.bucket.Owner, false, Order{}, confirmCaller)
		require.NoError(t, err)
		require.NoError(t, f.commitUpload(t.Context(), f.beginUpload(t, "key")))
		require.NoError(t, f.commitDeletion(t.Context(), "key", f.beginInvocation(t, "deletion")))
		object, err := f.FindObject(t.Context(), f.bucket, "key")
		require.NoError(t, err)
		require.NotNil(t, object)
	})
}

// Bug 8260.
func TestRetriedChangeOfABucketUndoesNoLaterOne(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f fixture) {
		createBucket := func(invocationID string, isPublic bool) *Bucket {
			bucket, err := f.CreateBucket(t.Context(), "name", "owner", isPublic, f.beginInvocation(t, invocationID).Order, confirmCaller)
			require.NoError(t, err)
			return bucket
		}
		deleteBucket := func(bucket *Bucket) {
			_, err := f.DeleteBucket(t.Context(), bucket, f.beginInvocation(t, "deletion").Order, confirmCaller)
			require.NoError(t, err)
		}
		deleteBucket(createBucket("first creation", true))
		createBucket("first creation", true)
		bucket := createBucket("second creation", false)
		deleteBucket(bucket)
		for _, configuration := range []string{"old", "new", "old"} {
			require.NoError(t, f.SetCORS(t.Context(), bucket, configuration, f.beginInvocation(t, configuration).Order, confirmCaller))
		}
		stored, err := f.GetBucket(t.Context(), "name")
		require.NoError(t, err)
		require.False(t, stored.IsPublic)
		require.Equal(t, "new", stored.CORS)
	})
}

// Bug 8261.
func TestRetryOfACommittedWriteDoesNotFailItsPrecondition(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f fixture) {
		errExists := errors.New("the key exists")
		putIfAbsent := func(invocationID string) (earlyErr, commitErr error) {
			write := f.beginInvocation(t, invocationID)
			write.Check = func(current *Object) error {
				if current != nil {
					return errExists
				}
				return nil
			}
			earlyErr = f.CheckPrecondition(t.Context(), f.bucket, "key", write.Order, write.Check)
			_, commitErr = f.PutObject(t.Context(), f.bucket, f.beginUpload(t, "key").Object, write)
			return earlyErr, commitErr
		}
		for range 2 {
			require.NoError(t, errors.Join(putIfAbsent("first")))
		}
		earlyErr, commitErr := putIfAbsent("second")
		require.ErrorIs(t, earlyErr, errExists)
		require.ErrorIs(t, commitErr, errExists)
	})
}
