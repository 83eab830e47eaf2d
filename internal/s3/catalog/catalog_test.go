package catalog

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/versity/versitygw/s3err"
	"golang.org/x/sync/errgroup"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

type fixture struct {
	*Catalog
	location string
	bucket   *Bucket
}

// openFixture opens one more instance of the catalog at location.
func openFixture(t *testing.T, location string) fixture {
	c, err := Open(t.Context(), location)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, c.Close()) })
	bucket, err := c.CreateBucket(t.Context(), "bucket", "owner", false, Order{}, confirmCaller)
	require.NoError(t, err)
	return fixture{c, location, bucket}
}

func runWithFixture(t *testing.T, test func(*testing.T, fixture)) {
	catalogtest.RunOnEachDatabase(t, func(t *testing.T, newLocation catalogtest.NewLocation) {
		test(t, openFixture(t, newLocation(t)))
	})
}

func confirmCaller() error { return nil }

// beginWrite returns the order of a presigned request that arrives now.
func (f fixture) beginWrite(t *testing.T) Write {
	arrival, err := f.RecordArrival(t.Context())
	assert.NoError(t, err)
	return Write{Order: arrival.GetOrder("key", time.Time{})}
}

// pendingWrite is an upload whose retention reference exists.
type pendingWrite struct {
	*Object
	Write
}

func (f fixture) beginUpload(t *testing.T, key string) pendingWrite {
	write := f.beginWrite(t)
	return pendingWrite{&Object{
		Summary: Summary{Key: key, ModifiedAt: time.UnixMilli(5).UTC()}, BlobID: blob.ID{1}, Reference: f.NewRetentionName(write.Order.Sequence),
	}, write}
}

func (f fixture) commitUpload(ctx context.Context, upload pendingWrite) error {
	_, err := f.PutObject(ctx, f.bucket, upload.Object, upload.Write)
	return err
}

func (f fixture) commitDeletion(ctx context.Context, key string, write Write) error {
	_, err := f.DeleteObject(ctx, f.bucket, key, write)
	return err
}

// waitForReplicas runs a transaction that writes nothing else.
func (f fixture) waitForReplicas(ctx context.Context) error {
	_, err := f.ListEntries(ctx, f.bucket, "key")
	return err
}

func (f fixture) claimNames(t *testing.T) (names []string) {
	references, err := f.ClaimGarbage(t.Context(), time.Now(), 1000)
	assert.NoError(t, err)
	for _, reference := range references {
		names = append(names, reference.Name)
	}
	return names
}

func requireCode(t *testing.T, expected string, err error) {
	t.Helper()
	response, isResponse := errors.AsType[s3err.S3Error](err)
	require.True(t, isResponse, "%v", err)
	require.Equal(t, expected, response.BaseError().Code)
}

func TestReplacingAnObjectQueuesOnlyItsOldReference(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f fixture) {
		first, second := f.beginUpload(t, "key"), f.beginUpload(t, "key")
		second.Size, second.Headers = 1<<40, map[string][]byte{"x-amz-meta-a": {0xff, 0xe9}}
		require.NoError(t, f.commitUpload(t.Context(), first))
		secondReference := Reference{second.Reference, second.BlobID, f.bucket.Owner}
		require.NoError(t, f.BeginWrite(t.Context(), secondReference))
		_, err := f.PutObject(t.Context(), f.bucket, second.Object, Write{Order: f.beginWrite(t).Order, IsPending: true})
		require.NoError(t, err)
		require.NoError(t, f.DiscardWrite(t.Context(), f.bucket, "key", secondReference))
		actual, err := openFixture(t, f.location).FindObject(t.Context(), f.bucket, "key")
		require.NoError(t, err)
		require.Equal(t, second.Object, actual)
		require.Equal(t, []string{first.Reference}, f.claimNames(t))
		require.Empty(t, f.claimNames(t), "the reference is claimed")
	})
}

func TestGarbageIsRetainedUntilItsBucketIsPurged(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f fixture) {
		deleted, failed := f.beginUpload(t, "key"), f.beginUpload(t, "key")
		require.NoError(t, f.commitUpload(t.Context(), deleted))
		require.NoError(t, f.commitDeletion(t.Context(), "key", f.beginWrite(t)))
		failedReference := Reference{failed.Reference, failed.BlobID, f.bucket.Owner}
		require.NoError(t, f.BeginWrite(t.Context(), failedReference))
		require.NoError(t, f.DiscardWrite(t.Context(), f.bucket, "key", failedReference))
		_, err := f.DeleteBucket(t.Context(), f.bucket, Order{}, confirmCaller)
		require.NoError(t, err)
		for _, step := range []struct{ purgedBucket, expectedName string }{{"other", failed.Reference}, {"bucket", deleted.Reference}} {
			_, err := f.PurgeGarbage(t.Context(), step.purgedBucket)
			require.NoError(t, err)
			due, err := f.ClaimGarbage(t.Context(), time.Now().Add(-time.Hour), 10)
			require.NoError(t, err)
			require.Equal(t, []Reference{{step.expectedName, blob.ID{1}, "owner"}}, due)
			require.NoError(t, f.DeleteGarbage(t.Context(), due[0]))
		}
	})
}

func TestBucketIsDeletedOnlyAfterItsTombstones(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f fixture) {
		upload := f.beginUpload(t, "key")
		upload.IsPublic = true
		require.NoError(t, f.commitUpload(t.Context(), upload))
		commit, err := f.DeleteObject(t.Context(), f.bucket, "key", f.beginWrite(t))
		require.NoError(t, err)
		require.Len(t, commit.Entries, 1, "the tombstone replaces the add")
		require.True(t, commit.Entries[0].IsTombstone)
		for _, expected := range [][]Entry{commit.Entries, nil} {
			entries, err := f.DeleteBucket(t.Context(), f.bucket, Order{}, confirmCaller)
			require.NoError(t, err)
			require.Equal(t, expected, entries)
			require.NoError(t, f.DeleteEntries(t.Context(), entries...))
		}
		_, err = f.GetBucket(t.Context(), f.bucket.Name)
		requireCode(t, "NoSuchBucket", err)
	})
}

// prune deletes each reference below the minimum that it finds in no row.
func TestWriteCommitsBeforeTheMinimumPassesItOrNever(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f fixture) {
		pruner := openFixture(t, f.location)
		for i := range 40 {
			upload := f.beginUpload(t, fmt.Sprint(i))
			var found *Object
			var group sync.WaitGroup
			if group.Go(func() {
				var err error
				time.Sleep(time.Duration(i) * 50 * time.Microsecond)
				assert.NoError(t, pruner.RaiseMinSequence(t.Context(), upload.Order.Sequence+1))
				found, err = pruner.FindObject(t.Context(), f.bucket, upload.Key)
				assert.NoError(t, err)
			}); i == 0 {
				group.Wait()
			}
			err := f.commitUpload(t.Context(), upload)
			if group.Wait(); err == nil {
				require.NotNil(t, found)
			} else {
				require.ErrorIs(t, err, ErrWriteExpired)
			}
		}
	})
}

func TestOneOfConcurrentConditionalWritesSucceeds(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f fixture) {
		instances, errExists := []fixture{f, openFixture(t, f.location)}, errors.New("the key exists")
		var successCount atomic.Int32
		var group sync.WaitGroup
		for i := range 40 {
			instance, upload := instances[i%2], f.beginUpload(t, fmt.Sprint(i/8))
			upload.Check = func(current *Object) error {
				if time.Sleep(10 * time.Millisecond); current != nil {
					return errExists
				}
				return nil
			}
			group.Go(func() {
				err := instance.commitUpload(t.Context(), upload)
				if err == nil {
					successCount.Add(1)
				} else {
					assert.ErrorIs(t, err, errExists)
				}
			})
		}
		group.Wait()
		require.EqualValues(t, 5, successCount.Load())
	})
}

func TestDeletedBucketNeverKeepsAnObject(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f fixture) {
		other, deleted, upload := openFixture(t, f.location), make(chan error), f.beginUpload(t, "key")
		deleteBucket := func() error {
			_, err := other.DeleteBucket(t.Context(), f.bucket, Order{}, confirmCaller)
			return err
		}
		upload.Check = func(*Object) error {
			go func() { deleted <- deleteBucket() }()
			time.Sleep(100 * time.Millisecond)
			return nil
		}
		require.NoError(t, f.commitUpload(t.Context(), upload))
		requireCode(t, "BucketNotEmpty", <-deleted)

		require.NoError(t, f.commitDeletion(t.Context(), "key", f.beginWrite(t)))
		require.NoError(t, deleteBucket())
		successor, err := f.CreateBucket(t.Context(), f.bucket.Name, "other", true, Order{}, confirmCaller)
		require.NoError(t, err)
		require.Equal(t, "other", successor.Owner)
		object := f.beginUpload(t, "key")
		requireCode(t, "NoSuchBucket", f.commitUpload(t.Context(), object))
		requireCode(t, "NoSuchBucket", deleteBucket())
	})
}

func TestPausedInstanceLosesItsLocks(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f fixture) {
		if !f.isPostgres {
			t.Skip("an SQLite catalog has one instance")
		}
		other := openFixture(t, f.location)
		paused, running := f.beginUpload(t, "key"), f.beginUpload(t, "key")
		paused.Check = func(*Object) error {
			require.NoError(t, other.commitUpload(t.Context(), running))
			return nil
		}
		require.Error(t, f.commitUpload(t.Context(), paused))
		actual, err := f.FindObject(t.Context(), f.bucket, "key")
		require.NoError(t, err)
		require.Equal(t, running.Object, actual)
	})
}

func TestUploadsEndByCompletionAbortOrExpiry(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f fixture) {
		createUpload := func(life time.Duration) *Upload {
			upload := &Upload{ID: rand.Text(), Key: "key", CreatedAt: time.Now(), ExpiresAt: time.Now().Add(life)}
			require.NoError(t, f.CreateUpload(t.Context(), f.bucket, upload))
			for _, number := range []int32{2, 1, 2} {
				part := Part{Number: number, Digest: Digest{Size: 5}}
				require.NoError(t, f.PutPart(t.Context(), f.bucket, upload, part, f.beginWrite(t).Order, 10))
			}
			requireCode(t, "EntityTooLarge", f.PutPart(t.Context(), f.bucket, upload, Part{Digest: Digest{Size: 1}}, f.beginWrite(t).Order, 10))
			return upload
		}
		completed, aborted, expired := createUpload(time.Hour), createUpload(time.Hour), createUpload(-time.Second)
		object := f.beginUpload(t, "key")
		_, err := f.CompleteUpload(t.Context(), f.bucket, completed, object.Object, object.Write)
		require.NoError(t, err)
		require.NoError(t, f.AbortUpload(t.Context(), f.bucket, aborted, confirmCaller))
		require.NoError(t, f.DeleteExpiredUploads(t.Context(), 10))
		for _, upload := range []*Upload{completed, aborted, expired} {
			requireCode(t, "NoSuchUpload", f.PutPart(t.Context(), f.bucket, upload, Part{}, f.beginWrite(t).Order, 10))
			parts, err := f.ListParts(t.Context(), upload, 0, 10)
			require.NoError(t, err)
			require.Empty(t, parts)
		}
		endedIDs, err := f.SelectEndedUploads(t.Context(), []string{completed.ID, createUpload(time.Hour).ID, aborted.ID, expired.ID})
		require.NoError(t, err)
		require.Equal(t, []string{completed.ID, aborted.ID, expired.ID}, endedIDs)
		stored, err := f.GetUpload(t.Context(), f.bucket, "key", completed.ID)
		require.NoError(t, err)
		require.Equal(t, *object.Object, stored.Object)
		require.ElementsMatch(t, []string{completed.GetPartReference(), aborted.GetPartReference(), expired.GetPartReference()}, f.claimNames(t))
	})
}

func TestDatabaseFailureIsNotAbsence(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f fixture) {
		require.NoError(t, f.Close())
		_, err := f.FindObject(t.Context(), f.bucket, "key")
		requireCode(t, "ServiceUnavailable", err)
		requireCode(t, "ServiceUnavailable", f.commitDeletion(t.Context(), "key", Write{}))
	})
}

func TestLaterSchemaIsRefused(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f fixture) {
		require.NoError(t, f.runStatement(t.Context(),
			"INSERT INTO goose_db_version (version_id, is_applied) VALUES (1000, TRUE)"))
		_, err := Open(t.Context(), f.location)
		require.ErrorContains(t, err, "schema has version 1000")
	})
}

func TestBackupIsPrivateAndComplete(t *testing.T) {
	f, path := openFixture(t, catalogtest.NewSQLiteLocation(t)), filepath.Join(t.TempDir(), "backup")
	object := f.beginUpload(t, "key")
	require.NoError(t, f.commitUpload(t.Context(), object))
	require.NoError(t, f.WriteBackup(t.Context(), path))
	require.ErrorIs(t, f.WriteBackup(t.Context(), path), os.ErrExist)
	restored, err := openFixture(t, path).FindObject(t.Context(), f.bucket, "key")
	require.NoError(t, err)
	require.Equal(t, object.Object, restored)
	for _, path := range []string{path, f.location, f.location + "-wal"} {
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.EqualValues(t, 0o600, info.Mode().Perm(), path)
	}
}

func TestInstancesCreateOneCatalogTogether(t *testing.T) {
	catalogtest.RunOnEachDatabase(t, func(t *testing.T, newLocation catalogtest.NewLocation) {
		var group errgroup.Group
		location := newLocation(t)
		for range 4 {
			group.Go(func() error {
				c, err := Open(t.Context(), location)
				if err != nil {
					return err
				}
				return c.Close()
			})
		}
		require.NoError(t, group.Wait())
	})
}

// The collector deletes content after a commit, so a commit that a crash undoes would leave an object without content.
func TestCommitsAreSynchronousWhateverTheServerDefault(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f fixture) {
		if !f.isPostgres {
			t.Skip("SQLite has no server")
		}
		for configured, expected := range map[string]string{"off": "on", "local": "on", "remote_apply": "remote_apply"} {
			var actual string
			other := openFixture(t, f.location+"&synchronous_commit="+configured)
			require.NoError(t, other.writer.QueryRowContext(t.Context(), "SHOW synchronous_commit").Scan(&actual))
			require.Equal(t, expected, actual)
		}
	})
}
