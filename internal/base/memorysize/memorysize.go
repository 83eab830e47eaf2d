// Package memorysize reports how much memory a process may use.
package memorysize

import (
	"math"
	"os"
	"strconv"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/pbnjay/memory"

	"github.com/vanterra/gimbal/internal/base/cgroup"
)

// GetAvailable returns the bytes of the machine's memory, or the limit of the process's cgroup if that is lower.
func GetAvailable() int64 {
	size := memory.TotalMemory()
	if limit, err := memlimit.FromCgroup(); err == nil { // Any error means that there is no limit to be found.
		size = min(size, limit)
	}
	return int64(min(size, readThrottleLimit(cgroup.ListDirectories("/proc", os.Getpid(), "memory"))))
}

// readThrottleLimit returns the lowest memory.high of directories, which memlimit ignores. Above it, the kernel stalls the process.
func readThrottleLimit(directories []string) uint64 {
	lowest := uint64(math.MaxUint64)
	for _, directory := range directories {
		for _, field := range cgroup.ReadFields(directory, "memory.high") {
			if limit, err := strconv.ParseUint(field, 10, 64); err == nil { // "max" means no limit.
				lowest = min(lowest, limit)
			}
		}
	}
	return lowest
}
