package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/node/disk"
)

const maintenanceInterval = 2 * time.Second

// Run collects garbage, scrubs, and ends the refusal of writes once the disk recovers. It returns
// nil when ctx ends, or an error that wraps ErrReopen. It must return before Close is called.
func (s *Store) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer cancel()
	tasks.Go(func() { s.repeatTask(ctx, "maintenance", maintenanceInterval, maintenanceInterval, s.maintainDisk) })
	tasks.Go(func() {
		s.repeatTask(ctx, "garbage", maintenanceInterval, maintenanceInterval, s.collector.collectGarbage)
	})
	tasks.Go(func() {
		s.repeatTask(ctx, "erased bytes", erasedBytesSaveInterval, erasedBytesSaveInterval, s.collector.saveErasedBytes)
	})
	tasks.Go(func() {
		s.repeatTask(ctx, "index files", maintenanceInterval, maintenanceInterval, s.restoreIndexFiles)
	})
	tasks.Go(func() { s.repeatTask(ctx, "counters", 0, counterStepInterval, s.stepCounters) })
	tasks.Go(func() { s.repeatTask(ctx, "reserve", maintenanceInterval, maintenanceInterval, s.refillReserveFiles) })
	tasks.Go(func() { s.repeatTask(ctx, "probe", probeInterval, probeInterval, s.CheckDisk) })
	tasks.Go(func() { s.repeatTask(ctx, "read probe", maintenanceInterval, maintenanceInterval, s.checkReads) })
	tasks.Go(func() {
		s.repeatTask(ctx, "damaged segments", maintenanceInterval, maintenanceInterval, s.scrubber.verifyDamagedSegments)
	})
	tasks.Go(func() { s.repeatTask(ctx, "scrub", scrubStartDelay, scrubPause, s.scrubber.scrubPairs) })
	select {
	case <-ctx.Done():
		return nil
	case <-s.failure.Done():
		return s.getFailure()
	}
}

func (s *Store) repeatTask(
	ctx context.Context,
	name string,
	firstDelay, pause time.Duration,
	task func(context.Context) error,
) {
	wasFailing := false
	for delay := firstDelay; wait.Sleep(ctx, delay); delay = pause {
		err := task(ctx)
		if err != nil && !wasFailing && ctx.Err() == nil {
			s.config.Logger.Warn("store task failed; it will be retried", "task", name, "error", err)
		}
		wasFailing = err != nil
	}
}

func (s *Store) maintainDisk(context.Context) error {
	for _, path := range s.getDirectories() {
		if _, err := s.config.FS.Stat(path); errors.Is(err, fs.ErrNotExist) {
			s.fail(fmt.Errorf("%w: %w", ErrReopen, err))
			return nil
		}
	}
	for number := range s.segments.statErrors {
		if _, err := s.config.FS.Stat(s.segments.getPath(number)); err == nil {
			s.fail(fmt.Errorf("%w: segment %d is accessible again", ErrReopen, number))
			return nil
		}
	}
	// Open reads the whole index, and so tells a bad sector from a transient error.
	if s.index.hasReadError.Load() && s.probeDisk() == nil {
		s.fail(fmt.Errorf("%w: a read of the index failed", ErrReopen))
		return nil
	}
	if err := s.index.db.fs.getFailure(); errors.Is(err, ErrReopen) {
		s.fail(err)
		return nil
	}
	s.index.db.fs.files.resetChecks()
	wait.SendSignal(s.index.changed) // The flush loop then looks for unlinked files.
	s.index.db.startPauseUpdate()
	recordCount := 0
	for partition := range s.partitions {
		recordCount += s.GetRecordCount(partition)
	}
	s.metrics.records.Set(float64(recordCount))
	s.startIndexCompaction(recordCount)
	s.abortWriters(writerIdleTimeout)
	s.segments.closeBackgroundFiles()
	disk.TrimBuffers()
	s.probeFailedDisk()
	return nil
}
