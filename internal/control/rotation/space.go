package rotation

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sort"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control/planner"
)

// The limits are shares of a node's capacity: its stored and its free bytes. That leaves out the store's reserve,
// and other files on the same file system.
const (
	// PeakUsageLimit applies while a node holds both the slots that it gains and those that it has not yet released.
	// The rest is for compaction, and for the uploads during the handover.
	PeakUsageLimit = 0.92
	// SteadyUsageLimit applies to the nodes that a replacement fills.
	SteadyUsageLimit = 0.88
	// announcedUsageLimit replaces PeakUsageLimit for announced moves, so that the uploads during the notice drop none.
	announcedUsageLimit = 0.94
)

// maxPlanCount bounds the search for standby nodes that keep to SteadyUsageLimit, which delays the epoch.
const maxPlanCount = 16

// DiskUse is the space of one node, in bytes.
type DiskUse struct {
	// UsedBytes includes what the node has yet to copy.
	UsedBytes, CapacityBytes float64
}

// EstimateSlotBytes returns the bytes of one slot. Blob IDs spread them evenly. The median ignores a minority of
// nodes that lie, or that are in the middle of a handover.
func (c Cluster) EstimateSlotBytes() float64 {
	var estimates []float64
	for id, node := range c.Nodes {
		slotCount := c.Committee.GetSlotCount(id) + countSlots(node.HeldSlots) - countSlots(node.AwaitedSlots)
		if node.Epoch > 0 && slotCount > 0 && c.Committee.GetSlotCount(id) > 0 {
			estimates = append(estimates, c.getLiveBytes(id)/float64(slotCount))
		}
	}
	if len(estimates) == 0 {
		return 0
	}
	slices.Sort(estimates)
	return estimates[len(estimates)/2]
}

// getLiveBytes falls back on the stored bytes for a release that reports no other.
func (c Cluster) getLiveBytes(id committee.NodeID) float64 {
	return max(0, float64(cmp.Or(c.Details[id].LiveBytes, c.Details[id].StoredBytes)))
}

// EstimateMissingBytes returns what a node has yet to copy for its slots and announcedCount more, if each has slotBytes.
func (c Cluster) EstimateMissingBytes(id committee.NodeID, announcedCount int, slotBytes float64) float64 {
	slotCount := c.Committee.GetSlotCount(id) + countSlots(c.Nodes[id].HeldSlots) + announcedCount
	return max(0, slotBytes*float64(slotCount)-c.getLiveBytes(id))
}

// GetDiskUse returns the space of a node if each slot has slotBytes.
func (c Cluster) GetDiskUse(id committee.NodeID, slotBytes float64) DiskUse {
	storedBytes, freeBytes := max(0, float64(c.Details[id].StoredBytes)), max(0, float64(c.Details[id].FreeBytes))
	return DiskUse{
		UsedBytes:     storedBytes + c.EstimateMissingBytes(id, 0, slotBytes),
		CapacityBytes: storedBytes + freeBytes,
	}
}

// getHeadroom returns the slots that fit on each node, or nil while the cluster is empty.
func (c Cluster) getHeadroom() map[committee.NodeID]planner.Headroom {
	slotBytes := c.EstimateSlotBytes()
	if slotBytes == 0 {
		return nil
	}
	headrooms := make(map[committee.NodeID]planner.Headroom, len(c.Nodes))
	for id := range c.Nodes {
		use := c.GetDiskUse(id, slotBytes)
		getFittingCount := func(limit float64) int {
			count := math.Floor((limit*use.CapacityBytes - use.UsedBytes) / slotBytes)
			maxCount := 2 * float64(c.getSlotCount())
			return int(min(max(count, -maxCount), maxCount))
		}
		headrooms[id] = planner.Headroom{
			Peak:   max(getFittingCount(PeakUsageLimit), 0),
			Steady: getFittingCount(SteadyUsageLimit),
		}
	}
	return headrooms
}

// FindOverfilledReceivers returns the nodes on whose disks the announced moves no longer fit. Their stored bytes
// cannot show that, because they include an unknown part of those moves.
func (c Cluster) FindOverfilledReceivers(announced *planner.Announcement) (nodes []committee.NodeID) {
	gainedCounts := map[committee.NodeID]int{}
	for _, move := range announced.Moves {
		isCurrent := c.Committee.GetSlot(move.Partition, move.Shard).Owner == move.From
		if isCurrent && !c.Nodes[move.To].HeldSlots[move.Partition].Has(move.Shard) {
			gainedCounts[move.To]++
		}
	}
	for _, id := range slices.Sorted(maps.Keys(gainedCounts)) {
		slotCount := c.Committee.GetSlotCount(id) + countSlots(c.Nodes[id].HeldSlots) + gainedCounts[id]
		// A node that is restarting reports no capacity.
		isKnown := c.Nodes[id].Epoch > 0
		if isKnown && announced.SlotBytes*float64(slotCount) > announcedUsageLimit*c.GetDiskUse(id, 0).CapacityBytes {
			nodes = append(nodes, id)
		}
	}
	return nodes
}

func countSlots(slots map[int]committee.ShardSet) (count int) {
	for _, shards := range slots {
		count += shards.Count()
	}
	return count
}

// planWithinSteadyLimit is planner.Plan, but a standby node keeps to SteadyUsageLimit, unless a node that it replaces
// is fuller. It exceeds that only if no other node can take the remaining slots at once and within f shards, and is
// then in the sorted overfilled.
func (c Cluster) planWithinSteadyLimit(input planner.PlanInput) (_ *planner.PlanResult, overfilled []committee.NodeID, _ error) {
	plan, err := planner.Plan(input)
	if err != nil {
		return plan, nil, err
	}
	isAcceptable := func(other *planner.PlanResult) bool {
		return other == plan || len(other.KeptNodes) <= len(plan.KeptNodes) && !other.ExceedsLimits &&
			(other.Remainder == nil || plan.Remainder != nil) && (!other.IsLimited || plan.IsLimited)
	}
	original := input
	input.Headroom, input.Unavailable = maps.Clone(input.Headroom), maps.Clone(input.Unavailable)
	// Each round limits further standby nodes, or excludes the limited ones so that others join instead.
	var limitedNodes []committee.NodeID
	for candidate, planCount := plan, 0; err == nil && planCount < maxPlanCount; candidate, err = planner.Plan(input) {
		planCount++
		if exceeded := c.limitStandbyHeadroom(input, candidate); len(exceeded) > 0 {
			if candidate == plan {
				overfilled = slices.Sorted(slices.Values(exceeded))
			}
			limitedNodes = append(limitedNodes, exceeded...)
			continue
		}
		if isAcceptable(candidate) {
			return candidate, nil, nil
		}
		limitedNodes = slices.DeleteFunc(limitedNodes, func(id committee.NodeID) bool { return slices.Contains(input.Request.Activate, id) })
		if len(limitedNodes) == 0 {
			break
		}
		for _, id := range limitedNodes {
			input.Unavailable[id] = true
		}
		limitedNodes = nil
	}
	return c.reduceExcess(original, plan, overfilled, isAcceptable), overfilled, nil
}

// reduceExcess returns the acceptable plan for input in which the nodes of overfilled exceed their limits by the fewest
// slots, and no other node does. plan is acceptable.
func (c Cluster) reduceExcess(
	input planner.PlanInput, plan *planner.PlanResult, overfilled []committee.NodeID, isAcceptable func(*planner.PlanResult) bool,
) *planner.PlanResult {
	headroom, best := input.Headroom, plan
	input.Headroom = maps.Clone(headroom)
	c.limitStandbyHeadroom(input, plan)
	limited, maxExcessCount := input.Headroom, 0
	for _, id := range overfilled {
		maxExcessCount = max(maxExcessCount, headroom[id].Peak-limited[id].Peak)
	}
	sort.Search(maxExcessCount, func(excessCount int) bool {
		input.Headroom = maps.Clone(headroom)
		for _, id := range overfilled {
			input.Headroom[id] = planner.Headroom{Peak: min(headroom[id].Peak, limited[id].Peak+excessCount), Steady: headroom[id].Steady}
		}
		candidate, err := planner.Plan(input)
		isOtherNode := func(id committee.NodeID) bool { return !slices.Contains(overfilled, id) }
		if err != nil || !isAcceptable(candidate) || slices.ContainsFunc(c.limitStandbyHeadroom(input, candidate), isOtherNode) {
			return false
		}
		best = candidate
		return true
	})
	return best
}

// limitStandbyHeadroom lowers the entry in input.Headroom of each standby node that plan fills above its limit, and
// returns those nodes.
func (c Cluster) limitStandbyHeadroom(input planner.PlanInput, plan *planner.PlanResult) (exceeded []committee.NodeID) {
	request, excessCount := input.Request, 0
	for _, id := range slices.Concat(plan.Leaving, request.Evict, request.Leave, request.Drain) {
		// A node that this leader has not heard from has no known capacity.
		if c.Committee.GetSlotCount(id) > 0 && c.GetDiskUse(id, 0).CapacityBytes > 0 {
			excessCount = max(excessCount, -input.Headroom[id].Steady)
		}
	}
	gainedCounts := map[committee.NodeID]int{}
	for _, move := range plan.Moves {
		// The stored bytes of a node include an unknown part of the moves that were announced to it.
		isAnnounced := input.Announced != nil && slices.Contains(input.Announced.Joining, move.To)
		isDrainCancelled := slices.Contains(request.Activate, move.To) && len(c.Nodes[move.To].HeldSlots) > 0
		if c.Committee.GetSlotCount(move.To) == 0 && !isAnnounced && !isDrainCancelled {
			gainedCounts[move.To]++
		}
	}
	for id, gainedCount := range gainedCounts {
		headroom := input.Headroom[id]
		if limit := max(headroom.Steady+excessCount, 0); limit < min(gainedCount, headroom.Peak) {
			headroom.Peak = limit
			input.Headroom[id], exceeded = headroom, append(exceeded, id)
		}
	}
	return exceeded
}
