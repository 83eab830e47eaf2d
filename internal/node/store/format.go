package store

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"

	"github.com/vanterra/gimbal/internal/base/durable"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
)

// The format of a store is in the path of its lock, which every release takes before it changes
// anything: the file "lock" in format 1, and the file "format-N" in the directory "lock" since. The highest N counts.
const (
	// LatestFormat is the highest format that MarkFormat sets.
	LatestFormat = committee.LatestFormat

	lockName           = "lock"
	pebbleFormatMarker = "format-version"
	// indexFormat has WAL sync chunks, which tell a corrupt WAL from a torn one, and footer checksums.
	indexFormat = pebble.FormatTableFormatV6
)

// ErrIncompatible means that a directory has an unknown format or another owner. It was not changed.
var ErrIncompatible = errors.New("incompatible data directory")

// formatState holds the locks of the store's directory.
type formatState struct {
	version atomic.Int32
	mutex   sync.Mutex // guards locks and serialises MarkFormat
	locks   []io.Closer
	// lockFormat is the highest format whose lock is in locks.
	lockFormat int
}

// GetFormat returns the format that the store is durably marked with.
func (d *storeDirectory) GetFormat() int { return int(d.format.version.Load()) }

// MarkFormat durably raises the store to version, after which releases without that format refuse it. It
// rewrites no entry or pair. After a crash, the store opens in either format.
func (s *Store) MarkFormat(version int) error {
	s.format.mutex.Lock()
	defer s.format.mutex.Unlock()
	if err := s.getFailure(); err != nil || s.GetFormat() >= version {
		return err
	}
	path := s.getPath(lockName)
	if info, err := s.config.FS.Stat(path); err == nil && !info.IsDir() {
		if err := s.config.FS.Remove(path); err != nil {
			return err
		}
	}
	if err := durable.CreateDirectory(s.config.FS, path); err != nil {
		return err
	}
	if s.format.lockFormat < version {
		if err := s.lockFormatFile(version); err != nil {
			return err
		}
	}
	if err := durable.SyncDirectory(s.config.FS, path); err != nil {
		return err
	}
	s.index.putValue(formatPrefix, []byte(getFormatValue(s.config.Params, version)))
	if err := s.index.syncChanges(); err != nil {
		return err
	}
	s.format.version.Store(int32(version))
	return nil
}

// checkFormatFiles refuses a store of a later release, without writing.
func (d *storeDirectory) checkFormatFiles() error {
	if d.hasLockDirectory() {
		names, err := d.fs.List(d.getPath(lockName))
		if err != nil {
			return err
		}
		unknown := slices.DeleteFunc(names, func(name string) bool { return parseLockName(name) != 0 })
		if len(unknown) > 0 {
			return fmt.Errorf(
				"%w: it is marked %q, but this release reads formats up to %d",
				ErrIncompatible,
				unknown,
				LatestFormat,
			)
		}
	}
	marker, err := atomicfs.ReadMarker(d.fs, d.getPath(indexDirectoryName), pebbleFormatMarker)
	if isSystemError(err) {
		return err
	}
	if version, _ := strconv.ParseUint(marker, 10, 64); version > uint64(indexFormat) {
		return fmt.Errorf(
			"%w: its index has Pebble format %d, expected at most %d",
			ErrIncompatible,
			version,
			indexFormat,
		)
	}
	return nil
}

func (d *storeDirectory) hasLockDirectory() bool {
	info, err := d.fs.Stat(d.getPath(lockName))
	return err == nil && info.IsDir()
}

// lockDirectory takes the lock of the store's format.
func (d *storeDirectory) lockDirectory() error {
	if !d.hasLockDirectory() {
		d.format.lockFormat = 1
		return d.lockFile(d.getPath(lockName))
	}
	names, err := d.fs.List(d.getPath(lockName))
	if err != nil {
		return err
	}
	version := committee.ReferenceFormat // An interrupted marking leaves the directory empty.
	for _, name := range names {
		version = max(version, parseLockName(name))
	}
	return d.lockFormatFile(version)
}

func (d *storeDirectory) lockFormatFile(version int) error {
	err := d.lockFile(d.fs.PathJoin(d.getPath(lockName), formatLockName(version)))
	if err == nil {
		d.format.lockFormat = version
	}
	return err
}

func formatLockName(version int) string { return "format-" + strconv.Itoa(version) }

// parseLockName returns the format of a file in the lock directory, or 0 if this release does not know it.
func parseLockName(name string) int {
	for version := committee.ReferenceFormat; version <= LatestFormat; version++ {
		if name == formatLockName(version) {
			return version
		}
	}
	return 0
}

func (d *storeDirectory) lockFile(path string) error {
	lock, err := d.fs.Lock(path)
	if errors.Is(err, syscall.EROFS) { // no other process can write either
		return nil
	}
	if err != nil {
		return fmt.Errorf("lock the directory (is another process using it?): %w", err)
	}
	d.format.locks = append(d.format.locks, lock)
	return nil
}

func (d *storeDirectory) unlockDirectory() (err error) {
	d.format.mutex.Lock()
	defer d.format.mutex.Unlock()
	for _, lock := range d.format.locks {
		err = errors.Join(err, lock.Close())
	}
	return err
}

func getFormatValue(params blob.Params, version int) string {
	return fmt.Sprintf("version=%d shards=%d partitions=%d stripe=%d",
		version, params.ShardCount, params.PartitionCount, params.StripeSize)
}

// readFormatKey returns the format in the index, or 0 if the index has no key at all.
func readFormatKey(params blob.Params, db *pebble.DB) (version int, err error) {
	value, err := readValue(db, formatPrefix)
	if err != nil {
		return 0, err
	}
	if value != nil {
		for version := 1; version <= LatestFormat; version++ {
			if string(value) == getFormatValue(params, version) {
				return version, nil
			}
		}
		return 0, fmt.Errorf("%w: it has %q, expected %q", ErrIncompatible, value, getFormatValue(params, LatestFormat))
	}
	iterator, err := db.NewIter(nil)
	if err != nil {
		return 0, err
	}
	hasKeys := iterator.First()
	if err := iterator.Close(); err != nil || !hasKeys {
		return 0, err
	}
	return 0, errors.New("the index has keys but no format key")
}

// checkFormatKey refuses an index with an unknown format key. It opens the index read-only, since
// Pebble otherwise rewrites its files. Other errors are left to the open that follows.
func (d *storeDirectory) checkFormatKey() error {
	db, err := openReadOnlyDatabase(d.fs, d.getPath(indexDirectoryName))
	if err != nil {
		return nil // a missing or corrupt index has no format
	}
	defer db.Close()
	if _, err := readFormatKey(d.params, db); errors.Is(err, ErrIncompatible) {
		return err
	}
	return nil
}

// readValue returns the value of a one-byte key, or nil if there is none.
func readValue(db *pebble.DB, key byte) ([]byte, error) {
	value, closer, err := db.Get([]byte{key})
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	defer closer.Close()
	return slices.Clone(value), nil
}
