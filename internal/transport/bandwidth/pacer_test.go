package bandwidth

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPacerLeavesTheBurstOfATokenBucketToReads(t *testing.T) {
	const rate, burstSize, step = 6e6, 25_000.0, 100 * time.Microsecond
	// run sends handover whenever the shaper has no backlog and the pacer agrees. It returns the mean tokens and the
	// rate.
	run := func(hasReads bool) (meanTokens, sentRate float64) {
		pacer, meter, now, tokens := burstPacer{isEnabled: true}, backlogMeter{rate: 1.1 * rate}, time.Now(), burstSize
		for range time.Second / step {
			now, tokens = now.Add(step), min(tokens+rate*step.Seconds(), burstSize)
			if meter.limitedAt = now; hasReads {
				pacer.readAt = now
			}
			if tokens >= 0 && pacer.getExcessSize(&meter, ClassHandover, now) <= 0 {
				pacer.addWrite(&meter, ClassHandover, bulkQuantum, now)
				tokens, sentRate = tokens-bulkQuantum, sentRate+bulkQuantum
			}
			meanTokens += tokens * step.Seconds()
		}
		return meanTokens, sentRate
	}
	meanTokens, _ := run(false)
	require.Negative(t, meanTokens)
	meanTokens, sentRate := run(true)
	require.Greater(t, meanTokens, burstSize/2)
	require.Greater(t, sentRate, 0.9*rate)
}

func TestPacerDelaysOnlyRepairAndHandoverBesideReads(t *testing.T) {
	now := time.Now()
	pacer, meter := burstPacer{isEnabled: true}, backlogMeter{rate: 6e6, limitedAt: now}
	for range 1000 {
		pacer.addWrite(&meter, ClassRead, bulkQuantum, now)
	}
	require.Positive(t, pacer.getExcessSize(&meter, ClassRepair, now))
	require.Zero(t, pacer.getExcessSize(&meter, ClassWrite, now))
	require.Negative(t, pacer.getExcessSize(&meter, ClassHandover, now.Add(2*maxBurstTime)),
		"writes that left no backlog count for a bounded time")

	later := now.Add(2 * readWindow)
	pacer.addWrite(&meter, ClassHandover, bulkQuantum, later)
	require.Zero(t, pacer.getExcessSize(&meter, ClassHandover, later), "no read is recent")
	later = now.Add(2 * limitWindow)
	pacer.addWrite(&meter, ClassRead, bulkQuantum, later)
	require.Zero(t, pacer.getExcessSize(&meter, ClassHandover, later), "the rate is stale")
}
