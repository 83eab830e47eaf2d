//go:build unix

package clientcli

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// checkDirectoryLock returns nil if a process holds the lock of directory.
func checkDirectoryLock(directory string) error {
	file, err := os.Open(filepath.Join(directory, "lock"))
	if err != nil {
		return err
	}
	defer file.Close()
	switch err := unix.Flock(int(file.Fd()), unix.LOCK_SH|unix.LOCK_NB); {
	case err == nil:
		return fmt.Errorf("the process that held %s has exited", file.Name())
	case errors.Is(err, unix.EWOULDBLOCK):
		return nil
	default:
		return &os.PathError{Op: "flock", Path: file.Name(), Err: err}
	}
}
