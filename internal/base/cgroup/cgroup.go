// Package cgroup finds and reads the cgroups whose limits apply to a process.
package cgroup

import (
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/prometheus/procfs"
)

// ListDirectories returns the directories of the cgroups of process pid and their ancestors, in each hierarchy that may have
// controller. Any error means that there is no limit to be found.
func ListDirectories(procDirectory string, pid int, controller string) (directories []string) {
	fs, err := procfs.NewFS(procDirectory)
	if err != nil {
		return nil
	}
	process, err := fs.Proc(pid)
	if err != nil {
		return nil
	}
	cgroups, _ := process.Cgroups()
	mounts, _ := process.MountInfo()
	for _, cgroup := range cgroups {
		for _, mount := range mounts {
			relativePath, err := filepath.Rel(mount.Root, cgroup.Path)
			if err != nil || !filepath.IsLocal(relativePath) || !mayHaveController(cgroup, mount, controller) {
				continue
			}
			for ; relativePath != "."; relativePath = filepath.Dir(relativePath) {
				directories = append(directories, filepath.Join(mount.MountPoint, relativePath))
			}
			directories = append(directories, mount.MountPoint)
		}
	}
	return directories
}

// mayHaveController reports whether mount shows the hierarchy of cgroup, and that may have controller.
func mayHaveController(cgroup procfs.Cgroup, mount *procfs.MountInfo, controller string) bool {
	if cgroup.HierarchyID == 0 {
		return mount.FSType == "cgroup2"
	}
	_, hasController := mount.SuperOptions[controller]
	return mount.FSType == "cgroup" && hasController && slices.Contains(cgroup.Controllers, controller)
}

// ReadFields returns the fields of the file name in directory. A file exists only where its controller is enabled.
func ReadFields(directory, name string) []string {
	content, _ := os.ReadFile(filepath.Join(directory, name))
	return strings.Fields(string(content))
}
