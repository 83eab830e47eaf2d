package node

import (
	"context"
	"errors"
	"fmt"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/rpc"
	"github.com/vanterra/gimbal/internal/store"
	"github.com/vanterra/gimbal/internal/wire"
)

func (s *service) checkPartitions(partitions committee.ShardSet) error {
	if !partitions.Subtract(committee.NewFullSet(s.params.PartitionCount)).IsEmpty() {
		return fmt.Errorf("partitions must be a subset of [0, %d)", s.params.PartitionCount)
	}
	return nil
}

// handleGetDigests describes the indexes as they are after the fence of the reply's epoch.
func (s *service) handleGetDigests(ctx context.Context, call *rpc.Call, request *wire.PartitionsRequest) error {
	if err := s.checkPartitions(request.Partitions); err != nil {
		return err
	}
	s.waitForCallerEpoch(ctx, request.Epoch)
	view := s.config.Agent.GetView()
	reply := wire.DigestsReply{Stamp: wire.Stamp{Epoch: view.Committee.Epoch}}
	digests := make([]byte, 0, request.Partitions.Count()*store.DigestSize)
	for partition := range request.Partitions.All() {
		if view.AcceptedPartitions.Has(partition) {
			reply.Accepted = reply.Accepted.With(partition)
		}
		// The guard keeps the index from being dropped between the marker and the digest.
		guard := s.reconciler.GetGuard(partition)
		guard.Lock()
		if s.store.IsSynced(partition) {
			reply.Synced = reply.Synced.With(partition)
		}
		digest := s.store.GetDigest(partition)
		guard.Unlock()
		digests = append(digests, digest[:]...)
	}
	if request.DigestsHash != nil && *request.DigestsHash == blob.Sum(digests) {
		reply.IsEqual, digests = true, nil
	}
	return sendReply(call, reply, digests)
}

func (s *service) handleListRecords(_ context.Context, call *rpc.Call, request *wire.ListRequest) error {
	if err := checkIndex("partition", request.Partition, s.params.PartitionCount); err != nil {
		return err
	}
	if size := len(call.Payload); size != 0 && size != store.BucketCount*store.DigestSize {
		return fmt.Errorf("bucket digests have %d bytes, expected 0 or %d", size, store.BucketCount*store.DigestSize)
	}
	page, err := s.listRecords(request, call.Payload)
	if err != nil {
		return err
	}
	return sendReply(call, page)
}

func (s *service) listRecords(request *wire.ListRequest, peerDigests []byte) (wire.RecordPage, error) {
	guard := s.reconciler.GetGuard(request.Partition)
	guard.Lock()
	defer guard.Unlock()
	page := wire.RecordPage{Stamp: s.getStamp(), IsSynced: s.store.IsSynced(request.Partition)}
	digests := s.store.GetBucketDigests(request.Partition)
	bucket, after := 0, request.After
	if after != nil {
		bucket = store.GetBucket(*after)
	}
	for ; bucket < store.BucketCount; bucket, after = bucket+1, nil {
		isEmpty := digests[bucket] == store.Digest{}
		if isEmpty || len(peerDigests) > 0 && digests[bucket] == store.Digest(peerDigests[bucket*store.DigestSize:]) {
			continue
		}
		err := s.store.ScanRecords(request.Partition, bucket, after, func(record blob.Record) bool {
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

func (s *service) handleGetProgress(ctx context.Context, call *rpc.Call, request *wire.PartitionsRequest) error {
	if err := s.checkPartitions(request.Partitions); err != nil {
		return err
	}
	s.waitForCallerEpoch(ctx, request.Epoch)
	return sendReply(call, s.reconciler.GetSettledSlots(request.Partitions))
}

func (s *service) handleConfirm(_ context.Context, call *rpc.Call, request *wire.ConfirmRequest) error {
	if err := errors.Join(
		checkIndex("partition", request.Partition, s.params.PartitionCount),
		checkIndex("shard", request.Shard, s.params.ShardCount),
		checkIndex("item count", len(request.Items), wire.MaxPageRecords+1),
	); err != nil {
		return err
	}
	reply, err := s.reconciler.ConfirmPairs(committee.NodeID(call.Peer.ID), *request)
	if err != nil {
		return err
	}
	return sendReply(call, reply)
}
