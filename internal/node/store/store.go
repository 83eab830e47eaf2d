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
	// GetEra, if set, returns the era of the node's committee. It must not block.
	GetEra func() blob.Era
	// GetLosses is the same for its losses, which order the merges.
	GetLosses func() blob.Losses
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
	*RecordIndex
	*storeDirectory
	*counterSet
	*diskMonitor

	config     Config
	segments   *segmentSet
	unreadable *unreadableSet
	collector  *garbageCollector
	scrubber   *scrubber
	scheduler  disk.Scheduler
	metrics    metrics
	closeOnce  sync.Once

	writers sync.Map // the set of open *PairWriter
	// appenderCount is the PairAppenders that have a segment open.
	appenderCount atomic.Int64
	// archiveSemaphore serialises WriteArchive.
	archiveSemaphore chan struct{}
}

type metrics struct {
	lostPairs, writeErrors, compactedBytes, convertedBytes, erasedBytes, scrubbedBytes prometheus.Counter
	unknownFiles, records                                                              prometheus.Gauge
}

func newMetrics(registerer prometheus.Registerer) metrics {
	newCounter := func(name, help string) prometheus.Counter {
		return promauto.With(registerer).NewCounter(prometheus.CounterOpts{Name: "gimbal_store_" + name + "_total", Help: help})
	}
	return metrics{
		lostPairs:      newCounter("lost_pairs", "Pairs dropped because they were damaged or their file was missing."),
		writeErrors:    newCounter("write_errors", "Failed writes to segment files."),
		compactedBytes: newCounter("compacted_bytes", "Bytes copied by compaction."),
		convertedBytes: newCounter("converted_bytes", "Bytes written by conversions between the storage layouts."),
		erasedBytes:    newCounter("erased_bytes", "Bytes of deleted pairs erased from files that remain."),
		scrubbedBytes:  newCounter("scrubbed_bytes", "Bytes verified by the scrub."),
		records: promauto.With(registerer).NewGauge(prometheus.GaugeOpts{
			Name: "gimbal_store_records", Help: "Records in the index, tombstones included.",
		}),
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
	s := &Store{config: config, metrics: newMetrics(config.Registerer), archiveSemaphore: make(chan struct{}, 1)}
	s.storeDirectory = &storeDirectory{fs: config.FS, path: config.Directory, params: config.Params}
	s.diskMonitor = &diskMonitor{store: s, probeSemaphore: make(chan struct{}, 1)}
	s.collector = &garbageCollector{store: s, unverifiedPaths: map[string]bool{}}
	s.scrubber = &scrubber{store: s, rate: minScrubRate}
	if err := (loader{s}).openDirectory(); err != nil {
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
		_ = s.collector.saveErasedBytes(context.Background())
		s.stepBeforeClose()
		s.fail(ErrClosed)
		s.abortWriters(0)
		s.segments.closeFiles()
		err = errors.Join(s.index.close(), s.unlockDirectory())
	})
	return err
}

// runBackground runs a disk request of size bytes that no client waits for.
func (s *Store) runBackground(ctx context.Context, size int, request func() error) error {
	return s.scheduler.RunBackground(ctx, disk.Normal, size, request)
}

// SetHandoverUrgency lets background work take more of the disk from clients, as urgency rises from 0 to 1.
func (s *Store) SetHandoverUrgency(urgency float64) { s.scheduler.SetUrgency(urgency) }

// Sync makes every change that was visible before the call durable. Concurrent calls share one fsync.
func (s *Store) Sync() error { return s.syncWithCounters(0) }

// SyncRecords makes the visible records of blob id durable. It does no I/O if they already are.
func (s *Store) SyncRecords(id blob.ID) error { return s.index.syncEntry(id) }

// SyncForAcknowledgement is Sync for changes on which another process will rely. It also makes every snapshot that
// lacks them Old (invariant I9).
func (s *Store) SyncForAcknowledgement() error { return s.syncWithCounters(s.index.getSequence()) }
