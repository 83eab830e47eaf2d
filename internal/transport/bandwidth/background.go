package bandwidth

import (
	"math"
	"runtime"
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/base/ewma"
)

// journal/design/background-pacing.md and pacing-by-idle-share.md have the measurements behind these values.
const (
	// CallCost is the bytes whose transfer takes about as much CPU time as one call.
	CallCost = 16 << 10
	// MinBackgroundRate, in bytes/s, is admitted however busy the cores are.
	MinBackgroundRate = 64e3
	// baseRatePerThread, for each of GOMAXPROCS, takes at most about 2% of the cores. It is a budget of the whole
	// cluster, so a node may also use the shares of up to maxIdlePeerCount nodes without such work. Work starts at that
	// rate. Once it has waited at the minimum rate for maxYieldTime, the minimum doubles in each floorDoublingTime up to it.
	baseRatePerThread = 512e3
	maxIdlePeerCount  = 3
	maxYieldTime      = 4 * time.Second
	floorDoublingTime = 2 * time.Second

	// Below negligibleDelay, reads are rare or the cores idle, and all work is admitted.
	negligibleDelay = 20 * time.Microsecond
	// maxReportedDelay limits the weight of one peer's report.
	maxReportedDelay = 50 * time.Millisecond

	// The rate changes by the factor of target over core delay in rateTimeConstant, or by at most e^maxLogRatio.
	rateTimeConstant = time.Second
	maxLogRatio      = 4
	// Above overloadRatio times the target, the limit falls at once from the used rate.
	overloadRatio = 2
	// The rate is at most maxUsageRatio times the mean of the last usageTimeConstant, so it always starts low.
	maxUsageRatio     = 3
	usageTimeConstant = time.Second
	// maxAdmissionDelay is the time after which a caller asks again, since the rate may have risen.
	maxAdmissionDelay = 50 * time.Millisecond
	// optionalRetryDelay replaces it for optional work that waits for pending pairs.
	optionalRetryDelay = 250 * time.Millisecond
	// maxSurplusTime is the time for which an unused rate accumulates. It covers late timers.
	maxSurplusTime = 20 * time.Millisecond
)

// BackgroundPacer admits handover, repair and other deferrable work at the rate that keeps the pacing delay of this
// process and its senders at targetCoreDelay, and at least at the rate that its deadline requires. It admits whole calls, since most of their CPU time is spent before a credit
// could delay them. The zero value is ready for concurrent use.
type BackgroundPacer struct {
	Meter CoreMeter

	mutex sync.Mutex
	// idlePeerCount is the nodes without background work for each node that has some.
	idlePeerCount float64
	requiredRate  float64            // in bytes/s
	reportedDelay ewma.DecayingValue // in nanoseconds
	// hasPendingPairs delays optional work.
	hasPendingPairs bool
	// rate follows the core delay slowly, and limit, which is 0 if there is none, at once. Neither is below floor. All
	// are in bytes/s.
	rate, limit, floor float64
	// starvedSeconds rises while floor limits the work, and falls as fast otherwise.
	starvedSeconds float64
	// debt is the admitted bytes that limit has not yet covered. usage sums the admitted bytes as they are covered.
	debt      float64
	usage     ewma.DecayingValue
	updatedAt time.Time
}

// SetRequiredRate sets the bytes/s that are admitted however busy the cores are. It is +Inf for overdue work.
func (p *BackgroundPacer) SetRequiredRate(bytesPerSecond float64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.requiredRate = bytesPerSecond
}

// SetPendingPairs makes GetOptionalAdmissionDelay admit no work while hasPendingPairs is true.
func (p *BackgroundPacer) SetPendingPairs(hasPendingPairs bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.hasPendingPairs = hasPendingPairs
}

// SetWorkerShare sets the share of the cluster's nodes that have background work, from 0 to 1. It is initially 1.
func (p *BackgroundPacer) SetWorkerShare(share float64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.idlePeerCount = min(1/share-1, maxIdlePeerCount)
}

// AddReport records the pacing delay of a sender.
func (p *BackgroundPacer) AddReport(coreDelay time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.reportedDelay.AddSample(time.Now(), coreDelayTimeConstant, float64(min(coreDelay, maxReportedDelay)), coreDelayWeight)
}

// GetCoreDelay returns the higher of this process's core delay and that of its senders.
func (p *BackgroundPacer) GetCoreDelay() time.Duration {
	return max(p.Meter.GetDelay(), p.getReportedDelay())
}

func (p *BackgroundPacer) getReportedDelay() time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return time.Duration(p.reportedDelay.GetValue(time.Now(), coreDelayTimeConstant))
}

// GetAdmissionDelay returns 0 if work may start, after which the caller calls AddWork. Otherwise it returns when to ask
// again.
func (p *BackgroundPacer) GetAdmissionDelay() time.Duration {
	coreDelay := float64(max(p.Meter.GetPacingDelay(), p.getReportedDelay()))
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	elapsed := min(now.Sub(p.updatedAt), usageTimeConstant).Seconds()
	p.updatedAt = now
	p.updateFloor(elapsed)
	p.updateLimit(now, elapsed, coreDelay)
	if p.debt <= 0 {
		return 0
	}
	return min(max(getTransferTime(int(p.debt), p.limit), minTimerDelay), maxAdmissionDelay)
}

// GetOptionalAdmissionDelay is GetAdmissionDelay for work that no pair depends on, such as whole copies.
func (p *BackgroundPacer) GetOptionalAdmissionDelay() time.Duration {
	p.mutex.Lock()
	hasPendingPairs := p.hasPendingPairs
	p.mutex.Unlock()
	if hasPendingPairs {
		return optionalRetryDelay
	}
	return p.GetAdmissionDelay()
}

// MeasureBaseline must be called every second, so that the meter knows the utilization before work begins.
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

func (p *BackgroundPacer) getBaseRate() float64 {
	return baseRatePerThread * float64(runtime.GOMAXPROCS(0)) * (1 + p.idlePeerCount)
}

func (p *BackgroundPacer) updateFloor(elapsed float64) {
	if isStarved := p.debt > 0 && p.limit <= p.floor; !isStarved {
		p.starvedSeconds = max(p.starvedSeconds-elapsed, 0)
	} else {
		p.starvedSeconds = min(p.starvedSeconds+elapsed, maxYieldTime.Seconds()+floorDoublingTime.Seconds()*math.Log2(p.getBaseRate()/MinBackgroundRate))
	}
	p.floor = MinBackgroundRate * math.Exp2(max(p.starvedSeconds-maxYieldTime.Seconds(), 0)/floorDoublingTime.Seconds())
}

func (p *BackgroundPacer) updateLimit(now time.Time, elapsed, coreDelay float64) {
	headroom, usedRate := float64(targetCoreDelay)/max(coreDelay, 1), p.getUsedRate(now)
	logRatio := min(max(math.Log(headroom), -maxLogRatio), maxLogRatio)
	p.rate = max(min(p.rate*math.Exp(logRatio*elapsed/rateTimeConstant.Seconds()), p.getBaseRate()+maxUsageRatio*usedRate), p.floor)

	// One sample of the utilization must not lower rate, which takes seconds to rise again.
	if p.limit = p.rate * min(headroom, 1); headroom < 1.0/overloadRatio {
		p.limit = min(p.rate, usedRate) * headroom * headroom
	}
	coveredSize := max(p.debt, 0)
	if p.limit = max(p.limit, p.floor, p.requiredRate); coreDelay < float64(negligibleDelay) || math.IsInf(p.limit, 1) {
		p.limit, p.debt = 0, 0
	} else {
		p.debt = max(p.debt-p.limit*elapsed, -p.limit*maxSurplusTime.Seconds())
		coveredSize -= max(p.debt, 0)
	}
	p.usage.AddTerm(now, usageTimeConstant, coveredSize)
}
