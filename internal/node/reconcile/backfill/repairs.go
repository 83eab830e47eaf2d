package backfill

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/node/reconcile/repair"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

const (
	maxRepairBatchSize = 1 << 20
	batchSearchLength  = 256
	// maxRepairPause is the longest that busy cores leave a node's claims without a running batch. The pacer's minimum
	// rate alone admits the decode of a lean group less often than its claims expire.
	maxRepairPause = 2 * time.Second
)

// queuedGroup is one group of a pair that is rebuilt from the other shards.
type queuedGroup struct {
	pair  *missingPair
	index int
}

// getSize returns about the bytes that the repair of g fetches.
func (g queuedGroup) getSize() int {
	if layout := g.pair.layout; layout.IsLean {
		return layout.GetDecodeThreshold() * layout.GetGroupPrimarySize(g.index)
	}
	return repair.GetGroupSize(g.pair.layout, g.index)
}

// startRepairs returns group 0 of each of pairs. The other groups are queued when it has been rebuilt.
func startRepairs(pairs []*missingPair) []queuedGroup {
	groups := make([]queuedGroup, len(pairs))
	for index, pair := range pairs {
		pair.openGroupCount, groups[index].pair = 1, pair
	}
	return groups
}

func (q *pairQueue) pushRepairs(groups []queuedGroup, isUrgent bool) {
	if isUrgent {
		q.repairs = slices.Insert(q.repairs, 0, groups...)
	} else {
		q.repairs = append(q.repairs, groups...)
	}
}

// pushStartedGroups queues groups of a started pair after those of the other started pairs, so that shared pairs take
// turns and each renews its claims.
func (q *pairQueue) pushStartedGroups(groups []queuedGroup) {
	if len(groups) == 0 {
		return
	}
	position := len(q.repairs)
	for position > 0 && q.repairs[position-1].index == 0 {
		position--
	}
	q.repairs = slices.Insert(q.repairs, position, groups...)
}

// isRepairDue reports whether a batch must start without the pacer's admission, because a started pair holds claims.
func (q *pairQueue) isRepairDue(now time.Time) bool {
	return len(q.repairs) > 0 && q.repairs[0].index > 0 && q.repairs[0].pair.isShared && q.repairCount == 0 && !now.Before(q.repairDueAt)
}

// takeBatch removes and returns groups of the first group's slot from queue, until they have maxSize bytes.
func takeBatch(queue *[]queuedGroup, maxSize int) (batch []queuedGroup) {
	slot, size := (*queue)[0].pair.slot, 0
	var skipped []queuedGroup
	for _, group := range (*queue)[:min(len(*queue), batchSearchLength)] {
		if size >= maxSize || len(batch) == wire.MaxGroupItems {
			break
		}
		if group.pair.slot == slot {
			batch, size = append(batch, group), size+group.getSize()
		} else {
			skipped = append(skipped, group)
		}
	}
	*queue = (*queue)[len(batch):]
	copy(*queue, skipped)
	return batch
}

// takeRepairBatch removes and returns groups of one slot to rebuild, or nil. They are groups without a source,
// closest to loss first, or else those of a source that is too slow.
func (q *pairQueue) takeRepairBatch() (batch []queuedGroup) {
	if q.repairCount >= repair.MaxConcurrency {
		return nil
	}
	if len(q.repairs) > 0 {
		batch = q.risk.takeRiskiestBatch(&q.repairs, maxRepairBatchSize)
	} else if batch = startRepairs(q.takeSlowPairs()); len(batch) == 0 {
		return nil
	}
	q.repairCount++
	return batch
}

// finishGroup records the outcome of group, and reports whether it ended the attempt.
func (q *pairQueue) finishGroup(group queuedGroup, err error) (isAttemptOver bool) {
	pair := group.pair
	if pair.openGroupCount--; pair.err == nil {
		pair.err = err
	}
	if err != nil || pair.openGroupCount > 0 || group.index > 0 && !pair.isShared {
		return pair.openGroupCount == 0
	}
	endIndex := pair.layout.GetGroupCount()
	if pair.isShared { // One group at a time, since the claims of a pair would expire behind the groups of another.
		endIndex = min(endIndex, group.index+2)
	}
	var next []queuedGroup
	for index := group.index + 1; index < endIndex; index++ {
		next = append(next, queuedGroup{pair, index})
	}
	q.pushStartedGroups(next)
	pair.openGroupCount += len(next)
	return pair.openGroupCount == 0
}

// getRepairClass returns rpc.ClassHandover if the repair of pair only replaces a slow copy.
func (b *Backfiller) getRepairClass(pair *missingPair) rpc.Class {
	current := b.GetRoles()
	isRunning := func(node committee.NodeID) bool { return node != b.Self && !current.View.RoutingState.IsDown(node) }
	if pair.hasSlowSource && slices.ContainsFunc(current.GetHolders(pair.slot), isRunning) {
		return rpc.ClassHandover
	}
	return rpc.ClassRepair
}

func (b *Backfiller) getRepairCallCount(batch []queuedGroup) int {
	return b.Params.GetQuorum() + len(batch)
}

// refundSkippedGroups refunds b.Pacer for the groups of batch that another decode has supplied or claimed. results is in
// the order of batch.
func (b *Backfiller) refundSkippedGroups(batch []queuedGroup, results []repair.Group) {
	size, callCount := 0, b.getRepairCallCount(batch)
	for index, result := range results {
		isUnneeded := errors.Is(result.Err, errUnneeded)
		if isUnneeded || errors.Is(result.Err, repair.ErrClaimed) {
			size += batch[index].getSize()
		}
		if !isUnneeded { // A claim takes calls too.
			callCount = 0
		}
	}
	b.Pacer.RefundWork(size, callCount)
}

// runRepair rebuilds batch, and stores the pairs whose last group it has. isCharged means that b.Pacer has admitted it.
func (b *Backfiller) runRepair(ctx context.Context, batch []queuedGroup, isCharged bool) {
	class, hasSlowSource, startedAt := b.getRepairClass(batch[0].pair), batch[0].pair.hasSlowSource, time.Now()
	groups, slotError := make([]repair.Group, len(batch)), b.checkSlot(batch[0].pair.slot)
	var needed []*repair.Group
	for index, queued := range batch {
		if groups[index].Err = b.getPairError(queued.pair, slotError); slotError == nil {
			groups[index] = b.prepareGroup(queued)
		}
		if groups[index].Err == nil {
			needed = append(needed, &groups[index])
		}
	}
	b.Repairer.RebuildGroups(ctx, needed, class)
	if isCharged {
		b.refundSkippedGroups(batch, groups)
	}

	var ended []*missingPair
	b.mutex.Lock()
	if b.queue.repairCount--; hasSlowSource && len(needed) > 0 {
		restoredSize := 0
		for index, queued := range batch {
			if groups[index].Err == nil {
				restoredSize += repair.GetGroupSize(queued.pair.layout, queued.index)
			}
		}
		b.queue.adaptSlowBatchLength(time.Since(startedAt))
		b.queue.recordTrial(restoredSize, time.Since(startedAt))
	}
	if slices.ContainsFunc(needed, func(group *repair.Group) bool { return !errors.Is(group.Err, repair.ErrClaimed) }) {
		b.queue.repairDueAt = time.Now().Add(maxRepairPause)
	}
	for index, queued := range batch {
		if b.queue.finishGroup(queued, groups[index].Err) {
			ended = append(ended, queued.pair)
		}
	}
	b.wakeLoops()
	b.mutex.Unlock()
	b.commitRepairs(ended)
	b.finishAttempts(ended)
}

// prepareGroup returns the work for queued, with an error if it should not be rebuilt now.
func (b *Backfiller) prepareGroup(queued queuedGroup) (group repair.Group) {
	pair := queued.pair
	b.mutex.Lock()
	group.Err, pair.isRecordCurrent = pair.err, false
	if queued.index == 0 {
		pair.isShared = pair.canShareDecode()
	}
	b.mutex.Unlock()
	switch {
	case group.Err != nil:
	case queued.index > 0:
		_, group.Err = b.findNeededRecord(pair)
	default:
		if group.Err = b.prepareAttempt(pair); group.Err == nil {
			pair.repair = &repair.Pair{Slot: pair.slot, Layout: pair.layout, Record: pair.record, IsShared: pair.isShared}
		}
	}
	group.Pair, group.Index = pair.repair, queued.index
	return group
}

// commitRepairs stores those of pairs that have no error, and discards the others. They are of one slot and have no
// open group, so no other goroutine uses their attempts.
func (b *Backfiller) commitRepairs(pairs []*missingPair) {
	var complete []*missingPair
	var repairs []*repair.Pair
	for _, pair := range pairs {
		if pair.err == nil {
			complete, repairs = append(complete, pair), append(repairs, pair.repair)
		} else if pair.repair != nil {
			b.Repairer.AbortPair(pair.repair)
			// After a controller's clock has jumped back, a blob that was rightly collected is retained again.
			if errors.Is(pair.err, repair.ErrLost) &&
				b.Collector.GetRetention(b.GetRoles()).IsLocallyExpired(pair.record) {
				pair.err = errUnneeded
			}
			pair.isUncertified = b.Repairer.IsUncertified(pair.repair, pair.err)
		}
	}
	if len(complete) == 0 {
		return
	}
	for index, err := range b.Repairer.CommitPairs(repairs) {
		complete[index].err = err
	}
	for _, pair := range complete {
		b.checkRepairedBlob(pair.id)
	}
}
