package bandwidth

import (
	"math"
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/base/ewma"
)

// journal/benchmarks/busy-cores.md and journal/design/pacing-by-idle-share.md have the measurements behind these values.
const (
	// The core delay is a moving average that also decays with time, so rare reads hardly slow a handover.
	coreDelayWeight       = 1.0 / 8
	coreDelayTimeConstant = time.Second
	// maxCoreDelay limits the weight of one pause of the process.
	maxCoreDelay = 5 * time.Millisecond
	// The weight of the delay is the cores' busy time over their idle time, divided by referenceBusyRatio.
	referenceBusyRatio  = 3
	minIdleShare        = 0.02
	utilizationInterval = 200 * time.Millisecond

	// targetCoreDelay is the core delay that background work may always cause.
	targetCoreDelay = time.Millisecond
	// Beyond it, background work leaves targetIdleRatio of the idle share that the cores have without that work, and
	// at least minTargetIdleShare.
	targetIdleRatio    = 0.4
	minTargetIdleShare = 0.08
	// baselineTimeConstant averages the utilization and the costs that bound the baseline.
	baselineTimeConstant = 1500 * time.Millisecond
	// minReadCost is the cost of a read, in the unit of CallCost. It is low, so that background work is rather overrated.
	minReadCost = 3 * CallCost / 2
	// idleCost is added to the reads' cost, so that a node without reads does not attribute the utilization to its polls.
	idleCost = 128 * CallCost
)

// CoreMeter measures the core delay: the mean time from the arrival of a read's request in the kernel until the
// process reads it, weighted by the cores' utilization. That time covers the run queues of the hypervisor, the kernel
// and the Go runtime. The weight discounts the bursts of reads on idle cores, which less background work would not shorten.
// It is safe for concurrent use.
type CoreMeter struct {
	// ReadIdleTime returns the mean idle time of the process's cores. If it is nil or returns 0, the weight is 1.
	ReadIdleTime func() time.Duration

	mutex    sync.Mutex
	delay    ewma.DecayingValue
	weight   float64
	idleTime time.Duration
	readAt   time.Time // of idleTime
	// The shares are of the cores' time. baselineBusyShare is the part of meanBusyShare that is not background work.
	idleShare, meanBusyShare, baselineBusyShare float64
	// The costs are those of messages, in the unit of CallCost. The new ones are since readAt.
	readCost, backgroundCost       ewma.DecayingValue
	newReadCost, newBackgroundCost int
}

// AddSample records the delay of one request.
func (m *CoreMeter) AddSample(delay time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.delay.AddSample(time.Now(), coreDelayTimeConstant, float64(min(delay, maxCoreDelay)), coreDelayWeight)
	m.newReadCost += minReadCost
}

// AddBackgroundWrite records that this process has sent or received a write of size bytes of repair or handover.
func (m *CoreMeter) AddBackgroundWrite(size int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.newBackgroundCost += size + CallCost
}

// GetDelay returns the core delay. It approaches 0 while there are no reads.
func (m *CoreMeter) GetDelay() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.measureDelay()
}

// GetPacingDelay returns the delay that the BackgroundPacer of this process and those of its receivers keep at
// targetCoreDelay. It is the core delay, but no more than targetCoreDelay times the target idle share over the current one.
// So a core delay that reads have without background work does not stop that work.
func (m *CoreMeter) GetPacingDelay() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delay := m.measureDelay()
	if m.idleShare == 0 { // It is unknown.
		return delay
	}
	targetIdleShare := max(targetIdleRatio*(1-m.baselineBusyShare), minTargetIdleShare)
	return min(delay, time.Duration(float64(targetCoreDelay)*targetIdleShare/m.idleShare))
}

func (m *CoreMeter) measureDelay() time.Duration {
	now := time.Now()
	if now.Sub(m.readAt) >= utilizationInterval {
		m.updateWeight(now)
	}
	return time.Duration(m.weight * m.delay.GetValue(now, coreDelayTimeConstant))
}

func (m *CoreMeter) updateWeight(now time.Time) {
	previousIdleTime := m.idleTime
	if m.ReadIdleTime != nil {
		m.idleTime = m.ReadIdleTime()
	}
	if m.weight, m.idleShare = 1, 0; previousIdleTime > 0 && m.idleTime > 0 {
		m.idleShare = min(max(float64(m.idleTime-previousIdleTime)/float64(now.Sub(m.readAt)), minIdleShare), 1)
		m.weight = (1 - m.idleShare) / m.idleShare / referenceBusyRatio
		m.updateBaseline(now)
	}
	m.readAt = now
}

// updateBaseline keeps baselineBusyShare within what the utilization and the costs of the messages allow. Without background
// work both bounds are the utilization, and during much of it the previous value stays.
func (m *CoreMeter) updateBaseline(now time.Time) {
	sampleWeight := 1 - math.Exp(-now.Sub(m.readAt).Seconds()/baselineTimeConstant.Seconds())
	m.meanBusyShare = ewma.UpdateMean(m.meanBusyShare, 1-m.idleShare, sampleWeight)
	readCost := idleCost + m.readCost.AddTerm(now, baselineTimeConstant, float64(m.newReadCost))
	backgroundCost := m.backgroundCost.AddTerm(now, baselineTimeConstant, float64(m.newBackgroundCost))
	m.newReadCost, m.newBackgroundCost = 0, 0
	m.baselineBusyShare = min(max(m.baselineBusyShare, m.meanBusyShare*readCost/(readCost+backgroundCost)), m.meanBusyShare)
}
