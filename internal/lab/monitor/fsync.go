package monitor

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// FsyncCounter counts the calls of fsync and fdatasync of some processes in the kernel, without stopping them.
type FsyncCounter struct{ events []*os.File }

// StartFsyncCounter covers the targets' current and future threads. It needs root and the kernel's system call
// tracepoints, and mounts tracefs briefly: call network.IsolateWithMounts first.
func StartFsyncCounter(targets []Target) (*FsyncCounter, error) {
	tracepointIDs, err := readTracepointIDs("sys_enter_fsync", "sys_enter_fdatasync")
	if err != nil {
		return nil, err
	}
	counter := new(FsyncCounter)
	for _, target := range targets {
		threads, err := procfs.AllThreads(target.GetProcessID())
		for _, thread := range threads {
			for _, id := range tracepointIDs {
				err = errors.Join(err, counter.addEvent(id, thread.PID))
			}
		}
		if err != nil {
			counter.Close()
			return nil, fmt.Errorf("count the fsyncs of %s: %w", target.ID, err)
		}
	}
	return counter, nil
}

func readTracepointIDs(names ...string) (ids []uint64, err error) {
	directory, err := os.MkdirTemp("", "gimbal-lab-tracefs")
	if err != nil {
		return nil, err
	}
	defer os.Remove(directory)
	if err := unix.Mount("tracefs", directory, "tracefs", 0, ""); err != nil {
		return nil, fmt.Errorf("mount tracefs: %w", err)
	}
	defer func() { err = errors.Join(err, unix.Unmount(directory, 0)) }()
	for _, name := range names {
		content, err := os.ReadFile(filepath.Join(directory, "events", "syscalls", name, "id"))
		if err != nil {
			return nil, err
		}
		id, err := strconv.ParseUint(strings.TrimSpace(string(content)), 10, 64)
		if err != nil {
			return nil, err
		}
		ids = append(ids, id)
	}
	return ids, nil
}

func (c *FsyncCounter) addEvent(tracepointID uint64, threadID int) error {
	attributes := unix.PerfEventAttr{Type: unix.PERF_TYPE_TRACEPOINT, Config: tracepointID, Bits: unix.PerfBitInherit}
	attributes.Size = uint32(unsafe.Sizeof(attributes))
	descriptor, err := unix.PerfEventOpen(&attributes, threadID, -1, -1, unix.PERF_FLAG_FD_CLOEXEC)
	if errors.Is(err, unix.ESRCH) {
		return nil // The thread has exited.
	}
	if err == nil {
		c.events = append(c.events, os.NewFile(uintptr(descriptor), "perf event"))
	}
	return err
}

// ReadCount returns the calls so far.
func (c *FsyncCounter) ReadCount() (total uint64, err error) {
	for _, event := range c.events {
		var count uint64
		if err := binary.Read(event, binary.NativeEndian, &count); err != nil {
			return 0, err
		}
		total += count
	}
	return total, nil
}

// Close ends the counting.
func (c *FsyncCounter) Close() {
	for _, event := range c.events {
		_ = event.Close() // Nothing was written.
	}
}
