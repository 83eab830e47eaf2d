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
func (m *diskMonitor) ProbeUsage(ctx context.Context) (Usage, error) {
	if endedAt := m.probeEndedAt.Load(); !m.GetUsage().HasFailedDisk() && (endedAt == nil || time.Since(*endedAt) > maxProbeAge) {
		_ = m.CheckDisk(ctx) // the usage has the error
	}
	_ = m.checkReads(ctx) // likewise
	return m.GetUsage(), ctx.Err()
}

// ProbeReads returns an error if a recent probe finds the disk unreadable, or ctx ends. Unlike ProbeUsage, it does not
// wait for a hung write: a frozen file system still serves reads.
func (m *diskMonitor) ProbeReads(ctx context.Context) error {
	writeContext, cancel := context.WithTimeout(ctx, writeProbeTimeout)
	defer cancel()
	if usage, err := m.ProbeUsage(writeContext); err == nil {
		return usage.ReadFailure
	}
	return m.runReadProbe(ctx)
}

// checkReads updates Usage.ReadFailure. It returns when ctx ends, even if the read has not.
func (m *diskMonitor) checkReads(ctx context.Context) error {
	if !m.GetUsage().HasFailedDisk() {
		m.readError.Store(nil)
		return nil
	}
	return m.runReadProbe(ctx)
}

func (m *diskMonitor) runReadProbe(ctx context.Context) error {
	return m.runSharedCheck(ctx, "read", func() error {
		m.readStartedAt.Store(new(time.Now()))
		defer m.readStartedAt.Store(nil)
		err := m.probeSegments()
		m.readError.Store(&err)
		return err
	})
}

func (m *diskMonitor) getReadFailure() error {
	if startedAt := m.readStartedAt.Load(); startedAt != nil && time.Since(*startedAt) > readTimeout {
		return errReadTimeout
	}
	if err := m.readError.Load(); err != nil {
		return *err
	}
	return nil
}

// probeSegments returns nil if the disk can read a pair, or has none.
func (m *diskMonitor) probeSegments() (readError error) {
	isProbed := map[uint64]bool{}
	scanError := m.store.scanPairs(committee.NewPartitionRange(0, len(m.store.partitions)), func(_ blob.ID, pair Pair) bool {
		if !isProbed[pair.location.segment] {
			isProbed[pair.location.segment], readError = true, m.readDeviceBlock(pair.location)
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
func (m *diskMonitor) readDeviceBlock(position location) error {
	file, err := m.store.config.FS.Open(m.store.segments.getPath(position.segment))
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
