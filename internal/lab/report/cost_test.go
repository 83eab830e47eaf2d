package report

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/lab/measure"
)

func setCounters(run *measure.Run, counters map[measure.Counter]float64) {
	for _, interval := range run.Seconds {
		interval.Counters = counters
	}
}

func TestHandoverIsComparedWithTheScarcerIdleResource(t *testing.T) {
	// The cluster has 8 cores, and 40 uplinks of 62.5 MB/s.
	result := createResult(t, "handover-cores", nil)
	result.CoreCount = 8
	result.Test.Handovers = []measure.Handover{{End: 10 * time.Second, NewOwnerCount: 4}}
	setCounters(result.Control, map[measure.Counter]float64{measure.ServerCPUSeconds: 6})
	setCounters(result.Test, map[measure.Counter]float64{
		measure.ServerCPUSeconds: 6.5, measure.UplinkBytes: 1000e6,
		measure.GetClassCounter("read"): 9, measure.GetClassCounter("handover"): 1,
	})
	requirePercents := func(links, cores, resource float64) {
		metrics := New(result).Metrics
		require.InDeltaSlice(t, []float64{links, cores, resource}, []float64{
			float64(metrics["idle_links_used_percent"]), float64(metrics["idle_cores_used_percent"]),
			float64(metrics["idle_resource_used_percent"]),
		}, 0.001)
	}
	requirePercents(100*100/(4*62.5), 25, 40)
	result.Test.Handovers[0].NewOwnerCount = 0
	requirePercents(100*100/(2500-900.0), 25, 25)
	result.Test.Handovers, result.Test.Repair = nil, &measure.Repair{End: measure.Infinite}
	requirePercents(100*100/(2500-900.0), 25, 25)
}

func TestFailedPreconditionVoidsTheReport(t *testing.T) {
	result := createResult(t, "no-standby", nil)
	result.CoreCount = 8
	result.Test.Handovers = []measure.Handover{{Start: 5 * time.Second, End: 9 * time.Second}, {End: 6 * time.Second}}
	setCounters(result.Control, map[measure.Counter]float64{measure.ServerCPUSeconds: 6})
	require.False(t, New(result).Void)
	result.Test.Handovers[1].End = 4 * time.Second
	require.Equal(t, "overlapping_rotations is 0, expected >= 1", New(result).VoidCause)
	setCounters(result.Control, map[measure.Counter]float64{measure.ServerCPUSeconds: 4})
	require.ErrorContains(t, New(result).CheckRequirements(), "control_core_load_percent is 50")
}

func TestCopiesCountAmongTheFetchesFromNodes(t *testing.T) {
	result := createResult(t, "aged", nil)
	setCounters(result.Control, map[measure.Counter]float64{
		measure.ServerCPUSeconds: 0.002, measure.CopyReads: 3, measure.Fills: 5, measure.NodeFetches: 1,
	})
	metrics := New(result).Metrics
	require.InDelta(t, 2, float64(metrics["control_cpu_ms_per_read"]), 0.001)
	require.EqualValues(t, 75, metrics["control_copy_read_percent"])
	require.EqualValues(t, 2, metrics["control_fills_per_read"])
}
