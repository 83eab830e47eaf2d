package control

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control/health"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

const (
	// reconnectDuration is how long after an election the status waits for nodes to find the leader.
	reconnectDuration = 2 * time.Second
	// maxAwaitedNameCount limits the nodes that an error names.
	maxAwaitedNameCount = 10
)

// GetStatus returns the status of the cluster.
func (c *Controller) GetStatus(ctx context.Context) (Status, error) {
	t, err := c.getConfirmedTerm(ctx)
	if err != nil {
		return Status{}, err
	}
	isKnown, err := t.pollUntil(ctx, callTimeout, t.status.isStatusKnownLocked)
	if err := cmp.Or(err, c.checkCaller(ctx)); err != nil {
		return Status{}, err
	}
	if !isKnown {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if err := t.recovery.checkGenesisLocked(); err != nil {
			return Status{}, err
		}
		awaited := t.recovery.getUncollectedNodesLocked()
		return Status{}, fmt.Errorf("%w: it is waiting for %d nodes to connect, such as %v: start them or declare them lost",
			ErrUnavailable, len(awaited), awaited[:min(len(awaited), maxAwaitedNameCount)])
	}
	status := t.status.builds.getResult(t.status.buildStatus)
	status.Warnings = append(slices.Clip(status.Warnings), t.getSnapshot().describeUnlistedCaller(ctx)...)
	if t.status.isOutageUnconfirmed(status) {
		return Status{}, errReconnecting
	}
	return status, nil
}

// statusBuilder describes the cluster to operators.
type statusBuilder struct {
	*leaderState

	planner *epochPlanner
	builds  *sharedBuild
}

// isOutageUnconfirmed reports whether status shows an outage while processes may still be looking for this leader,
// after its election or its pause.
func (b *statusBuilder) isOutageUnconfirmed(status Status) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.isReconnectionAwaitedLocked(status.Gateways) && status.Health.IsWorseThan(health.Degraded)
}

// isStatusKnownLocked reports whether nodes and gateways have had the time to find this leader.
func (b *statusBuilder) isStatusKnownLocked() bool {
	// If recovery stalls, the operator needs the status, even a stale one, to see which nodes it lacks.
	if b.current.committee == nil || !b.current.isRecovered && !b.isStalledLocked() {
		return false
	}
	isNodeAwaited := func(member committee.Member) bool { return b.getNodeSessionLocked(member.ID) == nil }
	isGatewayAwaited := func(gateway health.Gateway) bool { return gateway.IsDown }
	return time.Since(b.startedAt) > reconnectDuration ||
		!slices.ContainsFunc(b.current.committee.Members, isNodeAwaited) &&
			!slices.ContainsFunc(b.describeGatewaysLocked(b.current), isGatewayAwaited)
}

// buildStatus requires a committee.
func (b *statusBuilder) buildStatus() Status {
	observed := b.observeNodes(b.getSnapshot())
	cluster := b.describeCluster(observed)
	current, input := observed.committee, cluster.Input
	for id, node := range observed.nodes {
		// If neither its peers nor the sender itself reach the registered address, the heartbeats are from a process elsewhere.
		node.isDown = input.Nodes[id].IsDown || node.isAddressSilent && input.Nodes[id].IsUnreachableFromPeers
	}
	status := Status{
		Verdict: health.Evaluate(input), Format: current.GetConfirmedFormat(),
		Epoch: current.Epoch, StartTime: current.StartTime, Deadline: current.Deadline,
		ShardCount: current.Params.ShardCount, PartitionCount: current.Params.PartitionCount,
		HasRemainder: observed.Remainder != nil || observed.Changes.IsDeferred,
		Gateways:     input.Gateways, Controllers: input.Controllers,
	}
	incompleteCounts, isNamed := status.countSlots(observed, input)
	status.LayoutStatus = observed.describeLayout(isNamed)
	status.FloorStatus = b.describeFloor(observed.snapshot)
	status.HandoverComplete = status.IncompleteSlotCount == 0 && observed.isRecovered
	status.IsOverdue = status.AwaitedSlotCount > 0 && (observed.IsOverdue || b.config.Now().After(current.Deadline))
	isSlow, versions, pairCounts := b.findSlowNodes(), b.getNodeVersions(), observed.getSlotPairCounts()
	retainedSources := observed.findRetainedSources()
	for _, member := range current.Members {
		node := observed.describeNode(member, incompleteCounts[member.ID], isNamed[member.ID], isSlow[member.ID])
		node.Version, node.Flags = versions[member.ID], append(node.Flags, status.NodeFlags[member.ID]...)
		node.MissingPairs += observed.nodes[member.ID].estimateUncountedPairs(pairCounts)
		node.IsRemovalBlocked = slices.Contains(retainedSources, string(member.ID)) || observed.awaitsImport(member.ID)
		slices.Sort(node.Flags)
		status.Nodes = append(status.Nodes, node)
	}
	b.addWarnings(&status)
	if len(retainedSources) > 0 {
		status.Warnings = append(status.Warnings, fmt.Sprintf("a removal waits for disks that may hold lost blobs: start the nodes on "+
			"their real disks, or stop them and run 'gimbal nodes declare-lost %s'", strings.Join(retainedSources, " ")))
	}
	for _, key := range current.WriterKeys {
		id := formatKeyID(blob.GetWriterKeyID(key.PublicKey))
		status.WriterKeys = append(status.WriterKeys, WriterKeyStatus{ID: id, IsRetired: key.Retired, Gateway: key.Gateway})
	}
	b.addRotationStatus(&status, observed, cluster)
	b.addEdgeStatus(&status)
	return status
}

// countSlots fills in the slot counts. It returns the incomplete slots by owner, and the nodes
// that a slot names as voter or source.
func (s *Status) countSlots(o observation, input health.Input) (incompleteCounts map[committee.NodeID]int, isNamed map[committee.NodeID]bool) {
	incompleteCounts, isNamed = map[committee.NodeID]int{}, map[committee.NodeID]bool{}
	for partition := range s.PartitionCount {
		for shard := range s.ShardCount {
			slot := o.committee.GetSlot(partition, shard)
			owner := o.nodes[slot.Owner]
			s.SlotCount++
			if !owner.isSlotComplete(partition, shard) || owner.hasLostBlob(partition, shard) {
				s.IncompleteSlotCount++
				incompleteCounts[slot.Owner]++
				if verdict := &s.Partitions[partition]; owner.isSlotAwaited(partition, shard) && !verdict.Failed.Has(shard) && !verdict.Moving.Has(shard) {
					s.UncheckedSlotCount++
				}
			}
			if !isMoved(slot) {
				continue
			}
			s.MovedSlotCount++
			isOver := (slot.Voter == slot.Owner || o.isAccepted(slot.Owner, partition)) &&
				(input.IsSlotReleased(partition, shard) || slot.Voter == "" && len(slot.Sources) == 0)
			isOver = isOver || owner.isDown && o.History.FinishedSlots[partition].Has(shard)
			hasFailed := owner.isDown || owner.report.Disk.IsRecovering() || owner.report.MissingSlots[partition].Has(shard)
			if owner.isSlotAwaited(partition, shard) && (!isOver || !hasFailed) {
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
		TotalBytes: report.TotalBytes, Flags: []string{}, QuarantineReason: o.QuarantinedNodes[member.ID].Reason,
	}
	for _, shards := range report.HeldSlots {
		status.HeldSlotCount += shards.Count()
	}
	status.AwaitedSlotCount = status.SlotCount
	if node.hasCurrentReport && o.isRecovered {
		status.AwaitedSlotCount = 0
		for partition, shards := range node.awaitedSlots {
			status.AwaitedSlotCount += shards.Intersect(o.committee.GetOwnedShards(member.ID, partition)).Count()
		}
	}
	for partition, shards := range report.LostSlots {
		if node.hasCurrentReport && partition >= 0 && partition < o.committee.Params.PartitionCount {
			status.LostSlotCount += shards.Intersect(o.committee.GetOwnedShards(member.ID, partition)).Count()
		}
	}
	// Once no slot names the node, only a working store with a link to the owners can still release what it holds.
	canRelease := isNamed || node.hasCurrentReport && report.Disk != membership.DiskFailed &&
		o.countUnneededDisconnectedSlots(member.ID) < status.HeldSlotCount
	switch {
	case node.isDown:
		status.State = NodeDown
	case incompleteCount > 0 || status.SlotCount > 0 && !o.isRecovered:
		status.State = NodeCatchingUp
	case status.SlotCount > 0:
		status.State = NodeActive
	case status.HeldSlotCount > 0 && canRelease || isNamed && !node.hasCurrentReport || !o.isRecovered:
		status.State = NodeDraining
	default:
		status.State = NodeStandby
	}
	isRemoved, isDrained := o.DrainedNodes[member.ID]
	for flag, isSet := range map[string]bool{
		flagDrained: isDrained && !isRemoved, flagRemoved: isRemoved, flagLost: member.Lost,
		flagSlow: isSlow && !node.isDown,
	} {
		if isSet {
			status.Flags = append(status.Flags, flag)
		}
	}
	return status
}

// getSlotPairCounts estimates, by partition, the pairs of a complete slot: the most that any node stores for one.
func (o observation) getSlotPairCounts() map[int]int {
	pairCounts := map[int]int{}
	for id, node := range o.nodes {
		if _, isQuarantined := o.QuarantinedNodes[id]; isQuarantined || node.isDown {
			continue
		}
		for partition, pairCount := range node.report.MaxPairCounts {
			pairCounts[partition] = max(pairCounts[partition], min(pairCount, math.MaxInt32))
		}
	}
	return pairCounts
}

// estimateUncountedPairs returns the missing pairs that the node cannot count, because it still lacks their records.
func (n *nodeObservation) estimateUncountedPairs(slotPairCounts map[int]int) (pairCount int) {
	for partition, knownCount := range n.report.KnownPairCounts {
		pairCount += max(0, n.report.IncompleteSlots[partition].Count()*slotPairCounts[partition]-knownCount)
	}
	return pairCount
}

func (b *statusBuilder) getNodeVersions() map[committee.NodeID]string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	versions := make(map[committee.NodeID]string, len(b.sessions))
	for peer, s := range b.sessions {
		if peer.Role == identity.RoleNode {
			versions[committee.NodeID(peer.ID)] = s.version
		}
	}
	return versions
}

func formatKeyID(id uint32) string { return fmt.Sprintf("%08x", id) }

func (b *statusBuilder) addWarnings(status *Status) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	status.IsStalled = b.isStalledLocked()
	if err := b.recovery.checkGenesisLocked(); err != nil {
		status.Warnings = append(status.Warnings, err.Error())
	} else if status.IsStalled {
		status.Warnings = append(status.Warnings, "too few nodes answer, so no epoch can start: start them or declare them lost")
	}
	if status.EraOverdueSeconds > max(b.config.TombstoneRetention/blob.RetainedEraCount, time.Hour).Seconds() && len(status.EraAwaitedNodes) > 0 {
		status.Warnings = append(status.Warnings, fmt.Sprintf("tombstones accumulate until the indexes of %s sync: repair or remove them",
			health.FormatNames("node", status.EraAwaitedNodes)))
	}
	if status.IsOverdue {
		status.Warnings = append(status.Warnings, "the handover has outlasted its deadline")
	}

}

// findSlowNodes returns the nodes that more than half of the gateways with any such opinion call slow.
func (v *clusterView) findSlowNodes() map[committee.NodeID]bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	votes, voterCount := map[committee.NodeID]int{}, 0
	for _, s := range v.sessions {
		if len(s.slowNodes) > 0 && !s.isDown() {
			voterCount++
			for _, node := range s.slowNodes {
				votes[node]++
			}
		}
	}
	isSlow := map[committee.NodeID]bool{}
	for node, voteCount := range votes {
		isSlow[node] = 2*voteCount > voterCount
	}
	return isSlow
}
