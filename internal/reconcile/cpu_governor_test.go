package reconcile

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const testLinkRate = 6_000_000

// runGovernor starts transfers as fast as the link and g allow, and returns their mean rate over
// duration. getPressure models the machine.
func runGovernor(g *cpuGovernor, duration time.Duration, getPressure func(rate float64) float64) float64 {
	const transferSize = 20_000
	totalSize := 0
	for range duration / (probesPerDecision * probeInterval) {
		for range probesPerDecision {
			for size := 0.0; g.mayStart() && size < testLinkRate*probeInterval.Seconds(); size += transferSize {
				g.chargeBytes(transferSize)
			}
			g.addTime(probeInterval.Seconds())
		}
		totalSize += g.startedSize
		g.adjustLimit(getPressure(float64(g.startedSize) / g.elapsedSeconds))
	}
	return float64(totalSize) / duration.Seconds()
}

func TestGovernorFindsTheRateThatTheCPUAllows(t *testing.T) {
	var g cpuGovernor
	g.startPeriod(testLinkRate)
	for _, cpuRate := range []float64{math.Inf(1), 2_000_000, math.Inf(1), 1_000_000} {
		getPressure := func(rate float64) float64 { return rate / cpuRate }
		runGovernor(&g, 4*time.Second, getPressure)
		require.InEpsilon(t, min(cpuRate, testLinkRate), runGovernor(&g, 20*time.Second, getPressure), 0.1)
	}
}

func TestPressureThatCopiesDoNotCauseCannotStarveThem(t *testing.T) {
	for _, pressure := range []float64{1.5, 100} {
		var g cpuGovernor
		g.startPeriod(0)
		rate := runGovernor(&g, 10*time.Minute, func(float64) float64 { return pressure })
		require.Greater(t, rate, 0.5*testLinkRate, "pressure %g", pressure)
	}
}

func TestNoisyPressureThatCopiesDoNotCauseCannotStarveThem(t *testing.T) {
	for seed := range uint64(5) {
		var g cpuGovernor
		g.startPeriod(0)
		random := rand.New(rand.NewPCG(seed, 0))
		getPressure := func(float64) float64 { return 10 * math.Exp(1.5*random.NormFloat64()) }
		runGovernor(&g, 40*time.Second, getPressure)
		require.Greater(t, runGovernor(&g, 20*time.Second, getPressure), 0.5*testLinkRate, "seed %d", seed)

		// Once that pressure has ended, the governor yields again.
		runGovernor(&g, 2*time.Minute, func(float64) float64 { return 0.1 })
		rate := runGovernor(&g, 20*time.Second, func(rate float64) float64 { return rate / 2_000_000 })
		require.InEpsilon(t, 2_000_000, rate, 0.2, "seed %d", seed)
	}
}

func TestPressureIsTheGreaterOfBothSignals(t *testing.T) {
	before, after := RunQueueTotals{time.Second, 100}, RunQueueTotals{time.Second + 20*targetRunQueueWait, 110}
	require.InDelta(t, 2, getPressure(before, after, probesPerDecision*targetLateness), 1e-9)
	require.InDelta(t, 1, getPressure(before, before, probesPerDecision*targetLateness), 1e-9)
	require.Zero(t, getPressure(after, before, 0), "the totals fall when a thread ends")
}
