package store

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/vanterra/gimbal/internal/blob"
)

// extentTracker learns which bytes of the segments the entries refer to.
type extentTracker interface {
	claimExtent(partition int, position location, length int64) bool
	freeExtent(position location, length int64, relocationSequence uint64)
}

// RecordIndex is the part of a Store that maps each blob to its records and to the locations of its pairs. It reads
// and writes no segment.
type RecordIndex struct {
	params         blob.Params
	index          *index
	extents        extentTracker
	onRecordMerged func(blob.Record)  // may be nil
	getEra         func() blob.Era    // may be nil
	getLosses      func() blob.Losses // may be nil

	failure context.Context // its cause is the error that ended the use of the store
	fail    context.CancelCauseFunc

	mutex      sync.Mutex // guards pairCount, unacknowledgedIDs and the statistics in partitions
	partitions []partitionState
	pairCount  int64
	// unacknowledgedIDs is the result of ListUnacknowledgedBlobs.
	unacknowledgedIDs map[blob.ID]struct{}

	locations  []locationTable // by partition
	visibility *visibilityCounters
	undecided  undecidedState
	dropped    droppedRecords
}

// newRecordIndex returns an index whose field index the caller sets.
func newRecordIndex(params blob.Params, extents extentTracker, onRecordMerged func(blob.Record)) *RecordIndex {
	x := &RecordIndex{
		params: params, extents: extents, onRecordMerged: onRecordMerged, visibility: newVisibilityCounters(),
		partitions: make([]partitionState, params.PartitionCount), locations: make([]locationTable, params.PartitionCount),
	}
	x.failure, x.fail = context.WithCancelCause(context.Background())
	for partition := range x.locations {
		x.locations[partition].partitionCount = uint64(params.PartitionCount)
	}
	return x
}

// newRecordSet returns a set that can merge records.
func (x *RecordIndex) newRecordSet(entry Entry) recordSet {
	records := recordSet{index: x.index, entry: entry}
	if x.getLosses != nil {
		records.losses = x.getLosses()
	}
	return records
}

// getFailure returns the error that ended the use of the store, if any.
func (x *RecordIndex) getFailure() error {
	if x.failure.Err() == nil {
		return nil
	}
	return context.Cause(x.failure)
}

// loadPartitions computes the statistics and the location table. It drops each pair whose extent does not exist, after
// it has called onMissing, and returns their number.
func (x *RecordIndex) loadPartitions(onMissing func(identifiedPair)) (droppedCount int64, _ error) {
	var missingCount atomic.Int64
	countPair := func(pair identifiedPair) {
		onMissing(pair)
		missingCount.Add(1)
	}
	var group errgroup.Group
	group.SetLimit(loadConcurrency)
	for partition := range x.partitions {
		group.Go(func() error { return x.loadPartition(partition, countPair) })
	}
	err := group.Wait()
	return missingCount.Load(), cmp.Or(err, x.getFailure())
}

func (x *RecordIndex) loadPartition(partition int, onMissing func(identifiedPair)) error {
	if err := x.index.loadMarker(partition); err != nil {
		return err
	}
	_, err := x.index.scanRange(getPartitionRange(x.params, partition), func(entry Entry) bool {
		intact := entry
		for _, pair := range entry.Pairs {
			if !x.extents.claimExtent(partition, pair.location, x.getPairLength(pair)) {
				onMissing(identifiedPair{entry.ID, pair})
				intact = intact.withoutPair(pair.Shard)
			}
		}
		if len(intact.Pairs) != len(entry.Pairs) {
			_ = x.index.waitForBufferSpace() // on a failing disk, the buffer has to hold them all
			x.index.putEntry(intact)
		}
		if len(intact.Pairs) > 0 {
			x.locations[partition].putEntry(intact)
		}
		x.mutex.Lock()
		defer x.mutex.Unlock()
		x.countRecords(intact, 1)
		for _, pair := range intact.Pairs {
			x.countPair(partition, pair, 1)
		}
		return true
	})
	return err
}

func (x *RecordIndex) getLayout(pair Pair) blob.Layout {
	return pair.getLayout(x.params)
}

// getPairLength returns the number of bytes that pair occupies in its segment.
func (x *RecordIndex) getPairLength(pair Pair) int64 { return getStoredLength(x.getLayout(pair)) }

func (x *RecordIndex) getPairExtent(pair Pair) extent {
	return extent{pair.location.offset, x.getPairLength(pair)}
}
