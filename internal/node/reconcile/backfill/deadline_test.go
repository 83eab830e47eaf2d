package backfill

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSourceMissesTheDeadlineByItsRemainingTime(t *testing.T) {
	const rate, minuteSize = 1e6, 60e6
	require.False(t, missesDeadline(100*minuteSize, rate, time.Minute, time.Hour), "the rate may be that of a launch")
	require.False(t, missesDeadline(34*minuteSize, rate, 10*time.Minute, time.Hour))
	require.True(t, missesDeadline(36*minuteSize, rate, 10*time.Minute, time.Hour))
	require.True(t, missesDeadline(1, 0, 10*time.Minute, time.Hour))
	require.True(t, missesDeadline(1, rate, 0, -time.Minute), "the epoch has inherited a past deadline")
	require.False(t, missesDeadline(0, rate, 2*time.Hour, time.Hour), "only copies for the next epoch remain")
}
