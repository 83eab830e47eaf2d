package catalog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestGarbageCountIncludesDueReferencesWithACutoffBefore1970(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f fixture) {
		failed := f.beginUpload(t, "key")
		require.NoError(t, f.DiscardWrite(t.Context(), f.bucket, "key", Reference{failed.Reference, failed.BlobID, f.bucket.Owner}))
		referenceCount, err := f.CountGarbage(t.Context(), time.Unix(0, 0).Add(-time.Hour))
		require.NoError(t, err)
		require.EqualValues(t, 1, referenceCount)
	})
}
