package s3

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/s3/catalog"
	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

// downloadFixture is a catalog with one bucket.
type downloadFixture struct {
	*testing.T
	catalog *catalog.Catalog
	bucket  *catalog.Bucket
}

func newDownloadFixture(t *testing.T) downloadFixture {
	database, err := catalog.Open(t.Context(), catalogtest.NewSQLiteLocation(t))
	require.NoError(t, err)
	t.Cleanup(func() { database.Close() })
	bucket, err := database.CreateBucket(t.Context(), "bucket", "owner", true, catalog.Order{}, func() error { return nil })
	require.NoError(t, err)
	return downloadFixture{t, database, bucket}
}

func (f downloadFixture) beginWrite() catalog.Write {
	arrival, err := f.catalog.RecordArrival(f.Context())
	require.NoError(f, err)
	return catalog.Write{Order: arrival.GetOrder("", time.Time{})}
}

func (f downloadFixture) putPublicObject(key string, id client.ID) *catalog.Object {
	write := f.beginWrite()
	object := &catalog.Object{
		Summary: catalog.Summary{Key: key}, BlobID: id, Reference: f.catalog.NewRetentionName(write.Order.Sequence), IsPublic: true,
	}
	_, err := f.catalog.PutObject(f.Context(), f.bucket, object, write)
	require.NoError(f, err)
	return object
}

func (f downloadFixture) deleteObject(key string) {
	_, err := f.catalog.DeleteObject(f.Context(), f.bucket, key, f.beginWrite())
	require.NoError(f, err)
}

// isDownloadReset watches the row of a download of object for duration.
func (f downloadFixture) isDownloadReset(object *catalog.Object, isOwner bool, duration time.Duration) bool {
	connection, peer := net.Pipe()
	defer peer.Close()
	d := &download{downloader: &downloader{catalog: f.catalog}, object: readableObject{Object: object, bucket: f.bucket}, connection: connection}
	d.isOwner.Store(isOwner)
	ctx, cancel := context.WithTimeout(f.Context(), duration+time.Millisecond)
	defer cancel()
	d.watchRow(ctx)
	return connection.SetDeadline(time.Time{}) != nil
}

func TestDownloadEndsAlthoughItsKeyIsReused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newDownloadFixture(t)
		f.putPublicObject("replaced", client.ID{1})
		f.deleteObject("replaced") // A deletion before the object's write does not count.
		deleted, replaced := f.putPublicObject("deleted", client.ID{1}), f.putPublicObject("replaced", client.ID{1})
		require.False(t, f.isDownloadReset(deleted, false, time.Minute))
		f.deleteObject("deleted")
		f.putPublicObject("deleted", client.ID{2})
		f.putPublicObject("replaced", client.ID{2})
		require.True(t, f.isDownloadReset(deleted, false, takedownCheckInterval))
		require.True(t, f.isDownloadReset(deleted, true, takedownCheckInterval))
		require.True(t, f.isDownloadReset(replaced, false, takedownCheckInterval))
		require.False(t, f.isDownloadReset(replaced, true, time.Minute))
	})
}

func TestDownloadEndsWhileItsRowCannotBeRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newDownloadFixture(t)
		object := f.putPublicObject("key", client.ID{1})
		require.NoError(t, f.catalog.Close())
		require.False(t, f.isDownloadReset(object, false, maxUnconfirmedDuration-takedownCheckInterval))
		require.True(t, f.isDownloadReset(object, false, maxUnconfirmedDuration))
	})
}
