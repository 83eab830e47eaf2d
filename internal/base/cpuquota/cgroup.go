package cpuquota

import (
	"path/filepath"
	"slices"

	"github.com/prometheus/procfs"
)

// findQuota returns the quota of process pid. Any error means that there is no limit to be found.
func findQuota(procDirectory string, pid int) Quota {
	fs, err := procfs.NewFS(procDirectory)
	if err != nil {
		return Quota{}
	}
	process, err := fs.Proc(pid)
	if err != nil {
		return Quota{}
	}
	cgroups, _ := process.Cgroups()
	mounts, _ := process.MountInfo()
	for _, cgroup := range cgroups {
		for _, mount := range mounts {
			relativePath, err := filepath.Rel(mount.Root, cgroup.Path)
			if err != nil || !filepath.IsLocal(relativePath) || !mayLimitCPU(cgroup, mount) {
				continue
			}
			if quota := readLowestQuota(mount.MountPoint, relativePath); quota.CoreCount > 0 {
				return quota
			}
		}
	}
	return Quota{}
}

// mayLimitCPU reports whether mount shows the hierarchy of cgroup, and that may have the CPU controller.
func mayLimitCPU(cgroup procfs.Cgroup, mount *procfs.MountInfo) bool {
	if cgroup.HierarchyID == 0 {
		return mount.FSType == "cgroup2"
	}
	_, hasController := mount.SuperOptions["cpu"]
	return mount.FSType == "cgroup" && hasController && slices.Contains(cgroup.Controllers, "cpu")
}
