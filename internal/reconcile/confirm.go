package reconcile

import (
	"fmt"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/wire"
)

// ConfirmPairs tells source which of its pairs of a slot this node no longer needs (invariant I3).
// Records that only source had are merged first, so that their pairs are handed over too.
func (r *Reconciler) ConfirmPairs(source committee.NodeID, request wire.ConfirmRequest) (wire.ConfirmReply, error) {
	guard := r.GetGuard(request.Partition)
	guard.Lock()
	defer guard.Unlock()
	current := r.getRoles()
	reply := wire.ConfirmReply{Stamp: wire.Stamp{Epoch: current.getEpoch()}}
	if !r.getAuthoritativeShards(current, request.Partition).Has(request.Shard) {
		return reply, nil
	}
	var records []blob.Record
	for _, item := range request.Items {
		if r.params.GetPartition(item.ID) != request.Partition {
			return reply, fmt.Errorf("blob %s is not in partition %d", item.ID, request.Partition)
		}
		if item.Record != nil {
			records = append(records, *item.Record)
		}
	}
	if err := r.MergeRecords(request.Partition, records); err != nil {
		return reply, err
	}
	policy, isFresh := r.getRetention(current), r.IsFresh(request.Partition)
	reply.IsReleasable = make([]bool, len(request.Items))
	for index, item := range request.Items {
		entry, err := r.config.Store.GetEntry(item.ID)
		if err != nil {
			return reply, err
		}
		// Without a fresh index, a record that looks expired may have been extended.
		reply.IsReleasable[index] = entry.GetShards().Has(request.Shard) || isFresh && !policy.isRetained(entry.Record)
		if !reply.IsReleasable[index] {
			r.addOffer(slotKey{request.Partition, request.Shard}, source)
		}
	}
	return reply, r.config.Store.Sync()
}

// addOffer notes that source holds pairs of slot, although the committee may not list it.
func (r *Reconciler) addOffer(slot slotKey, source committee.NodeID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.offers[slot] = source
}
