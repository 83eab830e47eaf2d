// Package cpuquota reads the CPU quota of the process's cgroup. GOMAXPROCS rounds that quota up, to at least 2, and
// /proc/stat ignores it, so neither shows that a container is saturated.
package cpuquota

import (
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/base/cgroup"
)

// Quota is the lowest limit of a cgroup and its ancestors. The zero value means no limit.
type Quota struct {
	// CoreCount is the CPU time that the cgroup may use per unit of time.
	CoreCount float64
	// directory is that of the cgroup which has the limit.
	directory string
}

// refreshInterval limits the reads of the quota, which can change while the process runs.
const refreshInterval = time.Second

// GetOwn returns the quota of this process.
func GetOwn() Quota { return getOwnReader().getQuota(time.Now()) }

var getOwnReader = sync.OnceValue(func() *reader {
	return &reader{directories: cgroup.ListDirectories("/proc", os.Getpid(), "cpu")}
})

// reader caches the lowest quota of directories.
type reader struct {
	directories []string
	mutex       sync.Mutex
	quota       Quota
	readTime    time.Time
}

func (r *reader) getQuota(now time.Time) Quota {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if now.Sub(r.readTime) >= refreshInterval {
		r.quota, r.readTime = readLowestQuota(r.directories), now
	}
	return r.quota
}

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
	if fields := cgroup.ReadFields(q.directory, "cpu.stat"); len(fields) >= 2 && fields[0] == "usage_usec" {
		return time.Duration(parseCount(fields[1])) * time.Microsecond
	}
	return time.Duration(parseCount(strings.Join(cgroup.ReadFields(q.directory, "cpuacct.usage"), " ")))
}

func readLowestQuota(directories []string) (lowest Quota) {
	for _, directory := range directories {
		fields := cgroup.ReadFields(directory, "cpu.max") // Version 1 of cgroups has a file for each of its two fields.
		if len(fields) == 0 {
			fields = append(cgroup.ReadFields(directory, "cpu.cfs_quota_us"), cgroup.ReadFields(directory, "cpu.cfs_period_us")...)
		}
		if coreCount := parseCoreCount(fields); coreCount > 0 && lowest.LimitCoreCount(coreCount) == coreCount {
			lowest = Quota{coreCount, directory}
		}
	}
	return lowest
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
