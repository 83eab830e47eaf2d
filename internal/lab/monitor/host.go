package monitor

import (
	"github.com/prometheus/procfs"

	"github.com/vanterra/gimbal/internal/lab/measure"
)

// readHostCounters returns the time of all of the machine's cores since its boot, or nil if that cannot be read.
func readHostCounters() map[measure.Counter]float64 {
	filesystem, err := procfs.NewDefaultFS()
	if err != nil {
		return nil
	}
	stat, err := filesystem.Stat()
	if err != nil {
		return nil
	}
	cpu := stat.CPUTotal
	idleSeconds := cpu.Idle + cpu.Iowait
	return map[measure.Counter]float64{
		measure.HostCPUSeconds:      cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ + cpu.Steal + idleSeconds,
		measure.HostIdleSeconds:     idleSeconds,
		measure.HostStealSeconds:    cpu.Steal,
		measure.HostKernelSeconds:   cpu.System + cpu.IRQ + cpu.SoftIRQ,
		measure.HostDiskWaitSeconds: cpu.Iowait,
	}
}
