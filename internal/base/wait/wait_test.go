package wait

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSleepEndsWithItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		require.True(t, Sleep(ctx, time.Second))
		require.True(t, SleepUntil(ctx, startTime))
		require.Equal(t, time.Second, time.Since(startTime))
		require.False(t, Sleep(ctx, time.Hour))
		require.False(t, Sleep(ctx, 0))
		require.Equal(t, time.Minute, time.Since(startTime))
	})
}
