package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vanterra/gimbal/internal/base/durable"
	"github.com/vanterra/gimbal/internal/blob"
)

const (
	// unknownGeneration marks a salvaged pair. No tombstone deletes it at once, since it may belong to
	// a later upload; without a live record it is collected like a pending pair.
	unknownGeneration = math.MaxUint32
	// searchStep is the distance between two reads that look for the start of a pair.
	searchStep = 32 << 10
)

// salvageSegments durably adds the intact pairs in segments that the index lacks. It adds no records:
// the node's index sync supplies those, and the pairs that get none are then collected.
func (s *Store) salvageSegments(segments []*segment) error {
	if len(segments) == 0 {
		return nil
	}
	if s.index.db.readOnly {
		return fmt.Errorf("%w: %d segments must be indexed", ErrFull, len(segments))
	}
	s.config.Logger.Warn("reading segments that the index does not describe", "segment_count", len(segments))
	if err := durable.SyncDirectory(s.config.FS, s.segments.directory); err != nil {
		// The cause is not wrapped, because openDirectory attributes EIO to the index.
		return fmt.Errorf("%w: %s", ErrFull, err.Error())
	}
	var pairCount atomic.Int64
	var group errgroup.Group
	group.SetLimit(loadConcurrency)
	for _, source := range segments {
		group.Go(func() error { return s.salvageSegment(source.number, source.size, &pairCount) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	s.config.Logger.Warn("indexed the pairs of these segments", "pair_count", pairCount.Load())
	return s.index.syncChanges()
}

// salvageSegment indexes the intact pairs of one segment. Aborted writes leave gaps between them.
func (s *Store) salvageSegment(number uint64, size int64, pairCount *atomic.Int64) error {
	source, err := s.segments.acquireSegment(number)
	if err == nil {
		defer s.segments.releaseSegment(source)
		err = s.segments.syncSegmentFile(number) // A killed process or a copy leaves unsynced pairs.
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil // The file has disappeared since the listing, so repair restores its pairs.
	}
	if s.isUnreadableFile(err) {
		s.config.Logger.Warn("cannot open or sync a segment; it is kept unread until the next start", "segment", number, "error", err)
		s.recordIncompleteSalvage(number)
		return nil
	} else if err != nil {
		return err
	}
	// A pair that starts within searchStep has its whole first block in the window.
	window := make([]byte, searchStep+metadataBlockSize+checksumSize)
	var partialPairs []identifiedPair // within which the file ends
	for offset := int64(0); offset < size; {
		count, err := source.file.ReadAt(window, offset)
		if s.isUnreadableFile(err) {
			s.recordIncompleteSalvage(number)
		} else if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		found, isFound := findPair(s.config.Params, window[:count])
		if !isFound {
			offset += searchStep
			continue
		}
		found.location = location{number, offset + found.location.offset}
		// After an aborted copy, the next pair starts within the length of this one.
		offset = found.location.offset + 1
		end := found.location.offset + s.getPairLength(found.Pair)
		found.Generation, found.UpdatedAt = unknownGeneration, time.Unix(0, s.config.Now().UnixNano())
		if end > size {
			partialPairs = append(partialPairs, found)
			continue
		}
		if err := s.salvagePair(found); err == nil {
			offset, partialPairs = end, nil
			pairCount.Add(1)
		} else if !isPairMissing(err) {
			return err
		} else if isFileError(err) {
			s.recordIncompleteSalvage(number)
		}
	}
	for _, pair := range partialPairs {
		s.recordLostPair(pair)
	}
	return nil
}

// findPair returns the first pair whose first block is intact in data, with its offset in data. The
// block names the blob, and only one shard's checksum matches it.
func findPair(params blob.Params, data []byte) (identifiedPair, bool) {
	for offset, header := range blob.FindMetadataHeaders(params, data) {
		firstBlock := getMetadataRun(header.Layout).getSubrun(0, 1)
		for shard := 0; shard < params.ShardCount && offset+firstBlock.getStoredLength() <= len(data); shard++ {
			if getChecksumSeed(header.ID, shard).isIntact(firstBlock, data[offset:]) {
				return identifiedPair{header.ID, Pair{Shard: shard, BlobSize: header.Size, location: location{offset: int64(offset)}}}, true
			}
		}
	}
	return identifiedPair{}, false
}

// salvagePair verifies every checksum of found, and indexes it.
func (s *Store) salvagePair(found identifiedPair) error {
	if err := s.verifyPair(found.id, found.Pair); err != nil {
		return err
	}
	return s.updateEntry(found.id, func(entry Entry) (Entry, bool) {
		_, isIndexed := entry.GetPair(found.Shard)
		return entry.withPair(found.Pair), !isIndexed
	})
}
