package backfill

import (
	"math"
	"time"

	"github.com/vanterra/gimbal/internal/node/reconcile/assignment"
	"github.com/vanterra/gimbal/internal/node/reconcile/repair"
)

// computeRequiredRate returns the bytes/s at which remainingSize bytes arrive within targetTimeShare of the allowed time,
// of which elapsed has passed. It is +Inf after that.
func computeRequiredRate(remainingSize float64, elapsed, allowed time.Duration) float64 {
	remainingSeconds := targetTimeShare*allowed.Seconds() - elapsed.Seconds()
	switch {
	case remainingSize == 0:
		return 0
	case remainingSeconds <= 0:
		return math.Inf(1)
	}
	return remainingSize / remainingSeconds
}

// updateRequiredRate gives the pacer the rate that the committee's deadline requires, once in a rateWindow. The caller
// holds b.mutex.
func (b *Backfiller) updateRequiredRate(current *assignment.Roles, now time.Time) {
	c := current.View.Committee
	if len(b.queue.pairs) == 0 || c.Deadline.IsZero() {
		b.requiredRateAt = time.Time{}
		b.Pacer.SetRequiredRate(0)
	} else if now.Sub(b.requiredRateAt) >= rateWindow {
		b.requiredRateAt = now
		b.Pacer.SetRequiredRate(computeRequiredRate(b.estimateRemainingSize(current), b.GetEpochAge(current), c.Deadline.Sub(c.StartTime)))
	}
}

// estimateRemainingSize returns the bytes that this node has yet to fetch for its owned slots. Copies for the next epoch
// have no deadline yet. The caller holds b.mutex.
func (b *Backfiller) estimateRemainingSize(current *assignment.Roles) float64 {
	var size, untriedSize float64
	for _, pair := range b.queue.pairs {
		if pair.state < stateLost && current.Partitions[pair.slot.Partition].Owned.Has(pair.slot.Shard) {
			pairSize := b.queue.estimateFetchedSize(pair)
			if size += pairSize; pair.state == stateUntried && !pair.isMissedWrite {
				untriedSize += pairSize
			}
		}
	}
	// The pairs that no scan has queued yet are assumed to resemble the untried ones.
	for partition := range b.partitions {
		size += untriedSize * float64(b.partitions[partition].unscannedCount) / float64(max(b.queue.untriedCount, 1))
	}
	return size
}

// estimateFetchedSize returns about the bytes for which the pacer is charged until pair is stored.
func (q *pairQueue) estimateFetchedSize(pair *missingPair) float64 {
	lastGroup := pair.layout.GetGroupCount() - 1
	size := float64(lastGroup*pair.layout.GetPairGroupSize(0) + repair.GetGroupSize(pair.layout, lastGroup))
	if len(pair.sources) > 0 || !pair.layout.IsLean {
		return size
	}
	// One decode serves all shards that lack the blob.
	sharingCount := 1
	if pair.slot.Partition < len(q.risk.absentCounts) {
		sharingCount = max(q.risk.absentCounts[pair.slot.Partition], 1)
	}
	return size * float64(pair.layout.GetDecodeThreshold()) / float64(sharingCount)
}

// hasPendingPairs reports whether pairs can use this node's downlink. Those of a slow source cannot, and may take most
// of the epoch.
func (q *pairQueue) hasPendingPairs() bool {
	for _, from := range q.sources {
		if !from.wasSlow {
			return true
		}
	}
	return len(q.repairs)+q.repairCount > 0
}
