// Package faultnode has the faults that are injected inside a node's process.
package faultnode

import (
	"os"
	"os/signal"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// The signals that switch a SlowDisk.
const (
	SlowDiskSignal   = syscall.SIGUSR1
	NormalDiskSignal = syscall.SIGUSR2
)

// SlowDisk models a device that performs one read or sync at a time, each in Delay, with no page
// cache for reads. Writes are buffered, so their cost is in the sync.
type SlowDisk struct {
	Delay time.Duration

	isSlow atomic.Bool
	device sync.Mutex
}

// Wrap returns fs on this disk.
func (d *SlowDisk) Wrap(fs vfs.FS) vfs.FS {
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		switch operation.Kind {
		case errorfs.OpFileRead, errorfs.OpFileReadAt, errorfs.OpFileSync, errorfs.OpFileSyncData:
			d.waitForDevice()
		}
		return nil
	}))
}

// waitForDevice checks the switch again in the queue, so that the queue empties when the fault ends.
func (d *SlowDisk) waitForDevice() {
	if !d.isSlow.Load() {
		return
	}
	d.device.Lock()
	defer d.device.Unlock()
	if d.isSlow.Load() {
		time.Sleep(d.Delay)
	}
}

// WatchSignals switches the disk on SlowDiskSignal and NormalDiskSignal until the process exits.
func (d *SlowDisk) WatchSignals() {
	signals := make(chan os.Signal, 16)
	signal.Notify(signals, SlowDiskSignal, NormalDiskSignal)
	go func() {
		for received := range signals {
			d.isSlow.Store(received == SlowDiskSignal)
		}
	}()
}
