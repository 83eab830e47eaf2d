package admission

import (
	"runtime"
	"syscall"
	"time"

	"github.com/vanterra/gimbal/internal/base/cpuquota"
	"github.com/vanterra/gimbal/internal/base/ewma"
)

// utilizationHorizon is about the duration of a fetch, during which its CPU time accrues.
const utilizationHorizon = 50 * time.Millisecond

// GetProcessCoreTime returns the CPU time of this process, divided by the number of cores that it may use, a fraction under a CPU quota.
func GetProcessCoreTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	coreCount := cpuquota.GetOwn().LimitCoreCount(float64(runtime.GOMAXPROCS(0)))
	return time.Duration(float64(usage.Utime.Nano()+usage.Stime.Nano()) / coreCount)
}

// coreMeter measures the recent utilization of the gateway's cores. It gets samples only while tickets wait.
type coreMeter struct {
	coreTime    time.Duration
	sampleTime  time.Time
	utilization float64
}

func (m *coreMeter) addSample(now time.Time, coreTime time.Duration) {
	elapsed := float64(now.Sub(m.sampleTime))
	m.utilization = ewma.UpdateMean(m.utilization, float64(coreTime-m.coreTime)/elapsed, min(elapsed/float64(utilizationHorizon), 1))
	m.coreTime, m.sampleTime = coreTime, now
}
