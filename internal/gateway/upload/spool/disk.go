package spool

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vanterra/gimbal/internal/base/bufferpool"
)

// diskTimeout is the duration of one call after which the file system counts as hung.
const diskTimeout = 10 * time.Second

var errDiskHung = errors.New("a call of the file system has not returned within " + diskTimeout.String())

// disk makes the spool's calls of its file system, which cannot be cancelled. Each fails after diskTimeout, and further
// ones fail at once until it has returned, which bounds the threads and buffers that a hung disk holds.
type disk struct {
	fs               vfs.FS
	overdueCallCount atomic.Int32
}

// callDisk returns the result of call, or errDiskHung while call may still be running in runningCalls.
func callDisk[T any](d *disk, runningCalls *sync.WaitGroup, call func() (T, error)) (zero T, _ error) {
	if d.overdueCallCount.Load() > 0 {
		return zero, errDiskHung
	}
	var (
		result T
		err    error
	)
	done := make(chan struct{})
	runningCalls.Go(func() {
		defer close(done)
		result, err = call()
	})
	timer := time.NewTimer(diskTimeout)
	defer timer.Stop()
	select {
	case <-done:
		return result, err
	case <-timer.C:
		d.overdueCallCount.Add(1)
		go func() {
			<-done
			d.overdueCallCount.Add(-1)
		}()
		return zero, errDiskHung
	}
}

func (d *disk) getUsage(directory string) (vfs.DiskUsage, error) {
	return callDisk(d, new(sync.WaitGroup), func() (vfs.DiskUsage, error) { return d.fs.GetDiskUsage(directory) })
}

// diskFile is an unlinked file whose methods have the timeout of its disk.
type diskFile struct {
	disk         *disk
	file         vfs.File // nil unless it has been created
	runningCalls sync.WaitGroup
}

// createFile returns a file that the caller must close, also after an error.
func (d *disk) createFile(path string) (*diskFile, error) {
	f := &diskFile{disk: d}
	return f, f.runCall(func() (err error) {
		if f.file, err = d.fs.Create(path, vfs.WriteCategoryUnspecified); err != nil {
			f.file = nil
			return err
		}
		return d.fs.Remove(path)
	})
}

func (f *diskFile) runCall(call func() error) error {
	_, err := callDisk(f.disk, &f.runningCalls, func() (struct{}, error) { return struct{}{}, call() })
	return err
}

func (f *diskFile) preallocateSpace(size int64) error {
	return f.runCall(func() error { return f.file.Preallocate(0, size) })
}

// writeBuffer takes ownership of buffer, which is from bufferpool.
func (f *diskFile) writeBuffer(buffer []byte, offset int64) error {
	return f.runCall(func() error {
		defer bufferpool.Put(buffer)
		_, err := f.file.WriteAt(buffer, offset)
		return err
	})
}

// readBuffer fills destination through another buffer, since the caller reuses destination after a timeout.
func (f *diskFile) readBuffer(destination []byte, offset int64) error {
	buffer := bufferpool.GetTransient(len(destination))
	count, err := callDisk(f.disk, &f.runningCalls, func() (int, error) { return f.file.ReadAt(buffer, offset) })
	if count < len(destination) {
		return err
	}
	copy(destination, buffer)
	bufferpool.Put(buffer)
	return nil
}

// closeFile returns once the space is free, or at once if the disk is hung. The file is then closed after its last call.
func (f *diskFile) closeFile() {
	closed := make(chan struct{})
	go func() {
		defer close(closed)
		if f.runningCalls.Wait(); f.file != nil {
			_ = f.file.Close() // The content is no longer needed.
		}
	}()
	_, _ = callDisk(f.disk, new(sync.WaitGroup), func() (struct{}, error) { return <-closed, nil })
}
