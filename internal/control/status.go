package control

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/identity"
)

const (
	// reconnectDuration is how long after an election the status waits for nodes to find the leader.
	reconnectDuration = 2 * time.Second
	// maxAwaitedNameCount limits the nodes that an error names.
	maxAwaitedNameCount = 10
)

// GetStatus returns the status of the cluster.
func (c *Controller) GetStatus(ctx context.Context) (Status, error) {
	t, err := c.getTerm()
	if err != nil {
		return Status{}, err
	}
	isKnown, err := t.pollUntil(ctx, callTimeout, func() bool {
		// If recovery stalls, the operator needs the status, even a stale one, to see which nodes it lacks.
		if t.current.committee == nil || !t.current.isRecovered && !t.isStalledLocked() {
			return false
		}
		return time.Since(t.startedAt) > reconnectDuration || !slices.ContainsFunc(t.current.committee.Members,
			func(member committee.Member) bool { return t.getNodeSessionLocked(member.ID) == nil })
	})
	if err != nil {
		return Status{}, err
	}
	if !isKnown {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		awaited := t.getUncollectedNodesLocked()
		return Status{}, fmt.Errorf("%w: it is waiting for %d nodes to connect, such as %v: start them or declare them lost",
			ErrUnavailable, len(awaited), awaited[:min(len(awaited), maxAwaitedNameCount)])
	}
	return t.buildStatus(), nil
}

// buildStatus requires a committee.
func (t *term) buildStatus() Status {
	observed := t.observeNodes(t.getSnapshot())
	current := observed.committee
	status := Status{
		Epoch: current.Epoch, StartTime: current.StartTime, Deadline: current.Deadline,
		ShardCount: current.Params.ShardCount, PartitionCount: current.Params.PartitionCount,
		HasRemainder: observed.Remainder != nil,
		Gateways:     t.getGatewayStatuses(),
	}
	incompleteCounts, isNamed := status.countSlots(observed)
	status.HandoverComplete = status.IncompleteSlotCount == 0 && observed.isRecovered
	status.IsOverdue = status.AwaitedSlotCount > 0 && (observed.IsOverdue || t.config.Now().After(current.Deadline))
	isSlow := t.findSlowNodes()
	for _, member := range current.Members {
		status.Nodes = append(status.Nodes, observed.describeNode(member, incompleteCounts[member.ID], isNamed[member.ID], isSlow[member.ID]))
	}
	t.addWarnings(&status, current.GetTolerance())
	for _, key := range current.WriterKeys {
		id := formatKeyID(blob.GetWriterKeyID(key.PublicKey))
		status.WriterKeys = append(status.WriterKeys, WriterKeyStatus{ID: id, IsRetired: key.Retired, Gateway: key.Gateway})
	}
	if observed.Rotation != nil {
		status.NextRotation = new(observed.Rotation.StartTime)
	} else if t.config.EpochDuration > 0 {
		status.NextRotation = new(current.StartTime.Add(t.config.EpochDuration))
	}
	return status
}

// countSlots fills in the slot counts. It returns the incomplete slots by owner, and the nodes
// that a slot names as voter or source.
func (s *Status) countSlots(o observation) (incompleteCounts map[committee.NodeID]int, isNamed map[committee.NodeID]bool) {
	incompleteCounts, isNamed = map[committee.NodeID]int{}, map[committee.NodeID]bool{}
	s.SpareShardCount = o.committee.Params.GetMaxFaulty()
	for partition := range s.PartitionCount {
		spareCount := o.committee.Params.GetMaxFaulty()
		for shard := range s.ShardCount {
			slot := o.committee.GetSlot(partition, shard)
			owner := o.nodes[slot.Owner]
			s.SlotCount++
			if owner.isDown {
				spareCount--
				s.SpareShardCount = min(s.SpareShardCount, spareCount)
			}
			if !owner.isSlotComplete(partition, shard) || owner.hasLostBlob(partition, shard) {
				s.IncompleteSlotCount++
				incompleteCounts[slot.Owner]++
			}
			if slot.Voter == slot.Owner && len(slot.Sources) == 0 {
				continue
			}
			s.MovedSlotCount++
			if owner.isSlotAwaited(partition, shard) {
				s.AwaitedSlotCount++
			}
			isNamed[slot.Voter] = true
			for _, source := range slot.Sources {
				isNamed[source] = true
			}
		}
	}
	return incompleteCounts, isNamed
}

func (o observation) describeNode(member committee.Member, incompleteCount int, isNamed, isSlow bool) NodeStatus {
	node := o.nodes[member.ID]
	report := node.report
	status := NodeStatus{
		ID: member.ID, Address: member.Address, Zone: member.Zone, Weight: member.Weight,
		SlotCount: o.committee.GetSlotCount(member.ID), IncompleteSlotCount: incompleteCount,
		MissingPairs: report.MissingPairs, LostBlobs: report.LostBlobs,
		CopiedBytes: report.CopiedBytes, StoredBytes: report.StoredBytes, FreeBytes: report.FreeBytes,
		Flags: []string{}, QuarantineReason: o.QuarantinedNodes[member.ID].Reason,
	}
	for _, shards := range report.HeldSlots {
		status.HeldSlotCount += shards.Count()
	}
	for partition, shards := range report.LostSlots {
		if node.hasCurrentReport && partition >= 0 && partition < o.committee.Params.PartitionCount {
			status.LostSlotCount += shards.Intersect(o.committee.GetOwnedShards(member.ID, partition)).Count()
		}
	}
	switch {
	case node.isDown:
		status.State = NodeDown
	case incompleteCount > 0 || status.SlotCount > 0 && !o.isRecovered:
		status.State = NodeCatchingUp
	case status.SlotCount > 0:
		status.State = NodeActive
	case status.HeldSlotCount > 0 || isNamed && !node.hasCurrentReport || !o.isRecovered:
		status.State = NodeDraining
	default:
		status.State = NodeStandby
	}
	isRemoved, isDrained := o.DrainedNodes[member.ID]
	_, isQuarantined := o.QuarantinedNodes[member.ID]
	for flag, isSet := range map[string]bool{
		flagDrained: isDrained && !isRemoved, flagRemoved: isRemoved, flagLost: member.Lost,
		flagQuarantined: isQuarantined, flagReadOnly: node.hasCurrentReport && !report.Writable, flagSlow: isSlow && !node.isDown,
	} {
		if isSet {
			status.Flags = append(status.Flags, flag)
		}
	}
	slices.Sort(status.Flags)
	return status
}

func (t *term) getGatewayStatuses() []GatewayStatus {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	gateways := []GatewayStatus{}
	for peer, s := range t.sessions {
		if peer.Role == identity.RoleGateway {
			gateways = append(gateways, GatewayStatus{ID: peer.ID, IsDown: s.isDown(), Epoch: s.epoch})
		}
	}
	slices.SortFunc(gateways, func(a, b GatewayStatus) int { return strings.Compare(a.ID, b.ID) })
	return gateways
}

func formatKeyID(id uint32) string { return fmt.Sprintf("%08x", id) }

func (t *term) addWarnings(status *Status, tolerance committee.Tolerance) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	status.IsStalled = t.isStalledLocked()
	status.ToleratedNodeFailures, status.Warnings = tolerance.NodeFailures, append([]string{}, tolerance.Warnings...)
	if status.IsStalled {
		status.Warnings = append(status.Warnings, "too few nodes answer, so no epoch can start: start them or declare them lost")
	}
	if slices.ContainsFunc(status.Nodes, func(node NodeStatus) bool { return node.LostSlotCount > 0 }) {
		status.Warnings = append(status.Warnings, "some blobs cannot be rebuilt: upload again or delete those that the nodes' logs name")
	}
	if status.IsOverdue {
		status.Warnings = append(status.Warnings, "the handover has outlasted its deadline")
	}
	if t.planError != nil {
		status.Warnings = append(status.Warnings, "the latest epoch moved nothing: "+t.planError.Error())
	}
}
