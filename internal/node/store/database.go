package store

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vanterra/gimbal/internal/base/wait"
)

// database is a Pebble instance that survives write errors.
type database struct {
	*pebble.DB
	fs        *retryFS
	readOnly  bool
	path      string
	logger    *slog.Logger
	scheduler *compactionScheduler
	// hasSublevelLimit means that commits block if level 0 has too many sublevels.
	hasSublevelLimit bool

	isUpdatingPause atomic.Bool
	backgroundCalls sync.WaitGroup
}

const (
	// maxCompactionSize estimates the most space that one compaction needs.
	maxCompactionSize = 128 << 20
	// maxPausedSublevelCount is below Pebble's default L0StopWritesThreshold of 12, at which commits would block.
	maxPausedSublevelCount = 10
)

// startPauseUpdate runs updateCompactionPause in the background, unless it still runs. That needs Pebble's manifest
// lock, which a failing write holds until fs.abandon, so backgroundCalls must not be awaited earlier.
func (d *database) startPauseUpdate() {
	if d.isUpdatingPause.CompareAndSwap(false, true) {
		d.backgroundCalls.Go(func() {
			defer d.isUpdatingPause.Store(false)
			d.updateCompactionPause()
		})
	}
}

// updateCompactionPause pauses the compactions while the disk may lack space for one. It would use up the reserve
// files, and then fail every sync.
func (d *database) updateCompactionPause() {
	if d.readOnly {
		return
	}
	isPaused := false
	if usage, err := d.fs.GetDiskUsage(d.path); err == nil && usage.AvailBytes < maxCompactionSize {
		metrics := d.Metrics()
		isPaused = int64(usage.AvailBytes) < metrics.Total().TablesSize &&
			(!d.hasSublevelLimit || metrics.Levels[0].Sublevels < maxPausedSublevelCount)
	}
	d.scheduler.setPaused(isPaused)
}

// openDatabase opens the database at path, read-only if the disk refuses writes. See retryFS for runAttempt.
func openDatabase(
	fs vfs.FS, path string, logger *slog.Logger, onCorruption func(error), runAttempt func(func() error) error,
) (_ *database, err error) {
	var opened atomic.Bool
	var writableFS *retryFS
	writableFS = newRetryFS(fs, func(err error) {
		logger.Error("index write failed; refusing writes until the disk recovers", "error", err)
		if !opened.Load() {
			writableFS.abandon()
		}
	})
	writableFS.runAttempt = runAttempt
	defer func() {
		if err != nil {
			writableFS.retained.closeFiles()
		}
	}()
	if err := writableFS.retained.addDirectory(fs, path); err != nil {
		return nil, err
	}
	if err := checkManifestMarker(fs, path); err != nil {
		return nil, err
	}
	if err := checkManifestGap(fs, path); err != nil {
		return nil, err
	}
	scheduler := newCompactionScheduler(writableFS.abandoned)
	options := newPebbleOptions(writableFS, scheduler, logger, onCorruption)
	// Each Open adds a sublevel, so on a full disk a limit would force a compaction that cannot finish.
	usage, err := fs.GetDiskUsage(path)
	hasSublevelLimit := err != nil || usage.AvailBytes >= maxCompactionSize
	if !hasSublevelLimit {
		options.L0StopWritesThreshold = math.MaxInt32
	}
	db, err := openPebble(path, options)
	opened.Store(true)
	if !wait.IsClosed(writableFS.abandoned) {
		writable := &database{
			DB: db, fs: writableFS, path: path, logger: logger, scheduler: scheduler, hasSublevelLimit: hasSublevelLimit,
		}
		if err == nil {
			if err = checkSequenceNumbers(db); err != nil {
				writableFS.abandon()
				return nil, errors.Join(err, db.Close())
			}
			writableFS.pacer.isEnabled.Store(true)
			writable.updateCompactionPause()
		}
		return writable, err
	}
	if err == nil {
		_ = db.Close() // its writes were discarded
	}
	options = newPebbleOptions(writableFS, scheduler, logger, onCorruption)
	options.ReadOnly = true
	if db, err = openPebble(path, options); err != nil {
		return nil, fmt.Errorf("%w: open read-only: %w", ErrFull, err)
	}
	return &database{DB: db, fs: writableFS, readOnly: true}, nil
}

// openReadOnlyDatabase opens the database at path without writing, and reports no corruption.
func openReadOnlyDatabase(fs vfs.FS, path string) (*pebble.DB, error) {
	retrying := newRetryFS(fs, func(error) {})
	retrying.abandon()
	scheduler := newCompactionScheduler(retrying.abandoned)
	options := newPebbleOptions(retrying, scheduler, slog.New(slog.DiscardHandler), func(error) {})
	options.ReadOnly = true
	return openPebble(path, options)
}

// checkManifestMarker detects a database that has lost the marker of its manifest, which is durable before any log or table
// exists. Pebble would create an empty database, delete the tables and replay the logs, which may pass for a complete index.
func checkManifestMarker(fs vfs.FS, path string) error {
	names, err := fs.List(path)
	hasMarker := slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, markerFilePrefix+"manifest.") })
	hasContent := slices.ContainsFunc(names, func(name string) bool { return isTable(name) || strings.HasSuffix(name, ".log") })
	if err == nil && hasContent && !hasMarker {
		return fmt.Errorf("%s has logs or tables, but no manifest marker", path)
	}
	return err
}

// checkSequenceNumbers detects a manifest that has lost everything after its first record. Pebble
// takes that for a torn write and restarts its sequence numbers below those in its tables. Old values
// would then be invisible at first, and later replace newer ones.
func checkSequenceNumbers(db *pebble.DB) error {
	// Pebble reveals its next sequence number only in a committed batch.
	batch := db.NewBatch()
	defer batch.Close()
	if err := errors.Join(batch.LogData(nil, nil), batch.Commit(pebble.NoSync)); err != nil {
		return err
	}
	levels, err := db.SSTables()
	for _, table := range slices.Concat(levels...) {
		if table.LargestSeqNum >= batch.SeqNum() {
			return fmt.Errorf("table %s has sequence number %d, expected less than %d", table.FileNum, table.LargestSeqNum, batch.SeqNum())
		}
	}
	return err
}

// openPebble converts the panics with which Pebble rejects some corrupt files into errors.
func openPebble(path string, options *pebble.Options) (db *pebble.DB, err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("open %s: %v", path, cause)
		}
	}()
	return pebble.Open(path, options)
}

func newPebbleOptions(fs *retryFS, scheduler *compactionScheduler, logger *slog.Logger, onCorruption func(error)) *pebble.Options {
	options := &pebble.Options{
		FS:                 unlockedFS{fs},
		Logger:             pebbleLogger{logger},
		FormatMajorVersion: indexFormat,
		// Both are upper limits, allocated on demand. The cache holds a full node's filters and index blocks.
		CacheSize:           32 << 20,
		MemTableSize:        4 << 20,
		MaxOpenFiles:        512,
		MaxManifestFileSize: 1 << 20,
		// The statistics collector retries an unreadable table in a busy loop. Without it, deleted
		// entries give up their space only in ordinary compactions.
		DisableTableStats: true,
		EventListener: &pebble.EventListener{
			// The default handler exits the process.
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				// Once writes are discarded, Pebble misses tables that the files on disk never refer to.
				if !fs.isFrozen() {
					onCorruption(info.Details)
				}
			},
			BackgroundError: func(err error) {
				if !scheduler.hasFailed.Swap(true) {
					logger.Warn("index maintenance failed", "error", err)
				}
			},
		},
	}
	options.Experimental.CompactionScheduler = scheduler
	// Syncs, handovers and compactions read blocks in order, with a system call for each. Public reads need none.
	options.Levels[0].BlockSize = 16 << 10
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	// Entries are hashes and signatures, which do not compress.
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	return options
}

// isSystemError reports whether err came from the operating system and not from the content of the
// index. A missing file counts as content.
func isSystemError(err error) bool {
	var errno syscall.Errno
	return errors.Is(err, ErrFull) || errors.As(err, &errno) && errno != syscall.ENOENT
}

// unlockedFS skips Pebble's directory lock, since the store holds its own.
type unlockedFS struct{ vfs.FS }

func (unlockedFS) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

type pebbleLogger struct{ logger *slog.Logger }

func (l pebbleLogger) Infof(format string, args ...any) {
	l.logger.Debug("index event", "detail", fmt.Sprintf(format, args...))
}

func (l pebbleLogger) Errorf(format string, args ...any) {
	l.logger.Warn("index error", "detail", fmt.Sprintf(format, args...))
}

func (l pebbleLogger) Fatalf(format string, args ...any) { panic(fmt.Sprintf(format, args...)) }
