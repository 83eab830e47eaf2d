package backfill

import (
	"cmp"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/node/reconcile/assignment"
	"github.com/vanterra/gimbal/internal/node/reconcile/repair"
)

// These are shares of the time that a handover is allowed. A source is late if it would not finish within targetTimeShare.
// None is before graceTimeShare, in which a rate says more about a burst of reads than about the remaining time.
const (
	graceTimeShare  = 1.0 / 16
	targetTimeShare = 3.0 / 4
)

// missesDeadline reports whether remainingSize bytes at bytesPerSecond are late, after elapsed of the allowed time.
func missesDeadline(remainingSize, bytesPerSecond float64, elapsed, allowed time.Duration) bool {
	return remainingSize > 0 && elapsed.Seconds() >= graceTimeShare*allowed.Seconds() &&
		remainingSize > bytesPerSecond*(targetTimeShare*allowed.Seconds()-elapsed.Seconds())
}

// findLateSources sets isLate of each source that is slow or has filled its link, once in a rateWindow. A repair reads from 2f + 1 nodes, whose reads
// then all wait behind it, so it replaces a copy only when the copy would take too long. The caller holds b.mutex.
func (b *Backfiller) findLateSources(current *assignment.Roles) {
	var slowSources []*source
	for _, from := range b.queue.sources {
		if from.isSlow() || from.saturatedRate > 0 {
			slowSources = append(slowSources, from)
		}
	}
	if len(slowSources) == 0 || time.Since(b.forecastAt) < rateWindow {
		return
	}
	b.forecastAt = time.Now()
	c := current.View.Committee
	elapsed := b.GetEpochAge(current)
	allowed := cmp.Or(b.SlowSourceTimeout, c.Deadline.Sub(c.StartTime))
	// In a reshuffle, all uplinks already carry handover, and the next one may follow long before the deadline.
	// The repair of a lean blob transfers f + 1 times its size, which outweighs that.
	isBypassCheap := b.SlowSourceTimeout == 0 && !b.Agent.GetStorageLayout().IsLean() && !b.queue.hasLeanSources &&
		current.AreMostMembersSources()
	unscannedCount := 0
	for partition := range b.partitions {
		unscannedCount += b.partitions[partition].unscannedCount
	}
	// The pairs that no scan has queued yet are assumed to resemble the queued ones, in size and source.
	scale := 1 + float64(unscannedCount)/float64(max(b.queue.untriedCount, 1))
	for _, from := range slowSources {
		from.isLate = isBypassCheap && from.isSlow() || missesDeadline(scale*from.getOwedSize(current), from.meanRate, elapsed, allowed)
	}
}

// getOwedSize returns the bytes that s has yet to deliver for owned slots. Copies for the next epoch have no deadline yet.
func (s *source) getOwedSize(current *assignment.Roles) float64 {
	size := 0
	addGroups := func(pair *missingPair, first, end int) {
		if current.Partitions[pair.slot.Partition].Owned.Has(pair.slot.Shard) {
			size += (end - first) * repair.GetGroupSize(pair.layout, 0)
		}
	}
	for _, queued := range slices.Concat(s.waiting, s.running) {
		if open := queued.open; open != nil {
			addGroups(open.pair, queued.nextGroup, open.pair.layout.GetGroupCount())
		}
		for _, pair := range queued.pairs {
			addGroups(pair, 0, pair.layout.GetGroupCount())
		}
	}
	for call := range s.calls {
		addGroups(call.items[0].pair, 0, len(call.items))
	}
	return float64(size)
}
