package bandwidth

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/knownbug"
)

// The sources' core delay comes from their reads alone, so the handover has no reason to yield. A standby node gets one
// report for each call.
func TestStandbyNodeLeavesItsMinimumRateBesideASteadyCoreDelay(t *testing.T) {
	knownbug.ExpectFailure(t, 6181)
	synctest.Test(t, func(t *testing.T) {
		const callSize, callInterval = 200_000, 10 * time.Millisecond
		var pacer BackgroundPacer
		pacer.MeasureBaseline()
		time.Sleep(time.Second)
		countCalls := func(duration time.Duration) (callCount int) {
			for range duration / callInterval {
				if time.Sleep(callInterval); pacer.GetAdmissionDelay() == 0 {
					pacer.AddWork(callSize, 0)
					pacer.AddReport(3 * minTargetDelay)
					callCount++
				}
			}
			return callCount
		}
		countCalls(2 * baselineTime)
		require.Greater(t, countCalls(time.Second), 50, "the admitted calls of 100")
	})
}
