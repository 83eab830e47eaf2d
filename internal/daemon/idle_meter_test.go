package daemon

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestIdleTimeFollowsTheScarcerOfCoresAndQuota(t *testing.T) {
	var meter idleMeter
	sample := idleSample{time.Now(), time.Hour, time.Minute}
	idleTime := meter.addSample(sample)
	require.Equal(t, time.Hour, idleTime)
	for _, interval := range []struct{ coreIdleTime, busyTime, expected time.Duration }{
		{950 * time.Millisecond, 900 * time.Millisecond, 100 * time.Millisecond},
		{950 * time.Millisecond, 1100 * time.Millisecond, 0},
		{200 * time.Millisecond, 100 * time.Millisecond, 200 * time.Millisecond},
	} {
		sample = idleSample{sample.readAt.Add(time.Second), sample.coreIdleTime + interval.coreIdleTime, sample.busyTime + interval.busyTime}
		idleTime += interval.expected
		require.Equal(t, idleTime, meter.addSample(sample))
	}
}
