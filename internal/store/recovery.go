package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"github.com/vanterra/gimbal/internal/durable"
)

const (
	formatVersion = 1

	indexDirectoryName   = "index"
	segmentDirectoryName = "segments"
	lockFileName         = "lock"
	probeFileName        = "probe"
	corruptFileName      = "index-corrupt" // makes the next Open rebuild the index
	damagedDirectoryName = "index-damaged" // the first index that was found corrupt

	loadConcurrency = 4
)

var errIncompatible = errors.New("incompatible data directory")

func (s *Store) openDirectory() (err error) {
	if err := s.createDirectories(); err != nil {
		return err
	}
	if s.directoryLock, err = s.config.FS.Lock(s.getPath(lockFileName)); err != nil {
		return fmt.Errorf("lock the directory (is another process using it?): %w", err)
	}
	if _, statError := s.config.FS.Stat(s.getPath(corruptFileName)); statError == nil {
		err = errors.New("corruption was detected before the last shutdown")
	} else if err = s.loadState(); s.isBadSector(err) {
		err = s.loadState()
	}
	if err != nil && !isSystemError(err) && !errors.Is(err, errIncompatible) || s.isBadSector(err) {
		s.config.Logger.Error("the index is corrupt; setting it aside", "error", err)
		if err = s.setIndexAside(); err == nil {
			err = s.loadState()
		}
	}
	if err != nil {
		return errors.Join(err, s.directoryLock.Close())
	}
	return nil
}

func (s *Store) createDirectories() error {
	for _, path := range []string{s.getPath(segmentDirectoryName), s.getPath(indexDirectoryName)} {
		// A disk that refuses writes can still be served from if the directory exists.
		if err := durable.CreateDirectory(s.config.FS, path); err != nil {
			if _, statError := s.config.FS.Stat(path); statError != nil {
				return err
			}
		}
	}
	return nil
}

// setIndexAside replaces the index with an empty one. It keeps the old files, which hold the commit
// records, unless those of an earlier index are still there. The corrupt file makes this atomic: a
// crash never leaves part of the old index in use.
func (s *Store) setIndexAside() error {
	fileSystem, corruptPath := s.config.FS, s.getPath(corruptFileName)
	if err := durable.WriteFile(fileSystem, corruptPath, nil); err != nil {
		return err
	}
	if _, err := fileSystem.Stat(s.getPath(damagedDirectoryName)); errors.Is(err, fs.ErrNotExist) {
		if err := fileSystem.Rename(s.getPath(indexDirectoryName), s.getPath(damagedDirectoryName)); err != nil {
			return err
		}
	}
	if err := fileSystem.RemoveAll(s.getPath(indexDirectoryName)); err != nil {
		return err
	}
	if err := durable.CreateDirectory(fileSystem, s.getPath(indexDirectoryName)); err != nil {
		return err
	}
	if err := fileSystem.Remove(corruptPath); err != nil {
		return err
	}
	return durable.SyncDirectory(fileSystem, s.config.Directory)
}

// loadState opens the index and the segments, and computes the statistics.
func (s *Store) loadState() (err error) {
	failure, fail := context.WithCancelCause(context.Background())
	s.failure, s.fail = failure, fail
	var reportOnce sync.Once
	onCorruption := func(cause error) {
		if isSystemError(cause) {
			return
		}
		reportOnce.Do(func() {
			// Without the file, the scan of the next Open finds most corruption again.
			writeError := durable.WriteFile(s.config.FS, s.getPath(corruptFileName), nil)
			fail(errors.Join(fmt.Errorf("%w: corrupt index: %w", ErrReopen, cause), writeError))
		})
	}
	s.partitions, s.pairCount = make([]partitionState, s.config.Params.PartitionCount), 0
	if s.segments, err = openSegmentSet(s.config.FS, s.getPath(segmentDirectoryName)); err != nil {
		return err
	}
	db, err := openDatabase(s.config.FS, s.getPath(indexDirectoryName), s.config.Logger, onCorruption)
	if err != nil {
		return err
	}
	s.index = newIndex(db, s.config.Params, onCorruption)
	isEmpty, err := s.checkFormat()
	if err == nil && isEmpty {
		err = s.initializeIndex()
	} else if err == nil {
		err = s.loadPartitions()
	}
	if err != nil {
		_ = s.index.close()
	}
	return err
}

func (s *Store) getFormat() string {
	params := s.config.Params
	return fmt.Sprintf("version=%d shards=%d partitions=%d stripe=%d", formatVersion, params.ShardCount, params.PartitionCount, params.StripeSize)
}

// checkFormat compares the format key with the configuration, unless the index has no key at all.
func (s *Store) checkFormat() (isEmpty bool, err error) {
	value, closer, err := s.index.db.Get([]byte{formatPrefix})
	if err == nil {
		defer closer.Close()
		if expected := s.getFormat(); string(value) != expected {
			return false, fmt.Errorf("%w: it has %q, expected %q", errIncompatible, value, expected)
		}
		return false, nil
	}
	if !errors.Is(err, pebble.ErrNotFound) {
		return false, err
	}
	iterator, err := s.index.db.NewIter(nil)
	if err != nil {
		return false, err
	}
	hasKeys := iterator.First()
	if err := iterator.Close(); err != nil {
		return false, err
	}
	if hasKeys {
		return false, errors.New("the index has keys but no format key")
	}
	return true, nil
}

// initializeIndex fills an empty index from the segments, if there are any. The format key comes last,
// so that the next Open repeats a salvage that was interrupted.
func (s *Store) initializeIndex() error {
	if err := s.salvagePairs(); err != nil || s.index.db.readOnly {
		return err
	}
	// The first synced batch makes it durable.
	return s.index.db.Set([]byte{formatPrefix}, []byte(s.getFormat()), pebble.NoSync)
}

func (s *Store) loadPartitions() error {
	var group errgroup.Group
	group.SetLimit(loadConcurrency)
	for partition := range s.partitions {
		group.Go(func() error { return s.loadPartition(partition) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return s.getFailure()
}

func (s *Store) loadPartition(partition int) error {
	if _, closer, err := s.index.db.Get([]byte{markerPrefix, byte(partition)}); err == nil {
		_ = closer.Close()
		s.index.mutex.Lock()
		s.index.buffers[partition].synced = true
		s.index.mutex.Unlock()
	} else if !errors.Is(err, pebble.ErrNotFound) {
		return err
	}
	lostCount := 0
	_, err := s.index.scanRange(getPartitionRange(s.config.Params, partition), func(entry Entry) bool {
		intact := entry
		for _, pair := range entry.Pairs {
			if !s.segments.claimExtent(pair.location, s.getPairLength(pair)) {
				intact = intact.withoutPair(pair.Shard)
				lostCount++
			}
		}
		if len(intact.Pairs) != len(entry.Pairs) {
			_ = s.index.waitForBufferSpace() // on a failing disk, the buffer has to hold them all
			s.index.putEntry(intact)
		}
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.countEntry(intact, 1)
		return true
	})
	if lostCount > 0 {
		s.metrics.lostPairs.Add(float64(lostCount))
		s.config.Logger.Warn("dropped pairs of missing or truncated segments", "partition", partition, "count", lostCount)
	}
	return err
}

// claimExtent counts an extent as live if its file exists and is long enough. In any case, the
// number of its segment is never used for a new file.
func (set *segmentSet) claimExtent(position location, length int64) bool {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	set.nextNumber = max(set.nextNumber, position.segment+1)
	target := set.segments[position.segment]
	if target == nil || position.offset+length > target.size {
		return false
	}
	target.liveBytes += length
	return true
}
