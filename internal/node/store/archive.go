package store

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vanterra/gimbal/internal/base/bufferpool"
	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/node/disk"
)

// An archive is a file in lost+found. It has archiveMagic, the length and CRC-32 of its ArchiveHeader, that header, and
// then pairs as in a segment.
const (
	archiveMagic          = "gimbal archive 1"
	archivePrefixSize     = len(archiveMagic) + 8
	maxArchiveHeaderSize  = 64 << 20
	partialArchiveName    = "archive.partial"
	maxArchiveContentSize = 256 << 20
)

// ArchiveHeader is the part of an index that belongs to the pairs of an archive.
type ArchiveHeader struct {
	Partition int `cbor:"1,keyasint"`
	// Marker is the result of GetLastMarker.
	Marker  Marker        `cbor:"2,keyasint"`
	Records []blob.Record `cbor:"3,keyasint"`
	// RefutedRecords are of retired writer keys, so each counts only if f + 1 shards have held it.
	RefutedRecords []RefutedRecord `cbor:"4,keyasint,omitempty"`
}

// RefutedRecord is a record, and the shards whose pairs it has kept on the node.
type RefutedRecord struct {
	Record blob.Record        `cbor:"1,keyasint"`
	Shards committee.ShardSet `cbor:"2,keyasint"`
}

// IsArchiveFull reports whether an archive of entries should get no more, so that the erasure of the originals can make
// room for the next.
func (s *Store) IsArchiveFull(entries []Entry) bool {
	return s.getTotalPairLength(entries) >= min(maxArchiveContentSize, cmp.Or(s.getReserveBytes()/4, maxArchiveContentSize))
}

func (s *Store) getTotalPairLength(entries []Entry) (length int64) {
	for _, entry := range entries {
		for _, pair := range entry.Pairs {
			length += s.getPairLength(pair)
		}
	}
	return length
}

// WriteArchive durably copies header and the pairs of entries to a new file in lost+found. An unreadable pair stays in its
// segment, which is set aside whole. After an error, the caller must not delete any of the pairs.
func (s *Store) WriteArchive(ctx context.Context, header ArchiveHeader, entries []Entry) error {
	select {
	case s.archiveSemaphore <- struct{}{}:
		defer func() { <-s.archiveSemaphore }()
	case <-ctx.Done():
		return ctx.Err()
	}
	encoded, path := codec.Marshal(header), s.getPath(partialArchiveName)
	if err := s.reserveSpace(int64(len(encoded))+s.getTotalPairLength(entries), true); err != nil {
		return err
	}
	file, err := s.config.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	prefix := binary.LittleEndian.AppendUint32([]byte(archiveMagic), uint32(len(encoded)))
	_, err = file.Write(append(binary.LittleEndian.AppendUint32(prefix, crc32.ChecksumIEEE(encoded)), encoded...))
	for _, entry := range entries {
		for index := 0; index < len(entry.Pairs) && err == nil; index++ {
			err = s.copyStoredPair(ctx, file, entry.ID, entry.Pairs[index])
		}
	}
	if err == nil {
		err = s.runBackground(ctx, 0, file.Sync)
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return errors.Join(err, s.config.FS.Remove(path))
	}
	return s.collector.moveToLostFound(s.config.Directory, partialArchiveName, fmt.Sprintf("%d-%s.archive", header.Partition, entries[0].ID))
}

// copyStoredPair writes pair to output as it is stored.
func (s *Store) copyStoredPair(ctx context.Context, output io.Writer, id blob.ID, pair Pair) error {
	for _, unreadable := range s.unreadable.getPairs(id) {
		if unreadable == pair {
			s.segments.unlistSegment(pair.location.segment)
			return nil
		}
	}
	reader, err := s.OpenPair(Entry{ID: id, Pairs: []Pair{pair}}, pair.Shard)
	if err != nil {
		return err
	}
	defer reader.Close()
	reader.SetBackground(ctx, disk.Normal)
	layout, seed := reader.GetLayout(), getChecksumSeed(id, reader.pair)
	for group := range layout.GetGroupCount() {
		primaries, secondaries := getGroupRuns(layout, group)
		runs := []blockRun{getMetadataRun(layout), primaries, secondaries}[min(group, 1):]
		stored, err := reader.readBlocks(runs...)
		if err != nil {
			return err
		}
		if seed.isIntact(runs[0], stored) {
			_, err = output.Write(stored)
		} else {
			err = fmt.Errorf("the layout of blob %s, shard %d has changed", id, pair.Shard)
		}
		if bufferpool.Put(stored); err != nil {
			return err
		}
	}
	return nil
}

// ReadArchiveHeader returns nil if file is not an archive.
func ReadArchiveHeader(file io.ReaderAt) (*ArchiveHeader, error) {
	prefix := make([]byte, archivePrefixSize)
	if count, err := file.ReadAt(prefix, 0); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	} else if count < len(prefix) || !bytes.HasPrefix(prefix, []byte(archiveMagic)) {
		return nil, nil
	}
	size, checksum := binary.LittleEndian.Uint32(prefix[len(archiveMagic):]), binary.LittleEndian.Uint32(prefix[len(archiveMagic)+4:])
	encoded, err := io.ReadAll(io.NewSectionReader(file, int64(len(prefix)), int64(min(size, maxArchiveHeaderSize))))
	if err != nil {
		return nil, err
	} else if crc32.ChecksumIEEE(encoded) != checksum {
		return nil, fmt.Errorf("the header of the archive is damaged: %w", errChecksumMismatch)
	}
	header := new(ArchiveHeader)
	return header, codec.Unmarshal(encoded, header)
}
