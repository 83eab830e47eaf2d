//go:build !linux

package disk

import (
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// DefaultFS is the operating system's file system.
var DefaultFS = vfs.Default

// GetAllocatedSize returns the space that a file takes.
func GetAllocatedSize(info fs.FileInfo) int64 { return info.Size() }

// IsOtherFile reports false, since only Linux compares inodes.
func IsOtherFile(_, _ fs.FileInfo) bool { return false }

// HasOtherPath reports false, since only Linux inspects links.
func HasOtherPath(string, fs.FileInfo) bool { return false }

func punchHole(vfs.File, int64, int64) error { return errors.ErrUnsupported }

func mapHugeBuffer() *Buffer { return nil }

type openerState struct{}

func (*Opener) openCached(string) Reader { return nil }
