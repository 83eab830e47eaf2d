package restore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/s3/catalog"
)

// Bug 7528.
func TestPruneMakesNoOrphanOfAnObjectThatIsDeletedAfterItsListing(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		retention, _ := f.putObject("key", "content", false)
		f.cluster.onListed = func() {
			arrival, err := f.catalog.RecordArrival(f.Context())
			require.NoError(f, err)
			_, err = f.catalog.DeleteObject(f.Context(), f.bucket, "key", catalog.Write{Order: arrival.GetOrder("key", time.Time{})})
			require.NoError(f, err)
			cutoff := time.Now().Add(-time.Hour)
			isRetained, err := f.catalog.BeginMove(f.Context(), retention, cutoff)
			require.True(f, isRetained, err)
			f.cluster.live[retention.GetRetainedReference()] = f.cluster.live[retention]
			require.NoError(f, f.catalog.FinishMove(f.Context(), retention, true))
			f.collectGarbage(cutoff)
		}
		summary, err := Prune(f.Context(), f.getConfig(false), 0)
		require.NoError(f, err)
		require.Zero(f, summary.GarbageCount, f.report.String())
	})
}
