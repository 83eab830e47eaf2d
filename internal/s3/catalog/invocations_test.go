package catalog

import (
	"crypto/rand"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
)

// beginAttempt returns the order of an attempt of the invocation id that arrives now, and was signed lag earlier.
func (f fixture) beginAttempt(t *testing.T, id string, attempt uint16, lag time.Duration) Write {
	arrival, err := f.RecordArrival(t.Context())
	require.NoError(t, err)
	order := arrival.GetOrder("key", arrival.Time.Add(-lag))
	order.Invocation = Invocation{ID: id, Attempt: attempt}
	return Write{Order: order}
}

// commitNewContent uploads a private object with a new blob ID to key.
func (f fixture) commitNewContent(t *testing.T, key string) pendingWrite {
	upload := f.beginUpload(t, key)
	rand.Read(upload.BlobID[:])
	f.requireCommit(t, upload, upload)
	return upload
}

func (f fixture) requireObject(t *testing.T, expected pendingWrite, isPublic bool) {
	t.Helper()
	actual, err := f.FindObject(t.Context(), f.bucket, expected.Key)
	require.NoError(t, err)
	require.NotNil(t, actual)
	require.Equal(t, expected.Reference, actual.Reference)
	require.Equal(t, isPublic, actual.IsPublic)
}

func (f fixture) commitPublication(t *testing.T, key string, write Write) error {
	_, _, err := f.SetVisibility(t.Context(), f.bucket, key, true, write.Order)
	return err
}

func TestRetriedDeletionKeepsALaterObject(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f fixture) {
		public := f.beginUpload(t, "key")
		public.IsPublic = true
		f.requireCommit(t, public, public)
		require.NoError(t, f.commitDeletion(t.Context(), "key", f.beginAttempt(t, "id", 1, 0)))
		later := f.commitNewContent(t, "key")
		commit, err := openFixture(t, f.location).DeleteObject(t.Context(), f.bucket, "key", f.beginAttempt(t, "id", 2, 0))
		require.NoError(t, err)
		require.Len(t, commit.Entries, 1, "the retry must execute the tombstone of the first attempt")
		f.requireObject(t, later, false)

		// The same invocation can write several keys, as DeleteObjects does.
		f.commitNewContent(t, "other")
		commit, err = f.DeleteObject(t.Context(), f.bucket, "other", f.beginAttempt(t, "id", 2, 0))
		require.NoError(t, err)
		require.False(t, commit.IsSkipped)
	})
}

func TestRetriedUploadKeepsALaterObject(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f fixture) {
		beginUploadAttempt := func(attempt uint16) pendingWrite {
			upload := f.beginUpload(t, "key")
			upload.Write = f.beginAttempt(t, "id", attempt, 0)
			return upload
		}
		first := beginUploadAttempt(1)
		f.requireCommit(t, first, first)
		later, retry := f.commitNewContent(t, "key"), beginUploadAttempt(2)
		f.requireCommit(t, retry, later)
		require.ElementsMatch(t, []string{first.Reference, retry.Reference}, f.claimNames(t))

		retry = beginUploadAttempt(3)
		retry.BlobID = blob.ID{2}
		require.ErrorIs(t, f.commitUpload(t.Context(), retry), ErrObjectChanged)
		require.NoError(t, f.DeleteExpiredWrites(t.Context(), time.Now().Add(invocationRetention-time.Minute)))
		require.ErrorIs(t, f.commitUpload(t.Context(), retry), ErrObjectChanged)
		require.NoError(t, f.DeleteExpiredWrites(t.Context(), time.Now().Add(invocationRetention+2*expiryStep)))
		f.requireCommit(t, retry, retry)
	})
}

func TestRetriedPublicationUndoesNoLaterWrite(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f fixture) {
		for _, isFirstAttemptCommitted := range []bool{true, false} {
			for _, change := range []string{"none", "replacement", "withdrawal"} {
				key := rand.Text()
				object := f.commitNewContent(t, key)
				if isFirstAttemptCommitted {
					require.NoError(t, f.commitPublication(t, key, f.beginAttempt(t, "id", 1, 0)))
				}
				expected := ErrObjectChanged
				switch change {
				case "replacement":
					object = f.commitNewContent(t, key)
				case "withdrawal":
					_, _, err := f.SetVisibility(t.Context(), f.bucket, key, false, f.beginWrite(t).Order)
					require.NoError(t, err)
				default:
					expected = nil
				}
				require.Equal(t, expected, f.commitPublication(t, key, f.beginAttempt(t, "id", 2, 0)), change)
				f.requireObject(t, object, expected == nil)
				require.NoError(t, f.commitPublication(t, key, f.beginAttempt(t, "next", 1, 0)))
			}
		}
	})
}

func TestRetryDistinguishesASlowClockFromADelay(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f fixture) {
		// The last write is presigned, so only a client that can retry has its date compared.
		object := f.commitNewContent(t, "key")
		first, queued := f.beginAttempt(t, "id", 1, time.Minute), f.beginAttempt(t, "id", 2, time.Minute)
		require.Equal(t, ErrOvertaken, f.commitDeletion(t.Context(), "key", first))
		require.Equal(t, ErrOvertaken, f.commitDeletion(t.Context(), "key", queued), "it arrived before the refusal")
		require.Equal(t, ErrOvertaken, f.commitDeletion(t.Context(), "key", f.beginAttempt(t, "id", 2, time.Minute)), "it is a duplicate")
		require.Equal(t, ErrOvertaken, f.commitDeletion(t.Context(), "key", f.beginAttempt(t, "id", 3, 30*time.Second)), "its lag differs")
		object = f.commitNewContent(t, object.Key)
		require.Equal(t, ErrOvertaken, f.commitDeletion(t.Context(), "key", f.beginAttempt(t, "id", 4, 30*time.Second)), "a write followed the refusal")
		f.requireObject(t, object, false)
		require.NoError(t, f.commitDeletion(t.Context(), "key", f.beginAttempt(t, "id", 5, 30*time.Second)))

		f.commitNewContent(t, "key")
		require.Equal(t, ErrOvertaken, f.commitPublication(t, "key", f.beginAttempt(t, "replaced", 1, time.Minute)))
		object = f.commitNewContent(t, "key")
		require.Equal(t, ErrObjectChanged, f.commitPublication(t, "key", f.beginAttempt(t, "replaced", 2, time.Minute)))
		require.Equal(t, ErrOvertaken, f.commitPublication(t, "key", f.beginAttempt(t, "unchanged", 1, time.Minute)))
		require.NoError(t, f.commitPublication(t, "key", f.beginAttempt(t, "unchanged", 2, time.Minute)))
		f.requireObject(t, object, true)
	})
}

func TestOvertakenUploadSucceedsOnlyIfTheKeyHasItsObject(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f fixture) {
		for name, changeObject := range map[string]func(*Object){
			"content":    func(object *Object) { object.BlobID = blob.ID{2} },
			"headers":    func(object *Object) { object.Headers = map[string][]byte{"content-type": []byte("text/plain")} },
			"visibility": func(object *Object) { object.IsPublic = true },
		} {
			different, equal, later := f.beginUpload(t, name), f.beginUpload(t, name), f.beginUpload(t, name)
			changeObject(different.Object)
			f.requireCommit(t, later, later)
			require.ErrorIs(t, f.commitUpload(t.Context(), different), ErrOvertaken, name)
			f.requireCommit(t, equal, later)
		}
	})
}
