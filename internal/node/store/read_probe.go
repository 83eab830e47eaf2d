package store

import (
	"context"
	"fmt"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/node/disk"
)

const (
	// A failed disk is unreadable if the reads of maxProbedSegments segments all fail, or take longer than readTimeout.
	maxProbedSegments = 4
	readTimeout       = 5 * time.Second
	// maxProbeAge is for how long ProbeUsage reuses a probe.
	maxProbeAge = time.Second
	// writeProbeTimeout is how long ProbeReads waits for a write.
	writeProbeTimeout = time.Second
)

var errReadTimeout = fmt.Errorf("a read has not completed within %s", readTimeout)

// ProbeUsage is GetUsage after a recent probe of the disk. An answer from the index needs it to vouch for a pair,
// because the index may be cached. It fails only when ctx ends.
func (s *Store) ProbeUsage(ctx context.Context) (Usage, error) {
	if endedAt := s.disk.probeEndedAt.Load(); !s.GetUsage().HasFailedDisk() && (endedAt == nil || time.Since(*endedAt) > maxProbeAge) {
		_ = s.CheckDisk(ctx) // the usage has the error
	}
	_ = s.checkReads(ctx) // likewise
	return s.GetUsage(), ctx.Err()
}

// ProbeReads returns an error if a recent probe finds the disk unreadable, or ctx ends. Unlike ProbeUsage, it does not
// wait for a hung write: a frozen file system still serves reads.
func (s *Store) ProbeReads(ctx context.Context) error {
	writeContext, cancel := context.WithTimeout(ctx, writeProbeTimeout)
	defer cancel()
	if usage, err := s.ProbeUsage(writeContext); err == nil {
		return usage.ReadFailure
	}
	return s.runReadProbe(ctx)
}

// checkReads updates Usage.ReadFailure. It returns when ctx ends, even if the read has not.
func (s *Store) checkReads(ctx context.Context) error {
	if !s.GetUsage().HasFailedDisk() {
		s.disk.readError.Store(nil)
		return nil
	}
	return s.runReadProbe(ctx)
}

func (s *Store) runReadProbe(ctx context.Context) error {
	return s.runSharedCheck(ctx, "read", func() error {
		s.disk.readStartedAt.Store(new(time.Now()))
		defer s.disk.readStartedAt.Store(nil)
		err := s.probeSegments()
		s.disk.readError.Store(&err)
		return err
	})
}

func (s *Store) getReadFailure() error {
	if startedAt := s.disk.readStartedAt.Load(); startedAt != nil && time.Since(*startedAt) > readTimeout {
		return errReadTimeout
	}
	if err := s.disk.readError.Load(); err != nil {
		return *err
	}
	return nil
}

// probeSegments returns nil if the disk can read a pair, or has none.
func (s *Store) probeSegments() (readError error) {
	isProbed := map[uint64]bool{}
	scanError := s.scanPairs(committee.NewFullSet(len(s.partitions)), func(_ blob.ID, pair Pair) bool {
		if !isProbed[pair.location.segment] {
			isProbed[pair.location.segment], readError = true, s.readDeviceBlock(pair.location)
		}
		return isFileError(readError) && len(isProbed) < maxProbedSegments
	})
	for _, err := range []error{readError, scanError} {
		if isFileError(err) {
			return err
		}
	}
	return nil
}

// readDeviceBlock reads at position past the page cache. It uses no shared descriptor, whose lock a hung read may hold.
func (s *Store) readDeviceBlock(position location) error {
	file, err := s.config.FS.Open(s.segments.getPath(position.segment))
	if err != nil {
		return err
	}
	defer file.Close()
	disk.BypassCache(file)
	buffer := disk.GetBuffer(probeSize)
	defer buffer.Release()
	_, err = file.ReadAt(buffer.Bytes, disk.AlignDown(position.offset))
	return err
}
