package bandwidth

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestIdleCoresDiscountTheCoreDelay(t *testing.T) {
	for idleShare, expectedFactor := range map[float64]float64{0.5: 1.0 / 3, 0.25: 1, 0.1: 3} {
		synctest.Test(t, func(t *testing.T) {
			bootTime := time.Now().Add(-time.Hour)
			meter := CoreMeter{ReadIdleTime: func() time.Duration {
				return time.Duration(idleShare * float64(time.Since(bootTime)))
			}}
			var delay time.Duration
			for range 1000 {
				time.Sleep(time.Millisecond)
				meter.AddSample(time.Millisecond)
				delay = meter.GetDelay()
			}
			require.InEpsilon(t, expectedFactor*float64(time.Millisecond), float64(delay), 0.02)
		})
	}
}

// Bug 6181: a standby node's polls made it take all utilization for background work.
func TestNodeWithoutReadsLearnsItsBaseline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bootTime := time.Now().Add(-time.Hour)
		meter := CoreMeter{ReadIdleTime: func() time.Duration { return time.Since(bootTime) / 4 }}
		for range 40 {
			time.Sleep(250 * time.Millisecond)
			meter.AddBackgroundWrite(100)
			meter.GetPacingDelay()
		}
		meter.AddSample(maxCoreDelay)
		require.InEpsilon(t, targetIdleRatio*float64(targetCoreDelay), float64(meter.GetPacingDelay()), 0.2)
	})
}
