// Package store keeps a node's sliver pairs in segment files, and its commit records in a Pebble
// index. It holds no policy: the node decides what to store and delete. docs/internals/disk-format.md
// specifies the files.
package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/vanterra/gimbal/internal/base/durable"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/node/disk"
)

var (
	// ErrNotFound means that the store has no such pair.
	ErrNotFound = errors.New("store: pair not found")
	// ErrCorrupt means that a pair is damaged. The store has dropped it.
	ErrCorrupt = errors.New("store: pair is corrupt")
	// ErrFull means that the disk is full or refuses writes. The store recovers when the disk does.
	ErrFull = errors.New("store: disk is full or failing")
	// ErrClosed is returned after Close.
	ErrClosed = errors.New("store: closed")
	// ErrReopen means that the store must be closed and opened again, and may then have lost data.
	// Its owner must discard everything that it derived from the store, as in a process restart.
	ErrReopen = errors.New("store: must be reopened")
)

// Config configures a Store. FS, Directory and Params are required.
type Config struct {
	FS        vfs.FS
	Directory string
	Params    blob.Params
	// Owner names the node and its cluster. Open refuses the store of another owner.
	Owner string
	// CounterFS and CounterPath locate the copy of the store's counters, beside the node's identity. Without
	// CounterFS there is no copy, and an old store is recognised only by ControllerCounter.
	CounterFS   vfs.FS
	CounterPath string
	// ControllerCounter is the controllers' copy of the second counter, if the node has heard it.
	ControllerCounter Counter
	Now               func() time.Time // wall clock for Pair.UpdatedAt
	// OnRecordMerged, if set, follows each record that MergeRecords keeps, with no lock of the store held.
	OnRecordMerged func(blob.Record)
	// OnPairLost is called when a damaged pair is dropped after Open, on the goroutine that read it
	// and with no lock of the store held.
	OnPairLost func(id blob.ID, shard int)
	// GetSlotCount returns the number of slots that the node owns. With few, each gets segments of its own.
	// It is called with no lock of the store held.
	GetSlotCount func() int
	// MaxOpenSegments bounds the segments that are kept open for reading. Each takes one descriptor, and a second
	// while background work reads it. The default is 256.
	MaxOpenSegments int
	Logger          *slog.Logger
	Registerer      prometheus.Registerer
}

// Store is the durable state of one node. Its methods are safe for concurrent use. A partition
// argument must be in [0, Params.PartitionCount).
type Store struct {
	config     Config
	format     formatState
	counters   counterState
	unreadable *unreadableSet
	undecided  undecidedState
	index      *index
	segments   *segmentSet
	disk       diskState
	writers    sync.Map // the set of open *PairWriter
	metrics    metrics
	closeOnce  sync.Once

	// hasUnsyncedDirectory means that a power loss could still remove the whole store.
	hasUnsyncedDirectory atomic.Bool

	// isMigrationPending means that migrateSegments had a read-only index, and so has read no file.
	isMigrationPending bool
	// unknownFileCount is Usage.UnknownFileCount.
	unknownFileCount atomic.Int64

	scheduler disk.Scheduler
	// appenderCount is the PairAppenders that have a segment open.
	appenderCount atomic.Int64
	// Only one of Run's tasks uses each of these.
	erasedBytes           map[uint64]int64 // the value of erasedBytesKey
	unverifiedPaths       map[string]bool
	scrub                 scrubState
	unknownFilesCheckedAt time.Time

	failure context.Context // its cause is the error that ended the use of the store
	fail    context.CancelCauseFunc

	mutex      sync.Mutex // guards pairCount and the statistics in partitions
	partitions []partitionState
	pairCount  int64
	// unacknowledgedIDs is the result of ListUnacknowledgedBlobs, and is also guarded by mutex.
	unacknowledgedIDs map[blob.ID]struct{}

	locations  []locationTable // by partition
	visibility *visibilityCounters
}

type metrics struct {
	lostPairs, writeErrors, compactedBytes, erasedBytes, scrubbedBytes prometheus.Counter
	unknownFiles                                                       prometheus.Gauge
}

func newMetrics(registerer prometheus.Registerer) metrics {
	newCounter := func(name, help string) prometheus.Counter {
		return promauto.With(registerer).NewCounter(prometheus.CounterOpts{Name: "gimbal_store_" + name + "_total", Help: help})
	}
	return metrics{
		lostPairs:      newCounter("lost_pairs", "Pairs dropped because they were damaged or their file was missing."),
		writeErrors:    newCounter("write_errors", "Failed writes to segment files."),
		compactedBytes: newCounter("compacted_bytes", "Bytes copied by compaction."),
		erasedBytes:    newCounter("erased_bytes", "Bytes of deleted pairs erased from files that remain."),
		scrubbedBytes:  newCounter("scrubbed_bytes", "Bytes verified by the scrub."),
		unknownFiles: promauto.With(registerer).NewGauge(prometheus.GaugeOpts{
			Name: "gimbal_store_lost_found_files", Help: "Files that the store has set aside for 'gimbal import'.",
		}),
	}
}

// Open opens or creates the store in config.Directory. It drops the pairs whose segment is missing
// or truncated. If the index is corrupt or missing, it reads all segments and keeps their intact
// pairs, without records. An error that wraps ErrFull may end when the disk recovers.
func Open(config Config) (*Store, error) {
	if err := config.Params.Validate(); err != nil {
		return nil, err
	}
	if config.Now == nil {
		config.Now = time.Now
	}
	onPairLost := config.OnPairLost
	config.OnPairLost = func(blob.ID, int) {}
	if config.GetSlotCount == nil {
		config.GetSlotCount = func() int { return math.MaxInt }
	}
	config.MaxOpenSegments = cmp.Or(config.MaxOpenSegments, 256)
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	s := &Store{config: config, metrics: newMetrics(config.Registerer), unverifiedPaths: map[string]bool{}}
	s.counters.semaphore, s.visibility = make(chan struct{}, 1), newVisibilityCounters()
	s.disk.probeSemaphore, s.scrub.rate = make(chan struct{}, 1), minScrubRate
	if err := s.openDirectory(); err != nil {
		if durable.IsOutOfSpace(err) || errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EROFS) {
			err = fmt.Errorf("%w: %w", ErrFull, err)
		}
		return nil, fmt.Errorf("store: open %s: %w", config.Directory, err)
	}
	_ = s.createReserveFiles(minReserveFileCount, runOnce) // Run repeats it.
	if onPairLost != nil {
		s.config.OnPairLost = onPairLost
	}
	return s, nil
}

// Close aborts the open writers, syncs the index if the disk allows it, and closes the files.
func (s *Store) Close() (err error) {
	s.closeOnce.Do(func() {
		_ = s.saveErasedBytes(context.Background())
		s.stepBeforeClose()
		s.fail(ErrClosed)
		s.abortWriters(0)
		s.segments.closeFiles()
		err = errors.Join(s.index.close(), s.unlockDirectory())
	})
	return err
}

// getFailure returns the error that ended the use of the store, if any.
func (s *Store) getFailure() error {
	if s.failure.Err() == nil {
		return nil
	}
	return context.Cause(s.failure)
}

func (s *Store) getPath(name string) string { return s.config.FS.PathJoin(s.config.Directory, name) }

// runBackground runs a disk request of size bytes that no client waits for.
func (s *Store) runBackground(ctx context.Context, size int, request func() error) error {
	return s.scheduler.RunBackground(ctx, disk.Normal, size, request)
}

// SetHandoverUrgency lets background work take more of the disk from clients, as urgency rises from 0 to 1.
func (s *Store) SetHandoverUrgency(urgency float64) { s.scheduler.SetUrgency(urgency) }
