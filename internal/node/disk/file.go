package disk

import (
	"errors"
	"io"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// BlockSize is the alignment of direct I/O, and the unit in which file systems return space.
const BlockSize = 4096

// AlignDown returns the start of the block that contains offset.
func AlignDown(offset int64) int64 { return offset &^ (BlockSize - 1) }

// AlignUp returns the first block boundary at or after offset.
func AlignUp(offset int64) int64 { return AlignDown(offset + BlockSize - 1) }

// systemFile is a file of DefaultFS that no other file system wraps.
type systemFile interface {
	readCached(data []byte, offset int64) bool
	bypassCache() bool
}

// ReadCached fills data and returns true, if that needs no disk access.
func ReadCached(file vfs.File, data []byte, offset int64) bool {
	system, isSystemFile := file.(systemFile)
	return isSystemFile && system.readCached(data, offset)
}

// BypassCache switches file to direct I/O and returns true, if it is on a disk that supports it. Offsets and
// lengths must then be multiples of BlockSize, and the memory that of a Buffer.
func BypassCache(file vfs.File) bool {
	system, isSystemFile := file.(systemFile)
	return isSystemFile && system.bypassCache()
}

// EraseRange makes the bytes from start to end read as zeros, and returns their blocks to the file system if that
// can punch holes. Erasing a range again writes nothing. No other write to file may run concurrently.
func EraseRange(file vfs.File, start, end int64) error {
	// A block that is shared with a neighbour is rewritten only if that changes it. Once both have
	// been erased, it is returned too.
	var err error
	if start, err = moveEdge(file, start, AlignDown(start), min(AlignUp(start), end)); err != nil {
		return err
	}
	if end, err = moveEdge(file, end, AlignUp(end), max(AlignDown(end), start)); err != nil || start >= end {
		return err
	}
	if err := punchHole(file, start, end-start); !errors.Is(err, errors.ErrUnsupported) {
		return err
	}
	return writeZeros(file, start, end)
}

// moveEdge returns the first of outer and inner between which and edge the file has only zeros, or else edge.
func moveEdge(file vfs.File, edge, outer, inner int64) (int64, error) {
	if edge == outer {
		return edge, nil
	}
	block, blockStart := make([]byte, BlockSize), AlignDown(edge)
	if _, err := file.ReadAt(block, blockStart); errors.Is(err, syscall.EIO) {
		return edge, nil
	} else if err != nil && !errors.Is(err, io.EOF) {
		return 0, err
	}
	for _, candidate := range []int64{outer, inner} {
		if isZero(block[min(edge, candidate)-blockStart : max(edge, candidate)-blockStart]) {
			return candidate, nil
		}
	}
	return edge, nil
}

func isZero(data []byte) bool { return !slices.ContainsFunc(data, func(b byte) bool { return b != 0 }) }

// writeZeros does not extend the file.
func writeZeros(file vfs.File, start, end int64) error {
	buffer := make([]byte, min(end-start, minRequestSize))
	for ; start < end; start += int64(len(buffer)) {
		count, err := file.ReadAt(buffer[:min(end-start, int64(len(buffer)))], start)
		isBadSector := errors.Is(err, syscall.EIO)
		if isBadSector {
			count = int(min(end-start, int64(len(buffer))))
		} else if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		if isBadSector || !isZero(buffer[:count]) {
			clear(buffer)
			if _, err := file.WriteAt(buffer[:count], start); err != nil {
				return err
			}
		}
	}
	return nil
}

// IsLocked reports whether another process holds the lock that vfs.FS.Lock takes on path. It does not modify the file.
func IsLocked(fileSystem vfs.FS, path string) bool {
	file, err := fileSystem.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	lock := syscall.Flock_t{Type: syscall.F_RDLCK}
	return syscall.FcntlFlock(file.Fd(), syscall.F_GETLK, &lock) == nil && lock.Type != syscall.F_UNLCK
}
