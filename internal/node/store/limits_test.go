package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFullSegmentsDoNotKeepTheirDescriptors(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		set, group := f.segments, segmentGroup{}
		set.maxIdleFiles = 2
		for range 40 {
			target, _, err := set.allocateExtent(group, minSegmentSize/4)
			require.NoError(t, err)
			set.finishWrite(target, extent{})
		}
		openCount := 0
		for _, target := range set.segments {
			if target.file != nil {
				openCount++
			}
		}
		require.LessOrEqual(t, openCount, set.maxIdleFiles+len(set.active[group]))
	})
}

func TestScrubPassTakesLessThanAWeek(t *testing.T) {
	for _, usage := range []Usage{{LiveBytes: 6750 << 30, PairCount: 2_600_000}, {LiveBytes: 1 << 40, PairCount: 1 << 28}} {
		cost := max(usage.LiveBytes, usage.PairCount*minScrubCost)
		require.Less(t, float64(cost)/getScrubRate(usage), (7*24*time.Hour - scrubPause).Seconds())
	}
}
