package release

import (
	"context"
	"fmt"
	"slices"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/node/reconcile/assignment"
	"github.com/vanterra/gimbal/internal/node/reconcile/gc"
	"github.com/vanterra/gimbal/internal/node/store"
	"github.com/vanterra/gimbal/internal/wire"
)

// ConfirmPairs tells source which of its pairs of a slot this node no longer needs (invariant I3).
// Records that only source had are merged first, so that their pairs are handed over too.
func (r *Releaser) ConfirmPairs(
	ctx context.Context, source committee.NodeID, request wire.ConfirmRequest,
) (wire.ConfirmReply, error) {
	for _, item := range request.Items {
		if r.Params.GetPartition(item.ID) != request.Partition {
			return wire.ConfirmReply{}, fmt.Errorf("blob %s is not in partition %d", item.ID, request.Partition)
		}
	}
	// The records of a node that the controllers have forgotten could override later deletions.
	if _, isMember := r.GetRoles().View.Committee.GetMember(source); !isMember {
		return wire.ConfirmReply{}, fmt.Errorf("node %s is not a member", source)
	}
	if usage, err := r.Store.ProbeUsage(ctx); err != nil {
		return wire.ConfirmReply{}, err
	} else if usage.HasFailedDisk() {
		return wire.ConfirmReply{}, fmt.Errorf("the disk has failed: %w", usage.Failure)
	}
	confirmedDigests, err := r.confirmErasures(ctx, request)
	if err != nil {
		return wire.ConfirmReply{}, err
	}
	reply, differing, err := r.confirmItems(source, request, nil, confirmedDigests, false)
	if err == nil && len(differing) > 0 {
		if differing, err = r.Syncer.DropRefutedRecords(ctx, request.Partition, differing); err == nil {
			reply, _, err = r.confirmItems(source, request, differing, confirmedDigests, true)
		}
	}
	return reply, err
}

// confirmErasures returns the result of a gc.ErasureConfirmer for the items of request that this node neither holds nor
// retains. Their source has the slot's only pair, which the tombstone of a failed deletion must not erase.
func (r *Releaser) confirmErasures(ctx context.Context, request wire.ConfirmRequest) (map[blob.ID]store.Digest, error) {
	entries, err := r.Store.GetEntries(getItemIDs(request))
	if err != nil {
		return nil, err
	}
	policy := r.Collector.GetRetention(r.GetRoles())
	return r.Syncer.ConfirmErasures(ctx, request.Partition, slices.DeleteFunc(entries, func(entry store.Entry) bool {
		return entry.GetShards().Has(request.Shard) || policy.IsRetained(entry.Record)
	}))
}

func getItemIDs(request wire.ConfirmRequest) []blob.ID {
	ids := make([]blob.ID, len(request.Items))
	for index, item := range request.Items {
		ids[index] = item.ID
	}
	return ids
}

// confirmItems merges records and answers request. Unless isFinal is set, it stops short of that if the request has
// records that differ from those of the local entries, and returns them.
func (r *Releaser) confirmItems(
	source committee.NodeID, request wire.ConfirmRequest, records []blob.Record, confirmedDigests map[blob.ID]store.Digest, isFinal bool,
) (reply wire.ConfirmReply, differing []blob.Record, _ error) {
	lock := r.GetPartitionReadLock(request.Partition)
	lock.Lock()
	defer lock.Unlock()
	current := r.GetRoles()
	reply.Epoch = current.GetEpoch()
	// A source whose epoch precedes a skip may have records of an era that the cluster has reused.
	isBeforeSkip := request.Epoch != 0 && request.Epoch < current.View.Committee.GetSkipEpoch()
	if isBeforeSkip || !r.GetAuthoritativeShards(current, request.Partition).Has(request.Shard) {
		return reply, nil, nil
	}
	if err := r.Syncer.MergeRecords(request.Partition, records); err != nil {
		return reply, nil, err
	}
	policy, isFresh := r.Collector.GetRetention(current), r.IsFresh(request.Partition)
	isReleasable := make([]bool, len(request.Items))
	entries, err := r.Store.GetEntries(getItemIDs(request))
	if err != nil {
		return reply, nil, err
	}
	for index, entry := range entries {
		item := request.Items[index]
		if !isFinal && item.Record != nil && (entry.Record == nil || *entry.Record != *item.Record) {
			differing = append(differing, *item.Record)
		}
		if isUnknown, err := r.isUnknownRecord(policy, item.Record); err != nil {
			return reply, nil, err
		} else if isUnknown && request.Epoch == 0 {
			continue // A source of d74b435e would erase the pair without an archive.
		} else if isUnknown {
			reply.UnknownItems = append(reply.UnknownItems, index)
		}
		// Without a fresh index, a record that looks expired may have been extended.
		isReleasable[index] = entry.GetShards().Has(request.Shard) ||
			isFresh && !policy.IsRetained(entry.Record) && gc.IsErasureConfirmed(entry, confirmedDigests)
		if !isReleasable[index] {
			r.Backfiller.AddSource(assignment.Slot{Partition: request.Partition, Shard: request.Shard}, source)
			// The scan has skipped the pair if both clocks were past its expiry then.
			r.Backfiller.CheckBlob(item.ID)
		}
	}
	if len(differing) > 0 {
		return reply, differing, nil
	}
	reply.IsReleasable = isReleasable
	return reply, nil, r.Store.SyncForAcknowledgement()
}

// isUnknownRecord reports whether record, which may be nil, is live, and the index has refused it and may have lost it.
func (r *Releaser) isUnknownRecord(policy gc.Retention, record *blob.Record) (bool, error) {
	if !policy.IsRetained(record) || !r.Agent.GetCommittee().MayHaveLost(record) {
		return false, nil
	}
	return r.Store.IsNewRecord(*record)
}
