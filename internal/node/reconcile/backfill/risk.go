package backfill

import (
	"math"
	"slices"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/membership"
)

// riskEstimate orders repairs by how close their blobs are to loss. It rests on the controller's
// routing state, so it affects only the order.
type riskEstimate struct {
	view *membership.View
	// absentCounts is, by partition, the number of shards whose pairs no healthy node is known to hold.
	absentCounts []int
}

// setView recomputes the estimate if view is new.
func (e *riskEstimate) setView(view *membership.View) {
	if view == e.view {
		return
	}
	c, routingState := view.Committee, view.RoutingState
	isHealthy := func(node committee.NodeID) bool {
		return !routingState.IsDown(node) && !routingState.IsQuarantined(node)
	}
	e.view, e.absentCounts = view, make([]int, c.Params.PartitionCount)
	for partition := range e.absentCounts {
		for shard := range c.Params.ShardCount {
			slot := c.GetSlot(partition, shard)
			isAtOwner := isHealthy(slot.Owner) && routingState.IsSlotComplete(partition, shard)
			if !isAtOwner &&
				(routingState.IsSlotComplete(partition, shard) || !slices.ContainsFunc(slot.Sources, isHealthy)) {
				e.absentCounts[partition]++
			}
		}
	}
}

// getRisk returns the number of shards that may lack the blob of group, or a value outside that range.
func (e *riskEstimate) getRisk(group queuedGroup) int {
	pair := group.pair
	switch {
	case group.index > 0:
		return math.MaxInt // Started pairs go first, which bounds the number of open writers.
	case pair.state >= stateLost:
		return -1
	case pair.isAwaited():
		return math.MaxInt - pair.awaitSequence
	case pair.isMissedWrite:
		return e.absentCounts[pair.slot.Partition] + pair.layout.GetMaxFaulty()
	default:
		return e.absentCounts[pair.slot.Partition]
	}
}

// takeRiskiestBatch is takeBatch for the earliest of the groups that are closest to loss.
func (e *riskEstimate) takeRiskiestBatch(queue *[]queuedGroup, maxSize int) []queuedGroup {
	first, maxRisk := 0, math.MinInt
	for index, group := range *queue {
		if risk := e.getRisk(group); risk > maxRisk {
			first, maxRisk = index, risk
		}
	}
	remaining := (*queue)[first:]
	batch := takeBatch(&remaining, maxSize)
	*queue = append((*queue)[:first], remaining...)
	return batch
}
