package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"syscall"

	"github.com/vanterra/gimbal/internal/base/bufferpool"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/node/disk"
)

// PairReader reads one pair, even after its relocation. Its read methods are safe for concurrent use. They
// return ErrNotFound once a deleted pair has been erased. If the pair is damaged they drop it, call OnPairLost and
// return ErrCorrupt. The caller may pass the bytes that they return to bufferpool.Put.
type PairReader struct {
	store   *Store
	id      blob.ID
	pair    Pair
	segment *segment
	// background is nil if a client waits for the reads.
	background context.Context
	priority   disk.Priority
	// isDirect makes the reads verify the device and not the page cache.
	isDirect bool
}

var errChecksumMismatch = errors.New("checksum mismatch")

// isPairMissing reports whether err means that the store does not have a pair, or no longer has it.
func isPairMissing(err error) bool { return errors.Is(err, ErrNotFound) || errors.Is(err, ErrCorrupt) }

// SetBackground makes later reads yield the disk to clients, and stop waiting for it when ctx ends.
func (r *PairReader) SetBackground(ctx context.Context, priority disk.Priority) {
	r.background, r.priority = ctx, priority
}

// OpenPair opens the pair of shard, or returns ErrNotFound. entry may be outdated, so the reader's layout can differ
// from that in entry.
func (s *Store) OpenPair(entry Entry, shard int) (*PairReader, error) {
	for {
		pair, found := entry.GetPair(shard)
		if !found {
			return nil, ErrNotFound
		}
		source, err := s.segments.acquireSegment(pair.location.segment)
		if err == nil {
			return &PairReader{store: s, id: entry.ID, pair: pair, segment: source}, nil
		}
		if !errors.Is(err, fs.ErrNotExist) && !s.isUnreadableFile(err) {
			return nil, fmt.Errorf("store: open segment %d: %w", pair.location.segment, err)
		}
		// The file is lost if the index still refers to it; otherwise the pair has moved or is deleted.
		if _, err := s.dropDamagedPair(entry.ID, pair, err); err != nil {
			return nil, err
		}
		if entry, err = s.GetEntry(entry.ID); err != nil {
			return nil, err
		}
	}
}

// Close releases the reader. It must not run concurrently with a read.
func (r *PairReader) Close() {
	if r.segment != nil {
		r.store.segments.releaseSegment(r.segment)
		r.segment = nil
	}
}

// GetLayout returns the geometry of the pair.
func (r *PairReader) GetLayout() blob.Layout { return r.store.getLayout(r.pair) }

// ReadSlivers appends to slivers the primary slivers of a range of stripes within one group. They are
// slices of buffer, which it fills with one disk read.
func (r *PairReader) ReadSlivers(
	firstStripe, stripeCount int,
	slivers [][]byte,
) (buffer []byte, _ [][]byte, err error) {
	layout := r.GetLayout()
	group := layout.GetGroup(firstStripe)
	if firstStripe < 0 || stripeCount < 1 || stripeCount > layout.GetStripeCount()-firstStripe ||
		layout.GetGroup(firstStripe+stripeCount-1) != group {
		return nil, nil, fmt.Errorf(
			"store: %d stripes from %d are not within one group of a blob of %d",
			stripeCount,
			firstStripe,
			layout.GetStripeCount(),
		)
	}
	primaries, _ := getGroupRuns(layout, group)
	run := primaries.getSubrun(firstStripe%layout.GetStripesPerGroup(), stripeCount)
	if buffer, err = r.readBlocks(run); err != nil {
		return nil, nil, err
	}
	for block := range run.count {
		slivers = append(slivers, run.getBlock(buffer, block))
	}
	return buffer, slivers, nil
}

// ReadGroup returns the primary slivers of group and then, if withSecondaries is set, its secondary slivers.
func (r *PairReader) ReadGroup(group int, withSecondaries bool) ([]byte, error) {
	primaries, secondaries, err := r.findGroup(group)
	if err != nil {
		return nil, err
	}
	if !withSecondaries {
		return r.readContent(primaries)
	}
	return r.readContent(primaries, secondaries)
}

// ReadSecondaries returns the secondary slivers of group.
func (r *PairReader) ReadSecondaries(group int) ([]byte, error) {
	_, secondaries, err := r.findGroup(group)
	if err != nil {
		return nil, err
	}
	return r.readContent(secondaries)
}

// ReadTransfer returns all slivers of group, after the metadata if group is 0, with one disk read.
func (r *PairReader) ReadTransfer(group int) ([]byte, error) {
	if group != 0 {
		return r.ReadGroup(group, true)
	}
	primaries, secondaries := getGroupRuns(r.GetLayout(), 0)
	return r.readContent(getMetadataRun(r.GetLayout()), primaries, secondaries)
}

func (r *PairReader) findGroup(group int) (primaries, secondaries blockRun, err error) {
	layout := r.GetLayout()
	if group < 0 || group >= layout.GetGroupCount() {
		return primaries, secondaries, fmt.Errorf("store: group %d is outside [0, %d)", group, layout.GetGroupCount())
	}
	primaries, secondaries = getGroupRuns(layout, group)
	return primaries, secondaries, nil
}

// ReadMetadata returns the encoded metadata of the blob.
func (r *PairReader) ReadMetadata() ([]byte, error) {
	return r.readContent(getMetadataRun(r.GetLayout()))
}

// ReadProof returns the proof of a range of stripes; see blob.ReadProof.
func (r *PairReader) ReadProof(firstStripe, stripeCount int) ([]byte, error) {
	metadata := &metadataReader{reader: r}
	defer func() { bufferpool.Put(metadata.content) }()
	return blob.ReadProof(metadata, r.GetLayout(), firstStripe, stripeCount)
}

// metadataReader is an io.ReaderAt over the metadata that keeps the blocks of its last disk read.
type metadataReader struct {
	reader  *PairReader
	content []byte
	offset  int // of content within the metadata
}

func (m *metadataReader) ReadAt(data []byte, offset int64) (_ int, err error) {
	run := getMetadataRun(m.reader.GetLayout())
	start, end := int(offset), int(offset)+len(data)
	if start < 0 || start >= run.getDataLength() || end > run.getDataLength() {
		return 0, io.EOF
	}
	if start < m.offset || end > m.offset+len(m.content) {
		first := start / metadataBlockSize
		m.offset = first * metadataBlockSize
		count := max(end-1, start)/metadataBlockSize - first + 1
		bufferpool.Put(m.content)
		if m.content, err = m.reader.readContent(run.getSubrun(first, count)); err != nil {
			return 0, err
		}
	}
	return copy(data, m.content[start-m.offset:]), nil
}

// readContent is readBlocks without the checksums between the blocks.
func (r *PairReader) readContent(runs ...blockRun) ([]byte, error) {
	stored, err := r.readBlocks(runs...)
	if err != nil {
		return nil, err
	}
	content := stored[:0]
	for _, run := range runs {
		for block := range run.count {
			content = append(content, run.getBlock(stored[run.offset-runs[0].offset:], block)...)
		}
	}
	return content, nil
}

// readBlocks returns the verified stored form of adjacent runs, which it fetches with one disk read.
func (r *PairReader) readBlocks(runs ...blockRun) ([]byte, error) {
	start := runs[0].offset
	stored := bufferpool.Get(int(runs[len(runs)-1].getEndOffset() - start))
	damage, err := r.readStoredBytes(stored, start)
	if err != nil {
		return nil, err
	}
	seed := getChecksumSeed(r.id, r.pair)
	for _, run := range runs {
		if damage == nil && !seed.isIntact(run, stored[run.offset-start:]) {
			damage = fmt.Errorf("%w after offset %d", errChecksumMismatch, run.offset)
		}
	}
	if damage != nil {
		return r.handleDamage(damage, runs)
	}
	return stored, nil
}

// readStoredBytes fills stored from an offset within the pair. damage is an error that is the pair's own.
func (r *PairReader) readStoredBytes(stored []byte, offset int64) (damage, err error) {
	readAt, offset := r.segment.file.ReadAt, r.pair.location.offset+offset
	if r.isDirect {
		readAt = r.readDirectAt
	} else if disk.ReadCached(r.segment.file, stored, offset) {
		return nil, nil
	}
	read := func() error {
		_, err := readAt(stored, offset)
		if errors.Is(err, syscall.EIO) {
			_, err = readAt(stored, offset)
		}
		return err
	}
	if r.background == nil {
		err = r.store.scheduler.RunForeground(read)
	} else {
		err = r.store.scheduler.RunBackground(r.background, r.priority, len(stored), read)
	}
	switch {
	case err == nil:
		return nil, nil
	case errors.Is(err, io.EOF), errors.Is(err, fs.ErrNotExist), r.store.isUnreadableFile(err):
		return err, nil
	default:
		return nil, fmt.Errorf("store: read segment %d: %w", r.segment.number, err)
	}
}

// readDirectAt is ReadAt past the page cache.
func (r *PairReader) readDirectAt(data []byte, offset int64) (int, error) {
	file, err := r.store.segments.openBackgroundFile(r.segment)
	if err != nil {
		return 0, err
	}
	start := disk.AlignDown(offset)
	buffer := disk.GetBuffer(int(disk.AlignUp(offset+int64(len(data))) - start))
	defer buffer.Release()
	// The file may end within the last block.
	if count, err := file.ReadAt(buffer.Bytes, start); count < int(offset-start)+len(data) {
		return 0, err
	}
	return copy(data, buffer.Bytes[offset-start:]), nil
}

// handleDamage drops the pair if the index still refers to the bytes that were read. Otherwise they have been
// erased, and it reads runs from the pair's new location, if there is one. Secondary slivers do not outlast a conversion.
func (r *PairReader) handleDamage(damage error, runs []blockRun) ([]byte, error) {
	s := r.store
	isDropped, err := s.dropDamagedPair(r.id, r.pair, damage)
	if isDropped || err != nil {
		s.segments.sealSegment(r.segment)
		return nil, errors.Join(fmt.Errorf("%w: blob %s, shard %d: %w", ErrCorrupt, r.id, r.pair.Shard, damage), err)
	}
	entry, err := s.GetEntry(r.id)
	if err != nil {
		return nil, err
	}
	moved, err := s.OpenPair(entry, r.pair.Shard)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", err, damage)
	}
	defer moved.Close()
	if runs, err = moved.locateRuns(runs, r.GetLayout()); err != nil {
		return nil, err
	}
	moved.background, moved.priority, moved.isDirect = r.background, r.priority, r.isDirect
	return moved.readBlocks(runs...)
}

// locateRuns translates runs of layout to the pair of r. The error is ErrNotFound if that lacks their secondary slivers.
func (r *PairReader) locateRuns(runs []blockRun, layout blob.Layout) ([]blockRun, error) {
	runs, isFound := convertRuns(runs, layout, r.GetLayout())
	if !isFound {
		return nil, fmt.Errorf("%w: the layout of blob %s, shard %d has changed", ErrNotFound, r.id, r.pair.Shard)
	}
	return runs, nil
}

// dropDamagedPair removes pair from the index, unless it has been replaced, moved or deleted.
func (s *Store) dropDamagedPair(id blob.ID, pair Pair, cause error) (isDropped bool, err error) {
	err = s.updateEntry(id, func(entry Entry) (Entry, bool) {
		current, found := entry.GetPair(pair.Shard)
		isDropped = found && current.location == pair.location
		switch {
		case !isDropped:
		case errors.Is(cause, fs.ErrNotExist) || errors.Is(cause, io.EOF):
			s.segments.unlistSegment(current.location.segment)
		case isFileError(cause):
			s.segments.preserveExtent(current.location)
			s.unreadable.recordPair(identifiedPair{id, current})
		}
		return entry.withoutPair(pair.Shard), isDropped
	})
	if isDropped {
		s.segments.markDamaged(pair.location.segment)
		s.metrics.lostPairs.Inc()
		s.config.Logger.Warn(
			"dropped a damaged pair",
			"blob",
			id,
			"shard",
			pair.Shard,
			"segment",
			pair.location.segment,
			"error",
			cause,
		)
		s.config.OnPairLost(id, pair.Shard)
	}
	return isDropped, err
}

// verifyPair reads every block of pair from the device.
func (s *Store) verifyPair(id blob.ID, pair Pair) error {
	reader, err := s.OpenPair(Entry{ID: id, Pairs: []Pair{pair}}, pair.Shard)
	if err != nil {
		return err
	}
	defer reader.Close()
	return reader.VerifyGroups(0, reader.GetLayout().GetGroupCount())
}

// VerifyGroups reads the groups in [firstGroup, endGroup) from the device, and with group 0 the metadata.
func (r *PairReader) VerifyGroups(firstGroup, endGroup int) error {
	direct := *r
	direct.isDirect = true
	for group := firstGroup; group < endGroup; group++ {
		content, err := direct.ReadTransfer(group)
		if err != nil {
			return err
		}
		bufferpool.Put(content)
	}
	return nil
}
