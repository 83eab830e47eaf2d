package node

import (
	"context"
	"fmt"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/rpc"
	"github.com/vanterra/gimbal/internal/store"
	"github.com/vanterra/gimbal/internal/wire"
)

// handleCommit stores a commit record, and acknowledges it under invariants I1 and I2.
func (s *service) handleCommit(ctx context.Context, call *rpc.Call, request *wire.CommitRequest) error {
	s.catchUp(ctx, request.Epoch)
	current, record := s.config.Agent.GetView().Committee, request.Record
	reply := wire.CommitReply{Stamp: wire.Stamp{Epoch: current.Epoch}}
	partition := s.params.GetPartition(record.ID)
	owned := current.GetOwnedShards(s.config.ID, partition)
	if owned.IsEmpty() || current.Epoch < request.Epoch {
		return sendReply(call, reply)
	}
	if !current.IsWriterKeyActive(record.WriterKey) {
		return fmt.Errorf("writer key %d is not active in epoch %d", record.WriterKey, current.Epoch)
	}
	entry, err := s.mergeRecord(partition, record)
	if err != nil {
		return err
	}
	if *entry.Record != record {
		reply.Newer = entry.Record
	}
	if !record.IsTombstone() {
		reply.Missing = owned.Subtract(entry.GetShards())
	}

	// The fence: the epoch is checked after the record became visible. If it is still the
	// request's, every index sync of a later epoch will find the record here.
	epoch, authoritative := s.reconciler.GetAuthority(partition)
	reply.Epoch = epoch
	shards := authoritative.Subtract(reply.Missing)
	if epoch != request.Epoch || shards.IsEmpty() || entry.Record.Generation != record.Generation {
		return sendReply(call, reply)
	}
	if err := s.store.Sync(); err != nil {
		return err
	}
	reply.Acknowledgement = new(committee.SignAcknowledgement(s.config.SigningKey, record, epoch, shards))
	return sendReply(call, reply)
}

// mergeRecord adds record to the index, and returns the blob's entry, whose Record is not nil.
func (s *service) mergeRecord(partition int, record blob.Record) (store.Entry, error) {
	guard := s.reconciler.GetGuard(partition)
	guard.Lock()
	defer guard.Unlock()
	if err := s.reconciler.MergeRecords(partition, []blob.Record{record}); err != nil {
		return store.Entry{}, err
	}
	return s.store.GetEntry(record.ID)
}
