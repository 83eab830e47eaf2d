package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"github.com/vanterra/gimbal/internal/base/durable"
)

const (
	indexDirectoryName   = "index"
	segmentDirectoryName = "segments"
	probeFileName        = "probe"
	corruptFileName      = "index-corrupt" // makes the next Open rebuild the index
	damagedDirectoryName = "index-damaged" // the first index that was found corrupt

	loadConcurrency = 4
)

func (s *Store) openDirectory() (err error) {
	isBound, err := CheckOwner(s.config.FS, s.config.Directory, s.config.Owner)
	if err != nil {
		return err
	}
	if err := s.checkFormatFiles(); err != nil {
		return err
	}
	if err := s.createDirectories(); err != nil {
		return err
	}
	if err := s.lockDirectory(); err != nil {
		return err
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, s.unlockDirectory())
		}
	}()
	if err := s.checkFormatKey(); err != nil {
		return err
	}
	if !isBound {
		// A disk that refuses writes can still be served from. The next Open tries again.
		_ = BindDirectory(s.config.FS, s.config.Directory, s.config.Owner)
	}
	if _, statError := s.config.FS.Stat(s.getPath(corruptFileName)); statError == nil {
		err = errors.New("corruption was detected before the last shutdown")
	} else if err = s.loadState(); s.isBadSector(err) {
		err = s.loadState()
	}
	if err != nil && !isSystemError(err) && !errors.Is(err, ErrIncompatible) || s.isBadSector(err) {
		s.config.Logger.Error("the index is corrupt; setting it aside", "error", err)
		if err = s.setIndexAside(); err == nil {
			err = s.loadState()
		}
	}
	return err
}

// createDirectories succeeds on a disk that refuses writes if the directories exist, since that can still be served
// from. Sync then fails until they are durable.
func (s *Store) createDirectories() error {
	for _, path := range s.getDirectories() {
		if err := durable.CreateDirectory(s.config.FS, path); err != nil {
			if _, statError := s.config.FS.Stat(path); statError != nil {
				return err
			}
			s.hasUnsyncedDirectory.Store(true)
		}
	}
	return nil
}

func (s *Store) getDirectories() []string {
	return []string{s.config.Directory, s.getPath(segmentDirectoryName), s.getPath(indexDirectoryName)}
}

// syncDirectories completes what createDirectories could not.
func (s *Store) syncDirectories() error {
	if !s.hasUnsyncedDirectory.Load() {
		return nil
	}
	for _, path := range s.getDirectories() {
		if err := durable.CreateDirectory(s.config.FS, path); err != nil {
			return fmt.Errorf("%w: %w", ErrFull, err)
		}
	}
	s.hasUnsyncedDirectory.Store(false)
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
	s.locations = make([]locationTable, s.config.Params.PartitionCount)
	for partition := range s.locations {
		s.locations[partition].partitionCount = uint64(len(s.locations))
	}
	s.partitions, s.pairCount = make([]partitionState, s.config.Params.PartitionCount), 0
	if s.segments, err = openSegmentSet(s.config.FS, s.getPath(segmentDirectoryName), s.config.MaxOpenSegments); err != nil {
		return err
	}
	for number, statError := range s.segments.statErrors {
		if !s.isUnreadableFile(statError) {
			// The cause is not wrapped, because openDirectory attributes EIO to the index.
			return fmt.Errorf("%w: %s", ErrFull, statError.Error())
		}
		s.config.Logger.Warn("a segment is inaccessible, and its pairs count as unreadable", "segment", number, "error", statError)
	}
	db, err := openDatabase(s.config.FS, s.getPath(indexDirectoryName), s.config.Logger, onCorruption, s.retryWithReserve)
	if err != nil {
		return err
	}
	s.index = newIndex(db, s.config.Params, onCorruption)
	s.segments.index, s.segments.rollbackList.index, s.segments.rollbackList.getFormat = s.index, s.index, s.GetFormat
	s.unreadable = newUnreadableSet(s.index, s.segments)
	if err = s.loadIndex(); err != nil {
		_ = s.index.close()
	}
	return err
}

func (s *Store) loadIndex() error {
	version, err := s.readFormatKey(s.index.db.DB)
	if err != nil {
		return err
	}
	// MarkFormat completes a marking that was interrupted, or whose index was lost.
	s.format.version.Store(int32(max(min(version, s.format.lockFormat), 1)))
	isListComplete := true
	if version == 0 {
		err = s.initializeIndex()
	} else if isListComplete, err = s.segments.loadList(); err == nil {
		if err = s.unreadable.loadPairs(); err == nil {
			err = s.loadPartitions()
		}
	}
	if err != nil {
		return err
	}
	isOld, err := s.loadCounters()
	if err := cmp.Or(err, s.loadErasedBytes(), s.loadUndecidedRecords()); err != nil {
		return err
	}
	if version > 0 {
		if err := s.reconcileSegments(isListComplete, isOld); err != nil {
			return err
		}
	}
	if s.hasLostIndex() { // The lost index has issued unknown numbers, but fewer than one per millisecond.
		s.segments.nextNumber = max(s.segments.nextNumber, uint64(max(s.config.Now().UnixMilli(), 0)))
	}
	s.segments.saveNextNumber()
	s.deleteObsoleteKeys()
	return nil
}

// initializeIndex fills an empty index from the segments, if there are any. The format key comes last,
// so that the next Open repeats a salvage that was interrupted.
func (s *Store) initializeIndex() error {
	for _, loaded := range s.segments.segments {
		loaded.isUnlisted = true
	}
	if err := s.adoptSegments(slices.Collect(maps.Values(s.segments.segments))); err != nil {
		return err
	}
	s.segments.saveNextNumber()
	s.index.putValue(formatPrefix, []byte(s.getFormatValue(1)))
	return nil
}

// reconcileSegments makes a loaded index agree with the files.
func (s *Store) reconcileSegments(isListComplete, isOld bool) error {
	if err := s.dropErasedPairs(isOld); err != nil {
		return err
	}
	if !isListComplete {
		if err := s.migrateSegments(); err != nil {
			return err
		}
	}
	if isOld {
		// An old index knows neither the later segments nor the later pairs in its own.
		var unexplained []*segment
		for _, loaded := range s.segments.segments {
			if len(s.segments.takeGarbage(loaded)) > 0 || loaded.needsSweep || loaded.liveBytes == 0 {
				loaded.needsSweep, unexplained = true, append(unexplained, loaded)
			}
		}
		if !s.index.db.readOnly { // a store that was opened read-only is opened again
			return s.adoptSegments(unexplained)
		}
	}
	s.segments.sweepModifiedSegments()
	return s.retryUnreadablePairs(context.Background())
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
			if !s.segments.claimExtent(partition, pair.location, s.getPairLength(pair)) {
				if s.segments.statErrors[pair.location.segment] != nil {
					s.unreadable.recordPair(identifiedPair{entry.ID, pair})
				} else {
					s.segments.unlistSegment(pair.location.segment)
				}
				intact = intact.withoutPair(pair.Shard)
				lostCount++
			}
		}
		if len(intact.Pairs) != len(entry.Pairs) {
			_ = s.index.waitForBufferSpace() // on a failing disk, the buffer has to hold them all
			s.index.putEntry(intact)
		}
		if len(intact.Pairs) > 0 {
			s.locations[partition].putEntry(intact)
		}
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.countRecords(intact, 1)
		for _, pair := range intact.Pairs {
			s.countPair(partition, pair.Shard, 1)
		}
		return true
	})
	if lostCount > 0 {
		s.metrics.lostPairs.Add(float64(lostCount))
		s.config.Logger.Warn("dropped pairs of missing or truncated segments", "partition", partition, "count", lostCount)
	}
	return err
}
