package catalog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Bug 8602. The collector claims a reference between the choice of the count's cutoff and its query.
func TestGarbageCountIncludesAClaimWithALaterCutoff(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f fixture) {
		failed := f.beginUpload(t, "key")
		require.NoError(t, f.DiscardWrite(t.Context(), f.bucket, "key", Reference{failed.Reference, failed.BlobID, f.bucket.Owner}))
		cutoff := time.Now()
		claimed, err := f.ClaimGarbage(t.Context(), cutoff.Add(time.Second), 10)
		require.NoError(t, err)
		require.Len(t, claimed, 1)
		referenceCount, err := f.CountGarbage(t.Context(), cutoff)
		require.NoError(t, err)
		require.EqualValues(t, 1, referenceCount)
	})
}
