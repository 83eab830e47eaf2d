package control

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control/health"
	"github.com/vanterra/gimbal/internal/control/rotation"
	"github.com/vanterra/gimbal/internal/membership"
)

var layoutEndpoint = endpoint[LayoutChange, struct{}]{"/v1/layout", adminRoles, jsonFormat}

// LayoutChange sets the storage layout.
type LayoutChange struct {
	Layout membership.StorageLayout `json:"layout"`
	// IgnoresRoom allows a conversion for which disks lack the space.
	IgnoresRoom bool `json:"ignores_room,omitempty"`
}

// LayoutStatus describes the storage layout, and the conversion to it.
type LayoutStatus struct {
	Layout membership.StorageLayout `json:"layout"`
	// RequiredShardCount is the number of shards that keep the slivers of a blob.
	RequiredShardCount int `json:"required_shard_count"`
	// IsLayoutApplied means that every node that holds slots has reported all its pairs in Layout.
	IsLayoutApplied bool `json:"is_layout_applied"`
	// ConvertiblePairCount counts the pairs of large blobs, and UnconvertedPairCount those that have the other layout.
	ConvertiblePairCount int64 `json:"convertible_pair_count"`
	UnconvertedPairCount int64 `json:"unconverted_pair_count"`
	// UnconvertedNodes have such pairs, or have not reported since the layout has changed.
	UnconvertedNodes []committee.NodeID `json:"unconverted_nodes,omitempty"`
}

// ChangeLayout stores change in the policy. The nodes then convert their pairs in the background.
func (c *Controller) ChangeLayout(ctx context.Context, change LayoutChange) (struct{}, error) {
	if change.Layout == "" || change.Layout.Validate() != nil {
		return struct{}{}, newInvalidError("layout is %q, expected %q or %q", change.Layout, membership.LayoutFull, membership.LayoutLean)
	}
	t, err := c.getReadyTerm(ctx)
	if err != nil {
		return struct{}{}, err
	}
	if current := t.getSnapshot(); current.policy.Layout.IsLean() && !change.Layout.IsLean() && !change.IgnoresRoom {
		observed := t.status.observeNodes(current)
		if err := observed.checkConversionRoom(t.status.describeCluster(observed)); err != nil {
			return struct{}{}, err
		}
	}
	return struct{}{}, t.commitState(func(next *snapshot) error {
		switch policy := next.policy; {
		case !next.isRecovered:
			return errNotLeader
		case policy.Layout.Normalize() == change.Layout:
		case next.committee.GetConfirmedFormat() < committee.AccessFormat:
			return newInvalidError("the layout %q needs format 3: finish the upgrade", change.Layout)
		default:
			policy.Layout, policy.HasLayoutChanged = change.Layout, true
			t.policy.editor.replacePolicy(next, policy)
		}
		return nil
	})
}

// ChangeLayout calls Controller.ChangeLayout.
func (c *Client) ChangeLayout(ctx context.Context, change LayoutChange) error {
	_, err := layoutEndpoint.callWithRetries(ctx, c, change)
	return err
}

// checkConversionRoom returns an error unless a conversion to the full layout is known to fit on every disk.
func (o observation) checkConversionRoom(cluster rotation.Cluster) error {
	var liveBytes, omittedBytes float64
	var unknownNodes []committee.NodeID
	for _, member := range o.committee.Members {
		report := o.nodes[member.ID].report
		liveBytes += max(0, float64(cmp.Or(report.LiveBytes, report.StoredBytes)))
		omittedBytes += max(0, float64(report.Conversion.OmittedBytes))
		if report.Epoch == 0 && o.committee.GetSlotCount(member.ID) > 0 && !member.Lost {
			unknownNodes = append(unknownNodes, member.ID)
		}
	}
	if omittedBytes == 0 {
		return nil
	}
	if len(unknownNodes) > 0 {
		return newInvalidError("%s: the free space is unknown without a report; try again when they are up, or use --force",
			health.FormatNames("node", unknownNodes))
	}
	// EstimateSlotBytes is too low while reports precede the epoch, and the mean is while a node's slots are rebuilt.
	params := o.committee.Params
	slotBytes := max(cluster.EstimateSlotBytes(), liveBytes/float64(params.ShardCount*params.PartitionCount))
	if nodes := o.findNodesWithoutRoom(o.estimateIncomingBytes(cluster, slotBytes, omittedBytes/max(liveBytes, 1))); len(nodes) > 0 {
		return newInvalidError("%s: the secondary slivers would fill more than %.0f%% of the disk; add capacity, or use --force",
			health.FormatNames("node", nodes), 100*rotation.SteadyUsageLimit)
	}
	return nil
}

// estimateIncomingBytes returns what each node has yet to copy for its awaited and announced slots, in the full layout. A lean
// slot has slotBytes, and omits omittedRatio times as many.
func (o observation) estimateIncomingBytes(cluster rotation.Cluster, slotBytes, omittedRatio float64) map[committee.NodeID]float64 {
	announcedCounts := map[committee.NodeID]int{}
	if o.Rotation != nil && o.Rotation.Announced != nil {
		for _, move := range o.Rotation.Announced.Moves {
			announcedCounts[move.To]++
		}
	}
	incomingBytes := map[committee.NodeID]float64{}
	for id, node := range o.nodes {
		if !node.hasCurrentReport || len(node.awaitedSlots) > 0 || announcedCounts[id] > 0 {
			incomingBytes[id] = (1 + omittedRatio) * cluster.EstimateMissingBytes(id, announcedCounts[id], slotBytes)
		}
	}
	return incomingBytes
}

// findNodesWithoutRoom returns the nodes that a conversion to the full layout and their incomingBytes would fill above
// rotation.SteadyUsageLimit.
func (o observation) findNodesWithoutRoom(incomingBytes map[committee.NodeID]float64) []committee.NodeID {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(o.nodes)), func(id committee.NodeID) bool {
		report := o.nodes[id].report
		storedBytes, addedBytes := float64(report.StoredBytes), float64(report.Conversion.OmittedBytes)+incomingBytes[id]
		return addedBytes <= 0 || storedBytes+addedBytes <= rotation.SteadyUsageLimit*(storedBytes+float64(report.FreeBytes))
	})
}

// getPendingGrowth returns the bytes that node has yet to write for a conversion to the full layout, as far as they fit.
func (o observation) getPendingGrowth(node *nodeObservation) int64 {
	if o.policy.Layout.IsLean() {
		return 0
	}
	return max(0, min(node.report.Conversion.OmittedBytes, node.report.FreeBytes))
}

// describeLayout takes the nodes that a slot names as voter or source.
func (o observation) describeLayout(isNamed map[committee.NodeID]bool) LayoutStatus {
	layout := o.policy.Layout
	status := LayoutStatus{Layout: layout.Normalize(), RequiredShardCount: o.committee.Params.ShardCount}
	// A count from a lying node must not overflow the sums.
	limitCount := func(count int64) int64 { return min(max(count, 0), math.MaxInt32<<8) }
	for _, member := range o.committee.Members {
		node := o.nodes[member.ID]
		isHolder := o.committee.GetSlotCount(member.ID) > 0 || isNamed[member.ID] && !node.isDown
		if !isHolder || member.Lost {
			continue
		}
		report := node.report.Conversion
		if report.Layout.IsLean() != layout.IsLean() {
			report.UnconvertedPairCount = report.ConvertiblePairCount - report.UnconvertedPairCount
		}
		status.ConvertiblePairCount += limitCount(report.ConvertiblePairCount)
		status.UnconvertedPairCount += limitCount(report.UnconvertedPairCount)
		if o.policy.HasLayoutChanged && report.Layout != layout || report.UnconvertedPairCount > 0 {
			status.UnconvertedNodes = append(status.UnconvertedNodes, member.ID)
		}
	}
	status.IsLayoutApplied = len(status.UnconvertedNodes) == 0
	return status
}
