package measure

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBreakdownSeparatesTheSlowestReadsOfMergedHosts(t *testing.T) {
	first, second := Breakdown{}, Breakdown{}
	for range 196 {
		first.Add("cache", Stages{StageBody: time.Millisecond})
	}
	first.Add("nodes", Stages{StageNodes: 20 * time.Millisecond})
	second.Add("nodes", Stages{StageNodes: 20 * time.Millisecond})
	second.Add("copy", Stages{StageNodes: 20 * time.Millisecond})
	second.Add("nodes", Stages{StageLag: 60 * time.Millisecond, StageNodes: 20 * time.Millisecond})
	first.Merge(second)

	// The second slowest read is in a bucket of three, each of which counts for a third.
	total, bySource := first.SumBetween(0.99, 1)
	require.InDelta(t, 2, total.ReadCount, 1e-6)
	require.InDelta(t, 100, total.Milliseconds, 1e-6)
	require.InDelta(t, 60, total.StageMilliseconds[StageLag], 1e-6)
	require.InDelta(t, 1.0/3, bySource["copy"].ReadCount, 1e-6)
	require.NotContains(t, bySource, "cache")

	total, bySource = first.SumBetween(0.25, 0.75)
	require.InDelta(t, 100, total.StageMilliseconds[StageBody], 1e-6)
	require.Len(t, bySource, 1)
}
