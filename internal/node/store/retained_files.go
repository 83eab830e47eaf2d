package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math"
	"path"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vanterra/gimbal/internal/base/durable"
)

// retainedFiles has the tables and markers that Pebble has completed and not removed. They are immutable, so one that
// another program removes can be written again: a marker is empty, and a table is kept open.
type retainedFiles struct {
	mutex sync.Mutex
	files map[string]vfs.File // by path; nil for a marker, and for a table that could not be opened
	// swappedFiles has the descriptors that swapFile has taken out of files.
	swappedFiles map[string]vfs.File
}

// borrowedFile is a descriptor of retainedFiles. That stays open until Pebble removes the table, after its last read.
type borrowedFile struct{ vfs.File }

func (borrowedFile) Close() error { return nil }

// Open lets Pebble read a table that another program has removed and that is not yet restored. It would take that for corruption.
func (r *retryFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := r.FS.Open(name, options...)
	if !errors.Is(err, fs.ErrNotExist) {
		return file, err
	}
	r.retained.mutex.Lock()
	defer r.retained.mutex.Unlock()
	if retained := cmp.Or(r.retained.files[name], r.retained.swappedFiles[name]); retained != nil {
		return borrowedFile{retained}, nil
	}
	return nil, err
}

func isTable(name string) bool  { return path.Ext(name) == ".sst" }
func isMarker(name string) bool { return strings.HasPrefix(path.Base(name), markerFilePrefix) }

func (r *retainedFiles) addFile(fileSystem vfs.FS, name string) {
	var file vfs.File
	if isTable(name) {
		if opened, err := fileSystem.Open(name); err == nil {
			file = opened
		}
	} else if !isMarker(name) {
		return
	}
	r.setFile(name, file)
}

// setFile takes ownership of file, which may be nil.
func (r *retainedFiles) setFile(name string, file vfs.File) {
	r.forgetFile(name)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.files[name] = file
}

func (r *retainedFiles) addDirectory(fileSystem vfs.FS, directory string) error {
	names, err := fileSystem.List(directory)
	for _, name := range names {
		r.addFile(fileSystem, fileSystem.PathJoin(directory, name))
	}
	return err
}

// swapFile replaces the descriptor of name and returns the previous one. If name is not listed, it returns file.
func (r *retainedFiles) swapFile(name string, file vfs.File) (_ vfs.File, isListed bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if _, isListed = r.files[name]; isListed {
		file, r.files[name] = r.files[name], file
	}
	if delete(r.swappedFiles, name); isListed && file != nil {
		r.swappedFiles[name] = file
	}
	return file, isListed
}

func (r *retainedFiles) forgetFile(name string) {
	r.mutex.Lock()
	file := r.files[name]
	delete(r.files, name)
	r.mutex.Unlock()
	if file != nil {
		_ = file.Close() // nothing was written
	}
}

func (r *retainedFiles) listNames() []string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Sorted(maps.Keys(r.files))
}

func (r *retainedFiles) closeFiles() {
	for _, name := range r.listNames() {
		r.forgetFile(name)
	}
}

// restoreFile writes name again, unless Pebble has removed it. If Pebble does so meanwhile, the next Open removes the copy.
func (r *retainedFiles) restoreFile(fileSystem vfs.FS, name string) (isRestored bool, _ error) {
	file, isListed := r.swapFile(name, nil) // so that forgetFile cannot close it
	switch {
	case !isListed:
		return false, nil
	case isMarker(name):
		return true, durable.CreateEmptyFile(fileSystem, name)
	case file == nil:
		return false, errors.New("the table was not open")
	}
	content, err := io.ReadAll(io.NewSectionReader(file, 0, math.MaxInt64))
	if _, isListed = r.swapFile(name, file); !isListed {
		return false, file.Close()
	}
	if err != nil {
		return false, err
	}
	return true, durable.WriteFile(fileSystem, name, content)
}

// restoreRemovedFiles writes the tables and markers again that another program has removed. It must not run
// concurrently with itself.
func (d *database) restoreRemovedFiles() error {
	for _, name := range d.fs.retained.listNames() {
		if _, err := d.fs.Stat(name); !errors.Is(err, fs.ErrNotExist) {
			continue
		}
		// Without its manifest, the directory may belong to another index.
		if d.fs.isFrozen() || !d.fs.files.isManifestLinked(d.fs) {
			return nil
		}
		if isRestored, err := d.fs.retained.restoreFile(d.fs.FS, name); errors.Is(err, fs.ErrNotExist) {
			continue // The incomplete copy was removed too. The next call writes another.
		} else if err != nil {
			return fmt.Errorf("restore %s, which another program has removed: %w", name, err)
		} else if isRestored {
			d.logger.Warn("restored a file of the index that another program has removed", "path", name)
		}
	}
	return nil
}

// restoreIndexFiles requires a reopen if the index on disk stays incomplete, since later commits would be lost with it.
func (s *Store) restoreIndexFiles(context.Context) error {
	if err := s.index.db.restoreRemovedFiles(); err != nil {
		s.fail(fmt.Errorf("%w: %w", ErrReopen, err))
	}
	return nil
}
