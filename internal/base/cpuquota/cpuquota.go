// Package cpuquota reads the CPU quota of the process's cgroup. GOMAXPROCS rounds that quota up, to at least 2, and
// /proc/stat ignores it, so neither shows that a container is saturated.
package cpuquota

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"
)

// Quota is the lowest limit of a cgroup and its ancestors. The zero value means no limit.
type Quota struct {
	// CoreCount is the CPU time that the cgroup may use per unit of time.
	CoreCount float64
	// directory is that of the cgroup which has the limit.
	directory string
}

// GetOwn returns the quota that this process had at the first call.
var GetOwn = sync.OnceValue(func() Quota { return findQuota("/proc", os.Getpid()) })

// LimitCoreCount returns coreCount, or the quota if that is lower.
func (q Quota) LimitCoreCount(coreCount float64) float64 {
	if q.CoreCount > 0 {
		return min(coreCount, q.CoreCount)
	}
	return coreCount
}

// ReadUsage returns the CPU time of all processes that share the quota, or 0 if that is unknown.
func (q Quota) ReadUsage() time.Duration {
	if q.CoreCount == 0 {
		return 0
	}
	if fields := readFields(q.directory, "cpu.stat"); len(fields) >= 2 && fields[0] == "usage_usec" {
		return time.Duration(parseCount(fields[1])) * time.Microsecond
	}
	return time.Duration(parseCount(strings.Join(readFields(q.directory, "cpuacct.usage"), " ")))
}

// readLowestQuota searches the cgroup at relativePath and its ancestors up to mountPoint.
func readLowestQuota(mountPoint, relativePath string) (lowest Quota) {
	for ; ; relativePath = filepath.Dir(relativePath) {
		directory := filepath.Join(mountPoint, relativePath)
		fields := readFields(directory, "cpu.max") // Version 1 of cgroups has a file for each of its two fields.
		if len(fields) == 0 {
			fields = append(readFields(directory, "cpu.cfs_quota_us"), readFields(directory, "cpu.cfs_period_us")...)
		}
		if coreCount := parseCoreCount(fields); coreCount > 0 && lowest.LimitCoreCount(coreCount) == coreCount {
			lowest = Quota{coreCount, directory}
		}
		if relativePath == "." {
			return lowest
		}
	}
}

// parseCoreCount returns the ratio of a quota and its period, or 0 if there is no quota.
func parseCoreCount(fields []string) float64 {
	if len(fields) != 2 || parseCount(fields[1]) == 0 {
		return 0
	}
	return float64(parseCount(fields[0])) / float64(parseCount(fields[1]))
}

// parseCount returns 0 for "max" and "-1", which mean no limit.
func parseCount(text string) uint64 {
	count, err := strconv.ParseUint(text, 10, 63)
	if err != nil {
		return 0
	}
	return count
}

func readFields(directory, name string) []string {
	content, _ := os.ReadFile(filepath.Join(directory, name)) // A file exists only where its controller is enabled.
	return strings.Fields(string(content))
}
