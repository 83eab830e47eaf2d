package catalog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
)

// Bug 8263.
func TestPartOfAnEndedUploadIsDeleted(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f fixture) {
		putPart := func(upload *Upload) error {
			return f.PutPart(t.Context(), f.bucket, upload, Part{Number: 1, BlobID: blob.ID{1}}, f.beginWrite(t).Order, 1)
		}
		var uploads []*Upload
		for _, id := range []string{"aborted", "open"} {
			upload := &Upload{ID: id, Key: "key", CreatedAt: time.Now(), ExpiresAt: time.Now().Add(time.Hour)}
			require.NoError(t, f.CreateUpload(t.Context(), f.bucket, upload))
			uploads = append(uploads, upload)
		}
		require.NoError(t, putPart(uploads[1]))
		require.NoError(t, f.AbortUpload(t.Context(), f.bucket, uploads[0], confirmCaller))
		requireCode(t, "NoSuchUpload", putPart(uploads[0]))
		require.Equal(t, []string{"s3-part/aborted"}, f.claimNames(t))
		_, err := f.DeleteBucket(t.Context(), f.bucket, Order{}, confirmCaller)
		require.NoError(t, err)
		require.Contains(t, f.claimNames(t), "s3-part/open")
	})
}
