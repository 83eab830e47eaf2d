package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

// Bug 8741. Several instances may record one deletion.
func TestRecordedKeyIsListedOnceAfterItIsForgotten(t *testing.T) {
	catalogtest.RunOnEachDatabase(t, func(t *testing.T, newLocation catalogtest.NewLocation) {
		c, err := Open(t.Context(), newLocation(t))
		require.NoError(t, err)
		defer c.Close()
		key := RecordedKey{AccessKey: "key", Owner: "owner"}
		for range 2 {
			require.NoError(t, c.AddRecordedKey(t.Context(), key))
			require.NoError(t, c.ForgetDeletedKey(t.Context(), key.AccessKey))
		}
		keys, err := c.ListRecordedKeys(t.Context())
		require.NoError(t, err)
		require.Equal(t, []RecordedKey{key}, keys)
	})
}
