package bandwidth

import (
	"math"
	"runtime"
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/base/ewma"
)

// journal/design/background-pacing.md has the measurements behind these values.
const (
	// CallCost is the bytes whose transfer takes about as much CPU time as one call.
	CallCost = 16 << 10
	// MinBackgroundRate, in bytes/s, is admitted however busy the cores are.
	MinBackgroundRate = 64e3
	// Once work has waited at that rate for baselineTime, the minimum doubles in each floorDoublingTime, up to
	// maxFloorPerThread for each of GOMAXPROCS. That takes at most about 1% of the cores. It is a budget of the whole
	// cluster, so a node may also use the shares of up to maxIdlePeerCount nodes without such work.
	floorDoublingTime = 5 * time.Second
	maxFloorPerThread = 256e3
	maxIdlePeerCount  = 3
	// initialRate is the highest rate after a time without work.
	initialRate = 256e3
	// OverdueFloor is the floor of ClassHandover at which background work no longer yields cores.
	OverdueFloor = 0.25

	// The target of the core delay is targetRatio times its baseline, within these bounds.
	targetRatio                    = 8
	minTargetDelay, maxTargetDelay = time.Millisecond, 10 * time.Millisecond
	// The baseline is the lowest mean core delay in the latest baselineTime without work, or at about its minimum rate.
	// That is longer than the burst at the start of an epoch.
	baselineTime = 10 * time.Second
	// Work at minReportingRate brings enough reports for the mean to be an upper bound of the baseline.
	minReportingRate = 2e6
	// Below negligibleDelay, reads are rare or the cores idle, and all work is admitted.
	negligibleDelay = 20 * time.Microsecond
	// maxReportedDelay limits the weight of one peer's report.
	maxReportedDelay = 50 * time.Millisecond

	// The rate changes by the factor of target over core delay in rateTimeConstant, or by at most e^maxLogRatio.
	rateTimeConstant = 1500 * time.Millisecond
	maxLogRatio      = 4
	// Above overloadRatio times the target, the rate falls at once to the used rate times target over core delay.
	overloadRatio = 2
	// The rate is at most maxUsageRatio times the mean of the last usageTimeConstant, so it always starts low.
	maxUsageRatio     = 3
	usageTimeConstant = time.Second
	// maxAdmissionDelay is the time after which a caller asks again, since the rate may have risen.
	maxAdmissionDelay = 50 * time.Millisecond
	// maxSurplusTime is the time for which an unused rate accumulates. It covers late timers.
	maxSurplusTime = 20 * time.Millisecond
)

// BackgroundPacer admits handover, repair and other deferrable work at the rate that keeps the core delay of this
// process and its senders at a target. It admits whole calls, since most of their CPU time is spent before a credit
// could delay them. The zero value is ready for concurrent use.
type BackgroundPacer struct {
	Meter CoreMeter

	mutex   sync.Mutex
	urgency float64 // from 0 to 1
	// idlePeerCount is the nodes without background work for each node that has some.
	idlePeerCount float64
	// The delays are in nanoseconds.
	reportedDelay                          ewma.DecayingValue
	meanDelay, minMeanDelay, baselineDelay float64
	// rate follows the core delay slowly, and limit, which is 0 if there is none, at once. Neither is below floor. All
	// are in bytes/s.
	rate, limit, floor float64
	// starvedSeconds rises while floor limits the work, and falls as fast otherwise.
	starvedSeconds float64
	// debt is the admitted bytes that limit has not yet covered. usage sums the admitted bytes as they are covered.
	debt                         float64
	usage                        ewma.DecayingValue
	updatedAt, baselineStartedAt time.Time
}

// SetHandoverFloor makes the work yield less as floor rises to OverdueFloor.
func (p *BackgroundPacer) SetHandoverFloor(floor float64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.urgency = min(max(floor/OverdueFloor, 0), 1)
}

// SetWorkerShare sets the share of the cluster's nodes that have background work, from 0 to 1. It is initially 1.
func (p *BackgroundPacer) SetWorkerShare(share float64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.idlePeerCount = min(1/share-1, maxIdlePeerCount)
}

// AddReport records the core delay of a sender.
func (p *BackgroundPacer) AddReport(coreDelay time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.reportedDelay.AddSample(time.Now(), coreDelayTimeConstant, float64(min(coreDelay, maxReportedDelay)), coreDelayWeight)
}

// GetCoreDelay returns the higher of this process's core delay and that of its senders.
func (p *BackgroundPacer) GetCoreDelay() time.Duration {
	ownDelay := p.Meter.GetDelay()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return max(ownDelay, time.Duration(p.reportedDelay.GetValue(time.Now(), coreDelayTimeConstant)))
}

// GetAdmissionDelay returns 0 if work may start, after which the caller calls AddWork. Otherwise it returns when to ask
// again.
func (p *BackgroundPacer) GetAdmissionDelay() time.Duration {
	coreDelay := float64(p.GetCoreDelay())
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	elapsed := min(now.Sub(p.updatedAt), usageTimeConstant).Seconds()
	p.updatedAt = now
	p.updateFloor(elapsed)
	p.updateBaseline(now, elapsed, coreDelay)
	p.updateLimit(now, elapsed, coreDelay)
	if p.debt <= 0 {
		return 0
	}
	return min(max(getTransferTime(int(p.debt), p.limit), minTimerDelay), maxAdmissionDelay)
}

// MeasureBaseline must be called every few seconds, so that the pacer knows the core delay before work begins.
func (p *BackgroundPacer) MeasureBaseline() { p.GetAdmissionDelay() }

// AddWork records the start of work on size bytes, in callCount calls.
func (p *BackgroundPacer) AddWork(size, callCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	cost := float64(size + callCount*CallCost)
	p.usage.AddTerm(time.Now(), usageTimeConstant, min(cost, max(-p.debt, 0)))
	p.debt += cost
}

// RefundWork reverses AddWork for size bytes and callCount calls that turned out to be unnecessary.
func (p *BackgroundPacer) RefundWork(size, callCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.debt -= float64(size + callCount*CallCost)
}

// GetLimit returns the bytes per second that busy cores leave to waiting work, or 0 if none waits.
func (p *BackgroundPacer) GetLimit() float64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.debt <= 0 {
		return 0
	}
	return p.limit
}

func (p *BackgroundPacer) getUsedRate(now time.Time) float64 {
	return p.usage.GetValue(now, usageTimeConstant) / usageTimeConstant.Seconds()
}

func (p *BackgroundPacer) updateFloor(elapsed float64) {
	if isStarved := p.debt > 0 && p.limit <= p.floor; !isStarved {
		p.starvedSeconds = max(p.starvedSeconds-elapsed, 0)
	} else {
		maxFloor := maxFloorPerThread * float64(runtime.GOMAXPROCS(0)) * (1 + p.idlePeerCount)
		p.starvedSeconds = min(p.starvedSeconds+elapsed, baselineTime.Seconds()+floorDoublingTime.Seconds()*math.Log2(maxFloor/MinBackgroundRate))
	}
	p.floor = MinBackgroundRate * math.Exp2(max(p.starvedSeconds-baselineTime.Seconds(), 0)/floorDoublingTime.Seconds())
}

func (p *BackgroundPacer) updateBaseline(now time.Time, elapsed, coreDelay float64) {
	p.meanDelay = ewma.UpdateMean(p.meanDelay, coreDelay, 1-math.Exp(-elapsed/coreDelayTimeConstant.Seconds()))
	p.minMeanDelay = min(p.minMeanDelay, p.meanDelay)
	switch usedRate := p.getUsedRate(now); {
	case usedRate > minReportingRate:
		p.baselineDelay = min(p.baselineDelay, p.meanDelay)
	case usedRate > 1.5*p.floor:
	case now.Sub(p.baselineStartedAt) < baselineTime:
		return
	default:
		p.baselineDelay = p.minMeanDelay
	}
	p.baselineStartedAt, p.minMeanDelay = now, p.meanDelay
}

func (p *BackgroundPacer) updateLimit(now time.Time, elapsed, coreDelay float64) {
	target := min(max(targetRatio*p.baselineDelay, float64(minTargetDelay)), float64(maxTargetDelay))
	coreDelay *= 1 - p.urgency
	headroom := target / max(coreDelay, 1)

	logRatio := min(max(math.Log(headroom), -maxLogRatio), maxLogRatio)
	maxRate := initialRate + maxUsageRatio*p.getUsedRate(now)
	if headroom < 1.0/overloadRatio {
		maxRate = p.getUsedRate(now) * headroom
	}
	p.rate = max(min(p.rate*math.Exp(logRatio*elapsed/rateTimeConstant.Seconds()), maxRate), p.floor)

	coveredSize := max(p.debt, 0)
	if p.limit = max(p.rate*min(headroom, 1), p.floor); coreDelay < float64(negligibleDelay) {
		p.limit, p.debt = 0, 0
	} else {
		p.debt = max(p.debt-p.limit*elapsed, -p.limit*maxSurplusTime.Seconds())
		coveredSize -= max(p.debt, 0)
	}
	p.usage.AddTerm(now, usageTimeConstant, coveredSize)
}
