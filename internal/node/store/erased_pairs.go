package store

import (
	"cmp"

	"github.com/vanterra/gimbal/internal/base/bufferpool"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"golang.org/x/sync/errgroup"
)

// dropErasedPairs drops the indexed pairs that the store has erased: those of the marked segments, whose deletion was not
// durable, and with isOld any, since an index may be older than its segments. The node would confirm them to a source.
func (l loader) dropErasedPairs(isOld bool) error {
	names, err := l.config.FS.List(l.segments.directory)
	for _, name := range names {
		if isUnverifiedMark(name) {
			l.collector.unverifiedPaths[l.config.FS.PathJoin(l.segments.directory, name)] = true
		}
	}
	if err != nil || len(l.collector.unverifiedPaths) == 0 && !isOld {
		return err
	}
	var group errgroup.Group
	group.SetLimit(loadConcurrency)
	for partition := range l.partitions {
		group.Go(func() error {
			var readError error
			err := l.scanPairs(committee.NewPartitionSet(partition), func(id blob.ID, pair Pair) bool {
				if l.collector.unverifiedPaths[l.segments.getPath(pair.location.segment)+unverifiedSuffix] {
					readError = l.verifyPair(id, pair)
				} else if isOld {
					readError = l.verifyFirstBlock(id, pair)
				}
				if isPairMissing(readError) {
					readError = nil
				}
				return readError == nil
			})
			return cmp.Or(err, readError)
		})
	}
	return group.Wait()
}

func (l loader) verifyFirstBlock(id blob.ID, pair Pair) error {
	reader, err := l.OpenPair(Entry{ID: id, Pairs: []Pair{pair}}, pair.Shard)
	if err != nil {
		return err
	}
	defer reader.Close()
	content, err := reader.readContent(getMetadataRun(reader.GetLayout()).getSubrun(0, 1))
	bufferpool.Put(content)
	return err
}
