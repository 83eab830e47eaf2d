package store

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vanterra/gimbal/internal/node/disk"
)

// A segment in lost+found can end within a pair. No import can use that pair, unless a stalled copy still completes it. So the
// store erases it once the file has stopped changing, and the node has that pair again or its blob is deleted.

const (
	truncatedPairInterval = time.Minute
	// minUnchangedTime is how long a file must keep its size.
	minUnchangedTime = 5 * time.Minute
)

// setAsideFile is what the collector knows of a segment in lost+found.
type setAsideFile struct {
	size          int64
	unchangedFrom time.Time
	isScanned     bool
	// truncatedPair is the last pair of the file if that ends within it, and otherwise nil. Its location lacks the segment.
	truncatedPair *identifiedPair
	// intactPairs is the complete pairs that are not yet erased.
	intactPairs []identifiedPair
}

// eraseTruncatedPairs must not run concurrently with itself.
func (g *garbageCollector) eraseTruncatedPairs(ctx context.Context) error {
	if time.Since(g.truncatedPairsCheckedAt) < truncatedPairInterval {
		return nil
	}
	g.truncatedPairsCheckedAt = time.Now()
	fileSystem, directory := g.store.config.FS, g.store.getPath(lostFoundDirectoryName)
	names, err := fileSystem.List(directory)
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	if info, statError := fileSystem.Stat(directory); statError == nil && disk.HasOtherPath(directory, info) {
		names = nil // The directory of a backup, or that of the segments.
	}
	defer g.publishSetAsideBlobs()
	maps.DeleteFunc(g.setAsideFiles, func(name string, _ *setAsideFile) bool { return !slices.Contains(names, name) })
	for _, name := range names {
		if !isSetAsideSegmentName(name) {
			continue
		}
		// The operator may delete the file at any time. One that cannot be read or written stays as it is.
		if fileError := g.checkSetAsideFile(ctx, fileSystem.PathJoin(directory, name), name); !errors.Is(fileError, fs.ErrNotExist) && !isFileError(fileError) {
			err = cmp.Or(err, fileError)
		}
	}
	return err
}

// isSetAsideSegmentName reports whether moveToLostFound can have given name to a segment.
func isSetAsideSegmentName(name string) bool {
	_, isSegment := parseSegmentName(name)
	_, isNumberedSegment := parseSegmentName(strings.TrimSuffix(strings.TrimRight(name, "0123456789"), "."))
	return isSegment || isNumberedSegment
}

func (g *garbageCollector) checkSetAsideFile(ctx context.Context, path, name string) error {
	info, err := g.store.config.FS.Stat(path)
	if err != nil || info.IsDir() {
		return err
	}
	if disk.HasOtherPath(path, info) { // eraseVerifiedPairs would skip it. It is scanned after the other link is removed.
		delete(g.setAsideFiles, name)
		return nil
	}
	known := g.setAsideFiles[name]
	if known == nil || known.size != info.Size() {
		if g.setAsideFiles == nil {
			g.setAsideFiles = map[string]*setAsideFile{}
		}
		g.setAsideFiles[name] = &setAsideFile{size: info.Size(), unchangedFrom: time.Now()}
		return nil
	}
	if !known.isScanned && time.Since(known.unchangedFrom) >= minUnchangedTime {
		known.isScanned = true
		if err := g.scanSetAsideFile(ctx, path, known); err != nil {
			return err
		}
	}
	if err := g.eraseUnneededPairs(ctx, path, known); err != nil {
		return err
	}
	pair := known.truncatedPair
	if pair == nil {
		return nil
	}
	entry, err := g.store.GetEntry(pair.id)
	isDeleted := (entry.Record != nil && entry.Record.IsTombstone() || g.hasEnded(pair.id, entry)) && !g.store.hasLostIndex()
	if err != nil || !isDeleted && !entry.GetShards().Has(pair.Shard) {
		return err
	}
	if err := g.store.Sync(); err != nil {
		return err
	}
	known.truncatedPair = nil
	return g.eraseVerifiedPairs(ctx, path, []obsoletePair{g.store.describeObsoletePair(*pair)})
}

// scanSetAsideFile sets the pairs of known, which describes the file at path.
func (g *garbageCollector) scanSetAsideFile(ctx context.Context, path string, known *setAsideFile) error {
	file, err := g.store.config.FS.Open(path, vfs.RandomReadsOption)
	if err != nil {
		return err
	}
	defer file.Close()
	var truncated *identifiedPair
	for found, err := range ScanFile(g.store.config.Params, backgroundReader{ctx, g.store, file}, known.size) {
		if err != nil {
			return err
		}
		// The extent of an aborted write can also exceed the file, and then has the later pairs.
		pair := found.getIdentifiedPair()
		if truncated = nil; g.store.getPairExtent(pair.Pair).getEnd() > known.size {
			truncated = &pair
		} else if found.IsIntact {
			known.intactPairs = append(known.intactPairs, pair)
		}
	}
	known.truncatedPair = truncated
	return nil
}

// backgroundReader reads file at the priority of the store's background work.
type backgroundReader struct {
	ctx   context.Context
	store *Store
	file  vfs.File
}

// ReadAt implements io.ReaderAt.
func (r backgroundReader) ReadAt(buffer []byte, offset int64) (count int, _ error) {
	err := r.store.runBackground(r.ctx, len(buffer), func() (err error) {
		count, err = r.file.ReadAt(buffer, offset)
		return err
	})
	return count, err
}
