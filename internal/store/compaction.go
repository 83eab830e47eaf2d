package store

import (
	"cmp"
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/bufferpool"
	"github.com/vanterra/gimbal/internal/wait"
)

const (
	// A segment is compacted once deletions in it have paused for compactionQuietPeriod, since a
	// release or a mass expiry that is under way would delete the pairs that were just copied.
	compactionQuietPeriod = 5 * time.Second
	maxCompactionDelay    = 2 * time.Minute // since the first garbage, if deletions never pause
	compactionRetryDelay  = 15 * time.Second
	minGarbageFraction    = 0.05
	// Copying is limited to maxCompactionRate bytes/s times the segment's garbage fraction.
	maxCompactionRate = 256 << 20
	// A release leaves garbage on many nodes at once, and a read cannot avoid them all. During a handover, a round
	// without a backlog therefore takes one to two times minSpreadTime (journal/store.md).
	minSpreadTime = 40 * time.Second
	// One scan of the index finds the pairs of at most this many bytes of segments, or of one segment.
	compactionRoundBytes = 1 << 30
	copyChunkSize        = 1 << 20
	copyBatchBytes       = 8 << 20 // per fsync
)

// victim is a segment that was chosen for compaction.
type victim struct {
	*segment
	garbageFraction float64
	copyBytes       int64
	pairs           []identifiedPair
}

type identifiedPair struct {
	id blob.ID
	Pair
}

// relocation is a copy of a pair that the index does not refer to yet.
type relocation struct {
	identifiedPair
	target      *segment
	destination location
}

// sealEmptySegments returns the segments without pairs and writers, with their relocationSequence.
func (set *segmentSet) sealEmptySegments() map[*segment]uint64 {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	empty := map[*segment]uint64{}
	for _, candidate := range set.segments {
		if candidate.liveBytes == 0 && candidate.writerCount == 0 {
			set.deactivateSegment(candidate)
			empty[candidate] = candidate.relocationSequence
		}
	}
	return empty
}

// removeEmptySegments deletes the segments that hold only garbage, after syncing the index. If the
// disk is too full for that, it still deletes those whose pairs were all deleted: should the
// deletions be lost in a crash, Open repeats them when it finds the file missing.
func (s *Store) removeEmptySegments() error {
	empty := s.segments.sealEmptySegments()
	if len(empty) == 0 {
		return nil
	}
	syncError := s.Sync()
	var err error
	for target, relocationSequence := range empty {
		if syncError == nil || errors.Is(syncError, ErrFull) && relocationSequence <= s.index.getDurableSequence() {
			err = cmp.Or(s.segments.removeSegment(target), err)
		}
	}
	return err
}

// chooseVictims returns the segments that are due for compaction, those with most garbage first.
// hasBacklog means that more are due than fit in a round.
func (set *segmentSet) chooseVictims() (victims []*victim, hasBacklog bool) {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	now := time.Now()
	for _, candidate := range set.segments {
		fraction := 1 - float64(candidate.liveBytes)/float64(candidate.size)
		isDue := now.Sub(candidate.lastGarbageAt) >= compactionQuietPeriod || now.Sub(candidate.firstGarbageAt) >= maxCompactionDelay
		if candidate.liveBytes > 0 && candidate.writerCount == 0 && fraction >= minGarbageFraction && isDue && now.After(candidate.postponedUntil) {
			victims = append(victims, &victim{segment: candidate, garbageFraction: fraction, copyBytes: candidate.liveBytes})
		}
	}
	slices.SortFunc(victims, func(a, b *victim) int {
		return cmp.Or(cmp.Compare(b.garbageFraction, a.garbageFraction), cmp.Compare(a.number, b.number))
	})
	var totalBytes int64
	for i, chosen := range victims {
		if totalBytes += chosen.copyBytes; i > 0 && totalBytes > compactionRoundBytes {
			return victims[:i], true
		}
		set.deactivateSegment(chosen.segment)
		chosen.postponedUntil = now.Add(compactionRetryDelay)
	}
	return victims, false
}

// compactSegments moves the pairs of one round of victims to the active segments.
func (s *Store) compactSegments(ctx context.Context) error {
	if s.isDiskFailing() {
		return nil
	}
	victims, hasBacklog := s.segments.chooseVictims()
	if len(victims) == 0 {
		return nil
	}
	victimsByNumber := map[uint64]*victim{}
	var roundBytes int64
	for _, chosen := range victims {
		victimsByNumber[chosen.number] = chosen
		roundBytes += chosen.copyBytes
	}
	spreadRate := float64(roundBytes) / (minSpreadTime + rand.N(minSpreadTime)).Seconds()
	if hasBacklog {
		spreadRate = math.Inf(1)
	}
	err := s.scanPairs(0, func(id blob.ID, pair Pair) bool {
		if chosen := victimsByNumber[pair.location.segment]; chosen != nil {
			chosen.pairs = append(chosen.pairs, identifiedPair{id, pair})
		}
		return ctx.Err() == nil
	})
	for _, chosen := range victims {
		if err == nil && !s.isMostlyDraining(chosen) {
			err = s.compactSegment(ctx, chosen, spreadRate)
		}
	}
	return err
}

// isMostlyDraining reports whether the coming release of pairs would at least double the garbage
// of chosen or halve the bytes to copy, so that waiting is cheaper than compacting.
func (s *Store) isMostlyDraining(chosen *victim) bool {
	var drainingBytes int64
	for _, pair := range chosen.pairs {
		if s.config.IsDraining(s.config.Params.GetPartition(pair.id), pair.Shard) {
			drainingBytes += s.getPairLength(pair.Pair)
		}
	}
	garbageBytes := float64(chosen.copyBytes) * chosen.garbageFraction / (1 - chosen.garbageFraction)
	return float64(drainingBytes) >= min(garbageBytes, float64(chosen.copyBytes)/2) && s.GetUsage().FreeBytes > 0
}

// compactSegment copies the pairs of chosen in ID order, which is the order of a handover. spreadRate limits its bytes
// per second during a handover, unless the disk is full.
func (s *Store) compactSegment(ctx context.Context, chosen *victim, spreadRate float64) error {
	getRate := func() int64 {
		rate := maxCompactionRate * chosen.garbageFraction
		if spreadRate < rate && s.config.IsHandoverRunning() && s.GetUsage().FreeBytes > 0 {
			rate = spreadRate
		}
		return max(int64(rate), 1)
	}
	for remaining := chosen.pairs; len(remaining) > 0; {
		maxBatchBytes := min(copyBatchBytes, getRate())
		var batch []relocation
		var batchBytes int64
		var err error
		for ; len(remaining) > 0 && batchBytes < maxBatchBytes && err == nil; remaining = remaining[1:] {
			var copied relocation
			if copied, err = s.copyPair(remaining[0]); err == nil {
				batch, batchBytes = append(batch, copied), batchBytes+s.getPairLength(copied.Pair)
			} else if errors.Is(err, ErrNotFound) || errors.Is(err, ErrCorrupt) {
				err = nil
			}
		}
		if err := errors.Join(err, s.commitRelocations(batch)); err != nil {
			return err
		}
		s.metrics.compactedBytes.Add(float64(batchBytes))
		// The pause is taken a second at a time, because the rate may rise.
		for batchBytes > 0 {
			rate := getRate()
			if !wait.Sleep(ctx, getTransferTime(min(batchBytes, rate), float64(rate))) {
				return ctx.Err()
			}
			batchBytes -= rate
		}
	}
	return nil
}

// copyPair copies the stored bytes of a pair, with their checksums, to a new extent.
func (s *Store) copyPair(pair identifiedPair) (relocation, error) {
	entry, err := s.GetEntry(pair.id)
	if err != nil {
		return relocation{}, err
	}
	reader, err := s.OpenPair(entry, pair.Shard)
	if err != nil {
		return relocation{}, err
	}
	defer reader.Close()
	if reader.pair.location != pair.location {
		return relocation{}, ErrNotFound
	}
	length := s.getPairLength(pair.Pair)
	target, destination, err := s.allocateExtent(length, true)
	if err != nil {
		return relocation{}, err
	}
	buffer := bufferpool.Get(int(min(length, copyChunkSize)))
	defer bufferpool.Put(buffer)
	for offset := int64(0); offset < length; offset += copyChunkSize {
		chunk := buffer[:min(copyChunkSize, length-offset)]
		if err = reader.readStoredBytes(chunk, offset); err == nil {
			if _, err = target.file.WriteAt(chunk, destination.offset+offset); err != nil {
				err = s.recordWriteError(target, err)
			}
		}
		if err != nil {
			s.segments.finishWrite(target, false)
			return relocation{}, err
		}
	}
	return relocation{pair, target, destination}, nil
}

// commitRelocations syncs the copies and points the index at those whose original is still current.
func (s *Store) commitRelocations(batch []relocation) error {
	targets := map[*segment]bool{}
	for _, copied := range batch {
		targets[copied.target] = true
	}
	var err error
	for target := range targets {
		if syncError := s.segments.syncSegment(target); syncError != nil {
			err = s.recordWriteError(target, syncError)
		}
	}
	for _, copied := range batch {
		isIndexed := false
		if err == nil {
			err = s.updateEntry(copied.id, func(entry Entry) (Entry, bool) {
				pair, found := entry.GetPair(copied.Shard)
				isIndexed = found && pair.location == copied.location
				pair.location = copied.destination
				return entry.withPair(pair), isIndexed
			})
		}
		s.segments.finishWrite(copied.target, isIndexed)
	}
	return err
}
