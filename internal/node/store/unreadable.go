package store

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"syscall"

	"github.com/vanterra/gimbal/internal/base/durable"
	"github.com/vanterra/gimbal/internal/committee"
)

// maxRetryFailures ends one round of retries, since a read of a bad sector can take seconds.
const maxRetryFailures = 8

// isFileError reports whether err is from the operating system, and means neither a missing file nor a lack of resources.
func isFileError(err error) bool {
	var errno syscall.Errno
	return errors.As(err, &errno) && !errno.Temporary() && errno != syscall.ENOENT && errno != syscall.ENOMEM
}

// isUnreadableFile is isBadSector for every error that concerns one file.
func (s *Store) isUnreadableFile(err error) bool { return isFileError(err) && s.probeDisk() == nil }

// GetHeldShards returns the shards of partition that have an indexed pair or an unreadable one.
func (s *Store) GetHeldShards(partition int) committee.ShardSet {
	// A pair enters one of the two sets before it leaves the other, so both are read under one lock.
	s.RecordIndex.mutex.Lock()
	defer s.RecordIndex.mutex.Unlock()
	return s.partitions[partition].storedShards.Union(s.unreadable.getShards(partition))
}

// IncludeUnreadablePairs returns entry with the unreadable pairs of the shards that it lacks. DeletePairs deletes those too.
func (s *Store) IncludeUnreadablePairs(entry Entry) Entry {
	for _, pair := range s.unreadable.getPairs(entry.ID) {
		if _, isIndexed := entry.GetPair(pair.Shard); !isIndexed {
			entry = entry.withPair(pair)
		}
	}
	return entry
}

// retryUnreadablePairs indexes the unreadable pairs that are intact now, and discards those that are damaged or unneeded.
// It must not run concurrently with sweepSegments, which would take a pair that it indexes for garbage.
func (g *garbageCollector) retryUnreadablePairs(ctx context.Context) error {
	failureCount := 0
	for _, pair := range g.store.unreadable.listPairs() {
		entry, err := g.store.GetEntry(pair.id)
		if err != nil || ctx.Err() != nil {
			return err
		}
		isIntact, isDamaged := false, false
		if failureCount < maxRetryFailures && g.isPairNeeded(entry, pair.Pair) {
			if isIntact, isDamaged = g.rereadPair(pair); !isIntact && !isDamaged {
				failureCount++
			}
		}
		if err := g.store.updateEntry(pair.id, func(entry Entry) (Entry, bool) {
			if isDamaged || !g.isPairNeeded(entry, pair.Pair) {
				g.store.discardUnreadablePair(pair)
			}
			return entry.withPair(pair.Pair), isIntact && slices.Contains(g.store.unreadable.getPairs(pair.id), pair.Pair)
		}); err != nil {
			return err
		}
	}
	return nil
}

// rereadPair verifies and syncs an unreadable pair. Neither result is set if the error persists.
func (g *garbageCollector) rereadPair(pair identifiedPair) (isIntact, isDamaged bool) {
	number := pair.location.segment
	info, err := g.store.config.FS.Stat(g.store.segments.getPath(number))
	if err != nil && !errors.Is(err, fs.ErrNotExist) || g.store.segments.statErrors[number] != nil {
		return false, false
	}
	if pairExtent := g.store.getPairExtent(pair.Pair); err != nil || info.Size() < pairExtent.getEnd() || !g.store.segments.containsExtent(number, pairExtent) {
		g.store.segments.unlistSegment(number)
		return false, true
	}
	g.store.segments.closeCachedFile(number)
	if err = g.store.verifyPair(pair.id, pair.Pair); err == nil {
		err = g.store.segments.syncPath(number)
	}
	return err == nil, errors.Is(err, errChecksumMismatch)
}

// syncPath makes the content and the name of a segment's file durable. Another program may have replaced it without a sync.
func (set *segmentSet) syncPath(number uint64) error {
	file, err := set.fs.Open(set.getPath(number))
	if err != nil {
		return err
	}
	return errors.Join(file.SyncData(), file.Close(), durable.SyncDirectory(set.fs, set.directory))
}

// discardUnreadablePair leaves the bytes of pair to a sweep, which skips them if an entry refers to them again. It requires
// the updateMutex of the pair's partition.
func (s *Store) discardUnreadablePair(pair identifiedPair) {
	s.unreadable.removePair(pair)
	s.segments.scheduleSweep(pair.location.segment)
}

// isPairNeeded reports whether entry lacks pair, and has a reference or may still receive its first. Expiry is left to
// the caller of DeletePairs, since it takes a second clock (invariant I4).
func (g *garbageCollector) isPairNeeded(entry Entry, pair Pair) bool {
	if entry.GetShards().Has(pair.Shard) {
		return false
	}
	if entry.Record == nil {
		return g.store.hasLostIndex() || g.store.config.Now().Sub(pair.UpdatedAt) < writerIdleTimeout
	}
	return g.store.hasLostIndex() || !entry.Record.IsTombstone()
}
