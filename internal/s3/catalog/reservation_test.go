package catalog

import (
	"crypto/rand"
	"errors"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

func TestWriteConfirmsItsCallerAgainOnlyAfterAnotherChangeOfItsKey(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f fixture) {
		errAbandoned := errors.New("abandoned")
		commitAbandoned := func(object *Object) error {
			return f.PutObject(t.Context(), f.bucket, object, allowChange, func() error { return errAbandoned })
		}
		putObject := func(key string) error {
			return f.PutObject(t.Context(), f.bucket, f.reserveObject(t, key, time.Hour), allowChange, confirmCaller)
		}
		require.NoError(t, putObject("visibility"))
		for key, changeKey := range map[string]func(string) error{
			"put":    putObject,
			"delete": func(key string) error { return f.DeleteObject(t.Context(), f.bucket, key, WriteOrder{}, allowChange) },
			"visibility": func(key string) error {
				_, err := f.BeginVisibilityChange(t.Context(), f.bucket, key, false)
				return err
			},
		} {
			paused, unrelated := f.reserveObject(t, key, time.Hour), f.reserveObject(t, "unrelated", time.Hour)
			require.NoError(t, changeKey(key))
			require.ErrorIs(t, commitAbandoned(paused), errAbandoned, key)
			require.NoError(t, commitAbandoned(unrelated))
			require.NoError(t, f.PutObject(t.Context(), f.bucket, paused, allowChange, confirmCaller))
		}
	})
}

// queueDeletionAndWrite returns the reference of a deleted object. Its deletion is due, as is that of a reserved one.
func (f fixture) queueDeletionAndWrite(t *testing.T) string {
	deleted := f.reserveObject(t, "deleted", time.Hour)
	require.NoError(t, f.PutObject(t.Context(), f.bucket, deleted, allowChange, confirmCaller))
	require.NoError(t, f.DeleteObject(t.Context(), f.bucket, "deleted", WriteOrder{}, allowChange))
	f.reserveObject(t, "unfinished", 0)
	return deleted.Reference
}

func TestBackupQueuesNoDeletionOfAnUnfinishedWrite(t *testing.T) {
	f, path := openFixture(t, catalogtest.NewSQLiteLocation(t)), filepath.Join(t.TempDir(), "backup")
	deleted := f.queueDeletionAndWrite(t)
	require.NoError(t, f.WriteBackup(t.Context(), path))
	require.Equal(t, []string{deleted}, openFixture(t, path).claimNames(t))
	require.Len(t, f.claimNames(t), 2)
}

func TestFinishRestoreKeepsOnlyUnfinishedWrites(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f fixture) {
		deleted := f.queueDeletionAndWrite(t)
		require.NoError(t, f.FinishRestore(t.Context()))
		require.Equal(t, []string{deleted}, f.claimNames(t))
	})
}

// reservePublicWrite returns the reference of an unfinished public write of blobID to key.
func (f fixture) reservePublicWrite(t *testing.T, key string, blobID blob.ID, timeout time.Duration) string {
	object := &Object{Summary: Summary{Key: key}, Reference: rand.Text(), BlobID: blobID, IsPublic: true}
	require.NoError(t, f.ReserveReference(t.Context(), f.bucket, object, timeout))
	return object.Reference
}

func TestDeletionAndPrivateWriteExpireThePublicWritesOfAnAbsentKey(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f fixture) {
		f.reservePublicWrite(t, "unrelated", blob.ID{1}, time.Hour)
		expected := []string{
			f.reservePublicWrite(t, "deleted", blob.ID{1}, time.Hour),
			f.reservePublicWrite(t, "private", blob.ID{1}, time.Hour),
			f.reservePublicWrite(t, "private", blob.ID{2}, time.Hour),
		}
		require.NoError(t, f.DeleteObject(t.Context(), f.bucket, "deleted", WriteOrder{}, allowChange))
		require.NoError(t, f.PutObject(t.Context(), f.bucket, f.reserveObject(t, "private", time.Hour), allowChange, confirmCaller))
		time.Sleep(5 * time.Second)
		require.ElementsMatch(t, expected, f.claimNames(t))
	})
}

func TestWithdrawalAfterARestoreEndsAnUnfinishedPublicWriteOfItsBlob(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f fixture) {
		object := f.reserveObject(t, "key", time.Hour)
		require.NoError(t, f.PutObject(t.Context(), f.bucket, object, allowChange, confirmCaller))
		killed := f.reservePublicWrite(t, "key", object.BlobID, 0)
		f.reservePublicWrite(t, "key", blob.ID{2}, 0) // It may have been acknowledged after the backup.
		require.NoError(t, f.FinishRestore(t.Context()))
		require.Empty(t, f.claimNames(t))
		referenceCount, err := f.CountUnusedReferences(t.Context())
		require.NoError(t, err)
		require.Zero(t, referenceCount)

		_, err = f.BeginVisibilityChange(t.Context(), f.bucket, "key", false)
		require.NoError(t, err)
		require.Equal(t, []string{killed}, f.claimNames(t))
		require.NoError(t, f.DeleteObject(t.Context(), f.bucket, "key", WriteOrder{}, allowChange))
		referenceCount, err = f.CountUnusedReferences(t.Context())
		require.NoError(t, err)
		require.EqualValues(t, 2, referenceCount)
	})
}

func TestEachRestoredObjectIsListedUntilItIsChecked(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f fixture) {
		for _, key := range []string{"c", "a", "b"} {
			require.NoError(t, f.PutObject(t.Context(), f.bucket, f.reserveObject(t, key, time.Hour), allowChange, confirmCaller))
		}
		require.NoError(t, f.FinishRestore(t.Context()))
		for _, expectedKeys := range []string{"ab", "c", ""} {
			buckets, err := f.ListRestoredBuckets(t.Context())
			require.NoError(t, err)
			require.Len(t, buckets, 1)
			objects, err := f.ListUncheckedObjects(t.Context(), &buckets[0], 2)
			require.NoError(t, err)
			keys := ""
			for _, object := range objects {
				keys += object.Key
			}
			require.Equal(t, expectedKeys, keys)
			require.NoError(t, f.RecordCheckedObjects(t.Context(), f.bucket, objects))
		}
		buckets, err := f.ListRestoredBuckets(t.Context())
		require.NoError(t, err)
		require.Empty(t, buckets)
	})
}

func TestRepairEndsNoPublicWriteOfABackup(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f fixture) {
		object := &Object{Summary: Summary{Key: "key"}, Reference: "s3/name", BlobID: blob.ID{1}}
		require.NoError(t, f.ReserveReference(t.Context(), f.bucket, object, time.Hour))
		require.NoError(t, f.PutObject(t.Context(), f.bucket, object, allowChange, confirmCaller))
		f.reservePublicWrite(t, "key", object.BlobID, time.Hour)
		require.NoError(t, f.FinishRestore(t.Context()))
		next := *object
		next.Reference, next.IsRepair = object.GetNumberedReference(1), true
		require.NoError(t, f.ReserveReference(t.Context(), f.bucket, &next, time.Hour))
		require.NoError(t, f.ReplaceReference(t.Context(), f.bucket, object, &next, confirmCaller))
		require.Equal(t, []string{object.Reference}, f.claimNames(t))
	})
}
