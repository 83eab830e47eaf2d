// Package durable reads and replaces small files so that they survive a power loss.
package durable

import (
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// WriteFile atomically replaces the file at path and returns once the change is durable.
// Calls for one path must not overlap.
func WriteFile(fs vfs.FS, path string, data []byte) error {
	temporaryPath := path + ".tmp"
	file, err := fs.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	// vfs.File.Write may modify its argument.
	_, err = file.Write(append([]byte(nil), data...))
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := fs.Rename(temporaryPath, path); err != nil {
		return err
	}
	return SyncDirectory(fs, fs.PathDir(path))
}

// OverwriteFile durably overwrites the existing file at path in place, which needs no free block unless the file
// system is copy-on-write. It is atomic under power loss only if data fits in one 512-byte sector. Size and content do
// not reach the disk together, so a shorter file is first padded with zeros, and a power loss may leave it so.
func OverwriteFile(fs vfs.FS, path string, data []byte) error {
	info, err := fs.Stat(path)
	if err != nil {
		return err
	}
	paddingSize := int64(len(data)) - info.Size()
	if paddingSize < 0 {
		return fmt.Errorf("cannot overwrite %s: it has %d bytes, expected at most %d", path, info.Size(), len(data))
	}
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if paddingSize > 0 {
		_, err = file.WriteAt(make([]byte, paddingSize), info.Size())
		err = errors.Join(err, file.Sync())
	}
	if err == nil {
		_, err = file.WriteAt(append([]byte(nil), data...), 0)
	}
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	// An earlier WriteFile may have ended between its rename and this sync.
	return SyncDirectory(fs, fs.PathDir(path))
}

// OverwriteSector is OverwriteFile with one fdatasync, for a file whose directory entry is durable and whose size is
// len(data), at most 512.
func OverwriteSector(fs vfs.FS, path string, data []byte) error {
	info, err := fs.Stat(path) // OpenReadWrite would create a missing file.
	if err != nil {
		return err
	}
	if info.Size() != int64(len(data)) {
		return fmt.Errorf("cannot overwrite %s: it has %d bytes, expected %d", path, info.Size(), len(data))
	}
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(append([]byte(nil), data...), 0)
	return errors.Join(err, file.SyncData(), file.Close())
}

// ReadFile returns the content of the file at path.
func ReadFile(fs vfs.FS, path string) ([]byte, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

// CreateDirectory durably creates the directory at path and its missing ancestors.
func CreateDirectory(fs vfs.FS, path string) error {
	parent := fs.PathDir(path)
	if _, err := fs.Stat(parent); err != nil && parent != path {
		if err := CreateDirectory(fs, parent); err != nil {
			return err
		}
	} else if err := SyncDirectory(fs, fs.PathDir(parent)); err != nil && !isUnwritable(err) {
		// An earlier call may have created parent and ended before this sync.
		return err
	}
	if err := fs.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return SyncDirectory(fs, parent)
}

// IsOutOfSpace reports whether err means that a file system or quota is full.
func IsOutOfSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// isUnwritable reports whether err is from a directory in which this process cannot have created anything.
func isUnwritable(err error) bool {
	return errors.Is(err, os.ErrPermission) || errors.Is(err, syscall.EROFS) || errors.Is(err, syscall.EINVAL)
}

// SyncDirectory makes the creations, renames and removals in the directory at path durable.
func SyncDirectory(fs vfs.FS, path string) error {
	directory, err := fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// CreateEmptyFile durably creates an empty file, which needs no free block.
func CreateEmptyFile(fs vfs.FS, path string) error {
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Close(), SyncDirectory(fs, fs.PathDir(path)))
}
