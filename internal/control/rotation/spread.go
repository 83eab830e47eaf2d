package rotation

import (
	"maps"
	"slices"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control/planner"
)

// planSpreadRebuild gives the slots of failed nodes to all serving nodes instead of to standby nodes, because the rebuild
// of a lean pair fetches f + 1 times its size. That leaves a vacancy, which standby nodes fill by copies once no slot
// is being rebuilt. isSpread is false in the full layout, and if the serving nodes cannot take the slots within the limits.
func (c Cluster) planSpreadRebuild(input planner.PlanInput) (_ *planner.PlanResult, isSpread bool) {
	isFailedOwner := func(member committee.Member) bool {
		return c.Committee.GetSlotCount(member.ID) > 0 && (member.Lost || slices.Contains(input.Request.Evict, member.ID))
	}
	if !c.IsLean || !slices.ContainsFunc(input.Members, isFailedOwner) && (input.Vacancy.NodeCount == 0 || !c.isRebuilding()) {
		return nil, false
	}
	requested := slices.Concat(input.Request.Activate, input.Request.Join)
	for _, move := range input.Reversals {
		requested = append(requested, move.To)
	}
	input.Unavailable = maps.Clone(input.Unavailable)
	for _, member := range input.Members {
		if c.Committee.GetSlotCount(member.ID) == 0 && !slices.Contains(requested, member.ID) {
			input.Unavailable[member.ID] = true
		}
	}
	// Nothing forces the serving nodes beyond the limit of a replacement.
	input.Headroom = maps.Clone(input.Headroom)
	for id, headroom := range input.Headroom {
		input.Headroom[id] = planner.Headroom{Peak: max(0, min(headroom.Peak, headroom.Steady)), Steady: headroom.Steady}
	}
	plan, err := planner.Plan(input)
	return plan, err == nil && len(plan.KeptNodes) == 0 && !plan.ExceedsLimits && !plan.IsLimited
}

// isRebuilding reports whether an eligible owner still awaits a slot that no working source holds.
func (c Cluster) isRebuilding() bool {
	isWorking := func(id committee.NodeID) bool {
		condition, _ := c.GetCondition(id)
		return condition < Failed
	}
	for id, node := range c.Nodes {
		if condition, _ := c.GetCondition(id); condition != Eligible {
			continue
		}
		for partition, shards := range node.AwaitedSlots {
			for shard := range shards.Intersect(c.Committee.GetOwnedShards(id, partition)).All() {
				if !slices.ContainsFunc(c.Committee.GetSlot(partition, shard).Sources, isWorking) {
					return true
				}
			}
		}
	}
	return false
}
