package sitecache

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/gateway/admission"
	"github.com/vanterra/gimbal/internal/site"
)

func TestOnlyAStartedLoadOutlastsItsCallerUntilClose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, loadCount := NewManifests(1<<20), 0
		getManifest := func(id blob.ID) error {
			deadline := time.Now().Add(time.Second)
			_, err := c.GetManifest(t.Context(), id, site.MaxManifestSize, deadline, func(ctx context.Context) ([]byte, error) {
				loadCount++
				wait.Sleep(ctx, time.Minute)
				return encodedManifest, ctx.Err()
			})
			require.False(t, time.Now().After(deadline))
			synctest.Wait()
			return err
		}
		require.ErrorIs(t, getManifest(blob.ID{1}), admission.ErrOverloaded)
		require.ErrorIs(t, getManifest(blob.ID{2}), admission.ErrOverloaded, "the first load has the whole budget")
		time.Sleep(time.Hour)
		require.NoError(t, getManifest(blob.ID{1}))
		require.Equal(t, 1, loadCount)

		require.ErrorIs(t, getManifest(blob.ID{2}), admission.ErrOverloaded)
		closeTime := time.Now()
		c.Close()
		require.Zero(t, time.Since(closeTime))
		require.ErrorIs(t, getManifest(blob.ID{2}), admission.ErrOverloaded)
		require.Equal(t, 2, loadCount)
	})
}
