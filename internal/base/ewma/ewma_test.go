package ewma

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMeanConvergesToItsSamples(t *testing.T) {
	mean := UpdateMean(time.Second, 5*time.Second, 0.25)
	require.Equal(t, 2*time.Second, mean)
	for range 100 {
		mean = UpdateMean(mean, time.Millisecond, 0.25)
	}
	require.InEpsilon(t, time.Millisecond, mean, 1e-3)
}

func TestSumOfTermsMeasuresTheirRate(t *testing.T) {
	var sum DecayingValue
	now := time.Unix(0, 0)
	for range 10_000 {
		now = now.Add(10 * time.Millisecond)
		sum.AddTerm(now, 5*time.Second, 3)
	}
	require.InEpsilon(t, 300*5, sum.GetValue(now, 5*time.Second), 0.01)
	require.Zero(t, sum.GetValue(now.Add(24*time.Hour), 5*time.Second))
}

func TestEarlierTimeNeitherGrowsTheValueNorDecaysItTwice(t *testing.T) {
	var mean DecayingValue
	now := time.Unix(100, 0)
	mean.SetValue(now, 8)
	require.InDelta(t, 6, mean.AddSample(now.Add(-time.Minute), time.Second, 4, 0.5), 1e-9)
	require.InDelta(t, 6/math.E, mean.GetValue(now.Add(time.Second), time.Second), 1e-9)
}
