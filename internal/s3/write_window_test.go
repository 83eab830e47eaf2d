package s3

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWriteWindowAppliesOnlyAfterMostWritesHaveTimedOut(t *testing.T) {
	const writesPerSecond = 200
	window, now := new(writeWindow), time.Unix(1e9, 0)
	finishWrites := func(timeoutPercent int) {
		for index := range 10 * writesPerSecond {
			now = now.Add(time.Second / writesPerSecond)
			window.countWrite(now, index%10 < timeoutPercent/10)
		}
	}
	finishWrites(40)
	require.Zero(t, window.getWeight(now))
	finishWrites(90)
	require.InDelta(t, writesPerSecond*targetWriteDuration.Seconds(), windowCapacity/window.getWeight(now), 2)
	require.EqualValues(t, minWindowCount, windowCapacity/window.getWeight(now.Add(windowDuration/2)))
	require.Zero(t, window.getWeight(now.Add(windowDuration)))
}
