package wire

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestQuorumOverrulesAWrongWallClockUnlessTheMachineMayHaveBeenSuspended(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, offset := range []time.Duration{-time.Hour, time.Hour} {
			var step time.Duration
			clock := NewExpiryClock(nil, func() time.Time { return time.Now().Add(offset + step) })
			sample := &clockSample{ClockReading: ClockReading{time.Now(), time.Now()}, wallTime: time.Now().Add(offset)}
			clock.sample.Store(sample)
			time.Sleep(30 * time.Second)
			earliest, latest := clock.GetTimeBounds()
			require.Equal(t, time.Hour, latest.Sub(earliest), "f + 1 shards may include a liar")

			sample.hasQuorum = true
			earliest, latest = clock.GetTimeBounds()
			require.WithinRange(t, time.Now(), earliest, latest)
			require.LessOrEqual(t, latest.Sub(earliest), MaxClockSpread)

			step = 2 * time.Hour
			_, latest = clock.GetTimeBounds()
			require.WithinDuration(t, time.Now().Add(offset+step), latest, 0)
		}
	})
}
