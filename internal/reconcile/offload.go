package reconcile

import (
	"time"

	"github.com/vanterra/gimbal/internal/committee"
)

const (
	offloadInterval = time.Second
	// minOffloadBacklog is the least remaining copy time that justifies a trial.
	minOffloadBacklog = time.Second
	// minOffloadGain is the throughput ratio that a trial must reach.
	minOffloadGain       = 1.4
	trialIntervalCount   = 2
	offloadIntervalCount = 20
	offloadTrialHoldTime = 20 * time.Second
)

type offloadPhase int

const (
	phaseMeasuring offloadPhase = iota
	phaseTrial
	phaseOffloading
	// phaseDraining lets the last repairs finish before the sources are measured alone.
	phaseDraining
)

// offloadPolicy decides whether symbol repair should take work from slow sources.
//
// Nobody knows a link's rate, and symbol repair makes 2f + 1 peers read their whole pair, so it
// must not run when the sources can fill this node's downlink. The policy therefore tries it
// briefly, and continues only if the total throughput rose.
type offloadPolicy struct {
	// deliveredSize is the bytes obtained by any method in the current interval.
	deliveredSize int
	intervalStart time.Time

	phase          offloadPhase
	remainingCount int
	// sourceRate is the throughput in bytes per second before the last trial.
	sourceRate float64
	holdUntil  time.Time
}

// hasIdlePeers reports whether at most half of the members are sources of incomplete slots. Otherwise
// symbols would take their bandwidth from other handovers, and a trial would count that as a gain.
func (r *roles) hasIdlePeers() bool { return 2*r.countBusySources() <= len(r.view.Committee.Members) }

// countBusySources returns the number of nodes that are the first source of an incomplete slot.
func (r *roles) countBusySources() int {
	c, busy := r.view.Committee, map[committee.NodeID]bool{}
	for partition := range c.Params.PartitionCount {
		for shard := range r.view.Advice.IncompleteSlots[partition].Intersect(committee.NewFullSet(c.Params.ShardCount)).All() {
			if sources := c.GetSlot(partition, shard).Sources; len(sources) > 0 {
				busy[sources[0]] = true
			}
		}
	}
	return len(busy)
}

func (p *offloadPolicy) isActive() bool { return p.phase == phaseTrial || p.phase == phaseOffloading }

func (p *offloadPolicy) isIntervalOver(now time.Time) bool {
	if p.intervalStart.IsZero() {
		p.intervalStart = now
	}
	return now.Sub(p.intervalStart) >= offloadInterval
}

// endInterval evaluates the interval that ends at now.
func (p *offloadPolicy) endInterval(now time.Time, hasBacklog bool) {
	rate := float64(p.deliveredSize) / now.Sub(p.intervalStart).Seconds()
	p.deliveredSize, p.intervalStart = 0, now
	if p.remainingCount--; p.remainingCount > 0 {
		return
	}
	switch p.phase {
	case phaseMeasuring:
		// When the fast sources finish, the throughput falls and an earlier trial no longer applies.
		if hasBacklog && (now.After(p.holdUntil) || rate < p.sourceRate/2) {
			p.phase, p.remainingCount, p.sourceRate = phaseTrial, trialIntervalCount, rate
		}
	case phaseTrial:
		if rate > minOffloadGain*p.sourceRate {
			p.phase, p.remainingCount, p.holdUntil = phaseOffloading, offloadIntervalCount, now
		} else {
			p.phase, p.holdUntil = phaseDraining, now.Add(offloadTrialHoldTime)
		}
	case phaseOffloading:
		p.phase = phaseDraining
	case phaseDraining:
		p.phase = phaseMeasuring
	}
}
