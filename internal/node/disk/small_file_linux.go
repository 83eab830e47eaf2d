package disk

import (
	"io"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// resolveCached is RESOLVE_CACHED of Linux 5.12: openat2 fails instead of waiting for the disk.
const resolveCached = 0x20

type openerState struct {
	once       sync.Once
	isInMemory bool
}

// cachedFile has only the descriptor of its linuxFile.
type cachedFile struct{ file linuxFile }

// openCached returns nil after any error.
func (o *Opener) openCached(path string) Reader {
	name, err := unix.BytePtrFromString(path)
	base := o.FS
	if guarded, isGuarded := base.(GuardedFS); isGuarded {
		base = guarded.FS
	}
	if _, isDefault := base.(linuxFS); !isDefault || err != nil {
		return nil
	}
	directory := unix.AT_FDCWD
	options := unix.OpenHow{Flags: unix.O_RDONLY | unix.O_CLOEXEC | unix.O_NOATIME, Resolve: resolveCached}
	descriptor, _, errno := unix.RawSyscall6(unix.SYS_OPENAT2, uintptr(directory), uintptr(unsafe.Pointer(name)),
		uintptr(unsafe.Pointer(&options)), unix.SizeofOpenHow, 0, 0)
	if errno != 0 {
		return nil
	}
	o.state.once.Do(func() { o.state.isInMemory = isInMemory(descriptor) })
	return &cachedFile{linuxFile{descriptor: descriptor, isInMemory: o.state.isInMemory}}
}

func (f *cachedFile) ReadAt(data []byte, offset int64) (size int, err error) {
	if f.file.readCached(data, offset) {
		return len(data), nil
	}
	for size < len(data) {
		switch count, err := unix.Pread(int(f.file.descriptor), data[size:], offset+int64(size)); {
		case err == unix.EINTR:
		case err != nil:
			return size, err
		case count == 0:
			return size, io.EOF
		default:
			size += count
		}
	}
	return size, nil
}

func (f *cachedFile) Close() error {
	_, _, _ = unix.RawSyscall(unix.SYS_CLOSE, f.file.descriptor, 0, 0) // Nothing was written.
	return nil
}
