package store

import (
	"cmp"

	"golang.org/x/sync/errgroup"

	"github.com/vanterra/gimbal/internal/base/bufferpool"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
)

// dropErasedPairs reads the first block of every pair, which drops those that are damaged. An index that is older than
// its segments lists pairs that have been deleted and erased since, and the node would confirm them to a source.
func (s *Store) dropErasedPairs() error {
	var group errgroup.Group
	group.SetLimit(loadConcurrency)
	for partition := range s.partitions {
		group.Go(func() error {
			var readError error
			err := s.scanPairs(committee.NewShardSet(partition), func(id blob.ID, pair Pair) bool {
				if readError = s.verifyFirstBlock(id, pair); isPairMissing(readError) {
					readError = nil
				}
				return readError == nil
			})
			return cmp.Or(err, readError)
		})
	}
	return group.Wait()
}

// discardGarbageLists leaves the garbage that an old index implies to the salvage and a later sweep. The number of a removed
// segment may have been reused, so those extents may hold newer pairs.
func (set *segmentSet) discardGarbageLists() {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	for _, target := range set.segments {
		if len(set.takeGarbage(target)) > 0 || target.liveBytes == 0 {
			target.needsSweep = true
		}
	}
}

func (s *Store) verifyFirstBlock(id blob.ID, pair Pair) error {
	reader, err := s.OpenPair(Entry{ID: id, Pairs: []Pair{pair}}, pair.Shard)
	if err != nil {
		return err
	}
	defer reader.Close()
	content, err := reader.readContent(getMetadataRun(reader.GetLayout()).getSubrun(0, 1))
	bufferpool.Put(content)
	return err
}
