// Package filelock takes advisory file locks with a timeout.
package filelock

import (
	"errors"
	"os"
	"syscall"
	"time"
)

// ExitTimeout covers the exit of a holder that was killed a moment ago. It keeps its lock until its last thread has exited.
const ExitTimeout = 2 * time.Second

// Lock takes or converts the flock of file. mode is syscall.LOCK_SH or syscall.LOCK_EX. It returns syscall.EWOULDBLOCK
// if a conflicting lock is still held after timeout.
func Lock(file *os.File, mode int, timeout time.Duration) error {
	for deadline := time.Now().Add(timeout); ; time.Sleep(10 * time.Millisecond) {
		err := syscall.Flock(int(file.Fd()), mode|syscall.LOCK_NB)
		if !errors.Is(err, syscall.EWOULDBLOCK) || !time.Now().Before(deadline) {
			return err
		}
	}
}
