package control

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/committee"
)

func TestLiveStatusShowsTrafficAndSlowNodes(t *testing.T) {
	runClusterTest(t, 4, 0, nil, func(t *testing.T, c *testCluster) {
		factory := promauto.With(c.gateway.registry)
		sentBytes := factory.NewCounterVec(prometheus.CounterOpts{Name: "gimbal_rpc_sent_bytes_total"}, []string{"class"})
		durations := factory.NewHistogramVec(prometheus.HistogramOpts{Name: "gimbal_gateway_latency_seconds", Buckets: []float64{0.1, 0.2, 0.4}}, []string{"operation"})
		c.gateway.agent.SetSlowNodeSource(func() []committee.NodeID { return []committee.NodeID{"n2"} })

		var live LiveStatus
		for range 1000 {
			time.Sleep(10 * time.Millisecond)
			sentBytes.WithLabelValues("write").Add(50)
			durations.WithLabelValues("read").Observe(0.15)
			durations.WithLabelValues("put").Observe(0.3)
			var err error
			live, err = c.controller.Load().GetLiveStatus(t.Context())
			require.NoError(t, err)
		}
		require.InEpsilon(t, 5000, live.SentBytesPerSecond["write"], 0.02)
		require.InEpsilon(t, 100, live.ReadsPerSecond, 0.02)
		require.InEpsilon(t, 0.15, live.ReadP50Seconds, 0.001)
		require.InEpsilon(t, 0.199, live.ReadP99Seconds, 0.001)
		require.Equal(t, []string{flagSlow}, findNode(live.Status, "n2").Flags)
	})
}

func TestDiskUsageCountsOtherFilesOnTheDisk(t *testing.T) {
	nodes := []NodeStatus{{}, {StoredBytes: 25, FreeBytes: 75, TotalBytes: 100}}
	require.InDelta(t, 0.25, getMaxDiskUsage(Status{Nodes: nodes}), 1e-9)
	nodes = append(nodes, NodeStatus{StoredBytes: 1, FreeBytes: 10, TotalBytes: 100})
	require.InDelta(t, 0.9, getMaxDiskUsage(Status{Nodes: nodes}), 1e-9)
}

func TestMetricsShowAnOverrunAcrossEpochs(t *testing.T) {
	registry := prometheus.NewRegistry()
	editConfig := func(config *Config) { config.Registerer, config.EpochDuration = registry, time.Minute }
	runClusterTest(t, 8, 1, editConfig, func(t *testing.T, c *testCluster) {
		c.setProgress(progressSynced)
		time.Sleep(130 * time.Second)
		c.processes["n5"].stop()
		require.NoError(t, testutil.GatherAndCompare(registry, strings.NewReader(`
# HELP gimbal_controller_epoch Current epoch.
# TYPE gimbal_controller_epoch gauge
gimbal_controller_epoch 3
# HELP gimbal_controller_is_handover_overdue 1 if a handover has outlasted its deadline.
# TYPE gimbal_controller_is_handover_overdue gauge
gimbal_controller_is_handover_overdue 1
`), "gimbal_controller_epoch", "gimbal_controller_is_handover_overdue"))
		// No new owner has copied anything, so every source is needed.
		maxFailedCount := 0
		for _, slots := range c.getCommittee(3).GetDraft().Slots {
			failed := slices.DeleteFunc(slots, func(slot committee.Slot) bool {
				return slot.Owner != "n5" && (slot.Voter == slot.Owner || !slices.Contains(slot.Sources, "n5"))
			})
			maxFailedCount = max(maxFailedCount, len(failed))
		}
		require.GreaterOrEqual(t, maxFailedCount, 2)
		require.Equal(t, testParams.GetMaxFaulty()-maxFailedCount, c.getStatus().SpareShardCount)
	})
}
