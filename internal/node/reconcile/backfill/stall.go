package backfill

import (
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/node/reconcile/assignment"
	"github.com/vanterra/gimbal/internal/node/reconcile/repair"
)

// A source keeps its pairs while it makes progress. Once it has stalled, whether it is silent or unavailable, it loses all
// that are unrequested. When it delivers again, it regains those whose repair has not started.
const (
	// stallTimeout covers the restart of a source's process. A suspect source gets assignment.BaseTransferTimeout.
	stallTimeout = 20 * time.Second
	// minProgressSize is the fewest bytes of unfinished replies that count as progress.
	minProgressSize = 4 << 10
	// callRetryDelay separates the attempts of a call to an unavailable source.
	callRetryDelay = 250 * time.Millisecond
	// probeInterval separates the copies that test a stalled source.
	probeInterval = 5 * time.Second
)

// measureStalls adds elapsed to the stallTime of each source with a call in flight that has made no progress. It must
// precede the reset of receivedBytes.
func (q *pairQueue) measureStalls(elapsed time.Duration) {
	var totalReceivedSize, totalInFlightSize int64
	for _, from := range q.sources {
		totalReceivedSize += from.receivedBytes.Load()
		totalInFlightSize += int64(from.inFlightSize)
	}
	q.stallTime += elapsed
	for _, from := range q.sources {
		if len(from.calls) == 0 {
			continue
		}
		size := from.receivedBytes.Load()
		from.progressSize, from.overtakingSize = from.progressSize+size, from.overtakingSize+totalReceivedSize-size
		// Until the other sources have delivered as much as is in flight, the reply may be waiting for this node's downlink.
		mayBeQueued := from.overtakingSize > 0 && from.overtakingSize <= totalInFlightSize && q.stallTime < assignment.BaseTransferTimeout
		switch {
		case from.progressSize >= minProgressSize:
			q.recordProgress(from)
		case mayBeQueued:
		case q.repairCount > 0 && !from.isUnavailable && !q.hasStalled(from.node):
			// Repairs precede copies on the downlink, so a bypass would starve the other sources in turn.
			from.stallTime += elapsed / busyTimeoutRatio
		default:
			from.stallTime += elapsed
		}
	}
}

func (q *pairQueue) recordProgress(from *source) {
	q.stallTime, from.stallTime, from.progressSize, from.overtakingSize = 0, 0, 0, 0
}

func (q *pairQueue) hasStalled(node committee.NodeID) bool {
	_, hasStalled := q.probeTimes[node]
	return hasStalled
}

// isSuspect reports whether a failure of from is unlikely to be a brief one. routingState may be outdated, and also calls
// a node down that only lacks a connection to the leader.
func (q *pairQueue) isSuspect(from *source, routingState *membership.RoutingState) bool {
	return q.hasStalled(from.node) || from.deliveredAt.IsZero() && routingState.IsDown(from.node)
}

// bypassStalledSources passes on the unrequested pairs of each source that has been without progress for too long.
func (q *pairQueue) bypassStalledSources(routingState *membership.RoutingState, now time.Time) {
	for _, from := range q.sources {
		isSuspect := q.isSuspect(from, routingState)
		from.isStalled = from.stallTime > stallTimeout || isSuspect && from.stallTime > assignment.BaseTransferTimeout
		if from.isStalled && len(from.calls) > 0 {
			q.bypassSource(from, !from.isUnavailable, now)
		}
	}
}

// bypassSource notes that from has stalled, and passes its unrequested pairs to their next source, or to repair.
func (q *pairQueue) bypassSource(from *source, isSilent bool, now time.Time) {
	q.probeTimes[from.node] = now.Add(probeInterval)
	for _, queued := range slices.Concat(from.running, from.waiting) {
		for _, pair := range queued.pairs {
			pair.hasSlowSource, pair.stalledSource = isSilent, from.node
		}
		if len(queued.pairs) > 0 {
			q.pushPairs(queued.pairs, queued.pairs[0].sources[1:], false)
		}
		queued.pairs = nil
	}
	from.waiting = nil
}

// canReturnTo reports whether g is an unstarted repair that replaces a copy from node, and for which no commit waits.
func (g queuedGroup) canReturnTo(node committee.NodeID) bool {
	return g.index == 0 && g.pair.stalledSource == node && !g.pair.isAwaited()
}

// returnPairs queues pairs, which have been removed from q.repairs, at node.
func (q *pairQueue) returnPairs(pairs []*missingPair, node committee.NodeID) {
	for _, pair := range pairs {
		pair.openGroupCount, pair.hasSlowSource, pair.stalledSource = 0, false, ""
	}
	for _, slotPairs := range splitBySlot(pairs) {
		q.pushPairs(slotPairs, []committee.NodeID{node}, false)
	}
}

// recordDelivery notes that from has answered a call with data, and ends its stall.
func (q *pairQueue) recordDelivery(from *source, now time.Time) {
	from.deliveredAt, from.isStalled = now, false
	if !q.hasStalled(from.node) {
		return
	}
	delete(q.probeTimes, from.node)
	var pairs []*missingPair
	q.repairs = slices.DeleteFunc(q.repairs, func(group queuedGroup) bool {
		canReturn := group.canReturnTo(from.node)
		if canReturn {
			pairs = append(pairs, group.pair)
		}
		return canReturn
	})
	q.returnPairs(pairs, from.node)
}

// probeStalledSources returns the last queued pair to each stalled source that is up and has no work.
func (q *pairQueue) probeStalledSources(view *membership.View, now time.Time) {
	for node, probeTime := range q.probeTimes {
		if _, isMember := view.Committee.GetMember(node); !isMember {
			delete(q.probeTimes, node)
			continue
		}
		if now.Before(probeTime) || q.sources[node] != nil || view.RoutingState.IsDown(node) {
			continue
		}
		q.probeTimes[node] = now.Add(probeInterval)
		for index, group := range slices.Backward(q.repairs) {
			if group.canReturnTo(node) {
				q.repairs = slices.Delete(q.repairs, index, index+1)
				q.returnPairs([]*missingPair{group.pair}, node)
				break
			}
		}
	}
}

// cancelSlowCalls ends the last calls of each source that has stalled or is slow and late, so that they do not set the
// duration of the whole handover. A call whose pairs would only wait for other repairs continues, and so does a retry,
// because the source may be the only way to obtain it. Both end at their timeout.
func (q *pairQueue) cancelSlowCalls(now time.Time) {
	idleCount := repair.MaxConcurrency - q.repairCount - len(q.repairs)
	for _, from := range q.sources {
		if !from.isStalled && !from.shouldBypass() {
			continue
		}
		timeout := assignment.GetTransferTimeout(from.getLargestCallSize())
		if idleCount <= 0 {
			timeout *= busyTimeoutRatio
		}
		isLast, isCancelled := idleCount > 0 && from.findUnrequestedStream(isAnyPair) == nil, false
		for call := range from.calls {
			switch canYield := isLast && !call.hasRetry; {
			case now.Sub(wait.GetLaterTime(call.startedAt, from.deliveredAt)) > timeout, canYield && from.isStalled:
				call.cancel(errSourceSilent)
			case canYield:
				call.cancel(errSourceSlow)
			}
			isCancelled = isCancelled || call.ctx.Err() != nil
		}
		if isCancelled {
			idleCount--
		}
	}
}
