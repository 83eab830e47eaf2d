package store

import (
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vanterra/gimbal/internal/base/durable"
)

// ownerPrefix starts the name of the empty file that binds a directory to one process of one cluster.
// A name is written atomically, and needs no free block.
const ownerPrefix = "owner."

// CheckOwner returns ErrIncompatible if directory is bound to another owner. It writes nothing.
// An empty owner accepts any directory, and is never bound.
func CheckOwner(fileSystem vfs.FS, directory, owner string) (isBound bool, err error) {
	if owner == "" {
		return true, nil
	}
	names, err := fileSystem.List(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	for _, name := range names {
		if other, isOwnerFile := strings.CutPrefix(name, ownerPrefix); isOwnerFile {
			if other != url.PathEscape(owner) {
				return false, fmt.Errorf("%w: %s belongs to %s, expected %s", ErrIncompatible, directory, other, owner)
			}
			isBound = true
		}
	}
	return isBound, nil
}

// HasOwner reports whether directory can be listed and is bound to any owner.
func HasOwner(fileSystem vfs.FS, directory string) bool {
	names, _ := fileSystem.List(directory)
	return slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, ownerPrefix) })
}

// BindDirectory durably binds directory, which CheckOwner has accepted, to owner.
func BindDirectory(fileSystem vfs.FS, directory, owner string) error {
	return durable.CreateEmptyFile(fileSystem, fileSystem.PathJoin(directory, ownerPrefix+url.PathEscape(owner)))
}
