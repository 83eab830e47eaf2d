//go:build unix

package client

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"

	"golang.org/x/sys/unix"
)

// maxSymlinkCount is the limit of Linux for one path.
const maxSymlinkCount = 40

// lockFile takes an exclusive lock that ends with the process, or fails at once.
func lockFile(file *os.File) error { return unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB) }

// publishFile renames file before it closes it, so that the lock covers the rename.
func publishFile(file *os.File, path string) error {
	return errors.Join(os.Rename(file.Name(), path), file.Close())
}

// duplicateDescriptor returns a duplicate of the descriptor that path names in /dev/fd, also through symbolic links,
// or nil for any other path. Opening path would lose the descriptor's offset and O_APPEND.
func duplicateDescriptor(path string) (*os.File, error) {
	descriptorDirectory, _ := filepath.EvalSymlinks("/dev/fd")
	for range maxSymlinkCount {
		directory, name := filepath.Split(path)
		resolved, _ := filepath.EvalSymlinks(directory)
		if descriptor, err := strconv.ParseUint(name, 10, 31); err == nil && resolved != "" && resolved == descriptorDirectory {
			duplicate, err := unix.FcntlInt(uintptr(descriptor), unix.F_DUPFD_CLOEXEC, 0)
			if err != nil {
				return nil, &os.PathError{Op: "dup", Path: path, Err: err}
			}
			return os.NewFile(uintptr(duplicate), path), nil
		}
		if path, _ = os.Readlink(path); path == "" {
			break
		} else if !filepath.IsAbs(path) {
			path = directory + path
		}
	}
	return nil, nil
}
