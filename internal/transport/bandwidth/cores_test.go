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
