package catalog

import (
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
	bucket, err := c.CreateBucket(t.Context(), "bucket", "owner", false, confirmCaller)
	require.NoError(t, err)
	return fixture{c, location, bucket}
}

func runWithFixture(t *testing.T, test func(*testing.T, fixture)) {
	catalogtest.RunOnEachDatabase(t, func(t *testing.T, newLocation catalogtest.NewLocation) {
		test(t, openFixture(t, newLocation(t)))
	})
}

func allowChange(*Object) error { return nil }

func confirmCaller() error { return nil }

func (f fixture) reserveObject(t *testing.T, key string, timeout time.Duration) *Object {
	object := &Object{Summary: Summary{Key: key, ModifiedAt: time.UnixMilli(5).UTC()}, Reference: rand.Text()}
	object.BlobID = blob.ID{1}
	assert.NoError(t, f.ReserveReference(t.Context(), f.bucket, object, timeout))
	return object
}

func (f fixture) claimNames(t *testing.T) (names []string) {
	references, err := f.ClaimReferences(t.Context(), "owner", 1000, time.Hour)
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
		first, second := f.reserveObject(t, "key", time.Hour), f.reserveObject(t, "key", time.Hour)
		second.Size, second.IsPublic, second.Headers = 1<<40, true, map[string][]byte{"x-amz-meta-a": {0xff, 0xe9}}
		require.NoError(t, f.PutObject(t.Context(), f.bucket, first, allowChange, confirmCaller))
		require.NoError(t, f.PutObject(t.Context(), f.bucket, second, allowChange, confirmCaller))
		require.NoError(t, f.CancelReservation(t.Context(), second.Reference))
		actual, err := openFixture(t, f.location).FindObject(t.Context(), f.bucket, "key")
		require.NoError(t, err)
		require.Equal(t, second, actual)
		require.Equal(t, []string{first.Reference}, f.claimNames(t))

		f.DeletionDelay = time.Hour
		require.NoError(t, f.DeleteObject(t.Context(), f.bucket, "key", WriteOrder{}, allowChange))
		require.Empty(t, f.claimNames(t))
		require.NoError(t, f.ForgetReferences(t.Context(), []Reference{{Name: first.Reference, BlobID: first.BlobID}}))
		referenceCount, err := f.CountUnusedReferences(t.Context())
		require.NoError(t, err)
		require.EqualValues(t, 1, referenceCount)
	})
}

func TestReferenceIsCommittedOrClaimedButNeverBoth(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f fixture) {
		collector := openFixture(t, f.location)
		for i := range 40 {
			object := f.reserveObject(t, fmt.Sprint(i), 0)
			var claimed []string
			var group sync.WaitGroup
			if group.Go(func() { claimed = collector.claimNames(t) }); i == 0 {
				group.Wait()
			}
			err := f.PutObject(t.Context(), f.bucket, object, allowChange, confirmCaller)
			if group.Wait(); err == nil {
				require.Empty(t, claimed)
			} else {
				require.ErrorIs(t, err, ErrReservationExpired)
				require.Equal(t, []string{object.Reference}, claimed)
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
			instance, object := instances[i%2], f.reserveObject(t, fmt.Sprint(i/8), time.Hour)
			group.Go(func() {
				err := instance.PutObject(t.Context(), f.bucket, object, func(current *Object) error {
					if time.Sleep(10 * time.Millisecond); current != nil {
						return errExists
					}
					return nil
				}, confirmCaller)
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
		other, deleted := openFixture(t, f.location), make(chan error)
		require.NoError(t, f.PutObject(t.Context(), f.bucket, f.reserveObject(t, "key", time.Hour), func(*Object) error {
			go func() { deleted <- other.DeleteBucket(t.Context(), f.bucket, confirmCaller) }()
			time.Sleep(100 * time.Millisecond)
			return nil
		}, confirmCaller))
		requireCode(t, "BucketNotEmpty", <-deleted)

		require.NoError(t, f.DeleteObject(t.Context(), f.bucket, "key", WriteOrder{}, allowChange))
		require.NoError(t, f.DeleteBucket(t.Context(), f.bucket, confirmCaller))
		successor, err := f.CreateBucket(t.Context(), f.bucket.Name, "other", true, confirmCaller)
		require.NoError(t, err)
		require.Equal(t, "other", successor.Owner)
		object := f.reserveObject(t, "key", time.Hour)
		requireCode(t, "NoSuchBucket", f.PutObject(t.Context(), f.bucket, object, allowChange, confirmCaller))
		requireCode(t, "NoSuchBucket", f.DeleteBucket(t.Context(), f.bucket, confirmCaller))
	})
}

func TestPausedInstanceLosesItsLocks(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f fixture) {
		if !f.isPostgres {
			t.Skip("an SQLite catalog has one instance")
		}
		other := openFixture(t, f.location)
		paused, running := f.reserveObject(t, "key", time.Hour), f.reserveObject(t, "key", time.Hour)
		require.Error(t, f.PutObject(t.Context(), f.bucket, paused, func(*Object) error {
			require.NoError(t, other.PutObject(t.Context(), f.bucket, running, allowChange, confirmCaller))
			return nil
		}, confirmCaller))
		actual, err := f.FindObject(t.Context(), f.bucket, "key")
		require.NoError(t, err)
		require.Equal(t, running, actual)
	})
}

func TestUploadsEndByCompletionAbortOrExpiry(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f fixture) {
		createUpload := func(life time.Duration) *Upload {
			upload := &Upload{ID: rand.Text(), Key: "key", CreatedAt: time.Now(), ExpiresAt: time.Now().Add(life)}
			require.NoError(t, f.CreateUpload(t.Context(), f.bucket, upload))
			for _, number := range []int32{2, 1, 2} {
				part := Part{Number: number, Digest: Digest{Size: 5}}
				require.NoError(t, f.PutPart(t.Context(), f.bucket, upload, part, 10, confirmCaller))
			}
			requireCode(t, "EntityTooLarge", f.PutPart(t.Context(), f.bucket, upload, Part{Digest: Digest{Size: 1}}, 10, confirmCaller))
			return upload
		}
		completed, aborted, expired := createUpload(time.Hour), createUpload(time.Hour), createUpload(-time.Second)
		object := f.reserveObject(t, "key", time.Hour)
		require.NoError(t, f.CompleteUpload(t.Context(), f.bucket, completed, object, allowChange, confirmCaller))
		require.NoError(t, f.AbortUpload(t.Context(), f.bucket, aborted, confirmCaller))
		require.NoError(t, f.DeleteExpiredUploads(t.Context(), 10))
		for _, upload := range []*Upload{completed, aborted, expired} {
			requireCode(t, "NoSuchUpload", f.PutPart(t.Context(), f.bucket, upload, Part{}, 10, confirmCaller))
			parts, err := f.ListParts(t.Context(), upload, 0, 10)
			require.NoError(t, err)
			require.Empty(t, parts)
		}
		stored, err := f.GetUpload(t.Context(), f.bucket, "key", completed.ID)
		require.NoError(t, err)
		require.Equal(t, *object, stored.Object)
		require.ElementsMatch(t, []string{completed.GetPartReference(), aborted.GetPartReference()}, f.claimNames(t))
	})
}

func TestDatabaseFailureIsNotAbsence(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f fixture) {
		require.NoError(t, f.Close())
		_, err := f.FindObject(t.Context(), f.bucket, "key")
		requireCode(t, "ServiceUnavailable", err)
		requireCode(t, "ServiceUnavailable", f.DeleteObject(t.Context(), f.bucket, "key", WriteOrder{}, allowChange))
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
	object := f.reserveObject(t, "key", time.Hour)
	require.NoError(t, f.PutObject(t.Context(), f.bucket, object, allowChange, confirmCaller))
	require.NoError(t, f.WriteBackup(t.Context(), path))
	require.ErrorIs(t, f.WriteBackup(t.Context(), path), os.ErrExist)
	restored, err := openFixture(t, path).FindObject(t.Context(), f.bucket, "key")
	require.NoError(t, err)
	require.Equal(t, object, restored)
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
