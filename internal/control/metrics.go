package control

import (
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/vanterra/gimbal/internal/control/health"
)

// statusGauge is a metric that only the leader exports.
type statusGauge struct {
	description *prometheus.Desc
	getValue    func(Status) float64
}

var (
	leaderDescription      = newDescription("is_leader", "1 if this controller leads.")
	nodesDescription       = newDescription("nodes", "Nodes by state.", "state")
	flagsDescription       = newDescription("flagged_nodes", "Nodes by flag.", "flag")
	healthDescription      = newDescription("health", "1 for the cluster's health state, 0 for the others.", "state")
	gatewaysDescription    = newDescription("gateways", "Enrolled gateways by state.", "state")
	edgesDescription       = newDescription("edges", "Enrolled edges by state.", "state")
	controllersDescription = newDescription("controllers", "Controllers by state.", "state")

	nodeStates = []NodeState{NodeActive, NodeCatchingUp, NodeDraining, NodeStandby, NodeDown}
	nodeFlags  = append([]string{flagDrained, flagLost, flagMaintenance, flagRemoved, flagSlow}, health.Flags...)

	statusGauges = []statusGauge{
		{newDescription("epoch", "Current epoch."), func(s Status) float64 { return float64(s.Epoch) }},
		{newDescription("era", "Current era."), func(s Status) float64 { return float64(s.Era) }},
		{newDescription("floor_era", "Earliest era whose tombstones are kept."), func(s Status) float64 { return float64(s.FloorEra) }},
		{newDescription("era_overdue_seconds", "Time since the next era was due."), func(s Status) float64 { return s.EraOverdueSeconds }},
		{newDescription("era_awaited_nodes", "Nodes whose indexes delay an era that is due."),
			func(s Status) float64 { return float64(len(s.EraAwaitedNodes)) }},
		{newDescription("is_stalled", "1 if too few nodes answer, so that no epoch can start."),
			func(s Status) float64 { return getIndicator(s.IsStalled) }},
		{newDescription("is_handover_overdue", "1 if a handover has outlasted its deadline."),
			func(s Status) float64 { return getIndicator(s.IsOverdue) }},
		{newDescription("is_schedule_paused", "1 while scheduled rotations are paused."),
			func(s Status) float64 { return getIndicator(s.IsSchedulePaused) }},
		{newDescription("is_rotation_short", "1 if the latest rotation had to move fewer slots than requested."),
			func(s Status) float64 { return getIndicator(s.wasLastRotationLimited()) }},
		{newDescription("has_overloaded_domain", "1 if a host or zone owns over f shards of a partition, although there are four or more."),
			func(s Status) float64 { return getIndicator(s.HasOverloadedDomain) }},
		{newDescription("vacancies", "Failed nodes that no standby node has replaced."),
			func(s Status) float64 { return float64(s.VacancyCount) }},
		{newDescription("incomplete_slots", "Slots whose owner is down or lacks data."),
			func(s Status) float64 { return float64(s.IncompleteSlotCount) }},
		{newDescription("awaited_slots", "Moved slots that their owner has not yet completed in this epoch."),
			func(s Status) float64 { return float64(s.AwaitedSlotCount) }},
		{newDescription("spare_shards", "f less the failed shards of the worst partition, at least 0."),
			func(s Status) float64 { return float64(s.SpareShardCount) }},
		{newDescription("tolerated_node_failures", "Further nodes, of any choice, that may fail."),
			func(s Status) float64 { return float64(s.ToleratedNodeFailures) }},
		{newDescription("missing_pairs", "Sliver pairs that nodes have yet to copy or repair."),
			sumOverNodes(func(n NodeStatus) float64 { return float64(n.MissingPairs) })},
		{newDescription("lost_blobs", "Blobs that cannot be rebuilt."),
			func(s Status) float64 { return float64(s.LostBlobCount) }},
		{newDescription("warnings", "Warnings in the status."), func(s Status) float64 { return float64(len(s.Warnings)) }},
		{newDescription("stored_bytes", "Bytes stored on all nodes."),
			sumOverNodes(func(n NodeStatus) float64 { return float64(n.StoredBytes) })},
		{newDescription("max_disk_usage_ratio", "Highest share of the disk of any node that is unavailable to new pairs."), getMaxDiskUsage},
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
		ratio = max(ratio, node.GetDiskUsage())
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
	if t == nil {
		return
	}
	t.mutex.Lock()
	isKnown := t.status.isStatusKnownLocked()
	t.mutex.Unlock()
	if !isKnown {
		return
	}
	status := t.status.buildStatus()
	if t.status.isOutageUnconfirmed(status) {
		return
	}
	for _, state := range health.States {
		send(healthDescription, getIndicator(status.Health == state), string(state))
	}
	for state, isDown := range map[string]bool{"up": false, "down": true} {
		send(gatewaysDescription, countMatches(status.Gateways, func(g health.Gateway) bool { return g.IsDown == isDown }), state)
		send(edgesDescription, countMatches(status.Edges, func(e EdgeStatus) bool { return e.IsDown == isDown }), state)
	}
	for _, state := range health.ControllerStates {
		hasState := func(controller health.Controller) bool { return controller.State == state }
		send(controllersDescription, countMatches(status.Controllers, hasState), string(state))
	}
	for _, gauge := range statusGauges {
		send(gauge.description, gauge.getValue(status))
	}
	for _, state := range nodeStates {
		send(nodesDescription, countMatches(status.Nodes, func(n NodeStatus) bool { return n.State == state }), string(state))
	}
	for _, flag := range nodeFlags {
		send(flagsDescription, countMatches(status.Nodes, func(n NodeStatus) bool { return slices.Contains(n.Flags, flag) }), flag)
	}
}

func countMatches[Item any](items []Item, isMatch func(Item) bool) (count float64) {
	for _, item := range items {
		count += getIndicator(isMatch(item))
	}
	return count
}
