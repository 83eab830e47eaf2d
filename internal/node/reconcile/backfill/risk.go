package backfill

import (
	"math"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/node/reconcile/repair"
)

// reportTimeout is how long after the start of an epoch an incomplete slot may only mean that its owner has not reported.
const reportTimeout = 5 * time.Second

// riskEstimate orders repairs by how close their blobs are to loss. It rests on the controller's
// routing state, so it affects only the order and the pace.
type riskEstimate struct {
	view          *membership.View
	awaitsReports bool
	// absentCounts is, by partition, the number of shards whose pairs no healthy node is known to hold.
	absentCounts []int
}

// setView recomputes the estimate if view is new, or if epochAge, the age of its committee, has reached reportTimeout.
func (e *riskEstimate) setView(view *membership.View, epochAge time.Duration) {
	if view == e.view && e.awaitsReports == (epochAge < reportTimeout) {
		return
	}
	e.awaitsReports = epochAge < reportTimeout
	c, routingState := view.Committee, view.RoutingState
	isHealthy := func(node committee.NodeID) bool {
		return !routingState.IsDown(node) && !routingState.IsQuarantined(node)
	}
	e.view, e.absentCounts = view, make([]int, c.Params.PartitionCount)
	if routingState.Epoch == 0 { // Every slot would count as incomplete at the start of an epoch.
		return
	}
	for partition := range e.absentCounts {
		for shard := range c.Params.ShardCount {
			slot := c.GetSlot(partition, shard)
			isComplete := routingState.IsSlotComplete(partition, shard)
			isAtOwner := isHealthy(slot.Owner) && (isComplete || e.awaitsReports && slot.Voter == slot.Owner)
			if !isAtOwner && (isComplete || !slices.ContainsFunc(slot.Sources, isHealthy)) {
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

// isAtRisk reports whether the blob of group may tolerate no further failure, or a commit waits for its pair.
func (e *riskEstimate) isAtRisk(group queuedGroup) bool {
	return e.getRisk(queuedGroup{pair: group.pair}) >= group.pair.layout.GetMaxFaulty()
}

// takeUrgentBatch is takeRepairBatch for groups that are at risk.
func (q *pairQueue) takeUrgentBatch() []queuedGroup {
	if q.repairCount >= repair.MaxConcurrency {
		return nil
	}
	first := slices.IndexFunc(q.repairs, q.risk.isAtRisk)
	if first < 0 {
		return nil
	}
	q.repairCount++
	return takeBatchAt(&q.repairs, first, maxRepairBatchSize)
}

func sumGroupSizes(groups []queuedGroup) (size int) {
	for _, group := range groups {
		size += group.getSize()
	}
	return size
}

// takeRiskiestBatch is takeBatch for the earliest of the groups that are closest to loss.
func (e *riskEstimate) takeRiskiestBatch(queue *[]queuedGroup, maxSize int) []queuedGroup {
	first, maxRisk := 0, math.MinInt
	for index, group := range *queue {
		if risk := e.getRisk(group); risk > maxRisk {
			first, maxRisk = index, risk
		}
	}
	return takeBatchAt(queue, first, maxSize)
}

// takeBatchAt is takeBatch for the group with the index first.
func takeBatchAt(queue *[]queuedGroup, first, maxSize int) []queuedGroup {
	remaining := (*queue)[first:]
	batch := takeBatch(&remaining, maxSize)
	*queue = append((*queue)[:first], remaining...)
	return batch
}
