package store

import (
	"errors"
	"io/fs"
	"path"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vanterra/gimbal/internal/base/bufferpool"
	"github.com/vanterra/gimbal/internal/base/durable"
)

const (
	writeRetryInterval = 500 * time.Millisecond
	// writeChunkSize is the most bytes that a retryFile passes to one write.
	writeChunkSize = 32 << 10
	// markerFilePrefix starts the file names in which Pebble stores its current manifest and its format version.
	markerFilePrefix = "marker."
)

// retryFS hides write errors from Pebble, which exits the process when a write to its WAL or
// MANIFEST fails. A failed operation blocks and is retried until it succeeds. After abandon, a
// failure instead freezes the disk: every later write is discarded, as after a power loss.
type retryFS struct {
	vfs.FS
	onError   func(error) // called for the first failure of an operation
	abandoned chan struct{}
	abandon   func()
	pacer     tablePacer
	files     trackedFiles
	retained  retainedFiles
	// runAttempt makes one attempt of an operation, and may free space for it.
	runAttempt func(operation func() error) error

	mutex        sync.Mutex
	blockedCount int           // operations that are being retried
	failing      chan struct{} // closed while blockedCount > 0 or frozen
	frozen       bool
	lastError    error
}

func newRetryFS(base vfs.FS, onError func(error)) *retryFS {
	r := &retryFS{FS: base, onError: onError, abandoned: make(chan struct{}), failing: make(chan struct{})}
	r.abandon = sync.OnceFunc(func() { close(r.abandoned) })
	r.runAttempt, r.files.infos, r.retained.files = runOnce, map[string]fs.FileInfo{}, map[string]vfs.File{}
	r.files.checkedLogs, r.retained.swappedFiles = map[string]bool{}, map[string]vfs.File{}
	return r
}

func runOnce(operation func() error) error { return operation() }

// getFailingSignal returns a channel that is closed if writes fail now, or when they next do.
func (r *retryFS) getFailingSignal() <-chan struct{} {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.failing
}

// getFailure returns the error with which writes fail now, or nil.
func (r *retryFS) getFailure() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.blockedCount == 0 {
		return nil
	}
	return r.lastError
}

func (r *retryFS) isFrozen() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.frozen
}

func (r *retryFS) addBlocked(delta int, cause error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if cause != nil {
		r.lastError = cause
	}
	if r.blockedCount == 0 {
		close(r.failing)
	}
	if r.blockedCount += delta; r.blockedCount == 0 {
		r.failing = make(chan struct{})
	}
}

// retryOperation returns true once operation has succeeded, or false if the disk is frozen.
func (r *retryFS) retryOperation(operation func() error) bool {
	if r.isFrozen() {
		return false
	}
	err := r.runAttempt(operation)
	if err == nil {
		return true
	}
	r.addBlocked(1, err)
	r.onError(err)
	for err != nil {
		select {
		case <-time.After(writeRetryInterval):
			err = r.runAttempt(operation)
		case <-r.abandoned:
			r.mutex.Lock()
			defer r.mutex.Unlock()
			r.frozen = true
			return false
		}
	}
	r.addBlocked(-1, nil)
	return true
}

// Create syncs the directory before and after it creates a marker file. Pebble creates a manifest, creates its marker
// and removes the previous marker before one directory sync, so a power loss could persist any subset of the three.
func (r *retryFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if isMarker(name) {
		syncDirectory := func() error { return durable.SyncDirectory(r.FS, r.PathDir(name)) }
		r.retryOperation(syncDirectory)
		defer r.retryOperation(syncDirectory)
	}
	var file vfs.File
	if !r.retryOperation(func() (err error) {
		if file, err = r.FS.Create(name, category); err != nil {
			return err
		}
		if file, err = r.files.addFile(r.FS, name, file); err != nil {
			_ = file.Close() // nothing was written
		}
		return err
	}) {
		return vfs.NewMem().Create("discarded", category)
	}
	return &retryFile{File: file, fs: r, name: name, isLog: path.Ext(name) == ".log", isTable: isTable(name)}, nil
}

// ReuseForWrite replaces the file, so that a recycled WAL does not keep its old size.
func (r *retryFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	_ = r.Remove(oldName) // the next Open removes an obsolete WAL
	return r.Create(newName, category)
}

func (r *retryFS) OpenDir(name string) (vfs.File, error) {
	directory, err := r.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return &retryFile{File: directory, fs: r}, nil
}

// MkdirAll does nothing: the store creates the index directory, and Pebble needs no other.
func (r *retryFS) MkdirAll(string, fs.FileMode) error { return nil }

func (r *retryFS) Rename(oldName, newName string) error {
	r.retryOperation(func() error { return r.FS.Rename(oldName, newName) })
	return nil
}

func (r *retryFS) Remove(name string) error {
	r.files.forgetFile(name)
	r.retained.forgetFile(name)
	r.retryOperation(func() error {
		if err := r.FS.Remove(name); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	})
	return nil
}

// retryFile is an append-only file of retryFS. It keeps the bytes that were written since the last
// successful sync and writes them again after a failure, because Linux marks the pages of a failed
// fsync clean and would report the next fsync as successful.
type retryFile struct {
	vfs.File
	fs             *retryFS
	name           string
	isLog, isTable bool
	// unsynced holds the bytes from syncedLength to length. All but its last chunk have writeChunkSize bytes.
	unsynced                            [][]byte
	syncedLength, writtenLength, length int64
}

// Write leaves an incomplete chunk in memory until Sync or Close.
func (f *retryFile) Write(data []byte) (int, error) {
	if f.isLog {
		f.fs.pacer.addLogBytes(len(data))
		f.fs.files.markLogWritten(f.name)
	}
	for rest := data; len(rest) > 0; {
		if (f.length-f.syncedLength)%writeChunkSize == 0 {
			f.unsynced = append(f.unsynced, bufferpool.Get(writeChunkSize)[:0])
		}
		chunk := &f.unsynced[len(f.unsynced)-1]
		size := min(len(rest), writeChunkSize-len(*chunk))
		*chunk, rest, f.length = append(*chunk, rest[:size]...), rest[size:], f.length+int64(size)
		if len(*chunk) == writeChunkSize {
			f.fs.retryOperation(f.writeChunks)
			f.pauseTableWrite()
		}
	}
	return len(data), nil
}

func (f *retryFile) pauseTableWrite() {
	if pause := f.fs.pacer.getPause(writeChunkSize); pause > 0 && f.isTable {
		select {
		case <-time.After(pause):
		case <-f.fs.abandoned:
		}
	}
}

// writeChunks writes the bytes from writtenLength to length.
func (f *retryFile) writeChunks() error {
	for f.writtenLength < f.length {
		offset := f.writtenLength - f.syncedLength
		data := f.unsynced[offset/writeChunkSize][offset%writeChunkSize:]
		if _, err := f.WriteAt(data, f.writtenLength); err != nil {
			return err
		}
		f.writtenLength += int64(len(data))
	}
	return nil
}

func (f *retryFile) Sync() error     { return f.retrySync(f.File.Sync) }
func (f *retryFile) SyncData() error { return f.retrySync(f.File.SyncData) }

func (f *retryFile) retrySync(syncFile func() error) error {
	// Pebble syncs a directory, which has no unsynced bytes, from several goroutines.
	if len(f.unsynced) == 0 {
		f.fs.retryOperation(syncFile)
		return nil
	}
	f.fs.retryOperation(func() error {
		if err := f.writeChunks(); err != nil {
			return err
		}
		err := syncFile()
		if err != nil {
			f.writtenLength = f.syncedLength
		}
		return err
	})
	for _, chunk := range f.unsynced {
		bufferpool.Put(chunk)
	}
	f.unsynced, f.syncedLength, f.writtenLength = nil, f.length, f.length
	return nil
}

// SyncTo promises no durability, so it may do nothing.
func (f *retryFile) SyncTo(int64) (bool, error) { return false, nil }

// Preallocate does nothing: Pebble would reserve 110% of a memtable for each WAL.
func (f *retryFile) Preallocate(int64, int64) error { return nil }

// Close ignores the error of the descriptor: Pebble has synced whatever it relies on. That of a table stays open, since another
// program may have removed its path since Create.
func (f *retryFile) Close() error {
	if f.fs.retryOperation(f.writeChunks); f.isTable {
		f.fs.retained.setFile(f.name, f.File)
		return nil
	}
	_ = f.File.Close()
	f.fs.retained.addFile(f.fs.FS, f.name)
	return nil
}
