package node

import (
	"context"
	"errors"
	"fmt"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

func (s *service) checkPartitions(partitions committee.PartitionSet) error {
	if !partitions.Subtract(committee.NewPartitionRange(0, s.params.PartitionCount)).IsEmpty() {
		return fmt.Errorf("partitions must be a subset of [0, %d)", s.params.PartitionCount)
	}
	return nil
}

func (s *service) handleGetDigests(ctx context.Context, call *rpc.Call, request *wire.PartitionsRequest) error {
	if err := s.checkPartitions(request.Partitions); err != nil {
		return err
	}
	s.waitForCallerEpoch(ctx, request.Epoch)
	reply, digests, err := s.reconciler.Syncer.GetDigests(*request)
	if err != nil {
		return err
	}
	return sendReply(call, reply, digests)
}

func (s *service) handleListRecords(_ context.Context, call *rpc.Call, request *wire.ListRequest) error {
	if err := checkIndex("partition", request.Partition, s.params.PartitionCount); err != nil {
		return err
	}
	page, err := s.reconciler.Syncer.ListRecords(*request, call.Payload)
	if err != nil {
		return err
	}
	return sendReply(call, page)
}

func (s *service) handleCheckRecords(_ context.Context, call *rpc.Call, request *wire.CheckRequest) error {
	recordCount := 0
	for _, check := range append([]wire.CheckRequest{*request}, request.BatchedRequests...) {
		recordCount += max(len(check.Records), 1)
		if err := errors.Join(
			checkIndex("partition", check.Partition, s.params.PartitionCount),
			checkIndex("record count", recordCount, wire.MaxPageRecords+1),
		); err != nil {
			return err
		}
	}
	reply, err := s.reconciler.Syncer.CheckRecordBatch(*request)
	if err != nil {
		return err
	}
	return sendReply(call, reply)
}

func (s *service) handleCheckEndedBlobs(ctx context.Context, call *rpc.Call, request *wire.EndedBlobsRequest) error {
	if err := checkIndex("blob count", len(request.IDs), wire.MaxPageRecords+1); err != nil {
		return err
	}
	digests, err := s.reconciler.Collector.FindEndedBlobs(ctx, request.IDs, s.reconciler.Syncer.ConfirmErasures)
	if err != nil {
		return err
	}
	reply := wire.EndedBlobsReply{Stamp: s.getStamp(), HasEnded: make([]bool, len(request.IDs))}
	for index, id := range request.IDs {
		_, reply.HasEnded[index] = digests[id]
	}
	return sendReply(call, reply)
}

func (s *service) handleGetProgress(ctx context.Context, call *rpc.Call, request *wire.PartitionsRequest) error {
	if err := s.checkPartitions(request.Partitions); err != nil {
		return err
	}
	s.waitForCallerEpoch(ctx, request.Epoch)
	return sendReply(call, s.reconciler.Backfiller.GetAttemptedSlots(request.Partitions))
}

func (s *service) handleConfirm(ctx context.Context, call *rpc.Call, request *wire.ConfirmRequest) error {
	if err := errors.Join(
		checkIndex("partition", request.Partition, s.params.PartitionCount),
		checkIndex("shard", request.Shard, s.params.ShardCount),
		checkIndex("item count", len(request.Items), wire.MaxPageRecords+1),
	); err != nil {
		return err
	}
	reply, err := s.reconciler.Releaser.ConfirmPairs(ctx, committee.NodeID(call.Peer.ID), *request)
	if err != nil {
		return err
	}
	return sendReply(call, reply)
}
