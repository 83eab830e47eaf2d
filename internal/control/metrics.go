package control

import (
	"slices"

	"github.com/prometheus/client_golang/prometheus"
)

// statusGauge is a metric that only the leader exports.
type statusGauge struct {
	description *prometheus.Desc
	getValue    func(Status) float64
}

var (
	leaderDescription = newDescription("is_leader", "1 if this controller leads.")
	nodesDescription  = newDescription("nodes", "Nodes by state.", "state")
	flagsDescription  = newDescription("flagged_nodes", "Nodes by flag.", "flag")

	nodeStates = []NodeState{NodeActive, NodeCatchingUp, NodeDraining, NodeStandby, NodeDown}
	nodeFlags  = []string{flagDrained, flagLost, flagQuarantined, flagReadOnly, flagRemoved, flagSlow}

	statusGauges = []statusGauge{
		{newDescription("epoch", "Current epoch."), func(s Status) float64 { return float64(s.Epoch) }},
		{newDescription("is_stalled", "1 if too few nodes answer, so that no epoch can start."),
			func(s Status) float64 { return getIndicator(s.IsStalled) }},
		{newDescription("is_handover_overdue", "1 if a handover has outlasted its deadline."),
			func(s Status) float64 { return getIndicator(s.IsOverdue) }},
		{newDescription("incomplete_slots", "Slots whose owner is down or lacks data."),
			func(s Status) float64 { return float64(s.IncompleteSlotCount) }},
		{newDescription("awaited_slots", "Moved slots that their owner has not yet completed in this epoch."),
			func(s Status) float64 { return float64(s.AwaitedSlotCount) }},
		{newDescription("spare_shards", "Further shards that may go down in the worst partition before more than f are down."),
			func(s Status) float64 { return float64(s.SpareShardCount) }},
		{newDescription("tolerated_node_failures", "Simultaneous node failures that the layout tolerates."),
			func(s Status) float64 { return float64(s.ToleratedNodeFailures) }},
		{newDescription("missing_pairs", "Sliver pairs that nodes have yet to copy or repair."),
			sumOverNodes(func(n NodeStatus) float64 { return float64(n.MissingPairs) })},
		{newDescription("lost_blobs", "Blobs that cannot be rebuilt, counted once for each node that reports them."),
			sumOverNodes(func(n NodeStatus) float64 { return float64(n.LostBlobs) })},
		{newDescription("stored_bytes", "Bytes stored on all nodes."),
			sumOverNodes(func(n NodeStatus) float64 { return float64(n.StoredBytes) })},
		{newDescription("max_disk_usage_ratio", "Highest stored bytes over stored plus free bytes of any node."), getMaxDiskUsage},
	}
)

func newDescription(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc("gimbal_controller_"+name, help, labels, nil)
}

func getIndicator(isSet bool) float64 {
	if isSet {
		return 1
	}
	return 0
}

func sumOverNodes(getValue func(NodeStatus) float64) func(Status) float64 {
	return func(status Status) (sum float64) {
		for _, node := range status.Nodes {
			sum += getValue(node)
		}
		return sum
	}
}

func getMaxDiskUsage(status Status) (ratio float64) {
	for _, node := range status.Nodes {
		ratio = max(ratio, float64(node.StoredBytes)/max(1, float64(node.StoredBytes)+float64(node.FreeBytes)))
	}
	return ratio
}

// collector derives the metrics from the status at each scrape.
type collector struct{ controller *Controller }

// Describe sends nothing, which lets the set of metrics change with leadership.
func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(metrics chan<- prometheus.Metric) {
	send := func(description *prometheus.Desc, value float64, labels ...string) {
		metrics <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, value, labels...)
	}
	t := c.controller.term.Load()
	send(leaderDescription, getIndicator(t != nil))
	if t == nil || t.getSnapshot().committee == nil {
		return
	}
	status := t.buildStatus()
	for _, gauge := range statusGauges {
		send(gauge.description, gauge.getValue(status))
	}
	for _, state := range nodeStates {
		send(nodesDescription, sumOverNodes(func(n NodeStatus) float64 { return getIndicator(n.State == state) })(status), string(state))
	}
	for _, flag := range nodeFlags {
		send(flagsDescription, sumOverNodes(func(n NodeStatus) float64 { return getIndicator(slices.Contains(n.Flags, flag)) })(status), flag)
	}
}
