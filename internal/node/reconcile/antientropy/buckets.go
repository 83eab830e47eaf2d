package antientropy

import (
	"cmp"
	"context"
	"fmt"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/node/reconcile/assignment"
	"github.com/vanterra/gimbal/internal/node/store"
	"github.com/vanterra/gimbal/internal/wire"
)

// Until format 2 is activated, a peer may know no tries. Nodes then list the buckets whose XOR digests differ.

// pullBuckets is pullRecords in format 1.
func (s *Syncer) pullBuckets(ctx context.Context, poll indexPoll, pull *pull, synced committee.ShardSet) error {
	for partition := range pull.partitions.All() {
		request := wire.ListRequest{Partition: partition}
		for isLast := false; !isLast; {
			page, err := s.requestPage(ctx, poll, pull, request, s.encodeBucketDigests(partition))
			if err != nil {
				return err
			}
			if synced.Has(partition) && !page.IsSynced {
				return errIndexDropped
			}
			if err := advanceCursor(&request, page); err != nil {
				return err
			}
			if err := s.mergePage(ctx, poll, pull, committee.NewShardSet(partition), page.Records); err != nil {
				return err
			}
			isLast = page.IsLast
		}
	}
	return nil
}

func (s *Syncer) encodeBucketDigests(partition int) (encoded []byte) {
	if s.Store.GetRecordCount(partition) > 0 {
		for _, digest := range s.Store.GetBucketDigests(partition) {
			encoded = append(encoded, digest[:]...)
		}
	}
	return encoded
}

// advanceCursor checks that page continues the listing, and moves request past it.
func advanceCursor(request *wire.ListRequest, page wire.RecordPage) error {
	if len(page.Records) == 0 && !page.IsLast || len(page.Records) > wire.MaxPageRecords {
		return fmt.Errorf("%w: a page of %d records", assignment.ErrInvalidData, len(page.Records))
	}
	for _, record := range page.Records {
		if after := request.GetCursor(); after != nil && compareListOrder(*after, record.GetPosition()) >= 0 {
			return fmt.Errorf("%w: record %s is out of order", assignment.ErrInvalidData, record.ID)
		}
		request.SetCursor(record)
	}
	return nil
}

func compareListOrder(a, b blob.Position) int {
	return cmp.Or(cmp.Compare(store.GetBucket(a.ID), store.GetBucket(b.ID)), blob.ComparePositions(a, b))
}

// listBuckets is ListRecords in format 1.
func (s *Syncer) listBuckets(stamp wire.Stamp, request wire.ListRequest, peerDigests []byte) (wire.RecordPage, error) {
	page := wire.RecordPage{Stamp: stamp}
	if size := len(peerDigests); size != 0 && size != store.BucketCount*store.DigestSize {
		return page, fmt.Errorf(
			"bucket digests have %d bytes, expected 0 or %d",
			size,
			store.BucketCount*store.DigestSize,
		)
	}
	lock := s.GetPartitionReadLock(request.Partition)
	lock.Lock()
	defer lock.Unlock()
	page.IsSynced = s.Store.IsSynced(request.Partition)
	digests := s.Store.GetBucketDigests(request.Partition)
	bucket, after := 0, request.GetCursor()
	if after != nil {
		bucket = store.GetBucket(after.ID)
	}
	for ; bucket < store.BucketCount; bucket, after = bucket+1, nil {
		isEmpty := digests[bucket] == store.Digest{}
		if isEmpty || len(peerDigests) > 0 && digests[bucket] == store.Digest(peerDigests[bucket*store.DigestSize:]) {
			continue
		}
		err := s.Store.ScanRecords(request.Partition, bucket, after, func(record blob.Record) bool {
			page.Records = append(page.Records, record)
			return len(page.Records) < wire.MaxPageRecords
		})
		if err != nil || len(page.Records) == wire.MaxPageRecords {
			return page, err
		}
	}
	page.IsLast = true
	return page, nil
}
