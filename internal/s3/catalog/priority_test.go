package catalog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWithdrawalsAndPublicDeletionsPrecedeThePrivateBacklog(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f fixture) {
		putObject := func(key string, isPublic bool) *Object {
			object := f.reserveObject(t, key, time.Hour)
			object.IsPublic = isPublic
			require.NoError(t, f.PutObject(t.Context(), f.bucket, object, allowChange, confirmCaller))
			return object
		}
		private, public, withdrawn := putObject("private", false), putObject("public", true), putObject("withdrawn", true)
		for _, key := range []string{"private", "public"} {
			require.NoError(t, f.DeleteObject(t.Context(), f.bucket, key, WriteOrder{}, allowChange))
			time.Sleep(2 * time.Millisecond) // Due times are in milliseconds.
		}
		require.NoError(t, f.ReplaceReference(t.Context(), f.bucket, withdrawn, f.reserveObject(t, "withdrawn", time.Hour), confirmCaller))
		unfinished := &Object{Summary: Summary{Key: "unfinished"}, Reference: "unfinished", IsPublic: true}
		require.NoError(t, f.ReserveReference(t.Context(), f.bucket, unfinished, 0))
		for _, expected := range []*Object{unfinished, withdrawn, public, private} {
			claimed, err := f.ClaimReferences(t.Context(), "owner", 1, time.Hour)
			require.NoError(t, err)
			require.Equal(t, []Reference{{expected.Reference, expected.BlobID, "owner"}}, claimed, expected.Key)
		}
	})
}

func TestLatestPublicDeletionDoesNotWaitForTheBacklog(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f fixture) {
		var references []Reference
		for range 8 {
			object := f.reserveObject(t, "key", time.Hour)
			object.IsPublic = true
			require.NoError(t, f.PutObject(t.Context(), f.bucket, object, allowChange, confirmCaller))
			require.NoError(t, f.DeleteObject(t.Context(), f.bucket, "key", WriteOrder{}, allowChange))
			references = append(references, Reference{object.Reference, object.BlobID, "owner"})
			time.Sleep(2 * time.Millisecond) // Due times are in milliseconds.
		}
		claimed, err := f.ClaimReferences(t.Context(), "owner", 4, time.Hour)
		require.NoError(t, err)
		require.ElementsMatch(t, []Reference{references[7], references[0], references[1], references[2]}, claimed)
	})
}
