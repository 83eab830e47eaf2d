// Package memorysize reports how much memory a process may use.
package memorysize

import (
	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/pbnjay/memory"
)

// GetAvailable returns the bytes of the machine's memory, or the limit of the process's cgroup if that is lower.
func GetAvailable() int64 {
	size := memory.TotalMemory()
	if limit, err := memlimit.FromCgroup(); err == nil { // Any error means that there is no limit to be found.
		size = min(size, limit)
	}
	return int64(size)
}
