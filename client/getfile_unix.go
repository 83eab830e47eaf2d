//go:build unix

package client

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// lockFile takes an exclusive lock that ends with the process, or fails at once.
func lockFile(file *os.File) error { return unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB) }

// publishFile renames file before it closes it, so that the lock covers the rename.
func publishFile(file *os.File, path string) error {
	return errors.Join(os.Rename(file.Name(), path), file.Close())
}
