package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"math"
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

// salvageResult describes one segment after its salvage.
type salvageResult struct {
	intactPairCount int
	hasFileError    bool
	// isTruncated means that the file ends within a pair.
	isTruncated bool
}

// adoptSegments salvages segments that the store may have written, and lists those that it can account for.
func (l loader) adoptSegments(segments []*segment) error {
	results, err := l.salvageSegments(segments)
	for index, result := range results {
		if target := segments[index]; target.isUnlisted && !result.hasFileError && !result.isTruncated && result.intactPairCount > 0 {
			l.segments.listSegment(target)
		} else if target.isUnlisted {
			l.segments.rollbackList.addSegment(target.number)
		}
	}
	return err
}

// salvageSegments durably adds the intact pairs in segments that the index lacks, and unlists the segments that it cannot
// read. It adds no records: the node's index sync supplies those, and the pairs that get none are then collected.
func (l loader) salvageSegments(segments []*segment) ([]salvageResult, error) {
	if len(segments) == 0 {
		return nil, nil
	}
	if l.index.db.readOnly {
		return nil, fmt.Errorf("%w: %d segments must be indexed", ErrFull, len(segments))
	}
	l.config.Logger.Warn("reading segments that the index does not describe", "segment_count", len(segments))
	if err := durable.SyncDirectory(l.config.FS, l.segments.directory); err != nil {
		// The cause is not wrapped, because openDirectory attributes EIO to the index.
		return nil, fmt.Errorf("%w: %s", ErrFull, err.Error())
	}
	results := make([]salvageResult, len(segments))
	var group errgroup.Group
	group.SetLimit(loadConcurrency)
	for index, source := range segments {
		group.Go(func() error { return l.salvageSegment(source.number, source.size, &results[index]) })
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	pairCount := 0
	for index, result := range results {
		if pairCount += result.intactPairCount; result.hasFileError {
			l.segments.unlistSegment(segments[index].number)
		}
	}
	l.config.Logger.Warn("indexed the pairs of these segments", "pair_count", pairCount)
	return results, l.index.syncChanges()
}

// salvageSegment indexes the intact pairs of one segment.
func (l loader) salvageSegment(number uint64, size int64, result *salvageResult) error {
	source, err := l.segments.acquireSegment(number)
	if err == nil {
		defer l.segments.releaseSegment(source)
		err = cmp.Or(l.segments.statErrors[number], source.file.SyncData()) // A killed process leaves unsynced pairs.
	}
	if errors.Is(err, fs.ErrNotExist) || l.isUnreadableFile(err) {
		l.config.Logger.Warn("cannot open or sync a segment", "segment", number, "error", err)
		result.hasFileError = true
		return nil
	} else if err != nil {
		return err
	}
	for found, err := range findPairs(l.config.Params, source.file, size) {
		if err == nil && l.getPairExtent(found.Pair).getEnd() > size {
			result.isTruncated = true
			continue
		}
		if err == nil {
			found.location.segment = number
			found.Generation, found.UpdatedAt = unknownGeneration, time.Unix(0, l.config.Now().UnixNano())
			err = l.salvagePair(found.identifiedPair)
		}
		switch {
		case err == nil:
			found.isIntact, result.isTruncated = true, false
			result.intactPairCount++
		case isPairMissing(err) && !isFileError(err):
		case isPairMissing(err) || l.isUnreadableFile(err):
			result.hasFileError = true
		default:
			return err
		}
	}
	return nil
}

// foundPair is a pair whose first block is intact. Its location lacks the segment.
type foundPair struct {
	identifiedPair
	// isIntact, if the consumer of findPairs sets it, makes the search continue after the pair's end. After an aborted
	// write, the next pair may start before that.
	isIntact bool
}

// findPairs yields the pairs that start in the first size bytes of file, and the errors of its reads.
func findPairs(params blob.Params, file io.ReaderAt, size int64) iter.Seq2[*foundPair, error] {
	return func(yield func(*foundPair, error) bool) {
		// A pair that starts within searchStep has its whole first block in the window.
		window := make([]byte, searchStep+metadataBlockSize+checksumSize)
		for offset := int64(0); offset < size; {
			count, err := file.ReadAt(window, offset)
			if err != nil && !errors.Is(err, io.EOF) && !yield(nil, err) {
				return
			}
			pair, isFound := findPair(params, window[:count])
			if !isFound {
				offset += searchStep
				continue
			}
			pair.location.offset += offset
			found := &foundPair{identifiedPair: pair}
			if !yield(found, nil) {
				return
			}
			if offset = pair.location.offset + 1; found.isIntact {
				offset = pair.location.offset + getStoredLength(pair.getLayout(params))
			}
		}
	}
}

// findPair returns the first pair whose first block is intact in data, with its offset in data. The
// block names the blob, and the checksum of only one shard and layout matches it.
func findPair(params blob.Params, data []byte) (identifiedPair, bool) {
	for offset, header := range blob.FindMetadataHeaders(params, data) {
		firstBlock := getMetadataRun(header.Layout).getSubrun(0, 1)
		for shard := 0; shard < params.ShardCount && offset+firstBlock.getStoredLength() <= len(data); shard++ {
			pair := Pair{Shard: shard, BlobSize: header.Size, location: location{offset: int64(offset)}}
			if getChecksumSeed(header.ID, pair).isIntact(firstBlock, data[offset:]) {
				return identifiedPair{header.ID, pair}, true
			}
			if pair.IsLean = true; header.CanBeLean() && getChecksumSeed(header.ID, pair).isIntact(firstBlock, data[offset:]) {
				return identifiedPair{header.ID, pair}, true
			}
		}
	}
	return identifiedPair{}, false
}

// salvagePair verifies every checksum of found, and indexes it.
func (l loader) salvagePair(found identifiedPair) error {
	if err := l.verifyPair(found.id, found.Pair); err != nil {
		return err
	}
	return l.updateEntry(found.id, func(entry Entry) (Entry, bool) {
		_, isIndexed := entry.GetPair(found.Shard)
		return entry.withPair(found.Pair), !isIndexed
	})
}
