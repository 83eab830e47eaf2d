package store

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/node/disk"
)

// maxReadGap is the most bytes between two groups that are read in order to save a request.
const maxReadGap = 32 << 10

// GroupKey names one group of a blob's pair.
type GroupKey struct {
	ID    blob.ID
	Group int
	// OmitsSecondaries asks for the group as a lean pair has it.
	OmitsSecondaries bool
}

// GroupContent holds what PairReader.ReadTransfer would return for each of several groups. The bytes stay where the
// disk put them, between their checksums.
type GroupContent struct {
	// Groups has the blocks of each group, or nil if its pair is missing or damaged.
	Groups [][][]byte
	// IsLean is set by ReadGroups for each group that is in the lean layout.
	IsLean []bool
	buffer *disk.Buffer
}

// Release recycles the bytes.
func (c GroupContent) Release() { c.buffer.Release() }

// GetBlocks returns the blocks of all groups, in order.
func (c GroupContent) GetBlocks() [][]byte { return slices.Concat(c.Groups...) }

type identifiedPair struct {
	id blob.ID
	Pair
}

// storedGroup is the blocks of one group of a pair, after those of the metadata if it is group 0.
type storedGroup struct {
	identifiedPair
	index       int
	runs        [3]blockRun
	runCount    int
	extent      // in the segment
	contentSize int
}

func getStoredGroup(params blob.Params, pair identifiedPair, group int) storedGroup {
	layout := pair.getLayout(params)
	primaries, secondaries := getGroupRuns(layout, group)
	stored := storedGroup{identifiedPair: pair, index: group, runs: [3]blockRun{primaries, secondaries}, runCount: 2}
	if group == 0 {
		stored.runs, stored.runCount = [3]blockRun{getMetadataRun(layout), primaries, secondaries}, 3
	}
	stored.extent = extent{
		pair.location.offset + stored.runs[0].offset,
		secondaries.getEndOffset() - stored.runs[0].offset,
	}
	for _, run := range stored.runs[:stored.runCount] {
		stored.contentSize += run.getDataLength()
	}
	return stored
}

// omitSecondaries removes the last run.
func (g *storedGroup) omitSecondaries() {
	g.runCount--
	g.length -= int64(g.runs[g.runCount].getStoredLength())
	g.contentSize -= g.runs[g.runCount].getDataLength()
}

func compareLocations(a, b location) int {
	return cmp.Or(cmp.Compare(a.segment, b.segment), cmp.Compare(a.offset, b.offset))
}

// listPairs returns the pairs of partition with one of shards, in the order in which they are on the disk.
func (s *Store) listPairs(partition int, shards committee.ShardSet) (pairs []identifiedPair, _ error) {
	err := s.scanPairs(committee.NewPartitionSet(partition), func(id blob.ID, pair Pair) bool {
		if shards.Has(pair.Shard) {
			pairs = append(pairs, identifiedPair{id, pair})
		}
		return true
	})
	slices.SortFunc(pairs, func(a, b identifiedPair) int { return compareLocations(a.location, b.location) })
	return pairs, err
}

// batchGroups yields the groups of pairs in batches that end once they have batchBytes. It reuses the slice.
func (s *Store) batchGroups(pairs []identifiedPair, batchBytes int64) iter.Seq[[]storedGroup] {
	return func(yield func([]storedGroup) bool) {
		var batch []storedGroup
		var size int64
		for _, pair := range pairs {
			for group := range s.getLayout(pair.Pair).GetGroupCount() {
				batch = append(batch, getStoredGroup(s.config.Params, pair, group))
				if size += batch[len(batch)-1].length; size >= batchBytes {
					if !yield(batch) {
						return
					}
					batch, size = batch[:0], 0
				}
			}
		}
		if len(batch) > 0 {
			yield(batch)
		}
	}
}

// ReadGroups reads groups of the pairs of shard as background work, past the page cache, in the order of
// the disk, and with one request for those that are adjacent. It verifies their checksums, and treats damage like PairReader.
// It fails if the groups before the last have more than maxSize bytes.
func (s *Store) ReadGroups(
	ctx context.Context,
	priority disk.Priority,
	shard int,
	keys []GroupKey,
	maxSize int,
) (GroupContent, error) {
	groups, isMissing := make([]storedGroup, len(keys)), make([]bool, len(keys))
	isLean := make([]bool, len(keys))
	var pair Pair
	var isStored bool
	size := 0
	for index, key := range keys {
		if size > maxSize {
			return GroupContent{}, fmt.Errorf(
				"store: the first %d groups have %d bytes, expected at most %d",
				index,
				size,
				maxSize,
			)
		}
		if index == 0 || key.ID != keys[index-1].ID {
			var err error
			if pair, isStored, err = s.findPair(key.ID, shard); err != nil {
				return GroupContent{}, err
			}
		}
		if isMissing[index] = !isStored; isMissing[index] {
			continue
		}
		if groupCount := s.getLayout(pair).GetGroupCount(); key.Group < 0 || key.Group >= groupCount {
			return GroupContent{}, fmt.Errorf("store: group %d is outside [0, %d)", key.Group, groupCount)
		}
		groups[index] = getStoredGroup(s.config.Params, identifiedPair{key.ID, pair}, key.Group)
		if isLean[index] = s.getLayout(pair).WithLean(pair.IsLean || key.OmitsSecondaries).IsLean; isLean[index] {
			groups[index].omitSecondaries()
		}
		size += groups[index].contentSize
	}
	content, err := s.readStoredGroups(ctx, priority, groups, isMissing)
	content.IsLean = isLean
	return content, err
}

// readSpan is one disk request: an aligned extent of a segment, and the indexes of the groups within it.
type readSpan struct {
	segment uint64
	extent
	indexes []int
}

// planSpans joins the groups that are not missing into spans of at most sizeLimit bytes, in the order of the disk.
func planSpans(groups []storedGroup, isMissing []bool, sizeLimit int64) (spans []readSpan) {
	order := make([]int, 0, len(groups))
	for index := range groups {
		if !isMissing[index] {
			order = append(order, index)
		}
	}
	getLocation := func(index int) location { return location{groups[index].location.segment, groups[index].offset} }
	slices.SortFunc(order, func(a, b int) int { return compareLocations(getLocation(a), getLocation(b)) })
	spans = make([]readSpan, 0, len(order))
	var last *readSpan
	for position, index := range order {
		group := &groups[index]
		start, end := disk.AlignDown(group.offset), disk.AlignUp(group.getEnd())
		if last == nil || last.segment != group.location.segment || start > last.getEnd()+maxReadGap ||
			end-last.offset > sizeLimit {
			spans = append(spans, readSpan{segment: group.location.segment, extent: extent{offset: start}, indexes: order[position:position]})
			last = &spans[len(spans)-1]
		}
		last.length = max(last.length, end-last.offset)
		last.indexes = last.indexes[:len(last.indexes)+1]
	}
	return spans
}

// groupReader holds the state of one readStoredGroups.
type groupReader struct {
	store    *Store
	priority disk.Priority
	groups   []storedGroup
	content  GroupContent
	// reads is the next batch for the disk, with the span and the acquired segment of each.
	reads     []disk.Read
	spans     []readSpan
	segments  []*segment
	batchSize int
}

// readStoredGroups skips the groups for which isMissing is set.
func (s *Store) readStoredGroups(
	ctx context.Context, priority disk.Priority, groups []storedGroup, isMissing []bool,
) (GroupContent, error) {
	spans, size := planSpans(groups, isMissing, int64(s.scheduler.GetRequestSize())), 0
	for _, span := range spans {
		size += int(span.length)
	}
	r := groupReader{store: s, priority: priority, groups: groups}
	r.content = GroupContent{Groups: make([][][]byte, len(groups)), buffer: disk.GetBuffer(size)}
	err := r.readSpans(ctx, spans)
	for index := 0; index < len(groups) && err == nil; index++ {
		if !isMissing[index] && r.content.Groups[index] == nil {
			r.content.Groups[index], err = r.readSingleGroup(ctx, &groups[index])
		}
	}
	if err != nil {
		r.content.Release()
		return GroupContent{}, err
	}
	return r.content, nil
}

// readSpans sets the content of the intact groups of spans. Its only error is that of ctx: readSingleGroup meets any
// other again if it matters.
func (r *groupReader) readSpans(ctx context.Context, spans []readSpan) error {
	set, remaining := r.store.segments, r.content.buffer.Bytes
	for _, span := range spans {
		buffer := remaining[:span.length]
		remaining = remaining[span.length:]
		if !r.store.scheduler.IsWithinRequest(len(r.reads)+1, r.batchSize+len(buffer)) {
			if err := r.readBatch(ctx); err != nil {
				return err
			}
		}
		target, file, err := set.acquireBackgroundFile(span.segment)
		if err != nil {
			continue
		}
		if r.readCachedGroups(file, span, buffer) {
			set.releaseSegment(target)
			r.verifySpan(span, buffer)
			continue
		}
		r.reads = append(r.reads, disk.Read{File: file, Buffer: buffer, Offset: span.offset})
		r.spans, r.segments, r.batchSize = append(r.spans, span), append(r.segments, target), r.batchSize+len(buffer)
	}
	return r.readBatch(ctx)
}

// readBatch performs r.reads in one turn at the disk, and empties the batch.
func (r *groupReader) readBatch(ctx context.Context) error {
	if len(r.reads) == 0 {
		return nil
	}
	err := r.store.scheduler.ReadInBackground(ctx, r.priority, r.reads)
	for index, read := range r.reads {
		r.store.segments.releaseSegment(r.segments[index])
		r.verifySpan(r.spans[index], read.Buffer[:read.Size])
	}
	r.reads, r.spans, r.segments, r.batchSize = r.reads[:0], r.spans[:0], r.segments[:0], 0
	return err
}

// verifySpan sets the content of the groups of span that are intact in stored, which starts at the span's offset.
func (r *groupReader) verifySpan(span readSpan, stored []byte) {
	for _, index := range span.indexes {
		if group := &r.groups[index]; group.getEnd() <= span.offset+int64(len(stored)) {
			r.content.Groups[index] = group.getVerifiedBlocks(stored[group.offset-span.offset:])
		}
	}
}

// readCachedGroups reads the groups of span into buffer and returns true, if that needs no disk access. Unlike a disk
// request, it skips the gaps between them.
func (r *groupReader) readCachedGroups(file vfs.File, span readSpan, buffer []byte) bool {
	for indexes := span.indexes; len(indexes) > 0; {
		start, end := r.groups[indexes[0]].offset, r.groups[indexes[0]].offset
		for ; len(indexes) > 0 && r.groups[indexes[0]].offset <= end; indexes = indexes[1:] {
			end = max(end, r.groups[indexes[0]].getEnd())
		}
		if !disk.ReadCached(file, buffer[start-span.offset:end-span.offset], start) {
			return false
		}
	}
	return true
}

// getVerifiedBlocks returns the blocks in stored, or nil unless they all match their checksums.
func (g *storedGroup) getVerifiedBlocks(stored []byte) [][]byte {
	seed := getChecksumSeed(g.id, g.Pair)
	blocks := make([][]byte, 0, g.runs[0].count+g.runs[1].count+g.runs[2].count)
	for _, run := range g.runs[:g.runCount] {
		if !seed.isIntact(run, stored) {
			return nil
		}
		for block := range run.count {
			blocks = append(blocks, run.getBlock(stored, block))
		}
		stored = stored[run.getStoredLength():]
	}
	return blocks
}

// readSingleGroup uses a PairReader, which follows a pair that has moved and drops one that is damaged. It returns
// nil if the pair is missing.
func (r *groupReader) readSingleGroup(ctx context.Context, group *storedGroup) ([][]byte, error) {
	r.store.segments.closeCachedFile(group.location.segment)
	reader, err := r.store.OpenPair(Entry{ID: group.id, Pairs: []Pair{group.Pair}}, group.Shard)
	var content []byte
	if err == nil {
		reader.SetBackground(ctx, r.priority)
		reader.isDirect = true
		var runs []blockRun
		if runs, err = reader.locateRuns(group.runs[:group.runCount], r.store.getLayout(group.Pair)); err == nil {
			content, err = reader.readContent(runs...)
		}
		reader.Close()
	}
	if isPairMissing(err) {
		return nil, nil
	}
	return [][]byte{content}, err
}
