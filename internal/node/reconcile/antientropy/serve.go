package antientropy

import (
	"errors"
	"fmt"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/blob/merkle"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/wire"
)

var errIndexDropped = errors.New("the peer has dropped an index")

// GetDigests describes the indexes as they are after the fence of the reply's epoch.
func (s *Syncer) GetDigests(request wire.PartitionsRequest) (reply wire.DigestsReply, digests []byte, err error) {
	view := s.Agent.GetView()
	if request.IsExpedited && request.Epoch == view.Committee.Epoch {
		s.Agent.ExpeditePoll(request.Epoch)
	}
	reply.Epoch, reply.Accepted = view.Committee.Epoch, view.AcceptedPartitions.Intersect(request.Partitions)
	for partition := range request.Partitions.All() {
		// The lock keeps the index from being dropped between the marker and the digest.
		lock := s.GetPartitionReadLock(partition)
		lock.Lock()
		if s.Store.IsSynced(partition) {
			reply.Synced = reply.Synced.With(partition)
		}
		s.fillUndecidedPage(&reply, partition, request.UndecidedAfter)
		digest, err := s.getDigest(view.Committee, partition)
		if lock.Unlock(); err != nil {
			return reply, nil, err
		}
		digests = append(digests, digest...)
	}
	if request.DigestsHash != nil && *request.DigestsHash == blob.Sum(digests) {
		reply.IsEqual, digests = true, nil
	}
	return reply, digests, nil
}

// ListRecords answers request, whose payload is bucketDigests.
func (s *Syncer) ListRecords(request wire.ListRequest, bucketDigests []byte) (page wire.RecordPage, err error) {
	c := s.Agent.GetView().Committee
	if page.Epoch = c.Epoch; len(request.Queries) == 0 {
		if c.GetFormat() >= committee.ReferenceFormat {
			return page, fmt.Errorf("the request has no queries, which format %d requires", c.GetFormat())
		}
		err = s.listBuckets(request, bucketDigests, &page)
		return page, err
	}
	var partitions committee.PartitionSet
	for _, query := range request.Queries {
		if query.Partition < 0 || query.Partition >= s.Params.PartitionCount ||
			len(request.Queries) > merkle.MaxQueryCount {
			return page, fmt.Errorf(
				"the request has %d queries and partition %d, expected at most %d and a value in [0, %d)",
				len(request.Queries),
				query.Partition,
				merkle.MaxQueryCount,
				s.Params.PartitionCount,
			)
		}
		partitions = partitions.With(query.Partition)
	}
	// The locks keep the indexes from being dropped between the markers and the records. They are taken in order.
	for partition := range partitions.All() {
		lock := s.GetPartitionReadLock(partition)
		lock.Lock()
		defer lock.Unlock()
		if !s.Store.IsSynced(partition) {
			page.Unsynced = page.Unsynced.With(partition)
		}
	}
	reply, err := merkle.AnswerQueries(s.Store, request.Queries)
	page.AnswerCount, page.Records, page.Branches = reply.AnswerCount, reply.Records, reply.Branches
	return page, err
}
