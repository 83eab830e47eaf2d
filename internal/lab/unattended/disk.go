package unattended

import (
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/vanterra/gimbal/internal/cluster"
	"github.com/vanterra/gimbal/internal/daemon"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

// disk is a tmpfs of a fixed size, mounted as a node's data directory.
type disk struct {
	path string
	size int64
}

func mountDisk(clusterDirectory, nodeID string, size int64) (*disk, error) {
	directory := cluster.GetProcessDirectory(clusterDirectory, identity.Peer{Role: identity.RoleNode, ID: nodeID})
	d := &disk{path: filepath.Join(directory, daemon.DataDirectory), size: size}
	if err := os.MkdirAll(d.path, 0o700); err != nil {
		return nil, err
	}
	if err := unix.Mount("tmpfs", d.path, "tmpfs", 0, fmt.Sprintf("size=%d,mode=700", size)); err != nil {
		return nil, fmt.Errorf("mount a tmpfs at %s: %w", d.path, err)
	}
	return d, nil
}

func (d *disk) unmount() error { return unix.Unmount(d.path, unix.MNT_DETACH) }

// getUsage returns the used share of the disk, as the kernel counts it.
func (d *disk) getUsage() float64 {
	var statistics unix.Statfs_t
	if unix.Statfs(d.path, &statistics) != nil {
		return 1
	}
	return 1 - float64(statistics.Bavail)/float64(statistics.Blocks)
}

func (d *disk) getBallastPath() string { return filepath.Join(d.path, "ballast") }

// fillTo adds a file of another program, which brings the used share of the disk up to usage.
func (d *disk) fillTo(usage float64) error {
	size := int64((usage - d.getUsage()) * float64(d.size))
	return os.WriteFile(d.getBallastPath(), make([]byte, max(size, 0)), 0o600)
}
