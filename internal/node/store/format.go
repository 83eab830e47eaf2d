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
func (s *Store) GetFormat() int { return int(s.format.version.Load()) }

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
	s.index.putValue(formatPrefix, []byte(s.getFormatValue(version)))
	if err := s.index.syncChanges(); err != nil {
		return err
	}
	s.format.version.Store(int32(version))
	return nil
}

// checkFormatFiles refuses a store of a later release, without writing.
func (s *Store) checkFormatFiles() error {
	if s.hasLockDirectory() {
		names, err := s.config.FS.List(s.getPath(lockName))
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
	marker, err := atomicfs.ReadMarker(s.config.FS, s.getPath(indexDirectoryName), pebbleFormatMarker)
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

func (s *Store) hasLockDirectory() bool {
	info, err := s.config.FS.Stat(s.getPath(lockName))
	return err == nil && info.IsDir()
}

// lockDirectory takes the lock of the store's format.
func (s *Store) lockDirectory() error {
	if !s.hasLockDirectory() {
		s.format.lockFormat = 1
		return s.lockFile(s.getPath(lockName))
	}
	names, err := s.config.FS.List(s.getPath(lockName))
	if err != nil {
		return err
	}
	version := committee.ReferenceFormat // An interrupted marking leaves the directory empty.
	for _, name := range names {
		version = max(version, parseLockName(name))
	}
	return s.lockFormatFile(version)
}

func (s *Store) lockFormatFile(version int) error {
	err := s.lockFile(s.config.FS.PathJoin(s.getPath(lockName), formatLockName(version)))
	if err == nil {
		s.format.lockFormat = version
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

func (s *Store) lockFile(path string) error {
	lock, err := s.config.FS.Lock(path)
	if errors.Is(err, syscall.EROFS) { // no other process can write either
		return nil
	}
	if err != nil {
		return fmt.Errorf("lock the directory (is another process using it?): %w", err)
	}
	s.format.locks = append(s.format.locks, lock)
	return nil
}

func (s *Store) unlockDirectory() (err error) {
	s.format.mutex.Lock()
	defer s.format.mutex.Unlock()
	for _, lock := range s.format.locks {
		err = errors.Join(err, lock.Close())
	}
	return err
}

func (s *Store) getFormatValue(version int) string {
	params := s.config.Params
	return fmt.Sprintf("version=%d shards=%d partitions=%d stripe=%d",
		version, params.ShardCount, params.PartitionCount, params.StripeSize)
}

// readFormatKey returns the format in the index, or 0 if the index has no key at all.
func (s *Store) readFormatKey(db *pebble.DB) (version int, err error) {
	value, err := readValue(db, formatPrefix)
	if err != nil {
		return 0, err
	}
	if value != nil {
		for version := 1; version <= LatestFormat; version++ {
			if string(value) == s.getFormatValue(version) {
				return version, nil
			}
		}
		return 0, fmt.Errorf("%w: it has %q, expected %q", ErrIncompatible, value, s.getFormatValue(LatestFormat))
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
func (s *Store) checkFormatKey() error {
	db, err := openReadOnlyDatabase(s.config.FS, s.getPath(indexDirectoryName))
	if err != nil {
		return nil // a missing or corrupt index has no format
	}
	defer db.Close()
	if _, err := s.readFormatKey(db); errors.Is(err, ErrIncompatible) {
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
