package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vanterra/gimbal/internal/base/bufferpool"
	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/node/disk"
)

// maxGroupedSlotCount is the most slots of a node whose uploads go to segments by slot. With more, they
// share segments, and so their fsyncs (journal/design/space-reclamation.md).
const maxGroupedSlotCount = 64

// writerIdleTimeout is the time without a WriteGroup after which Run aborts a writer.
const writerIdleTimeout = 10 * time.Minute

// ErrWriterClosed is returned by a PairWriter that was committed or aborted, also by its idle timeout.
var ErrWriterClosed = errors.New("store: pair writer is closed")

// PairWriter writes one pair, which stays invisible until Commit. It is safe for concurrent use.
type PairWriter struct {
	store    *Store
	metadata *blob.Metadata
	id       blob.ID
	pair     Pair
	segment  *segment
	// maxUpdateTime limits Pair.UpdatedAt, in Unix milliseconds.
	maxUpdateTime int64

	lastWriteTime  atomic.Int64 // Unix nanoseconds
	missingCount   atomic.Int64
	unwrittenBytes atomic.Int64
	groups         []writerGroup

	closeLock sync.RWMutex // read-locked by WriteGroup
	isClosed  bool
}

type writerGroup struct {
	mutex     sync.Mutex
	isWritten bool
}

// CreatePair allocates space for the pair of shard, in the layout of metadata. metadata must stay unchanged until the writer
// is closed. The error is ErrFull if the free space is below the reserve or the disk is failing.
func (s *Store) CreatePair(metadata *blob.Metadata, shard int, generation uint32) (*PairWriter, error) {
	layout := metadata.GetLayout()
	if err := s.checkPairParameters(layout, shard); err != nil {
		return nil, err
	}
	w := &PairWriter{
		store: s, metadata: metadata, id: metadata.GetID(), groups: make([]writerGroup, layout.GetGroupCount()),
		pair: Pair{Shard: shard, Generation: generation, BlobSize: layout.Size, IsLean: layout.IsLean}, maxUpdateTime: math.MaxInt64,
	}
	length, group := s.getPairLength(w.pair), s.getSegmentGroup(w.id, shard)
	err := s.reserveSpace(length, false)
	if err != nil {
		return nil, err
	}
	if w.segment, w.pair.location, err = s.segments.allocateExtent(group, length); err != nil {
		return nil, s.recordWriteError(nil, err)
	}
	w.addUnwrittenBytes(length)
	w.missingCount.Store(int64(len(w.groups)))
	w.ResetIdleTime()
	s.writers.Store(w, nil)
	return w, nil
}

func (s *Store) getSegmentGroup(id blob.ID, shard int) segmentGroup {
	if s.config.GetSlotCount() > maxGroupedSlotCount {
		return sharedGroup
	}
	return segmentGroup{s.config.Params.GetPartition(id), shard}
}

func (s *Store) checkPairParameters(layout blob.Layout, shard int) error {
	if layout.Params != s.config.Params || shard < 0 || shard >= layout.ShardCount {
		return fmt.Errorf("store: shard %d with parameters %+v does not match %+v", shard, layout.Params, s.config.Params)
	}
	if layout.IsLean && s.GetFormat() < committee.AccessFormat {
		return fmt.Errorf("store: a lean pair needs format %d, but the store has format %d", committee.AccessFormat, s.GetFormat())
	}
	return nil
}

// WriteGroup verifies one pair group against the metadata and writes it. Groups may arrive in any
// order, concurrently and more than once. pairGroup is not retained.
func (w *PairWriter) WriteGroup(group int, pairGroup []byte) error {
	layout := w.metadata.GetLayout()
	if group < 0 || group >= len(w.groups) {
		return fmt.Errorf("store: group %d is outside [0, %d)", group, len(w.groups))
	}
	if err := w.metadata.VerifyPairGroup(group, layout.GetSliverIndex(w.id, w.pair.Shard), pairGroup); err != nil {
		return err
	}
	w.closeLock.RLock()
	defer w.closeLock.RUnlock()
	if w.isClosed {
		return ErrWriterClosed
	}
	w.ResetIdleTime()
	state := &w.groups[group]
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if state.isWritten {
		return nil
	}

	seed := getChecksumSeed(w.id, w.pair)
	primaries, secondaries := getGroupRuns(layout, group)
	offset := primaries.offset
	if group == 0 { // the metadata precedes it, so a small pair takes one write
		offset = 0
	}
	stored := bufferpool.Get(int(secondaries.getEndOffset() - offset))[:0]
	defer bufferpool.Put(stored)
	if group == 0 {
		stored = seed.appendBlocks(stored, getMetadataRun(layout), w.metadata.Bytes())
	}
	stored = seed.appendBlocks(stored, primaries, pairGroup)
	stored = seed.appendBlocks(stored, secondaries, pairGroup[primaries.getDataLength():])
	if err := w.segment.writeBytes(stored, w.pair.location.offset+offset); err != nil {
		return w.store.recordWriteError(w.segment, err)
	}
	w.addUnwrittenBytes(-int64(len(stored)))
	state.isWritten = true
	w.missingCount.Add(-1)
	return nil
}

// ResetIdleTime restarts the timeout after which the writer is aborted.
func (w *PairWriter) ResetIdleTime() { w.lastWriteTime.Store(time.Now().UnixNano()) }

// SyncGroups writes the groups so far to the device, which shortens Commit. It does nothing once the writer is closed.
func (w *PairWriter) SyncGroups() error {
	w.closeLock.RLock()
	defer w.closeLock.RUnlock()
	if w.isClosed {
		return nil
	}
	return w.store.scheduler.RunForeground(w.store.newSyncRequest(w.segment))
}

// addUnwrittenBytes keeps the pair's space reserved until the file system counts it.
func (w *PairWriter) addUnwrittenBytes(delta int64) {
	w.unwrittenBytes.Add(delta)
	w.store.unwrittenBytes.Add(delta)
}

// LimitUpdateTime keeps Commit from advancing Pair.UpdatedAt past unixMilli. It must not run
// concurrently with Commit.
func (w *PairWriter) LimitUpdateTime(unixMilli int64) { w.maxUpdateTime = unixMilli }

// IsComplete reports whether every group has been written.
func (w *PairWriter) IsComplete() bool { return w.missingCount.Load() == 0 }

// Commit makes a complete pair visible and durable, and closes the writer. If the pair exists,
// the store keeps one copy with the higher generation and renews UpdatedAt.
func (w *PairWriter) Commit() error { return w.store.CommitUpload([]*PairWriter{w}) }

// CommitUpload is Commit for all writers of an upload, with one fsync per segment and one of the index.
func (s *Store) CommitUpload(writers []*PairWriter) error {
	return cmp.Or(s.commitPairs(writers, nil, s.scheduler.RunForeground)...)
}

// IndexUpload is CommitUpload without the fsync of the index. The pairs are durable after the next Sync or
// SyncForAcknowledgement.
func (s *Store) IndexUpload(writers []*PairWriter) error {
	return cmp.Or(s.indexPairs(writers, nil, s.scheduler.RunForeground)...)
}

// CommitPairs is Commit for the writers of a repair, as background work with one fsync per segment and one
// of the index. It returns the result of each.
// Unless lock is nil, each pair becomes visible under it. It is not held during a sync.
func (s *Store) CommitPairs(writers []*PairWriter, lock sync.Locker) []error {
	return s.commitPairs(writers, lock, func(request func() error) error {
		return s.scheduler.RunBackground(context.Background(), disk.Urgent, 0, request)
	})
}

func (s *Store) commitPairs(writers []*PairWriter, lock sync.Locker, runRequest func(func() error) error) []error {
	results := s.indexPairs(writers, lock, runRequest)
	if slices.Contains(results, nil) {
		err := runRequest(s.Sync)
		for index := range results {
			results[index] = cmp.Or(results[index], err)
		}
	}
	return results
}

// indexPairs syncs the segments of writers, and then makes their pairs visible.
func (s *Store) indexPairs(writers []*PairWriter, lock sync.Locker, runRequest func(func() error) error) []error {
	results, syncResults := make([]error, len(writers)), map[*segment]error{}
	for index, w := range writers {
		if missingCount := w.missingCount.Load(); missingCount > 0 {
			results[index] = fmt.Errorf("store: commit of blob %s with %d groups missing", w.id, missingCount)
		} else if !w.markClosed() {
			results[index] = ErrWriterClosed
		} else {
			syncResults[w.segment] = nil
		}
	}
	for target := range syncResults {
		syncResults[target] = runRequest(s.newSyncRequest(target))
	}
	for index, w := range writers {
		if results[index] != nil {
			continue
		}
		if results[index] = syncResults[w.segment]; results[index] == nil {
			results[index] = w.indexPair(lock)
		}
		s.finishPair(w.segment, w.pair.location.offset, w.pair, results[index] == nil)
	}
	return results
}

func (w *PairWriter) indexPair(lock sync.Locker) error {
	if lock != nil {
		lock.Lock()
		defer lock.Unlock()
	}
	return w.store.addPair(w.id, w.pair, w.maxUpdateTime)
}

// newSyncRequest returns a function that makes the earlier writes to target durable. Requests that wait for
// the disk together share one fsync.
func (s *Store) newSyncRequest(target *segment) func() error {
	request := target.dataSync.addRequest()
	return func() error {
		if err := s.segments.syncSegment(target, request); err != nil {
			return s.recordWriteError(target, err)
		}
		return nil
	}
}

// finishPair ends the write of pair at offset in target. Unless isIndexed, its bytes are garbage.
func (s *Store) finishPair(target *segment, offset int64, pair Pair, isIndexed bool) {
	var unused extent
	if !isIndexed {
		unused = extent{offset, s.getPairLength(pair)}
	}
	s.segments.finishWrite(target, unused)
}

// addPair indexes a pair whose bytes are durable. maxUpdateTime is in Unix milliseconds.
func (s *Store) addPair(id blob.ID, pair Pair, maxUpdateTime int64) error {
	return s.updateEntry(id, func(entry Entry) (Entry, bool) {
		// An upload or a repair shows that the content exists. A pair from a handover does not.
		entry.IsUnacknowledged = false
		return s.withNewPair(entry, pair, maxUpdateTime), true
	})
}

func (s *Store) withNewPair(entry Entry, pair Pair, maxUpdateTime int64) Entry {
	pair.UpdatedAt = time.Unix(0, s.config.Now().UnixNano())
	if pair.UpdatedAt.UnixMilli() > maxUpdateTime {
		pair.UpdatedAt = time.UnixMilli(maxUpdateTime)
	}
	// The new copy wins: it was just verified, and the old one may have rotted.
	if existing, found := entry.GetPair(pair.Shard); found {
		pair.Generation = max(pair.Generation, existing.Generation)
		pair.UpdatedAt = wait.GetLaterTime(existing.UpdatedAt, pair.UpdatedAt)
	}
	return entry.withPair(pair)
}

// Abort discards the pair. It does nothing after Commit or Abort.
func (w *PairWriter) Abort() {
	if w.markClosed() {
		w.store.finishPair(w.segment, w.pair.location.offset, w.pair, false)
	}
}

// markClosed reports whether this call closed the writer.
func (w *PairWriter) markClosed() bool {
	w.closeLock.Lock()
	defer w.closeLock.Unlock()
	wasOpen := !w.isClosed
	w.isClosed = true
	w.addUnwrittenBytes(-w.unwrittenBytes.Load())
	w.store.writers.Delete(w)
	return wasOpen
}

// abortWriters aborts the writers that have been idle for at least minIdleTime.
func (s *Store) abortWriters(minIdleTime time.Duration) {
	for key := range s.writers.Range {
		if w := key.(*PairWriter); time.Since(time.Unix(0, w.lastWriteTime.Load())) >= minIdleTime {
			w.Abort()
		}
	}
}
