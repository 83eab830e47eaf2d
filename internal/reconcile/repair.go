package reconcile

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

// groupRepair collects the symbols of one group. The maps are keyed by the helper's sliver index.
type groupRepair struct {
	*groupCopy
	forPrimary, forSecondary map[int][]byte
	senders                  map[int]committee.NodeID
}

func (g *groupRepair) getSliverIndex(shard int) int {
	return g.pair.layout.GetSliverIndex(g.pair.id, shard)
}

func (g *groupRepair) isComplete() bool {
	return len(g.forPrimary) >= g.pair.layout.GetQuorum() && len(g.forSecondary) >= g.pair.layout.GetDecodeThreshold()
}

// runRepair rebuilds groups of one slot from the other shards: from symbols if it can, which
// transfers about their size, and otherwise by a full decode.
func (r *Reconciler) runRepair(ctx context.Context, batch []*groupCopy) {
	class := rpc.ClassRepair
	if len(batch[0].sources) > 0 || batch[0].isHandover {
		class = rpc.ClassHandover
	}
	var waitGroup sync.WaitGroup
	for _, group := range batch {
		if group.err = r.prepareGroup(group); group.err == nil && group.pair.metadata == nil {
			waitGroup.Go(func() { group.err = r.fetchMetadata(ctx, group.pair, class) })
		}
	}
	waitGroup.Wait()

	var repairs []*groupRepair
	for _, group := range batch {
		if group.err == nil {
			repairs = append(repairs, &groupRepair{group, map[int][]byte{}, map[int][]byte{}, map[int]committee.NodeID{}})
		}
	}
	if len(repairs) > 0 {
		r.fetchSymbols(ctx, repairs, class)
	}
	for _, repair := range repairs {
		repair.err = r.rebuildGroup(ctx, repair, class)
	}
	r.mutex.Lock()
	r.queue.repairCount--
	r.mutex.Unlock()
	r.finishGroups(batch)
}

func (r *Reconciler) fetchMetadata(ctx context.Context, pair *pairCopy, class rpc.Class) error {
	return gatherReplies(ctx, r, gatherPlan[wire.PairReply]{
		target: pair.slot, initialCount: 1, totalSize: pair.layout.GetMetadataSize(), method: methodSymbols,
		isComplete: func() bool { return pair.metadata != nil },
		buildCall: func(helper holder) *gatherCall[wire.PairReply] {
			request := wire.PairRequest{ID: pair.id, Shard: helper.shard, Parts: wire.PartMetadata}
			return &gatherCall[wire.PairReply]{
				request: wire.Request{Method: wire.MethodGetPair, Class: class, Header: request},
				accept: func(reply wire.PairReply, payload []byte) (err error) {
					if reply.IsMissing {
						return errMissing
					}
					pair.metadata, err = parseMetadata(pair.record, payload)
					return err
				},
			}
		},
	})
}

// fetchSymbols collects symbols for repairs, which are of one slot. A repair that stays incomplete
// falls back to a full decode.
func (r *Reconciler) fetchSymbols(ctx context.Context, repairs []*groupRepair, class rpc.Class) {
	target, totalSize, callCount := repairs[0].pair.slot, 0, 0
	for _, repair := range repairs {
		totalSize += repair.getSize()
	}
	_ = gatherReplies(ctx, r, gatherPlan[wire.GroupsReply]{
		target: target, initialCount: r.params.GetQuorum(), totalSize: totalSize, hasFallback: true, method: methodSymbols,
		isComplete: func() bool {
			for _, repair := range repairs {
				if !repair.isComplete() {
					return false
				}
			}
			return true
		},
		buildCall: func(helper holder) *gatherCall[wire.GroupsReply] {
			// The first f + 1 helpers supply both kinds. So does any spare, since it may replace one.
			request := wire.SymbolsRequest{
				Shard: helper.shard, TargetShard: target.shard,
				WithSecondary: callCount < r.params.GetDecodeThreshold() || callCount >= r.params.GetQuorum(),
			}
			var requested []*groupRepair
			for _, repair := range repairs {
				if _, hasSymbols := repair.senders[repair.getSliverIndex(helper.shard)]; !hasSymbols && !repair.isComplete() {
					requested = append(requested, repair)
					request.Items = append(request.Items, wire.GroupItem{ID: repair.pair.id, Group: repair.group})
				}
			}
			if len(requested) == 0 || helper.shard == target.shard {
				return nil
			}
			callCount++
			return &gatherCall[wire.GroupsReply]{
				request: wire.Request{Method: wire.MethodGetSymbols, Class: class, Header: request},
				accept: func(reply wire.GroupsReply, payload []byte) error {
					r.mutex.Lock()
					r.queue.offload.deliveredSize += len(payload)
					r.mutex.Unlock()
					return acceptSymbols(requested, helper, request.WithSecondary, reply.Missing, payload)
				},
			}
		},
	})
}

// acceptSymbols distributes the payload of a GroupsReply over the requested repairs.
func acceptSymbols(requested []*groupRepair, helper holder, withSecondary bool, missing uint64, payload []byte) error {
	for index, repair := range requested {
		if missing&(1<<index) != 0 {
			continue
		}
		size, sliverIndex := repair.pair.layout.GetGroupSymbolSize(repair.group), repair.getSliverIndex(helper.shard)
		itemSize := size
		if withSecondary {
			itemSize = 2 * size
		}
		if len(payload) < itemSize {
			return fmt.Errorf("%w: %d symbol bytes for blob %s, expected %d", errInvalidData, len(payload), repair.pair.id, itemSize)
		}
		if _, isDuplicate := repair.senders[sliverIndex]; !isDuplicate {
			repair.senders[sliverIndex] = helper.member.ID
			repair.forPrimary[sliverIndex] = payload[:size]
			if withSecondary {
				repair.forSecondary[sliverIndex] = payload[size:itemSize]
			}
		}
		payload = payload[itemSize:]
	}
	if missing != 0 {
		return errMissing
	}
	return nil
}

// rebuildGroup computes the group and writes it. Symbols cannot be verified one by one, so a
// result that fails its hash is computed again from verified primary slivers.
func (r *Reconciler) rebuildGroup(ctx context.Context, repair *groupRepair, class rpc.Class) error {
	layout, targetIndex := repair.pair.layout, repair.getSliverIndex(repair.pair.slot.shard)
	if repair.isComplete() {
		pairGroup, err := r.config.Codec.RepairPairGroup(layout, repair.group, targetIndex, repair.forSecondary, repair.forPrimary)
		if err == nil {
			err = r.writeGroup(repair.groupCopy, pairGroup, methodSymbols)
		}
		if !errors.Is(err, errInvalidData) {
			return err
		}
	}
	primaries, err := r.fetchPrimaries(ctx, repair, class)
	if err != nil {
		return err
	}
	pairGroup, err := r.config.Codec.RebuildPairGroup(layout, repair.group, targetIndex, primaries)
	if err != nil {
		return err
	}
	if err := r.writeGroup(repair.groupCopy, pairGroup, methodDecode); err != nil {
		return err
	}
	r.findWrongSymbols(repair, pairGroup)
	return nil
}

// fetchPrimaries returns the verified primary slivers of the group from f + 1 shards.
func (r *Reconciler) fetchPrimaries(ctx context.Context, repair *groupRepair, class rpc.Class) (map[int][]byte, error) {
	pair, primaries := repair.pair, map[int][]byte{}
	err := gatherReplies(ctx, r, gatherPlan[wire.PairReply]{
		target: pair.slot, initialCount: r.params.GetDecodeThreshold(), method: methodDecode,
		totalSize:  pair.layout.GetGroupPrimarySize(repair.group) * r.params.GetDecodeThreshold(),
		isComplete: func() bool { return len(primaries) >= r.params.GetDecodeThreshold() },
		buildCall: func(helper holder) *gatherCall[wire.PairReply] {
			sliverIndex := repair.getSliverIndex(helper.shard)
			if _, hasPrimary := primaries[sliverIndex]; hasPrimary {
				return nil
			}
			request := wire.PairRequest{ID: pair.id, Shard: helper.shard, Group: repair.group, Parts: wire.PartPrimaries}
			return &gatherCall[wire.PairReply]{
				request: wire.Request{Method: wire.MethodGetPair, Class: class, Header: request},
				accept: func(reply wire.PairReply, payload []byte) error {
					if _, isDuplicate := primaries[sliverIndex]; reply.IsMissing || isDuplicate {
						return errMissing
					}
					if err := pair.metadata.VerifyPrimary(repair.group, sliverIndex, payload); err != nil {
						return fmt.Errorf("%w: %w", errInvalidData, err)
					}
					primaries[sliverIndex] = payload
					return nil
				},
			}
		},
	})
	return primaries, err
}

// findWrongSymbols quarantines the helpers whose symbols disagree with the verified pairGroup.
// The symbols that two shards compute for each other are the same, with the roles swapped.
func (r *Reconciler) findWrongSymbols(repair *groupRepair, pairGroup []byte) {
	for sliverIndex, sender := range repair.senders {
		expectedForPrimary, expectedForSecondary := r.config.Codec.GetSymbols(repair.pair.layout, repair.group, pairGroup, sliverIndex)
		forSecondary, hasSecondary := repair.forSecondary[sliverIndex]
		if !bytes.Equal(repair.forPrimary[sliverIndex], expectedForPrimary) || hasSecondary && !bytes.Equal(forSecondary, expectedForSecondary) {
			r.quarantinePeer(sender, fmt.Errorf("%w: wrong symbols for group %d of blob %s", errInvalidData, repair.group, repair.pair.id))
		}
	}
}
