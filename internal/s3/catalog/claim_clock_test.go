package catalog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Bug 8683.
func TestEntriesAndMovesAreClaimedAfterTheClockStepsBack(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f fixture) {
		reference := Reference{Name: f.NewRetentionName(1), Owner: f.bucket.Owner}
		require.NoError(t, f.runTransaction(t.Context(), func(inner *transaction) error {
			require.NoError(t, inner.queueTombstone(f.bucket.ID, "key", reference))
			return inner.queueKeyMove(f.bucket.ID, "key", reference, true)
		}))
		steppedTime := f.GetTime().Add(-10 * time.Minute)
		for _, expectedCount := range []int{1, 0} { // The first claim holds on the new clock.
			entries, err := f.ClaimEntries(t.Context(), steppedTime, 10)
			require.NoError(t, err)
			require.Len(t, entries, expectedCount)
			moves, err := f.ClaimMoves(t.Context(), steppedTime, 10)
			require.NoError(t, err)
			require.Len(t, moves, expectedCount)
		}
	})
}
