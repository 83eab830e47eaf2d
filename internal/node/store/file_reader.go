package store

import (
	"errors"
	"fmt"
	"io"
	"iter"
	"math"
	"regexp"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/node/disk"
)

// FilePair is a pair in a file that is no part of an open store.
type FilePair struct {
	ID     blob.ID
	Shard  int
	Layout blob.Layout
	Offset int64
	// IsIntact means that every block has matched its checksum.
	IsIntact bool
}

// ScanFile yields the pairs of a cluster with params that start in the first size bytes of file, and the errors of its reads.
func ScanFile(params blob.Params, file io.ReaderAt, size int64) iter.Seq2[FilePair, error] {
	return func(yield func(FilePair, error) bool) {
		for found, err := range findPairs(params, file, size) {
			var pair FilePair
			if err == nil {
				pair = FilePair{ID: found.id, Shard: found.Shard, Layout: found.getLayout(params), Offset: found.location.offset}
				for group := 0; group < pair.Layout.GetGroupCount() && err == nil; group++ {
					_, err = pair.ReadTransfer(file, group)
				}
				if pair.IsIntact, found.isIntact = err == nil, err == nil; errors.Is(err, ErrCorrupt) {
					err = nil
				}
			}
			if !yield(pair, err) {
				return
			}
		}
	}
}

func (p FilePair) getIdentifiedPair() identifiedPair {
	return identifiedPair{p.ID, Pair{Shard: p.Shard, BlobSize: p.Layout.Size, IsLean: p.Layout.IsLean, location: location{offset: p.Offset}}}
}

// ReadTransfer is PairReader.ReadTransfer. The error wraps ErrCorrupt if the group is damaged or incomplete.
func (p FilePair) ReadTransfer(file io.ReaderAt, group int) ([]byte, error) {
	target := getStoredGroup(p.Layout.Params, p.getIdentifiedPair(), group)
	stored := make([]byte, target.length)
	count, err := file.ReadAt(stored, target.offset)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	blocks := target.getVerifiedBlocks(stored)
	if count < len(stored) || blocks == nil {
		return nil, fmt.Errorf("%w: group %d of blob %s, shard %d", ErrCorrupt, group, p.ID, p.Shard)
	}
	return slices.Concat(blocks...), nil
}

// IsStoreDirectory reports whether a directory whose entries have these names holds a store.
func IsStoreDirectory(names []string) bool {
	return slices.Contains(names, segmentDirectoryName) && slices.Contains(names, lockName)
}

// HasContent reports whether the entry name of a store's directory holds pairs or records.
func HasContent(name string) bool {
	return name == segmentDirectoryName || name == lostFoundDirectoryName || name == indexDirectoryName
}

// IsDisposable reports whether the entry name of a store's directory is one that the store creates, and that has no
// usable pair or record. "copies" is that of the node's copy store, whose files have the content of blobs.
func IsDisposable(name string) bool {
	return slices.Contains([]string{lockName, reserveDirectoryName, damagedDirectoryName, partialArchiveName, "copies"}, name)
}

// IsInUse reports whether directory holds the segments or the index of a store that another process has open.
func IsInUse(fileSystem vfs.FS, directory string) bool {
	storePath := directory + "/../" // PathJoin would ignore that directory may be a symbolic link.
	info, err := fileSystem.Stat(directory)
	if err != nil || fileSystem.PathBase(directory) == lostFoundDirectoryName || !slices.ContainsFunc([]string{segmentDirectoryName, indexDirectoryName}, func(name string) bool {
		childInfo, err := fileSystem.Stat(storePath + name)
		return err == nil && !disk.IsOtherFile(info, childInfo)
	}) {
		return false
	}
	lockPath := storePath + lockName
	names, _ := fileSystem.List(lockPath) // In format 1, it is a file.
	return disk.IsLocked(fileSystem, lockPath) ||
		slices.ContainsFunc(names, func(name string) bool { return disk.IsLocked(fileSystem, lockPath+"/"+name) })
}

// IsIndexDirectory reports whether a directory whose entries have these names holds an index.
func IsIndexDirectory(names []string) bool { return slices.ContainsFunc(names, isManifest) }

var indexFilePattern = regexp.MustCompile(`^(\d+\.(sst|log|blob)|(MANIFEST|OPTIONS)-\d+|marker\..*|LOCK)$`)

// IsIndexFile reports whether the entry name of an index's directory is one of Pebble's files.
func IsIndexFile(name string) bool { return indexFilePattern.MatchString(name) }

// IsPairFile reports whether name is that of a segment or an archive.
func IsPairFile(name string) bool {
	return isSetAsideSegmentName(name) || strings.HasSuffix(name, ".archive")
}

// ClosedIndex is the index of a store that is not running, opened without writing.
type ClosedIndex struct{ index *index }

// OpenClosedIndex opens the index in directory, which must belong to a cluster with params.
func OpenClosedIndex(fileSystem vfs.FS, directory string, params blob.Params) (*ClosedIndex, error) {
	db, err := openReadOnlyDatabase(fileSystem, directory)
	if err != nil {
		return nil, err
	}
	if _, err := readFormatKey(params, db); err != nil {
		return nil, errors.Join(err, db.Close())
	}
	return &ClosedIndex{&index{
		db: &database{DB: db, readOnly: true}, params: params, onCorruption: func(error) {},
		buffers: make([]partitionBuffer, params.PartitionCount),
	}}, nil
}

// Close releases the files.
func (c *ClosedIndex) Close() error { return c.index.db.Close() }

// ListRecords returns the records of partition. Of a blob whose upload is known to have left no pair here, it returns
// only the tombstones.
func (c *ClosedIndex) ListRecords(partition int) (records []blob.Record, listError error) {
	_, err := c.index.scanRange(getPartitionRange(c.index.params, partition), func(entry Entry) bool {
		var listed []blob.Record
		listed, listError = (&recordSet{index: c.index, entry: entry}).listRecords(nil, math.MaxInt)
		records = append(records, slices.DeleteFunc(listed, func(record blob.Record) bool {
			return entry.IsUnacknowledged && len(entry.Pairs) == 0 && !record.IsTombstone()
		})...)
		return listError == nil
	})
	return records, errors.Join(err, listError)
}
