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

func TestLateOnlySourceThatFillsItsLinkIsBypassedWhileThatGains(t *testing.T) {
	const linkRate = 600_000
	for _, ownRate := range []int{0, linkRate} {
		queue := newPairQueue()
		from, running := startStream(queue, 20<<20, stateUntried)
		queue.takeCall(t.Context(), from, running, time.Now())
		shouldBypassAfterWindow := func(bytesPerSecond int64) bool {
			queue.setLinkRates(from, linkRate, ownRate)
			from.receivedBytes.Add(bytesPerSecond * int64(rateWindow/time.Second))
			queue.measureRates(rateWindow)
			return from.shouldBypass()
		}
		require.False(t, shouldBypassAfterWindow(linkRate*8/10), "in time")
		from.isLate = true
		require.Equal(t, ownRate == 0, shouldBypassAfterWindow(linkRate*8/10), "late, with ownRate=%d", ownRate)
		from.bypassGain += linkRate
		require.Equal(t, ownRate == 0, shouldBypassAfterWindow(linkRate/3), "the repairs make up for the slower copy")
		require.False(t, shouldBypassAfterWindow(linkRate/3), "they no longer do")
		for range 10 {
			require.False(t, shouldBypassAfterWindow(linkRate*8/10), "after the repairs")
		}
	}
}
