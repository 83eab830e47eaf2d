package unattended

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTrendIgnoresTheWarmUpAndOutliersButNotALeak(t *testing.T) {
	computeTrend := func(count int, getSample func(index int) float64) Trend {
		samples := make([]float64, count)
		for index := range samples {
			samples[index] = getSample(index)
		}
		return newTrend("memory", samples, maxResourceGrowth)
	}
	flat := computeTrend(200, func(index int) float64 { return float64(min(index, 40) + 1000*(index/180)) })
	require.InDelta(t, 1, flat.Growth, 1e-9)
	leaking := computeTrend(203, func(index int) float64 { return 100 + float64(index)/2 })
	require.Len(t, leaking.Values, windowCount)
	short := computeTrend(windowCount-1, func(index int) float64 { return float64(index) })
	require.NoError(t, checkTrends([]Trend{flat, short}))
	require.ErrorContains(t, checkTrends([]Trend{leaking}), "memory grew by a factor of 1.3")
}
