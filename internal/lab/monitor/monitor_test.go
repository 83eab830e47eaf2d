package monitor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/lab/measure"
)

func TestClassBytesSpreadOverTheTimeBetweenScrapes(t *testing.T) {
	read, repair := measure.GetClassCounter("read"), measure.GetClassCounter("repair")
	current := parseCounters("node", []byte(`# TYPE gimbal_rpc_sent_bytes_total counter
gimbal_rpc_sent_bytes_total{class="read"} 500
gimbal_rpc_sent_bytes_total{class="repair"} 7
`))
	require.Equal(t, counters{read: 500, repair: 7}, current)
	require.Empty(t, parseCounters("node", []byte("<html>")))

	m := &Monitor{Recorder: measure.NewRecorder(time.Now(), 3*time.Second)}
	start := m.Recorder.StartTime.Add(500 * time.Millisecond)
	m.recordIncrease(counters{read: 100, repair: 1000}, current, start, start.Add(2*time.Second))
	for second, interval := range m.Recorder.Finish() {
		require.InDelta(t, []float64{100, 200, 100}[second], interval.Counters[read], 0.001)
		require.Zero(t, interval.Counters[repair], "a counter that was reset adds nothing")
	}
}

func TestOnlyHitsCountAsCopyReads(t *testing.T) {
	require.Equal(t, counters{measure.CopyReads: 3}, parseCounters("gateway", []byte(`# TYPE gimbal_copy_reads_total counter
gimbal_copy_reads_total{outcome="hit"} 3
gimbal_copy_reads_total{outcome="miss"} 40
`)))
}

func TestTransfersSurviveRestartsAndExits(t *testing.T) {
	read, repair := measure.GetClassCounter("read"), measure.GetClassCounter("repair")
	before := Snapshot{uplinkBytes: 1000, nodes: []nodeCounters{
		{1, counters{read: 50, repair: 10, measure.RestoredBytes: 5}}, {2, counters{repair: 1}}, {3, counters{read: 9}},
	}}
	after := Snapshot{uplinkBytes: 1200, nodes: []nodeCounters{
		{1, counters{read: 110, repair: 40, measure.RestoredBytes: 25}}, {4, counters{repair: 10, measure.RestoredBytes: 7}}, {},
	}}
	require.Equal(t, measure.Transfers{MovedBytes: 80, RestoredBytes: 27}, after.GetTransfersSince(before))
}
