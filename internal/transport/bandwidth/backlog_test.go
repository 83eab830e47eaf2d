package bandwidth

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type stuckSocket struct{ Socket }

func (stuckSocket) GetBacklog() int { return 10_000 }

func TestBacklogThatNeverDrainsIsIgnored(t *testing.T) {
	meter, socket, now := backlogMeter{rate: initialUplinkRate}, &socketBacklog{socket: stuckSocket{}}, time.Now()
	meter.addWrite(socket, 10_000, now)
	meter.measureBacklog(now)
	require.Equal(t, 10_000, meter.size)
	for range 50 {
		now = now.Add(time.Millisecond)
		meter.measureBacklog(now)
	}
	require.Zero(t, meter.size)
	require.InDelta(t, initialUplinkRate, meter.rate, 0)
}

func TestClockOffsetAndDriftAreNotDelay(t *testing.T) {
	var baseline delayBaseline
	now := time.Duration(0)
	getSendTime := func() time.Duration { return 72*time.Hour + now - now/10_000 }
	for ; now < time.Hour; now += time.Second {
		require.Zero(t, baseline.getQueueDelay(getSendTime(), now))
	}
	require.InEpsilon(t, 20*time.Millisecond, baseline.getQueueDelay(getSendTime(), now+20*time.Millisecond), 0.02)
}
