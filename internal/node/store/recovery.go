package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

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

// loader opens a store, and has it to itself meanwhile.
type loader struct{ *Store }

func (l loader) openDirectory() (err error) {
	isBound, err := CheckOwner(l.config.FS, l.config.Directory, l.config.Owner)
	if err != nil {
		return err
	}
	if err := l.checkFormatFiles(); err != nil {
		return err
	}
	if err := l.createDirectories(); err != nil {
		return err
	}
	if err := l.lockDirectory(); err != nil {
		return err
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, l.unlockDirectory())
		}
	}()
	if err := l.checkFormatKey(); err != nil {
		return err
	}
	if !isBound {
		// A disk that refuses writes can still be served from. The next Open tries again.
		_ = BindDirectory(l.config.FS, l.config.Directory, l.config.Owner)
	}
	if _, statError := l.config.FS.Stat(l.getPath(corruptFileName)); statError == nil {
		err = errors.New("corruption was detected before the last shutdown")
	} else if err = l.loadState(); l.isBadSector(err) {
		err = l.loadState()
	}
	if err != nil && !isSystemError(err) && !errors.Is(err, ErrIncompatible) || l.isBadSector(err) {
		l.config.Logger.Error("the index is corrupt; setting it aside", "error", err)
		if err = l.setIndexAside(); err == nil {
			err = l.loadState()
		}
	}
	return err
}

// loadState opens the index and the segments, and computes the statistics.
func (l loader) loadState() (err error) {
	if l.segments, err = openSegmentSet(l.config.FS, l.getPath(segmentDirectoryName), l.config.MaxOpenSegments); err != nil {
		return err
	}
	records := newRecordIndex(l.config.Params, l.segments, l.config.OnRecordMerged)
	records.getEra, records.getLosses = l.config.GetEra, l.config.GetLosses
	l.RecordIndex = records
	l.counterSet = &counterSet{config: &l.config, records: records, directory: l.storeDirectory, semaphore: make(chan struct{}, 1)}
	var reportOnce sync.Once
	onCorruption := func(cause error) {
		if isSystemError(cause) {
			return
		}
		reportOnce.Do(func() {
			// Without the file, the scan of the next Open finds most corruption again.
			writeError := durable.WriteFile(l.config.FS, l.getPath(corruptFileName), nil)
			records.fail(errors.Join(fmt.Errorf("%w: corrupt index: %w", ErrReopen, cause), writeError))
		})
	}
	for number, statError := range l.segments.statErrors {
		if !l.isUnreadableFile(statError) {
			// The cause is not wrapped, because openDirectory attributes EIO to the index.
			return fmt.Errorf("%w: %s", ErrFull, statError.Error())
		}
		l.config.Logger.Warn("a segment is inaccessible, and its pairs count as unreadable", "segment", number, "error", statError)
	}
	db, err := openDatabase(l.config.FS, l.getPath(indexDirectoryName), l.config.Logger, onCorruption, l.retryWithReserve)
	if err != nil {
		return err
	}
	l.index = newIndex(db, l.config.Params, onCorruption)
	l.segments.index, l.segments.rollbackList.index, l.segments.rollbackList.getFormat = l.index, l.index, l.GetFormat
	l.unreadable = newUnreadableSet(l.index, l.segments)
	if err = l.loadIndex(); err != nil {
		_ = l.index.close()
	}
	return err
}

func (l loader) loadIndex() error {
	version, err := readFormatKey(l.config.Params, l.index.db.DB)
	if err != nil {
		return err
	}
	// MarkFormat completes a marking that was interrupted, or whose index was lost.
	l.format.version.Store(int32(max(min(version, l.format.lockFormat), 1)))
	isListComplete := true
	if version == 0 {
		err = l.initializeIndex()
	} else if isListComplete, err = l.segments.loadList(); err == nil {
		if err = l.unreadable.loadPairs(); err == nil {
			err = l.loadEntries()
		}
	}
	if err != nil {
		return err
	}
	isOld, err := l.loadCounters()
	if err := cmp.Or(err, l.collector.loadErasedBytes(), l.loadUndecidedRecords()); err != nil {
		return err
	}
	if version > 0 {
		if err := l.reconcileSegments(isListComplete, isOld); err != nil {
			return err
		}
	}
	if l.hasLostIndex() { // The lost index has issued unknown numbers, but fewer than one per millisecond.
		l.segments.nextNumber = max(l.segments.nextNumber, uint64(max(l.config.Now().UnixMilli(), 0)))
	}
	l.segments.saveNextNumber()
	l.deleteObsoleteKeys()
	_ = l.config.FS.Remove(l.getPath(partialArchiveName)) // Its pairs are still indexed.
	return nil
}

func (l loader) loadEntries() error {
	droppedCount, err := l.loadPartitions(func(pair identifiedPair) {
		if l.segments.statErrors[pair.location.segment] != nil {
			l.unreadable.recordPair(pair)
		} else {
			l.segments.unlistSegment(pair.location.segment)
		}
	})
	if droppedCount > 0 {
		l.metrics.lostPairs.Add(float64(droppedCount))
		l.config.Logger.Warn("dropped pairs of missing or truncated segments", "count", droppedCount)
	}
	return err
}

// initializeIndex fills an empty index from the segments, if there are any. The format key comes last,
// so that the next Open repeats a salvage that was interrupted.
func (l loader) initializeIndex() error {
	for _, loaded := range l.segments.segments {
		loaded.isUnlisted = true
	}
	if err := l.adoptSegments(slices.Collect(maps.Values(l.segments.segments))); err != nil {
		return err
	}
	l.segments.saveNextNumber()
	l.index.putValue(formatPrefix, []byte(getFormatValue(l.config.Params, 1)))
	return nil
}

// reconcileSegments makes a loaded index agree with the files.
func (l loader) reconcileSegments(isListComplete, isOld bool) error {
	if err := l.dropErasedPairs(isOld); err != nil {
		return err
	}
	if !isListComplete {
		if err := l.migrateSegments(); err != nil {
			return err
		}
	}
	if isOld {
		// An old index knows neither the later segments nor the later pairs in its own.
		var unexplained []*segment
		for _, loaded := range l.segments.segments {
			if len(l.segments.takeGarbage(loaded)) > 0 || loaded.needsSweep || loaded.liveBytes == 0 {
				loaded.needsSweep, unexplained = true, append(unexplained, loaded)
			}
		}
		if !l.index.db.readOnly { // a store that was opened read-only is opened again
			return l.adoptSegments(unexplained)
		}
	}
	l.segments.sweepModifiedSegments()
	return l.collector.retryUnreadablePairs(context.Background())
}
