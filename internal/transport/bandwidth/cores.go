package bandwidth

import (
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/base/ewma"
)

// journal/benchmarks/busy-cores.md has the measurements behind these values.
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
}

// AddSample records the delay of one request.
func (m *CoreMeter) AddSample(delay time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.delay.AddSample(time.Now(), coreDelayTimeConstant, float64(min(delay, maxCoreDelay)), coreDelayWeight)
}

// GetDelay returns the core delay. It approaches 0 while there are no reads.
func (m *CoreMeter) GetDelay() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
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
	if m.weight = 1; previousIdleTime > 0 && m.idleTime > 0 {
		idleShare := min(max(float64(m.idleTime-previousIdleTime)/float64(now.Sub(m.readAt)), minIdleShare), 1)
		m.weight = (1 - idleShare) / idleShare / referenceBusyRatio
	}
	m.readAt = now
}
