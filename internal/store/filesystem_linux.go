package store

import (
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// maxInlineReadSize limits how long a read keeps its goroutine from being preempted, to about 100 µs.
const maxInlineReadSize = 1 << 20

// DefaultFS is the operating system's file system, except that a read from the page cache bypasses the Go scheduler.
// An ordinary system call wakes the runtime's monitor thread, which costs a lightly loaded node several times as much
// as the read; see journal/read-cpu.md.
var DefaultFS vfs.FS = inlineFS{vfs.Default}

type inlineFS struct{ vfs.FS }

func (f inlineFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return newInlineFile(f.FS.Create(name, category))
}

func (f inlineFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return newInlineFile(f.FS.Open(name, options...))
}

// inlineFile must not be closed during a ReadAt.
type inlineFile struct {
	vfs.File
	readFlags uintptr
}

func newInlineFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	// tmpfs rejects RWF_NOWAIT, and has no disk to wait for.
	var status unix.Statfs_t
	if unix.Fstatfs(int(file.Fd()), &status) == nil && status.Type == unix.TMPFS_MAGIC {
		return &inlineFile{file, 0}, nil
	}
	return &inlineFile{file, unix.RWF_NOWAIT}, nil
}

// ReadAt leaves the bytes that are not cached, and every error, to an ordinary read.
func (f *inlineFile) ReadAt(data []byte, offset int64) (int, error) {
	cachedSize := 0
	if len(data) > 0 && len(data) <= maxInlineReadSize && offset >= 0 {
		vector := unix.Iovec{Base: &data[0]}
		vector.SetLen(len(data))
		count, _, errno := unix.RawSyscall6(unix.SYS_PREADV2, f.Fd(), uintptr(unsafe.Pointer(&vector)), 1,
			uintptr(offset), uintptr(offset>>32), f.readFlags)
		if errno == 0 {
			cachedSize = int(count)
		}
	}
	if cachedSize == len(data) {
		return cachedSize, nil
	}
	count, err := f.File.ReadAt(data[cachedSize:], offset+int64(cachedSize))
	return cachedSize + count, err
}
