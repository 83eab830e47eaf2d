package disk

import (
	"errors"
	"io/fs"
	"os"
	"runtime"
	"syscall"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

const (
	// maxInlineReadSize limits how long a read keeps its goroutine from being preempted, to about 100 µs.
	maxInlineReadSize = 1 << 20
	hugePageSize      = 2 << 20
)

// DefaultFS is the operating system's file system, except that a read from the page cache bypasses the Go scheduler.
// An ordinary system call wakes the runtime's monitor thread, which costs a lightly loaded node several times as much
// as the read; see journal/design/read-cpu.md.
var DefaultFS vfs.FS = linuxFS{vfs.Default}

type linuxFS struct{ vfs.FS }

func (f linuxFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return newLinuxFile(f.FS.Create(name, category))
}

func (f linuxFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return newLinuxFile(f.FS.Open(name, options...))
}

func (f linuxFS) OpenReadWrite(
	name string,
	category vfs.DiskWriteCategory,
	options ...vfs.OpenOption,
) (vfs.File, error) {
	return newLinuxFile(f.FS.OpenReadWrite(name, category, options...))
}

// linuxFile must not be closed during a read.
type linuxFile struct {
	vfs.File
	descriptor           uintptr
	isInMemory, isDirect bool
}

func newLinuxFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &linuxFile{File: file, descriptor: file.Fd(), isInMemory: isInMemory(file.Fd())}, nil
}

func isInMemory(descriptor uintptr) bool {
	var status unix.Statfs_t
	return unix.Fstatfs(int(descriptor), &status) == nil && status.Type == unix.TMPFS_MAGIC
}

func (f *linuxFile) ReadAt(data []byte, offset int64) (int, error) {
	if f.readCached(data, offset) {
		return len(data), nil
	}
	return f.File.ReadAt(data, offset)
}

// readCached leaves every error to an ordinary read.
func (f *linuxFile) readCached(data []byte, offset int64) bool {
	if f.isDirect || len(data) == 0 || len(data) > maxInlineReadSize || offset < 0 {
		return false
	}
	flags := uintptr(0) // tmpfs rejects RWF_NOWAIT
	if !f.isInMemory {
		// RWF_NOWAIT alone would start the disk read of a missing page, and can sleep doing so.
		if flags = unix.RWF_NOWAIT; !f.isCached(offset, int64(len(data))) {
			return false
		}
	}
	vector := unix.Iovec{Base: &data[0]}
	vector.SetLen(len(data))
	count, _, errno := unix.RawSyscall6(unix.SYS_PREADV2, f.descriptor, uintptr(unsafe.Pointer(&vector)), 1,
		uintptr(offset), uintptr(offset>>32), flags)
	return errno == 0 && int(count) == len(data)
}

// isCached is always false before Linux 6.5.
func (f *linuxFile) isCached(offset, length int64) bool {
	span, pages := unix.CachestatRange{Off: uint64(offset), Len: uint64(length)}, unix.Cachestat_t{}
	_, _, errno := unix.RawSyscall6(unix.SYS_CACHESTAT, f.descriptor,
		uintptr(unsafe.Pointer(&span)), uintptr(unsafe.Pointer(&pages)), 0, 0, 0)
	pageSize := int64(unix.Getpagesize())
	return errno == 0 && int64(pages.Cache) == (offset+length-1)/pageSize-offset/pageSize+1
}

func (f *linuxFile) bypassCache() bool {
	if !f.isInMemory {
		_, err := unix.FcntlInt(f.descriptor, unix.F_SETFL, unix.O_DIRECT)
		f.isDirect = err == nil
	}
	return f.isDirect
}

func punchHole(file vfs.File, offset, length int64) error {
	if file.Fd() == vfs.InvalidFd {
		return errors.ErrUnsupported
	}
	for {
		err := unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, length)
		if !errors.Is(err, unix.EINTR) {
			return err
		}
	}
}

// GetAllocatedSize returns the space that a file takes, which its holes reduce.
func GetAllocatedSize(info fs.FileInfo) int64 {
	if status, isSystemFile := info.Sys().(*syscall.Stat_t); isSystemFile {
		return status.Blocks * 512
	}
	return info.Size()
}

// IsOtherFile reports whether a and b describe different inodes. os.SameFile does not accept the results of a vfs.FS.
func IsOtherFile(a, b fs.FileInfo) bool {
	first, isFirstSystemFile := a.Sys().(*syscall.Stat_t)
	second, isSecondSystemFile := b.Sys().(*syscall.Stat_t)
	return isFirstSystemFile && isSecondSystemFile && (first.Dev != second.Dev || first.Ino != second.Ino)
}

// HasOtherPath reports whether path, which info describes, is a symbolic link or a file with another hard link. It reports true
// if it cannot tell.
func HasOtherPath(path string, info fs.FileInfo) bool {
	status, isSystemFile := info.Sys().(*syscall.Stat_t)
	if !isSystemFile {
		return false
	}
	linkInfo, err := os.Lstat(path)
	return err != nil || linkInfo.Mode()&fs.ModeSymlink != 0 || !info.IsDir() && status.Nlink > 1
}

// mapHugeBuffer returns nil if the kernel refuses. The memory is outside the Go heap, and is unmapped once
// the Buffer is unreachable.
func mapHugeBuffer() *Buffer {
	memory, err := unix.Mmap(
		-1,
		0,
		MaxRequestSize+hugePageSize,
		unix.PROT_READ|unix.PROT_WRITE,
		unix.MAP_PRIVATE|unix.MAP_ANON,
	)
	if err != nil {
		return nil
	}
	buffer := &Buffer{Bytes: alignSlice(memory, hugePageSize)[:MaxRequestSize]}
	_ = unix.Madvise(buffer.Bytes, unix.MADV_HUGEPAGE) // ordinary pages work too
	runtime.AddCleanup(buffer, func(memory []byte) { _ = unix.Munmap(memory) }, memory)
	return buffer
}
