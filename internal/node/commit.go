package node

import (
	"context"
	"fmt"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/node/store"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

// handleCommit stores a commit record, and acknowledges it under invariants I1 and I2.
func (s *service) handleCommit(ctx context.Context, call *rpc.Call, request *wire.CommitRequest) error {
	s.waitForCallerEpoch(ctx, request.Epoch)
	call.JoinBatch()
	current, record := s.config.Agent.GetView().Committee, request.Record
	reply := wire.CommitReply{Stamp: wire.Stamp{Epoch: current.Epoch}}
	partition := s.params.GetPartition(record.ID)
	owned := current.GetOwnedShards(s.config.ID, partition)
	if owned.IsEmpty() || current.Epoch < request.Epoch {
		return sendReply(call, reply)
	}
	s.commitLocks.waitForLocks(record.ID, record)
	if err := s.checkPrecondition(request); err != nil {
		return err
	}
	state, err := s.mergeCommit(request, &reply)
	if err != nil {
		return err
	}
	s.inDoubt.removeCommit(record.ID, request.LockID)
	if record.IsReservation || state.Record == nil || record.Supersedes(*state.Record) && !state.Record.Obsoletes(record) {
		return fmt.Errorf("the record of blob %s is a reservation, or expired days ago, at %d ms; check the gateway's clock",
			record.ID, record.ExpiresAt)
	}
	if *state.Record != record {
		reply.Newer = state.Record
	}
	if !record.IsTombstone() {
		reply.Missing = owned.Subtract(state.Entry.GetShards())
	}
	// The bound is read after the record became visible, and a lookup reads the record after its
	// reservation did. So either this commit is refused, or the lookup returns its record. The same
	// holds for a lookup that has waited for the commit's lock.
	isLocked := s.commitLocks.consumeLock(request) && state.Record.GetRank() == record.GetRank()
	if !isLocked && state.Bound.GetBound(record.ID, record.Reference) > record.GetRank() {
		reply.Bound = state.Bound
	}
	uncopied := s.reconciler.Backfiller.GetUncopiedShards(partition, reply.Missing)
	if !uncopied.IsEmpty() && reply.Bound == nil && !s.uploads.isUploading(record.ID) {
		held := s.commitAtSources(ctx, request, uncopied)
		if reply.Missing = reply.Missing.Subtract(held); !held.IsEmpty() {
			if err := s.reconciler.Syncer.ForgetMissedWrite(record.ID); err != nil {
				return err
			}
		}
	}
	if !reply.Missing.IsEmpty() && reply.Bound == nil && !s.uploads.isUploading(record.ID) {
		reply.RepairProgress = s.reconciler.Backfiller.PrioritizePairs(record.ID, reply.Missing)
	}

	// The fence: the epoch is checked after the record became visible. If it is still the
	// request's, every index sync of a later epoch will find the record here.
	epoch, authoritative := s.reconciler.GetAuthority(partition)
	reply.Epoch = epoch
	shards := authoritative.Subtract(reply.Missing)
	if epoch != request.Epoch || shards.IsEmpty() || reply.Bound != nil || record.GetRank() < current.Era.GetBase() {
		return sendReply(call, reply)
	}
	if err := s.store.SyncForAcknowledgement(); err != nil {
		return err
	}
	reply.Acknowledgement = new(committee.SignAcknowledgement(s.config.SigningKey, record, epoch, shards))
	return sendReply(call, reply)
}

// mergeRecord adds a record from a gateway to the index, and returns the state of its reference.
func (s *service) mergeRecord(record blob.Record) (store.ReferenceState, error) {
	if current := s.config.Agent.GetView().Committee; !current.IsWriterKeyActive(record.WriterKey) {
		return store.ReferenceState{}, fmt.Errorf("writer key %d is not active in epoch %d", record.WriterKey, current.Epoch)
	}
	partition := s.params.GetPartition(record.ID)
	lock := s.reconciler.GetPartitionReadLock(partition)
	lock.Lock()
	defer lock.Unlock()
	if err := s.reconciler.Syncer.MergeRecords(partition, []blob.Record{record}); err != nil {
		return store.ReferenceState{}, err
	}
	return s.store.GetReference(record.ID, record.Reference)
}
