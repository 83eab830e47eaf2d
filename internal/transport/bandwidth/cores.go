package bandwidth

import (
	"cmp"
	"math"
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/base/ewma"
)

// journal/benchmarks/busy-cores.md has the measurements behind these values.
const (
	// The core delay is a moving average that also decays with time, so rare reads hardly slow a handover.
	coreDelayWeight       = 1.0 / 8
	coreDelayTimeConstant = time.Second
	// maxCoreDelay limits the weight of one pause of the process, and of one sender's report. It is the target at a
	// floor of 0.25, so an overdue handover is never throttled.
	maxCoreDelay = 5 * time.Millisecond
	// The weight of the delay is the cores' busy time over their idle time, divided by referenceBusyRatio.
	referenceBusyRatio  = 3
	minIdleShare        = 0.05
	utilizationInterval = 200 * time.Millisecond
	// targetCoreDelay applies at the default floor of ClassHandover, and grows in proportion to that floor.
	targetCoreDelay = 400 * time.Microsecond

	// Without any core delay, the limit rises by a factor of e in limitTimeConstant. It falls at most
	// maxRelativeExcess times as fast.
	limitTimeConstant = 150 * time.Millisecond
	maxRelativeExcess = 3
	// maxSampleInterval is the longest time for which one report counts.
	maxSampleInterval = 50 * time.Millisecond
	// A limit that must fall starts from at most maxLimitRatio times the rate of recent grants.
	maxLimitRatio = 2
	// minHandoverRate, in bytes/s, lets a source deliver often enough not to count as silent.
	minHandoverRate = 256e3
)

// CoreMeter measures the core delay: the mean time from the arrival of a read's request in the kernel until the
// process reads it, weighted by the cores' utilization. That time covers the run queues of the hypervisor, the kernel
// and the Go runtime. The weight discounts the bursts of reads on idle cores, which less handover would not shorten.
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

// coreThrottle limits the rate of handover's credits, so that the core delay of the receiver and its senders stays at
// the target. Its times are on the clock of the Downlink.
type coreThrottle struct {
	// limit is in bytes/s, or 0 while the cores are not the bottleneck.
	limit float64
	// grantedSize is the sum of the grants, each decayed with limitTimeConstant.
	grantedSize            float64
	sampledAt, nextGrantAt time.Duration
}

// getCoreExcess returns by which share of the target coreDelay exceeds it. floor is that of ClassHandover.
func getCoreExcess(coreDelay time.Duration, floor float64) float64 {
	target := float64(targetCoreDelay) * floor / defaultFloors[ClassHandover]
	if target >= float64(maxCoreDelay) {
		return -1 // A delay of maxCoreDelay would otherwise hold the limit at its present value.
	}
	return min(float64(min(coreDelay, maxCoreDelay))/target-1, maxRelativeExcess)
}

// addSample integrates excess. The limit stays above minRate, and ends when it reaches creditRate.
func (t *coreThrottle) addSample(now time.Duration, excess, minRate, creditRate float64) {
	elapsed := now - t.sampledAt
	t.grantedSize, t.sampledAt = t.grantedSize*math.Exp(-float64(elapsed)/float64(limitTimeConstant)), now
	if excess > 0 {
		t.limit = min(cmp.Or(t.limit, creditRate), maxLimitRatio*t.grantedSize/limitTimeConstant.Seconds())
	} else if t.limit == 0 {
		return
	}
	t.limit *= math.Exp(-excess * float64(min(elapsed, maxSampleInterval)) / float64(limitTimeConstant))
	if t.limit = max(t.limit, minRate); t.limit > creditRate {
		t.limit = 0
	}
}

func (t *coreThrottle) isLimiting(class Class) bool { return class == ClassHandover && t.limit > 0 }

// addGrant records size bytes of credit for handover.
func (t *coreThrottle) addGrant(now time.Duration, size int) {
	if t.grantedSize += float64(size); t.limit > 0 {
		// A late timer does not postpone the following grants.
		t.nextGrantAt = max(t.nextGrantAt, now-creditTime) + getTransferTime(size, t.limit)
	}
}
