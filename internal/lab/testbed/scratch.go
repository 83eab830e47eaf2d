package testbed

import (
	"errors"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

const scratchPrefix = "gimbal-lab-scratch-"

// Scratch is a temporary directory, locked for as long as its creator runs.
type Scratch struct {
	Path string
	lock *os.File
}

// CreateScratch makes a new directory under parent. It first removes those that killed labs left
// there, since each holds gigabytes.
func CreateScratch(parent string) (*Scratch, error) {
	parent, err := filepath.Abs(parent)
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(parent, 0o700); err != nil {
		return nil, err
	}
	// This lock keeps another lab from removing the new directory before that is locked.
	parentLock, err := lockDirectory(parent, unix.LOCK_EX, ".gimbal-lab.lock")
	if err != nil {
		return nil, err
	}
	defer parentLock.Close()
	entries, err := os.ReadDir(parent)
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		if entry.IsDir() && strings.HasPrefix(entry.Name(), scratchPrefix) {
			if stale, err := lockScratch(filepath.Join(parent, entry.Name())); err == nil {
				_ = stale.Remove() // The next lab tries again.
			}
		}
	}
	path, err := os.MkdirTemp(parent, scratchPrefix)
	if err != nil {
		return nil, err
	}
	return lockScratch(path)
}

func lockScratch(path string) (*Scratch, error) {
	lock, err := lockDirectory(path, unix.LOCK_EX|unix.LOCK_NB, "scratch.lock")
	return &Scratch{Path: path, lock: lock}, err
}

func lockDirectory(path string, operation int, lockName string) (*os.File, error) {
	file, err := os.Create(filepath.Join(path, lockName))
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(file.Fd()), operation); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// Remove deletes the directory and its content.
func (s *Scratch) Remove() error { return errors.Join(os.RemoveAll(s.Path), s.lock.Close()) }
