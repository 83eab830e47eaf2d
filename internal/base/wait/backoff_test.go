package wait

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBackoffDoublesWithinItsRange(t *testing.T) {
	backoff, delay := Backoff{MinDelay: time.Second, MaxDelay: 5 * time.Second}, time.Duration(0)
	require.Zero(t, ApplyJitter(delay))
	for _, expectedSeconds := range []time.Duration{1, 2, 4, 5, 5} {
		delay = backoff.GetNextDelay(delay)
		require.Equal(t, expectedSeconds*time.Second, delay)
		require.InDelta(t, delay*3/4, ApplyJitter(delay), float64(delay/4))
	}
}
