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

func TestLateOnlySourceThatFillsItsLinkIsBypassedIfATrialIsFaster(t *testing.T) {
	const linkRate = 600_000
	for _, test := range []struct {
		ownRate, repairRate, expectedTrialCount int
		isBypassed                              bool
	}{{0, 10 * linkRate, 1, true}, {0, linkRate, int(maxTrialTime / time.Second), false}, {linkRate, 10 * linkRate, 0, false}} {
		queue := newPairQueue()
		queue.awaitsSlowLinks = true
		from, running := startStream(queue, 20<<20, make([]pairState, 20)...)
		queue.takeCall(t.Context(), from, running, time.Now())
		queue.setLinkRates(from, linkRate, test.ownRate)
		from.receivedBytes.Add(linkRate * 8 / 10 * int64(rateWindow/time.Second))
		queue.measureRates(rateWindow)
		require.Empty(t, queue.takeRepairBatch(), "in time")

		from.isLate = true
		queue.setLinkRates(from, 0, test.ownRate) // A trial can leave the source's uplink idle.
		trialCount := 0
		for ; !from.shouldBypass() && len(queue.takeRepairBatch()) > 0; trialCount++ {
			require.Empty(t, queue.takeRepairBatch(), "beside a trial")
			queue.measureRates(rateWindow)
			require.True(t, from.isSlow(), "the trial has taken the whole downlink")
			queue.repairCount--
			queue.recordTrial(test.repairRate, time.Second)
		}
		require.Equal(t, test.expectedTrialCount, trialCount, "%+v", test)
		require.Equal(t, test.isBypassed, from.shouldBypass(), "%+v", test)
	}
}

func TestLateSourceGetsAnotherTrialAfterCongestion(t *testing.T) {
	const linkRate = 600_000
	queue := newPairQueue()
	queue.awaitsSlowLinks = true
	from, running := startStream(queue, 20<<20, make([]pairState, 20)...)
	queue.takeCall(t.Context(), from, running, time.Now())
	deliverAtLinkRate := func(duration time.Duration) {
		for range duration / rateWindow {
			queue.setLinkRates(from, linkRate, 0)
			from.receivedBytes.Add(linkRate * int64(rateWindow/time.Second))
			queue.measureRates(rateWindow)
		}
	}
	deliverAtLinkRate(rateWindow)
	from.isLate = true
	require.NotEmpty(t, queue.takeRepairBatch())
	queue.repairCount--
	queue.recordTrial(linkRate, maxTrialTime)

	deliverAtLinkRate(10 * time.Minute)
	require.NotEmpty(t, queue.takeRepairBatch(), "another trial")
}
