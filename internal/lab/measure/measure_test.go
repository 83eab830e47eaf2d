package measure

import (
	"bytes"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/lab/scenario"
)

func TestQuantileCountsFailuresAsInfinite(t *testing.T) {
	histogram := Histogram{}
	require.True(t, math.IsNaN(histogram.GetQuantile(0.5)))
	for milliseconds := 1; milliseconds <= 99; milliseconds++ {
		histogram.Add(time.Duration(milliseconds) * time.Millisecond)
	}
	histogram.Add(Infinite)
	require.InDelta(t, 50.25, histogram.GetQuantile(0.5), 0.25)
	require.InDelta(t, 99.5, histogram.GetQuantile(0.99), 0.5)
	histogram.Add(Infinite)
	require.True(t, math.IsInf(histogram.GetQuantile(0.99), 1))
	require.EqualValues(t, 2, histogram.GetFailureCount())
}

func TestRecorderKeepsOnlyWrongAnswersFromOutsideTheRun(t *testing.T) {
	recorder := NewRecorder(time.Now(), 2*time.Second)
	for _, offset := range []time.Duration{-time.Millisecond, 1500 * time.Millisecond, 2 * time.Second} {
		recorder.Record(recorder.StartTime.Add(offset), func(interval *Interval) {
			interval.Counters[Attempts]++
			interval.Counters[WrongAnswers]++
		})
	}
	seconds := recorder.Finish()
	require.Equal(t, map[Counter]float64{WrongAnswers: 2}, seconds[0].Counters)
	require.Equal(t, map[Counter]float64{WrongAnswers: 1, Attempts: 1}, seconds[1].Counters)
}

func encodeResult(t testing.TB, seed uint64, hostIndex int) []byte {
	s, err := scenario.Load("outage", scenario.Options{Duration: 2 * time.Second})
	require.NoError(t, err)
	run := &Run{
		Seconds:       []*Interval{NewInterval(), NewInterval()},
		Usage:         map[string]Usage{"node": {ProcessCount: 2, CPUSeconds: 1, PeakBytes: 10, TotalPeakBytes: 15}},
		FailureCauses: map[string]int64{},
	}
	run.Seconds[hostIndex].GetHistogram(Group{Kind: Range}).Add(time.Millisecond)
	var encoded bytes.Buffer
	require.NoError(t, (&Result{Scenario: s, Seed: seed, HostIndexes: []int{hostIndex}, HostCount: 2, Test: run}).Write(&encoded))
	return encoded.Bytes()
}

func TestResultsMergeAfterEncoding(t *testing.T) {
	decodeResult := func(seed uint64, hostIndex int) *Result {
		result, err := ReadResult(bytes.NewReader(encodeResult(t, seed, hostIndex)))
		require.NoError(t, err)
		return result
	}
	merged := decodeResult(1, 0)
	require.Equal(t, new(0.0), merged.Scenario.Checks[0].Max)
	require.ErrorContains(t, merged.Merge(decodeResult(2, 1)), "another scenario, seed")
	require.ErrorContains(t, merged.Merge(decodeResult(1, 0)), "twice")
	require.NoError(t, merged.Merge(decodeResult(1, 1)))
	require.Equal(t, Usage{ProcessCount: 4, CPUSeconds: 2, PeakBytes: 10, TotalPeakBytes: 30}, merged.Test.Usage["node"])
	require.EqualValues(t, 2, merged.Test.Sum(func(int) bool { return true }).Latency[Group{Kind: Range}].GetCount())
}

func FuzzReadResult(f *testing.F) {
	f.Add(encodeResult(f, 1, 0))
	f.Fuzz(func(t *testing.T, data []byte) {
		if result, err := ReadResult(bytes.NewReader(data)); err == nil {
			require.NotNil(t, result.Scenario)
		}
	})
}
