package monitor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/lab/measure"
)

func TestClassBytesSpreadOverTheTimeBetweenScrapes(t *testing.T) {
	current := parseSentBytes([]byte(`# TYPE gimbal_rpc_sent_bytes_total counter
gimbal_rpc_sent_bytes_total{class="read"} 500
gimbal_rpc_sent_bytes_total{class="repair"} 7
`))
	require.Equal(t, map[string]float64{"read": 500, "repair": 7}, current)
	require.Empty(t, parseSentBytes([]byte("<html>")))

	m := &Monitor{Recorder: measure.NewRecorder(time.Now(), 3*time.Second)}
	start := m.Recorder.StartTime.Add(500 * time.Millisecond)
	m.recordClassBytes(map[string]float64{"read": 100, "repair": 1000}, current, start, start.Add(2*time.Second))
	for second, interval := range m.Recorder.Finish() {
		require.InDelta(t, []float64{100, 200, 100}[second], interval.Counters[measure.GetClassCounter("read")], 0.001)
		require.Zero(t, interval.Counters[measure.GetClassCounter("repair")], "a counter that was reset adds nothing")
	}
}
