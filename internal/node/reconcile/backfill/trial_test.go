package backfill

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// lateSource is an only source that is late, and fills its link.
type lateSource struct {
	*source
	queue *pairQueue
}

func newLateSource(t *testing.T) lateSource {
	queue := newPairQueue()
	queue.awaitsSlowLinks = true
	from, running := startStream(queue, 20<<20, make([]pairState, 100)...)
	queue.takeCall(t.Context(), from, running, time.Now())
	from.isLate = true
	return lateSource{from, queue}
}

// runFor delivers at linkRate, and runs each trial for trialDuration at repairRate. It returns the number of trials.
func (s lateSource) runFor(duration, trialDuration time.Duration, linkRate, repairRate int) (trialCount int) {
	for ; duration > 0 && !s.shouldBypass(); duration -= rateWindow {
		s.queue.setLinkRates(s.source, linkRate, 0)
		s.receivedBytes.Add(int64(linkRate) * int64(rateWindow/time.Second))
		if s.queue.measureRates(rateWindow); len(s.queue.takeRepairBatch()) == 0 {
			continue
		}
		for range trialDuration / rateWindow {
			s.queue.measureRates(rateWindow)
		}
		s.queue.repairCount--
		s.queue.recordTrial(repairRate*int(trialDuration/time.Second), trialDuration)
		duration, trialCount = duration-trialDuration, trialCount+1
	}
	return trialCount
}

func TestLostTrialsTakeAFallingShareOfTheTime(t *testing.T) {
	const linkRate = 600_000
	for _, trialDuration := range []time.Duration{maxTrialTime, time.Minute} {
		from := newLateSource(t)
		require.Equal(t, 8, from.runFor(100*trialDuration, trialDuration, linkRate, linkRate))
		require.Equal(t, 3, from.runFor(100*trialDuration, trialDuration, linkRate, linkRate))
		require.False(t, from.shouldBypass())
	}
}

func TestSourceThatSlowsDownAfterALostTrialIsBypassed(t *testing.T) {
	const linkRate = 6_000_000
	from := newLateSource(t)
	from.runFor(time.Minute, maxTrialTime, linkRate, linkRate)
	require.False(t, from.shouldBypass())
	from.runFor(5*time.Minute, maxTrialTime, linkRate/10, linkRate)
	require.True(t, from.shouldBypass())
}
