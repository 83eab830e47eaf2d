package store

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/node/disk"
)

const (
	// minAppendBufferSize is the first buffer of a PairAppender. On a disk, each one that fills is followed by a larger
	// one, up to the size of a request and to the appender's share of maxAppendMemory.
	minAppendBufferSize = 252 << 10
	maxAppendMemory     = 48 << 20
)

// IncomingPair describes a pair that a PairAppender will store.
type IncomingPair struct {
	// Metadata must stay unchanged until group 0 has been appended.
	Metadata   *blob.Metadata
	Shard      int
	Generation uint32
	// MaxUpdateTime, unless 0, limits Pair.UpdatedAt. It is in Unix milliseconds.
	MaxUpdateTime int64
}

// VerifiedGroup is a pair group that matches its blob's metadata.
type VerifiedGroup struct {
	pair      IncomingPair
	index     int
	pairGroup []byte
}

// VerifyGroup hashes pairGroup, which the result aliases. The error wraps blob.ErrMismatch if the bytes are wrong.
func (p IncomingPair) VerifyGroup(group int, pairGroup []byte) (VerifiedGroup, error) {
	sliverIndex := p.Metadata.GetLayout().GetSliverIndex(p.Metadata.GetID(), p.Shard)
	if err := p.Metadata.VerifyPairGroup(group, sliverIndex, pairGroup); err != nil {
		return VerifiedGroup{}, err
	}
	return VerifiedGroup{p, group, pairGroup}, nil
}

// PairAppender writes pairs one after another to segments of its own, in large background requests that bypass
// the page cache. It writes each block once. It is for one goroutine, and after an error only Close may be called.
type PairAppender struct {
	store        *Store
	isRelocating bool // for compaction and conversion

	group    segmentGroup // of the latest pair
	target   *segment
	file     vfs.File // of target, for writing
	isDirect bool
	// The first filledSize bytes of buffer belong at bufferOffset, which is aligned.
	buffer       *disk.Buffer
	filledSize   int
	bufferOffset int64
	bufferSize   int
	writeResult  chan error // of the write in flight, if any

	open      *appendedPair // lacks the groups from nextGroup
	nextGroup int
	complete  []appendedPair
}

// appendedPair holds one of its segment's writer counts.
type appendedPair struct {
	identifiedPair // with the location of the original, if it is being relocated
	maxUpdateTime  int64
	target         *segment
	offset         int64
}

// NewPairAppender returns an appender. The pairs of a slot should be consecutive: the next slot then starts a new
// segment, unless the current one is below minSegmentSize, and a release removes whole files.
func (s *Store) NewPairAppender() *PairAppender { return &PairAppender{store: s} }

// Append copies group. The groups of a pair must come in order; group 0 discards an unfinished pair.
// The error is ErrFull if the free space is below the reserve or the disk is failing.
func (a *PairAppender) Append(ctx context.Context, group VerifiedGroup) error {
	incoming, layout := group.pair, group.pair.Metadata.GetLayout()
	if err := a.store.checkPairParameters(layout, incoming.Shard); err != nil {
		return err
	}
	pair := identifiedPair{
		incoming.Metadata.GetID(),
		Pair{Shard: incoming.Shard, Generation: incoming.Generation, BlobSize: layout.Size, IsLean: layout.IsLean},
	}
	if !a.canAppend(pair, group.index) {
		return fmt.Errorf("store: group %d of blob %s does not follow the previous group", group.index, pair.id)
	}
	appended := appendedPair{identifiedPair: pair, maxUpdateTime: cmp.Or(incoming.MaxUpdateTime, math.MaxInt64)}
	return a.appendGroup(ctx, appended, group.index, incoming.Metadata.Bytes(), group.pairGroup)
}

func (a *PairAppender) canAppend(pair identifiedPair, group int) bool {
	return group == 0 || a.open != nil && a.open.id == pair.id && a.open.Shard == pair.Shard && a.open.IsLean == pair.IsLean &&
		a.nextGroup == group
}

// appendGroup takes the metadata of group 0 from the start of content if metadata is nil.
func (a *PairAppender) appendGroup(ctx context.Context, pair appendedPair, group int, metadata, content []byte) error {
	stored := getStoredGroup(a.store.config.Params, pair.identifiedPair, group)
	if err := a.store.reserveSpace(stored.length, a.isRelocating); err != nil {
		return err
	}
	if group == 0 {
		if err := a.startPair(ctx, pair); err != nil {
			return err
		}
	}
	seed := getChecksumSeed(pair.id, pair.Pair)
	for index, run := range stored.runs[:stored.runCount] {
		source := &content
		if group == 0 && index == 0 && metadata != nil {
			source = &metadata
		}
		for block := range run.count {
			data, offset := (*source)[:run.getBlockSize(block)], run.getSubrun(block, 1).offset
			*source = (*source)[len(data):]
			if err := a.copyBytes(ctx, data); err != nil {
				return err
			}
			var checksum [checksumSize]byte
			binary.LittleEndian.PutUint32(checksum[:], seed.computeChecksum(offset, data))
			if err := a.copyBytes(ctx, checksum[:]); err != nil {
				return err
			}
		}
	}
	if a.nextGroup = group + 1; a.nextGroup == a.store.getLayout(pair.Pair).GetGroupCount() {
		a.complete, a.open = append(a.complete, *a.open), nil
	}
	return nil
}

func (a *PairAppender) getEndOffset() int64 { return a.bufferOffset + int64(a.filledSize) }

func (a *PairAppender) startPair(ctx context.Context, pair appendedPair) error {
	a.discardOpenPair()
	sizeLimit, group := int64(maxSegmentSize), segmentGroup{a.store.config.Params.GetPartition(pair.id), pair.Shard}
	if group != a.group && !a.isRelocating {
		sizeLimit, a.group = minSegmentSize, group
	}
	if a.target != nil && a.getEndOffset() >= sizeLimit {
		if err := a.flushBuffer(ctx); err != nil {
			return err
		}
		a.closeSegment()
	}
	if a.target == nil {
		if err := a.openSegment(); err != nil {
			return a.store.recordWriteError(nil, err)
		}
	}
	pair.target, pair.offset = a.target, a.getEndOffset()
	a.open = &pair
	a.store.segments.mutex.Lock()
	defer a.store.segments.mutex.Unlock()
	a.store.segments.addWriter(a.target)
	return nil
}

func (a *PairAppender) discardOpenPair() {
	if a.open != nil {
		a.store.segments.finishWrite(a.target, extent{a.open.offset, a.getEndOffset() - a.open.offset})
		a.open = nil
	}
}

func (a *PairAppender) openSegment() (err error) {
	set := a.store.segments
	set.mutex.Lock()
	a.target, a.bufferOffset = set.addSegment(), 0
	a.target.isAppending = true
	a.store.appenderCount.Add(1)
	set.addWriter(a.target)
	set.mutex.Unlock()
	if err := set.openForWriting(a.target); err != nil {
		return err
	}
	if a.file, err = set.fs.OpenReadWrite(set.getPath(a.target.number), vfs.WriteCategoryUnspecified); err == nil {
		a.isDirect = disk.BypassCache(a.file)
	}
	return err
}

// closeSegment requires that no write is in flight.
func (a *PairAppender) closeSegment() {
	if a.file != nil {
		_ = a.file.Close() // the segment's own descriptor syncs what was written
	}
	set := a.store.segments
	set.mutex.Lock()
	a.target.isAppending = false
	a.store.appenderCount.Add(-1)
	set.mutex.Unlock()
	set.finishWrite(a.target, extent{})
	a.target, a.file = nil, nil
}

func (a *PairAppender) copyBytes(ctx context.Context, data []byte) error {
	for len(data) > 0 {
		if a.buffer == nil {
			a.bufferSize = max(a.bufferSize, minAppendBufferSize)
			a.buffer = disk.GetBuffer(a.bufferSize)
		}
		count := copy(a.buffer.Bytes[a.filledSize:], data)
		if data, a.filledSize = data[count:], a.filledSize+count; a.filledSize == len(a.buffer.Bytes) {
			if a.isDirect {
				// One buffer is filled while another is written.
				share := int(disk.AlignDown(maxAppendMemory / (2 * a.store.appenderCount.Load())))
				limit := max(min(share, a.store.scheduler.GetRequestSize()), minAppendBufferSize)
				a.bufferSize = min(4*a.bufferSize+4*disk.BlockSize, limit)
			}
			if err := a.startWrite(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

// startWrite starts to write the whole blocks in the buffer, after the previous write. The rest moves to a new buffer.
func (a *PairAppender) startWrite(ctx context.Context) error {
	size := int(disk.AlignDown(int64(a.filledSize)))
	if err := a.waitForWrite(); err != nil || size == 0 {
		return err
	}
	s, target, file, written, offset := a.store, a.target, a.file, a.buffer, a.bufferOffset
	a.buffer, a.bufferOffset, a.filledSize = nil, offset+int64(size), a.filledSize-size
	if a.filledSize > 0 {
		a.buffer = disk.GetBuffer(a.bufferSize)
		copy(a.buffer.Bytes, written.Bytes[size:][:a.filledSize])
	}
	s.segments.mutex.Lock()
	target.size += int64(size)
	s.segments.totalBytes += int64(size)
	s.segments.mutex.Unlock()
	result := make(chan error, 1)
	a.writeResult = result
	go func() {
		defer written.Release()
		result <- s.writeInBackground(ctx, target, file, written.Bytes[:size], offset)
	}()
	return nil
}

func (s *Store) writeInBackground(ctx context.Context, target *segment, file vfs.File, data []byte, offset int64) error {
	for len(data) > 0 {
		size := min(len(data), s.scheduler.GetRequestSize())
		if err := s.runBackground(ctx, size, func() error {
			// An erasure uses the page cache, which is coherent only with the direct writes that do not overlap it in time.
			target.writeMutex.Lock()
			_, err := file.WriteAt(data[:size], offset)
			target.writeMutex.Unlock()
			if err != nil {
				return s.recordWriteError(nil, err)
			}
			return nil
		}); err != nil {
			return err
		}
		data, offset = data[size:], offset+int64(size)
	}
	s.segments.mutex.Lock()
	defer s.segments.mutex.Unlock()
	target.appendedSize = offset
	return nil
}

func (a *PairAppender) waitForWrite() (err error) {
	if a.writeResult != nil {
		err, a.writeResult = <-a.writeResult, nil
	}
	return err
}

// flushBuffer writes every complete pair. A pair that is still open has more than a block, so they end before its
// last one. Otherwise the last block is filled with zeros.
func (a *PairAppender) flushBuffer(ctx context.Context) error {
	if padding := disk.AlignUp(int64(a.filledSize)) - int64(a.filledSize); a.open == nil && padding > 0 {
		clear(a.buffer.Bytes[a.filledSize:][:padding])
		a.filledSize += int(padding)
	}
	return cmp.Or(a.startWrite(ctx), a.waitForWrite())
}

// CutBatch returns the pairs that were completed since the previous call. The caller must call Commit or Abort.
func (a *PairAppender) CutBatch(ctx context.Context) (*PairBatch, error) {
	if err := a.flushBuffer(ctx); err != nil {
		return nil, err
	}
	batch := &PairBatch{store: a.store, pairs: a.complete, isRelocating: a.isRelocating}
	a.complete = make([]appendedPair, 0, len(a.complete))
	return batch, nil
}

// Close discards the pairs that are in no batch. It must be called before the store is closed.
func (a *PairAppender) Close() {
	_ = a.waitForWrite()
	a.discardOpenPair()
	(&PairBatch{store: a.store, pairs: a.complete}).Abort()
	if a.target != nil {
		a.closeSegment()
	}
	a.buffer.Release()
	*a = PairAppender{store: a.store}
}

// PairBatch is pairs that have been written and are not yet visible. It may be passed to another goroutine
// than its appender's, and outlive the appender.
type PairBatch struct {
	store        *Store
	pairs        []appendedPair
	isRelocating bool
	entries      []Entry
}

// GetEntries returns, for each pair that Commit has made visible, the entry of its blob right after that.
func (b *PairBatch) GetEntries() []Entry { return b.entries }

// GetPairCount returns the number of pairs that Commit will store.
func (b *PairBatch) GetPairCount() int { return len(b.pairs) }

// Commit makes the pairs visible and durable, like PairWriter.Commit. After an error, any of them may be visible.
// Unless getLock is nil, each pair becomes visible under the lock of its partition, which is not held during a sync.
func (b *PairBatch) Commit(ctx context.Context, getLock func(partition int) sync.Locker) error {
	defer b.Abort()
	if len(b.pairs) == 0 {
		return nil
	}
	ids := make([]blob.ID, len(b.pairs))
	b.entries = make([]Entry, 0, len(b.pairs))
	for index, pair := range b.pairs {
		if ids[index] = pair.id; index == 0 || pair.target != b.pairs[index-1].target {
			if err := b.store.runBackground(ctx, 0, b.store.newSyncRequest(pair.target)); err != nil {
				return err
			}
		}
	}
	for _, run := range b.store.splitRuns(ids) {
		if err := b.indexRun(run, getLock); err != nil {
			return err
		}
	}
	return b.store.runBackground(ctx, 0, b.store.Sync)
}

// indexRun moves the first pairs of the batch, whose IDs are run, to the index.
func (b *PairBatch) indexRun(run []blob.ID, getLock func(partition int) sync.Locker) error {
	if getLock != nil {
		lock := getLock(b.store.config.Params.GetPartition(run[0]))
		lock.Lock()
		defer lock.Unlock()
	}
	isIndexed := make([]bool, len(run))
	err := b.store.updateBatch(run, func(index int, records *recordSet) (bool, error) {
		records.entry, isIndexed[index] = b.indexPair(records.entry, &b.pairs[index])
		if isIndexed[index] {
			b.entries = append(b.entries, records.entry)
		}
		return isIndexed[index], nil
	})
	for index, pair := range b.pairs[:len(run)] {
		b.store.finishPair(pair.target, pair.offset, pair.Pair, isIndexed[index])
	}
	b.pairs = b.pairs[len(run):]
	return err
}

// indexPair returns entry with the appended pair, unless that is a relocation of one that has changed.
func (b *PairBatch) indexPair(entry Entry, appended *appendedPair) (_ Entry, isIndexed bool) {
	pair, destination := appended.Pair, location{appended.target.number, appended.offset}
	if !b.isRelocating {
		pair.location = destination
		return b.store.withNewPair(entry, pair, appended.maxUpdateTime), true
	}
	current, found := entry.GetPair(pair.Shard)
	if isIndexed = found && current.location == pair.location; isIndexed {
		b.store.markObsolete(identifiedPair{entry.ID, current})
	}
	current.location, current.IsLean = destination, pair.IsLean
	return entry.withPair(current), isIndexed
}

// Abort discards the pairs. It does nothing after Commit.
func (b *PairBatch) Abort() {
	for _, pair := range b.pairs {
		b.store.finishPair(pair.target, pair.offset, pair.Pair, false)
	}
	b.pairs = nil
}
