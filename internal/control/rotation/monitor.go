package rotation

import (
	"maps"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/committee"
)

// settlingDivisor divides the eviction timeout into the settling time: how long a node must stay impaired before its
// handover is undone, or stay eligible before it fills a vacancy. Both cost little, and restore lost margin.
const settlingDivisor = 10

// Each reversal of a node's handover quadruples its settling time for the relief of a failure domain, up to maxReversalCount times.
// A node whose probes pass only while it copies nothing would otherwise gain and lose its slots without end.
const maxReversalCount = 4

// reversalHistory counts the periods of impairment in which a node's handover was to be reversed. The latest began at impairedAt.
type reversalHistory struct {
	count      int
	impairedAt time.Time
}

// Monitor follows how long each node has been in its condition, and decides on the epochs that no operator requests.
// A new leader starts with a new Monitor.
type Monitor struct {
	evictionTimeout time.Duration
	now             time.Time
	// The maps hold the start of each node's uninterrupted time as Eligible, at least Impaired, and Failed.
	eligibleSince, impairedSince, failedSince map[committee.NodeID]time.Time
	evictionTimes                             map[committee.NodeID]time.Time
	attemptedAt                               time.Time
	// The restoredNodes count as Failed until restoredUntil, whatever their condition.
	restoredNodes map[committee.NodeID]time.Duration
	restoredUntil time.Time
	reversals     map[committee.NodeID]reversalHistory
}

// NewMonitor returns a monitor that evicts a node after it has been Failed for evictionTimeout.
func NewMonitor(evictionTimeout time.Duration) *Monitor {
	return &Monitor{
		evictionTimeout: evictionTimeout, evictionTimes: newTimeMap(0), impairedSince: newTimeMap(0), failedSince: newTimeMap(0),
		reversals: map[committee.NodeID]reversalHistory{},
	}
}

func (m *Monitor) getSettlingTime() time.Duration { return m.evictionTimeout / settlingDivisor }

// getBackoffTime returns how long a node must stay eligible before an epoch starts only to give it the slots of an overloaded domain.
func (m *Monitor) getBackoffTime(id committee.NodeID) time.Duration {
	return m.getSettlingTime() << (2 * m.reversals[id].count)
}

// recordReversals also forgets the history of each node that has been eligible for twice its backoff time.
func (m *Monitor) recordReversals(reversals []committee.Move) {
	maps.DeleteFunc(m.reversals, func(id committee.NodeID, _ reversalHistory) bool {
		return m.hasLasted(m.eligibleSince, id, 2*m.getBackoffTime(id))
	})
	for _, move := range reversals {
		if history, impairedAt := m.reversals[move.From], m.impairedSince[move.From]; !history.impairedAt.Equal(impairedAt) {
			m.reversals[move.From] = reversalHistory{min(history.count+1, maxReversalCount), impairedAt}
		}
	}
}

// Observe records the conditions in c at now, which must be from a monotonic clock.
func (m *Monitor) Observe(c Cluster, now time.Time) {
	eligible, impaired, failed := newTimeMap(len(c.Nodes)), newTimeMap(0), newTimeMap(0)
	for _, member := range c.Committee.Members {
		extend := func(isIncluded bool, next, previous map[committee.NodeID]time.Time) {
			if since, isKnown := previous[member.ID]; isIncluded && isKnown {
				next[member.ID] = since
			} else if isIncluded {
				next[member.ID] = now
			}
		}
		condition, _ := c.GetCondition(member.ID)
		if _, isRestored := m.restoredNodes[member.ID]; isRestored && now.Before(m.restoredUntil) {
			condition = Failed
		}
		extend(c.CanGainSlots(member), eligible, m.eligibleSince)
		extend(condition >= Impaired, impaired, m.impairedSince)
		extend(condition == Failed, failed, m.failedSince)
	}
	m.now, m.eligibleSince, m.impairedSince, m.failedSince = now, eligible, impaired, failed
	maps.DeleteFunc(m.evictionTimes, func(_ committee.NodeID, evictedAt time.Time) bool {
		return now.Sub(evictedAt) > m.evictionTimeout
	})
}

func newTimeMap(size int) map[committee.NodeID]time.Time {
	return make(map[committee.NodeID]time.Time, size)
}

func (m *Monitor) hasLasted(since map[committee.NodeID]time.Time, id committee.NodeID, duration time.Duration) bool {
	start, isKnown := since[id]
	return isKnown && m.now.Sub(start) >= duration
}

// RestoreFailures continues at now, before the first Observe, the GetFailureDurations of an earlier monitor. None of
// them ends during gracePeriod, in which the reports that show it may not have reached the new leader.
func (m *Monitor) RestoreFailures(durations map[committee.NodeID]time.Duration, now time.Time, gracePeriod time.Duration) {
	m.restoredNodes, m.restoredUntil = durations, now.Add(gracePeriod)
	for id, duration := range durations {
		m.impairedSince[id], m.failedSince[id] = now.Add(-duration), now.Add(-duration)
	}
}

// GetFailureDurations returns how long each Failed node has been so.
func (m *Monitor) GetFailureDurations() map[committee.NodeID]time.Duration {
	durations := make(map[committee.NodeID]time.Duration, len(m.failedSince))
	for id, startTime := range m.failedSince {
		durations[id] = m.now.Sub(startTime)
	}
	return durations
}

// GetStuckNodes returns the nodes that have been impaired for the settling time.
func (m *Monitor) GetStuckNodes() map[committee.NodeID]bool {
	stuck := map[committee.NodeID]bool{}
	for id := range m.impairedSince {
		if m.hasLasted(m.impairedSince, id, m.getSettlingTime()) {
			stuck[id] = true
		}
	}
	return stuck
}

// ProposeRepair reports whether an early epoch may repair c, and returns the owners that it should evict. The caller
// plans that epoch, and starts it only if it moves slots. Proposals are at least the settling time apart.
func (m *Monitor) ProposeRepair(c Cluster, vacancyCount int) (evicted []committee.NodeID, isProposed bool) {
	if m.now.Sub(m.attemptedAt) < m.getSettlingTime() {
		return nil, false
	}
	reversals := c.findReversals(m.GetStuckNodes())
	m.recordReversals(reversals)
	canFillVacancy := func(member committee.Member) bool {
		return c.Committee.GetSlotCount(member.ID) == 0 && m.hasLasted(m.eligibleSince, member.ID, m.getSettlingTime())
	}
	canRelieveDomain := func(member committee.Member) bool {
		return m.hasLasted(m.eligibleSince, member.ID, m.getBackoffTime(member.ID))
	}
	evicted = m.selectEvictions(c, vacancyCount)
	isProposed = len(evicted) > 0 || vacancyCount > 0 && slices.ContainsFunc(c.Committee.Members, canFillVacancy) ||
		len(reversals) > 0 || c.hasAvoidableExcess(canRelieveDomain) && c.IsHandoverOver()
	if isProposed {
		m.attemptedAt = m.now
	}
	return evicted, isProposed
}

// RecordEvictions counts nodes against the limit of a third of the serving nodes in any eviction timeout.
func (m *Monitor) RecordEvictions(nodes []committee.NodeID) {
	for _, id := range nodes {
		m.evictionTimes[id] = m.now
	}
}

// selectEvictions keeps the evicted nodes to a third of the cluster. One counts for the eviction timeout, and then
// for as long as its slots are not rebuilt.
func (m *Monitor) selectEvictions(c Cluster, vacancyCount int) (due []committee.NodeID) {
	servingCount := 0
	for _, member := range c.Committee.Members {
		if c.Committee.GetSlotCount(member.ID) == 0 {
			continue
		}
		servingCount++
		_, isRecent := m.evictionTimes[member.ID]
		if !m.hasLasted(m.failedSince, member.ID, m.evictionTimeout) || isRecent || c.Details[member.ID].IsInMaintenance {
			continue
		}
		if condition, _ := c.GetCondition(member.ID); condition == Failed {
			due = append(due, member.ID)
		}
	}
	if len(due) == 0 {
		return nil
	}
	evicted := maps.Clone(m.evictionTimes)
	c.visitMovedSlots(func(slot committee.Slot, partition, shard int) {
		for _, source := range slot.Sources {
			since, isFailed := m.failedSince[source]
			if isFailed && c.Committee.GetSlotCount(source) == 0 && c.isAwaited(slot.Owner, partition, shard) {
				evicted[source] = since
			}
		}
	})
	// An evicted node without a replacement still counts, or the limit would depend on the order of the failures.
	servingCount += min(vacancyCount, len(evicted))
	return due[:min(len(due), max(0, servingCount/3-len(evicted)))]
}

// findReversals returns the slots of owners that can go back to a source that still holds them.
func (c Cluster) findReversals(owners map[committee.NodeID]bool) (reversals []committee.Move) {
	if len(owners) == 0 {
		return nil
	}
	c.visitMovedSlots(func(slot committee.Slot, partition, shard int) {
		if !owners[slot.Owner] || c.Details[slot.Owner].IsInMaintenance {
			return
		}
		// An owner that is only full keeps what it has completed.
		condition, _ := c.GetCondition(slot.Owner)
		isUsable := condition < Failed && !c.Details[slot.Owner].Reachability.IsUnusable()
		if condition < Impaired || isUsable && !c.isAwaited(slot.Owner, partition, shard) {
			return
		}
		// The oldest source holds the most.
		for _, source := range slices.Backward(slot.Sources) {
			condition, _ := c.GetCondition(source)
			if condition < Impaired && !c.Details[source].IsInMaintenance &&
				c.Nodes[source].HeldSlots[partition].Has(shard) {
				reversals = append(reversals, committee.Move{Partition: partition, Shard: shard, From: slot.Owner, To: source})
				return
			}
		}
	})
	return reversals
}
