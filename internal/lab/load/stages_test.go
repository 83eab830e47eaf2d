package load

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/lab/measure"
)

func TestStagesAddUpToTheLatency(t *testing.T) {
	const ms = time.Millisecond
	scheduledTime := time.Now()
	status := statusLine{scheduledTime.Add(20 * ms), "edge;dur=1, gateway;dur=2.5, nodes;dur=10, source;desc=copy+nodes"}
	source, stages := status.splitLatency(scheduledTime, scheduledTime.Add(24*ms), 3*ms)
	require.Equal(t, "copy+nodes", source)
	require.Equal(t, measure.Stages{3 * ms, 7 * ms / 2, ms, 5 * ms / 2, 10 * ms, 4 * ms}, stages)

	status.serverTiming = "gateway;dur=x"
	source, stages = status.splitLatency(scheduledTime, scheduledTime.Add(24*ms), 0)
	require.Equal(t, "cache", source)
	require.Equal(t, measure.Stages{measure.StageClient: 20 * ms, measure.StageBody: 4 * ms}, stages)
}
