// Package store keeps a node's sliver pairs in segment files, and its commit records in a Pebble
// index. It holds no policy: the node decides what to store and delete. docs/disk-format.md
// specifies the files.
package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/vanterra/gimbal/internal/blob"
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
	Now       func() time.Time // wall clock for Pair.UpdatedAt
	// OnPairLost is called when a damaged pair is dropped after Open, on the goroutine that read it
	// and with no lock of the store held.
	OnPairLost func(id blob.ID, shard int)
	// IsDraining reports whether the pairs of a slot will soon be deleted, so that compaction
	// should avoid copying them. It is called with no lock of the store held.
	IsDraining func(partition, shard int) bool
	// IsHandoverRunning reports whether slots are moving anywhere in the cluster, which slows compaction that is
	// not urgent. It is called with no lock of the store held.
	IsHandoverRunning func() bool
	Logger            *slog.Logger
	Registerer        prometheus.Registerer
}

// Store is the durable state of one node. Its methods are safe for concurrent use. A partition
// argument must be in [0, Params.PartitionCount).
type Store struct {
	config        Config
	directoryLock io.Closer
	index         *index
	segments      *segmentSet
	disk          diskState
	writers       sync.Map // the set of open *PairWriter
	metrics       metrics
	closeOnce     sync.Once

	failure context.Context // its cause is the error that ended the use of the store
	fail    context.CancelCauseFunc

	mutex      sync.Mutex // guards pairCount and the statistics in partitions
	partitions []partitionState
	pairCount  int64
}

type metrics struct {
	lostPairs, writeErrors, compactedBytes, scrubbedBytes prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer) metrics {
	newCounter := func(name, help string) prometheus.Counter {
		return promauto.With(registerer).NewCounter(prometheus.CounterOpts{Name: "gimbal_store_" + name + "_total", Help: help})
	}
	return metrics{
		lostPairs:      newCounter("lost_pairs", "Pairs dropped because they were damaged or their file was missing."),
		writeErrors:    newCounter("write_errors", "Failed writes to segment files."),
		compactedBytes: newCounter("compacted_bytes", "Bytes copied by compaction."),
		scrubbedBytes:  newCounter("scrubbed_bytes", "Bytes verified by the scrub."),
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
	if config.OnPairLost == nil {
		config.OnPairLost = func(blob.ID, int) {}
	}
	if config.IsDraining == nil {
		config.IsDraining = func(int, int) bool { return false }
	}
	if config.IsHandoverRunning == nil {
		config.IsHandoverRunning = func() bool { return false }
	}
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	s := &Store{config: config, metrics: newMetrics(config.Registerer)}
	if err := s.openDirectory(); err != nil {
		if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) || errors.Is(err, syscall.EIO) {
			err = fmt.Errorf("%w: %w", ErrFull, err)
		}
		return nil, fmt.Errorf("store: open %s: %w", config.Directory, err)
	}
	return s, nil
}

// Close aborts the open writers, syncs the index if the disk allows it, and closes the files.
func (s *Store) Close() (err error) {
	s.closeOnce.Do(func() {
		s.fail(ErrClosed)
		s.abortWriters(0)
		s.segments.closeFiles(true)
		err = errors.Join(s.index.close(), s.directoryLock.Close())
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
