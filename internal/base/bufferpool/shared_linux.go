package bufferpool

import (
	"fmt"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// CanShare reports whether buffer, which is from Get, consists of whole pages, as PutShared requires.
func CanShare(buffer []byte) bool {
	pageSize := os.Getpagesize()
	return uintptr(unsafe.Pointer(unsafe.SliceData(buffer)))%uintptr(pageSize) == 0 && cap(buffer)%pageSize == 0
}

// PutShared is Put for a buffer whose pages a socket may still refer to. The socket keeps them, and the buffer gets new
// ones. Such a buffer must never be left to the garbage collector, which would reuse the same pages.
func PutShared(buffer []byte) {
	if err := unix.Madvise(buffer[:cap(buffer)], unix.MADV_DONTNEED); err != nil {
		panic(fmt.Sprintf("discard the pages of a buffer of %d bytes: %v", cap(buffer), err))
	}
	Put(buffer)
}
