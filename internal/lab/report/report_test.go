package report

import (
	"bytes"
	"encoding/json"
	"encoding/xml"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/lab/measure"
	"github.com/vanterra/gimbal/internal/lab/scenario"
)

// createRun returns a run with one cold read per second, whose latency getLatency chooses.
func createRun(s *scenario.Scenario, getLatency func(second int) time.Duration) *measure.Run {
	run := &measure.Run{Usage: map[string]measure.Usage{"node": {ProcessCount: 1, CPUSeconds: 1}}}
	for second := range int(s.Duration / time.Second) {
		interval := measure.NewInterval()
		interval.GetHistogram(measure.Group{IsCold: true}).Add(getLatency(second))
		interval.Lag.Add(time.Millisecond)
		run.Seconds = append(run.Seconds, interval)
	}
	return run
}

// createResult returns a result whose reads take 10 ms, except in the test run's seconds in slowSeconds.
func createResult(t *testing.T, name string, slowSeconds map[int]time.Duration) *measure.Result {
	s, err := scenario.Load(name, scenario.Options{})
	require.NoError(t, err)
	return &measure.Result{
		Scenario: s, HostIndexes: []int{0}, HostCount: 1,
		Control: createRun(s, func(int) time.Duration { return 10 * time.Millisecond }),
		Test:    createRun(s, func(second int) time.Duration { return max(10*time.Millisecond, slowSeconds[second]) }),
	}
}

func findCheck(t *testing.T, r *Report, metric, window, bound string) CheckResult {
	for _, check := range r.Checks {
		if check.Metric == metric && check.Window == window && check.Bound == bound {
			return check
		}
	}
	require.FailNow(t, "check not found", "%s in window %q, among %v", metric, window, r.Checks)
	return CheckResult{}
}

func TestBuiltinChecksNameKnownMetrics(t *testing.T) {
	for _, name := range scenario.ListBuiltins() {
		require.NoError(t, ValidateChecks(createResult(t, name, nil).Scenario), name)
	}
	s := createResult(t, "launch", nil).Scenario
	s.Checks[0].Metric = "speed"
	require.ErrorContains(t, ValidateChecks(s), "background_ratio")
}

func TestWindowFailsWhereWholeRunPasses(t *testing.T) {
	r := New(createResult(t, "launch", map[int]time.Duration{5: 40 * time.Millisecond}))
	require.Equal(t, Pass, findCheck(t, r, "cold_ratio", "", "< 3").Verdict)
	early := findCheck(t, r, "cold_ratio", "first_20s", "< 3")
	require.Equal(t, Fail, early.Verdict)
	require.InEpsilon(t, 4, float64(early.Value), 0.02)
	require.Equal(t, NotMeasured, findCheck(t, r, "crowd_ratio", "", "< 3").Verdict)
	require.Error(t, r.CheckRequirements())
	require.NoError(t, r.CheckCorrectness())
}

func TestWorstEpochCounts(t *testing.T) {
	result := createResult(t, "churn", map[int]time.Duration{45: measure.Infinite})
	for index := range 3 {
		start := time.Duration(index) * 40 * time.Second
		result.Test.Handovers = append(result.Test.Handovers, measure.Handover{Epoch: uint64(index + 2), Start: start, End: start + 10*time.Second})
	}
	result.Test.Handovers[2].End = measure.Infinite
	for _, interval := range result.Test.Seconds {
		interval.Counters = map[measure.Counter]float64{
			measure.UplinkBytes: 500e6, measure.LostCapacityBytes: 25e6,
			measure.GetClassCounter("read"): 3, measure.GetClassCounter("handover"): 2,
		}
	}
	r := New(result)
	require.Equal(t, "inf", findCheck(t, r, "background_ratio", "epoch_3", "< 3").Value.String())
	require.EqualValues(t, 1, r.Metrics["unfinished_handovers"])
	require.InEpsilon(t, 100*200.0/(625-25-300), float64(r.Metrics["idle_capacity_used_percent"]), 0.001)
}

func TestOverloadExcludesFreezeAndMeasuresRecovery(t *testing.T) {
	result := createResult(t, "overload", map[int]time.Duration{41: measure.Infinite, 43: 30 * time.Millisecond})
	for second, interval := range result.Test.Seconds {
		if second < 20 || second >= 23 {
			interval.Counters[measure.DeliveredBytes] = 500e6
		}
	}
	result.Test.Seconds[19].Refusals.Add(3 * time.Second)
	result.Test.Seconds[30].Refusals.Add(500 * time.Millisecond)
	r := New(result)
	require.EqualValues(t, 4, r.Metrics["recovery_seconds"])
	require.InEpsilon(t, 500, float64(r.Metrics["refusal_max_ms"]), 0.01)
	require.InEpsilon(t, 80, float64(findCheck(t, r, "goodput_percent", "overload", ">= 90").Value), 0.001)
}

func TestLagVoidsRunAndWrongAnswerFailsIt(t *testing.T) {
	result := createResult(t, "steady", nil)
	require.NoError(t, New(result).CheckRequirements())
	for _, interval := range result.Control.Seconds[:3] {
		interval.Lag.Add(20 * time.Millisecond)
	}
	result.Control.Seconds[0].Counters[measure.WrongAnswers] = 1
	require.ErrorContains(t, New(result).CheckRequirements(), "void")
	require.ErrorContains(t, New(result).CheckCorrectness(), "wrong answers: 1")
}

func TestAllFormatsAcceptInfiniteAndMissingValues(t *testing.T) {
	result := createResult(t, "launch", map[int]time.Duration{1: measure.Infinite, 2: measure.Infinite})
	result.Scenario.Deviations = []string{"name=<script>"}
	r := New(result)
	encoded, err := json.Marshal(r)
	require.NoError(t, err)
	require.Contains(t, string(encoded), `"cold_ratio":"inf"`)
	require.Contains(t, string(encoded), `"crowd_ratio":null`)
	var text, plot bytes.Buffer
	require.NoError(t, r.WriteText(&text))
	require.Contains(t, text.String(), "NOT THE SCENARIO AS DEFINED: name=<script>")
	require.Regexp(t, `must hold +cold_ratio +inf +< 3 +FAIL`, text.String())
	require.NoError(t, r.WritePlot(&plot))
	require.NoError(t, xml.Unmarshal(plot.Bytes(), new(struct{})))
	require.NotRegexp(t, "NaN|Inf|<script>", plot.String())
}

func TestSlowControlRunDoesNotFlatterTheRatio(t *testing.T) {
	result := createResult(t, "gateways", nil)
	result.WithoutCaches = createRun(result.Scenario, func(int) time.Duration { return 2 * time.Millisecond })
	r := New(result)
	require.InEpsilon(t, 5, float64(r.Metrics["background_ratio"]), 0.02)
	require.InEpsilon(t, 5, float64(r.Metrics["cold_ratio"]), 0.02)
	require.Equal(t, Fail, findCheck(t, r, "cache_ratio", "", "<= 1.1").Verdict)
	result.WithoutCaches = createRun(result.Scenario, func(int) time.Duration { return 50 * time.Millisecond })
	require.EqualValues(t, 1, New(result).Metrics["background_ratio"])
}

func TestRequestsReportedApartLeaveRatiosAndErrors(t *testing.T) {
	result := createResult(t, "gateways", nil)
	for _, interval := range result.Test.Seconds {
		for _, group := range []measure.Group{{IsImpaired: true}, {Kind: measure.Noise}, {Kind: measure.Stream}} {
			interval.GetHistogram(group).Add(measure.Infinite)
		}
	}
	r := New(result)
	require.EqualValues(t, 1, r.Metrics["background_ratio"])
	require.EqualValues(t, 0, r.Metrics["error_percent"])
}

func TestRepeatedWindowReportsItsWorstPart(t *testing.T) {
	r := New(createResult(t, "busy-cores", map[int]time.Duration{45: 40 * time.Millisecond}))
	require.Len(t, r.Windows, 7)
	require.Equal(t, Fail, findCheck(t, r, "background_ratio", "part_3", "< 3").Verdict)
}

func TestUnfinishedRepairOfTheCorpusVoidsTheRun(t *testing.T) {
	result := createResult(t, "steady", nil)
	result.RepairTime = measure.Infinite
	require.ErrorContains(t, New(result).CheckRequirements(), "repair of the corpus")
}

func TestSweepReportsMedianAndWorstOfTheValidSeeds(t *testing.T) {
	var reports []*Report
	for seed, milliseconds := range []time.Duration{20, 50, 15, 900} {
		result := createResult(t, "launch", map[int]time.Duration{5: milliseconds * time.Millisecond})
		if result.Seed = uint64(seed); seed == 3 {
			result.RepairTime = measure.Infinite
		}
		reports = append(reports, New(result))
	}
	sweep, err := NewSweep(reports)
	require.NoError(t, err)
	check := sweep.Checks[2]
	require.Equal(t, []string{"background_ratio", "first_20s"}, []string{check.Metric, check.Window})
	require.InEpsilon(t, 2, float64(check.Median), 0.02)
	require.InEpsilon(t, 5, float64(check.Worst), 0.02)
	require.Equal(t, [][]uint64{{1}, {1}, {3}}, [][]uint64{{check.WorstSeed}, check.FailedSeeds, sweep.VoidSeeds})
	_, err = NewSweep(append(reports, New(createResult(t, "churn", nil))))
	require.ErrorContains(t, err, "another scenario")
}

func TestMergedReportListsTheWorstHostFirst(t *testing.T) {
	var merged *measure.Result
	for index, latency := range []time.Duration{0, measure.Infinite, time.Second} {
		result := createResult(t, "fleet", map[int]time.Duration{5: latency})
		result.HostIndexes, result.HostCount = []int{index}, 3
		total := result.Test.Sum(selectAll)
		total.Counters[measure.HostCPUSeconds], total.Counters[measure.HostStealSeconds] = 10, float64(index)
		result.Test.HostTotals = map[int]*measure.Interval{index: total}
		if merged == nil {
			merged = result
		} else {
			require.NoError(t, merged.Merge(result))
		}
	}
	hosts := New(merged).Hosts
	require.Equal(t, []int{1, 2, 0}, []int{hosts[0].Index, hosts[1].Index, hosts[2].Index})
	require.EqualValues(t, 1, hosts[0].Failures)
	require.EqualValues(t, 10, hosts[0].StealPercent)
}
