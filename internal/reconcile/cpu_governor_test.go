package reconcile

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const testLinkRate = 6_000_000

// runGovernor starts transfers as fast as the link and g allow, and returns the mean rate over
// duration. getLateness models the machine at the rate of the last 200 ms.
func runGovernor(g *cpuGovernor, duration time.Duration, getLateness func(rate float64) time.Duration) float64 {
	const transferSize = 20_000
	totalSize, recentRate := 0, 0.0
	for range duration / probeInterval {
		size := 0
		for ; g.mayStart() && float64(size) < testLinkRate*probeInterval.Seconds(); size += transferSize {
			g.chargeBytes(transferSize)
		}
		totalSize += size
		recentRate += (float64(size)/probeInterval.Seconds() - recentRate) / 10
		g.addProbe(getLateness(recentRate))
	}
	return float64(totalSize) / duration.Seconds()
}

func getIdleLateness(float64) time.Duration { return targetLateness / 3 }

func TestGovernorFindsTheRateThatTheCPUAllows(t *testing.T) {
	const cpuRate = 2_000_000
	var g cpuGovernor
	g.restart(testLinkRate)
	runGovernor(&g, 3*time.Second, getIdleLateness)
	require.InEpsilon(t, testLinkRate, runGovernor(&g, 5*time.Second, getIdleLateness), 0.01)

	getBusyLateness := func(rate float64) time.Duration { return time.Duration(float64(targetLateness) * rate / cpuRate) }
	runGovernor(&g, 3*time.Second, getBusyLateness)
	require.InEpsilon(t, cpuRate, runGovernor(&g, 20*time.Second, getBusyLateness), 0.25)

	runGovernor(&g, 2*time.Second, getIdleLateness)
	require.InEpsilon(t, testLinkRate, runGovernor(&g, 5*time.Second, getIdleLateness), 0.01)
}

func TestLatenessThatCopiesDoNotCauseCannotStarveThem(t *testing.T) {
	for _, lateness := range []time.Duration{2 * targetLateness, time.Second} {
		var g cpuGovernor
		g.restart(0)
		rate := runGovernor(&g, 10*time.Minute, func(float64) time.Duration { return lateness })
		require.Greater(t, rate, 0.5*testLinkRate, "lateness %s", lateness)
	}
}
