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
	s.waitForCallerEpoch(ctx, request.Epoch)
	current, record := s.config.Agent.GetView().Committee, request.Record
	reply := wire.CommitReply{Stamp: wire.Stamp{Epoch: current.Epoch}}
	partition := s.params.GetPartition(record.ID)
	owned := current.GetOwnedShards(s.config.ID, partition)
	if owned.IsEmpty() || current.Epoch < request.Epoch {
		return sendReply(call, reply)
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
	// The reservation is read after the record became visible, and a lookup reads the record after its
	// reservation did. So either this commit is refused, or the lookup returns its record.
	reserved, err := s.store.GetEntry(blob.GetReservationID(record.ID))
	if err != nil {
		return err
	}
	if reserved.Record != nil && reserved.Record.GetReservedGeneration() > record.Generation {
		reply.Reservation = reserved.Record
	}

	// The fence: the epoch is checked after the record became visible. If it is still the
	// request's, every index sync of a later epoch will find the record here.
	epoch, authoritative := s.reconciler.GetAuthority(partition)
	reply.Epoch = epoch
	shards := authoritative.Subtract(reply.Missing)
	if epoch != request.Epoch || shards.IsEmpty() || reply.Reservation != nil || entry.Record.Generation != record.Generation {
		return sendReply(call, reply)
	}
	if err := s.store.Sync(); err != nil {
		return err
	}
	reply.Acknowledgement = new(committee.SignAcknowledgement(s.config.SigningKey, record, epoch, shards))
	return sendReply(call, reply)
}

// mergeRecord adds a record from a gateway to the index, and returns the blob's entry, whose Record is not nil.
func (s *service) mergeRecord(partition int, record blob.Record) (store.Entry, error) {
	if current := s.config.Agent.GetView().Committee; !current.IsWriterKeyActive(record.WriterKey) {
		return store.Entry{}, fmt.Errorf("writer key %d is not active in epoch %d", record.WriterKey, current.Epoch)
	}
	guard := s.reconciler.GetGuard(partition)
	guard.Lock()
	defer guard.Unlock()
	if err := s.reconciler.MergeRecords(partition, []blob.Record{record}); err != nil {
		return store.Entry{}, err
	}
	entry, err := s.store.GetEntry(record.ID)
	if err == nil && (entry.Record == nil || record.Supersedes(*entry.Record)) {
		err = fmt.Errorf("the record of blob %s expired days ago, at %d ms; check the gateway's clock", record.ID, record.ExpiresAt)
	}
	return entry, err
}
