//go:build unix

package clientcli

import (
	"errors"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// checkClusterLock returns nil if a process, normally "gimbal up", holds the lock of directory.
func checkClusterLock(directory string) error {
	file, err := os.Open(filepath.Join(directory, "lock"))
	if err != nil {
		return err
	}
	defer file.Close()
	switch err := unix.Flock(int(file.Fd()), unix.LOCK_SH|unix.LOCK_NB); {
	case err == nil:
		return errors.New("the process that wrote cluster.json has exited")
	case errors.Is(err, unix.EWOULDBLOCK):
		return nil
	default:
		return &os.PathError{Op: "flock", Path: file.Name(), Err: err}
	}
}
