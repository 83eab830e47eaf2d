package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"syscall"

	"github.com/vanterra/gimbal/internal/blob"
)

// PairReader reads one pair, even after its deletion or relocation. Its read methods are safe for
// concurrent use. They verify checksums; if the pair is damaged they drop it, call OnPairLost and
// return ErrCorrupt. A method that takes a buffer overwrites it, and allocates if its capacity is
// too small.
type PairReader struct {
	store   *Store
	id      blob.ID
	pair    Pair
	segment *segment
}

// OpenPair opens the pair of shard, or returns ErrNotFound. entry may be outdated.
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
		if !errors.Is(err, fs.ErrNotExist) {
			return nil, fmt.Errorf("store: open segment %d: %w", pair.location.segment, err)
		}
		// The file is lost if the index still refers to it; otherwise the pair has moved or is deleted.
		if err := s.dropDamagedPair(entry.ID, pair, err); err != nil {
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

// Layout returns the geometry of the blob.
func (r *PairReader) Layout() blob.Layout { return r.store.getLayout(r.pair) }

// ReadPrimaries returns the concatenated primary slivers of a range of stripes, with one disk read
// per group.
func (r *PairReader) ReadPrimaries(firstStripe, stripeCount int, buffer []byte) (_ []byte, err error) {
	layout := r.Layout()
	if firstStripe < 0 || stripeCount < 0 || stripeCount > layout.StripeCount()-firstStripe {
		return nil, fmt.Errorf("store: %d stripes from %d are outside [0, %d)", stripeCount, firstStripe, layout.StripeCount())
	}
	groupLength := layout.StripesPerGroup()
	buffer = buffer[:0]
	for stripeCount > 0 && err == nil {
		primaries, _ := getGroupRuns(layout, firstStripe/groupLength)
		count := min(stripeCount, primaries.count-firstStripe%groupLength)
		buffer, err = r.appendRuns(buffer, primaries.getSubrun(firstStripe%groupLength, count))
		firstStripe, stripeCount = firstStripe+count, stripeCount-count
	}
	return buffer, err
}

// ReadPairGroup returns the primary and then the secondary slivers of group.
func (r *PairReader) ReadPairGroup(group int, buffer []byte) ([]byte, error) {
	layout := r.Layout()
	if group < 0 || group >= layout.GroupCount() {
		return nil, fmt.Errorf("store: group %d is outside [0, %d)", group, layout.GroupCount())
	}
	primaries, secondaries := getGroupRuns(layout, group)
	return r.appendRuns(buffer[:0], primaries, secondaries)
}

// ReadMetadata returns the encoded metadata of the blob.
func (r *PairReader) ReadMetadata() ([]byte, error) {
	return r.appendRuns(nil, getMetadataRun(r.Layout()))
}

// ReadProof returns the proof of a range of stripes; see blob.ReadProof.
func (r *PairReader) ReadProof(firstStripe, stripeCount int) ([]byte, error) {
	blocks := &metadataReader{reader: r, scratch: getScratch(0)}
	defer scratchPool.Put(blocks.scratch)
	return blob.ReadProof(blocks, r.Layout(), firstStripe, stripeCount)
}

// metadataReader is an io.ReaderAt over the metadata that keeps the blocks of its last disk read.
type metadataReader struct {
	reader  *PairReader
	scratch *[]byte
	offset  int // of scratch within the metadata
}

func (m *metadataReader) ReadAt(data []byte, offset int64) (_ int, err error) {
	run := getMetadataRun(m.reader.Layout())
	start, end := int(offset), int(offset)+len(data)
	if start < 0 || start >= run.getDataLength() || end > run.getDataLength() {
		return 0, io.EOF
	}
	if start < m.offset || end > m.offset+len(*m.scratch) {
		first := start / metadataBlockSize
		m.offset = first * metadataBlockSize
		count := max(end-1, start)/metadataBlockSize - first + 1
		if *m.scratch, err = m.reader.appendRuns((*m.scratch)[:0], run.getSubrun(first, count)); err != nil {
			return 0, err
		}
	}
	return copy(data, (*m.scratch)[start-m.offset:]), nil
}

// appendRuns appends the content of adjacent runs, which it fetches with one disk read.
func (r *PairReader) appendRuns(data []byte, runs ...blockRun) ([]byte, error) {
	start := runs[0].offset
	scratch := getScratch(int(runs[len(runs)-1].getEndOffset() - start))
	defer scratchPool.Put(scratch)
	if err := r.readStoredBytes(*scratch, start); err != nil {
		return nil, err
	}
	seed := getChecksumSeed(r.id, r.pair.Shard)
	for _, run := range runs {
		var isIntact bool
		data = slices.Grow(data, run.getDataLength())
		if data, isIntact = seed.appendContent(data, run, (*scratch)[run.offset-start:]); !isIntact {
			return nil, r.reportDamage(fmt.Errorf("checksum mismatch after offset %d", run.offset))
		}
	}
	return data, nil
}

// readStoredBytes fills stored from an offset within the pair.
func (r *PairReader) readStoredBytes(stored []byte, offset int64) error {
	_, err := r.segment.file.ReadAt(stored, r.pair.location.offset+offset)
	if errors.Is(err, syscall.EIO) {
		_, err = r.segment.file.ReadAt(stored, r.pair.location.offset+offset)
	}
	switch {
	case err == nil:
		return nil
	// A repeated EIO is a bad sector, unless the whole disk is failing: then the data may come
	// back, and no replacement could be stored.
	case errors.Is(err, io.EOF), errors.Is(err, syscall.EIO) && r.store.probeDisk() == nil:
		return r.reportDamage(err)
	default:
		return fmt.Errorf("store: read segment %d: %w", r.segment.number, err)
	}
}

func (r *PairReader) reportDamage(cause error) error {
	r.store.segments.sealSegment(r.segment)
	return errors.Join(fmt.Errorf("%w: blob %s, shard %d: %w", ErrCorrupt, r.id, r.pair.Shard, cause),
		r.store.dropDamagedPair(r.id, r.pair, cause))
}

// dropDamagedPair removes pair from the index, unless it has been replaced, moved or deleted.
func (s *Store) dropDamagedPair(id blob.ID, pair Pair, cause error) error {
	isDropped := false
	err := s.updateEntry(id, func(entry Entry) (Entry, bool) {
		current, found := entry.GetPair(pair.Shard)
		isDropped = found && current.location == pair.location
		return entry.withoutPair(pair.Shard), isDropped
	})
	if isDropped {
		s.metrics.lostPairs.Inc()
		s.config.Logger.Warn("dropped a damaged pair", "blob", id, "shard", pair.Shard, "segment", pair.location.segment, "error", cause)
		s.config.OnPairLost(id, pair.Shard)
	}
	return err
}
