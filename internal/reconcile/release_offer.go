package reconcile

import (
	"context"
	"fmt"
	"slices"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/rpc"
	"github.com/vanterra/gimbal/internal/store"
	"github.com/vanterra/gimbal/internal/wire"
)

// getSettledSlots returns those of slots that owner is ready to confirm in epoch.
func (r *Reconciler) getSettledSlots(ctx context.Context, epoch uint64, owner committee.Member, slots []slotKey) ([]slotKey, error) {
	ctx, cancel := context.WithTimeout(ctx, controlCallTimeout)
	defer cancel()
	request := wire.PartitionsRequest{Epoch: epoch}
	for _, slot := range slots {
		request.Partitions = request.Partitions.With(slot.partition)
	}
	reply, _, err := wire.Call[wire.ProgressReply](ctx, r.config.Client, owner, wire.Request{
		Method: wire.MethodGetProgress, Class: rpc.ClassRepair, Priority: pollPriority, Header: request,
	})
	if err != nil {
		return nil, err
	}
	if reply.Epoch != epoch {
		return nil, errEpochChanged
	}
	return slices.DeleteFunc(slots, func(slot slotKey) bool { return !reply.Settled[slot.partition].Has(slot.shard) }), nil
}

// listHeldPairs returns up to maxReleaseCount pairs of slot, to offer to its owner.
func (r *Reconciler) listHeldPairs(slot slotKey) ([]confirmedPair, error) {
	var candidates []confirmedPair
	err := r.config.Store.ScanEntries(slot.partition, func(entry store.Entry) bool {
		if pair, isHeld := entry.GetPair(slot.shard); isHeld {
			candidate := confirmedPair{item: wire.ConfirmItem{ID: entry.ID}, pair: pair}
			if entry.Record != nil {
				candidate.item.Record = new(*entry.Record)
			}
			candidates = append(candidates, candidate)
		}
		return len(candidates) < maxReleaseCount
	})
	return candidates, err
}

// selectConfirmedPairs offers candidates to the slot's owner in current, and returns those that it confirms.
func (r *Reconciler) selectConfirmedPairs(
	ctx context.Context, current *roles, slot slotKey, candidates []confirmedPair,
) (confirmed []confirmedPair, err error) {
	c := current.view.Committee
	owner, _ := c.GetMember(c.GetSlot(slot.partition, slot.shard).Owner)
	for page := range slices.Chunk(candidates, wire.MaxPageRecords) {
		isReleasable, err := r.requestConfirmation(ctx, c.Epoch, owner, slot, page)
		if err != nil {
			return nil, err
		}
		for index, candidate := range page {
			if isReleasable[index] {
				confirmed = append(confirmed, candidate)
			}
		}
	}
	return confirmed, nil
}

func (r *Reconciler) requestConfirmation(
	ctx context.Context, epoch uint64, owner committee.Member, slot slotKey, page []confirmedPair,
) ([]bool, error) {
	ctx, cancel := context.WithTimeout(ctx, pageTimeout)
	defer cancel()
	request := wire.ConfirmRequest{Partition: slot.partition, Shard: slot.shard}
	for _, candidate := range page {
		request.Items = append(request.Items, candidate.item)
	}
	reply, _, err := wire.Call[wire.ConfirmReply](ctx, r.config.Client, owner, wire.Request{
		Method: wire.MethodConfirm, Class: rpc.ClassRepair, Header: request,
	})
	switch {
	case err != nil:
		return nil, err
	case reply.Epoch != epoch:
		return nil, errEpochChanged
	case len(reply.IsReleasable) != len(page):
		return nil, fmt.Errorf("the owner answered %d of %d items", len(reply.IsReleasable), len(page))
	}
	return reply.IsReleasable, nil
}
