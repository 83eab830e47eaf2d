package rpc

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPriorityKeepsItsAgeOnTheReceiversClock(t *testing.T) {
	now := time.UnixMilli(400 << 32) // The encoded clock wraps here.
	for _, offset := range []time.Duration{0, 40 * time.Millisecond, time.Second, 1000 * time.Hour} {
		for _, sign := range []time.Duration{-1, 1} {
			for _, age := range []time.Duration{-300 * time.Millisecond, 0, time.Minute} {
				callerTime := now.Add(sign * offset)
				priority := translatePriority(callerTime.Add(-age).UnixNano(), encodeClock(callerTime.UnixNano()), now)
				require.Equal(t, now.Add(sign*min(offset, maxClockOffset)-age).UnixNano(), priority, "offset=%v age=%v", sign*offset, age)
			}
		}
	}
}
