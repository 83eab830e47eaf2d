package daemon

import (
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/base/cpuquota"
)

// idleSample holds cumulative times. busyTime is the CPU time of the process's cgroup, divided by its quota, or 0 without one.
type idleSample struct {
	readAt                 time.Time
	coreIdleTime, busyTime time.Duration
}

// idleMeter adds up the idle time of the cores or of the CPU quota, whichever is lower in each interval.
type idleMeter struct {
	previous idleSample
	idleTime time.Duration
}

func (m *idleMeter) addSample(next idleSample) time.Duration {
	idleTime := next.coreIdleTime - m.previous.coreIdleTime
	if next.busyTime > 0 {
		idleTime = min(idleTime, next.readAt.Sub(m.previous.readAt)-(next.busyTime-m.previous.busyTime))
	}
	m.idleTime += max(idleTime, 0)
	m.previous = next
	return m.idleTime
}

// newIdleTimeReader returns an rpc.Config.ReadIdleTime.
func newIdleTimeReader() func() time.Duration {
	var (
		mutex sync.Mutex
		meter idleMeter
	)
	return func() time.Duration {
		mutex.Lock()
		defer mutex.Unlock()
		sample := idleSample{readAt: time.Now(), coreIdleTime: readIdleTime()}
		if quota := cpuquota.GetOwn(); quota.CoreCount > 0 {
			sample.busyTime = time.Duration(float64(quota.ReadUsage()) / quota.CoreCount)
		}
		return meter.addSample(sample)
	}
}
