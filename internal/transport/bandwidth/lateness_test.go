package bandwidth

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLateTimerLetsReadsQueueEnoughToKeepTheLinkBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const bytesPerSecond, lateness = 6e6, 5 * time.Millisecond
		u := NewUplink()
		defer u.Close()
		u.meter.rate = bytesPerSecond
		fireTimer := func(lateness time.Duration) {
			for range 32 {
				u.queue.putWaiter(&Sender{Resume: func() {}}, Urgency{Class: ClassRead})
				u.timerDueAt = time.Now().Add(-lateness)
				u.resumeWaiter()
			}
		}
		normalSize := u.getHysteresis(ClassRead, time.Now())
		fireTimer(normalLateness)
		require.Equal(t, normalSize, u.getHysteresis(ClassRead, time.Now()))
		fireTimer(lateness)
		require.Greater(t, float64(u.getHysteresis(ClassRead, time.Now())), 2*lateness.Seconds()*bytesPerSecond)
		require.Zero(t, u.getHysteresis(ClassHandover, time.Now()))
		time.Sleep(2 * latenessTimeConstant)
		require.Equal(t, normalSize, u.getHysteresis(ClassRead, time.Now()))
	})
}
