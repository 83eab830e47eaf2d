package repair

import (
	"context"
	"slices"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/node/reconcile/assignment"
	"github.com/vanterra/gimbal/internal/node/store"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

// ComputeSecondaries is store.Conversion.ComputeSecondaries for groups of slot. One symbol from the primary slivers of
// each of f + 1 shards gives them, so it transfers only their size. After a wrong symbol it decodes, which finds the liar.
func (r *Repairer) ComputeSecondaries(ctx context.Context, slot assignment.Slot, groups []*store.LeanGroup) {
	for batch := range slices.Chunk(groups, wire.MaxGroupItems) {
		repairs := make([]*groupRepair, len(batch))
		for index, lean := range batch {
			layout := lean.Metadata.GetLayout()
			pair := &Pair{Slot: slot, Layout: layout, Record: &blob.Record{ID: lean.Metadata.GetID()}, metadata: lean.Metadata}
			repairs[index] = newGroupRepair(&Group{Pair: pair, Index: lean.Index})
			ownIndex := repairs[index].getSliverIndex(slot.Shard)
			repairs[index].forSecondary[ownIndex] = r.codec.GetSecondarySymbols(layout, lean.Index, lean.Primaries, ownIndex)
		}
		r.fetchSecondarySymbols(ctx, slot, repairs)
		for index, repair := range repairs {
			batch[index].Secondaries = r.rebuildSecondaries(ctx, repair)
		}
	}
}

// rebuildSecondaries returns nil if it cannot.
func (r *Repairer) rebuildSecondaries(ctx context.Context, repair *groupRepair) []byte {
	pair := repair.Pair
	secondaries, err := r.codec.RepairSecondaries(pair.Layout, repair.Index, repair.forSecondary)
	if err != nil || pair.metadata.VerifySecondary(repair.Index, repair.getSliverIndex(pair.Slot.Shard), secondaries) == nil {
		return secondaries
	}
	pairGroups, err := r.decodeGroup(ctx, repair.Group, []int{pair.Slot.Shard}, rpc.ClassHandover)
	if err != nil {
		return nil
	}
	r.findWrongSymbols(repair, pairGroups[0])
	return pairGroups[0][pair.Layout.GetGroupPrimarySize(repair.Index):]
}

// fetchSecondarySymbols adds to the forSecondary of repairs until each has f + 1 symbols, or no holder is left.
func (r *Repairer) fetchSecondarySymbols(ctx context.Context, target assignment.Slot, repairs []*groupRepair) {
	isComplete := func(repair *groupRepair) bool { return len(repair.forSecondary) >= r.Params.GetDecodeThreshold() }
	totalSize := 0
	for _, repair := range repairs {
		totalSize += repair.Pair.Layout.GetGroupSecondarySize(repair.Index)
	}
	_ = gatherReplies(ctx, r, gatherPlan[wire.GroupsReply]{
		target: target, initialCount: r.Params.GetMaxFaulty(), totalSize: totalSize, hasFallback: true, method: assignment.MethodConversion,
		isComplete: func() bool {
			return !slices.ContainsFunc(repairs, func(repair *groupRepair) bool { return !isComplete(repair) })
		},
		buildCall: func(helper holder) *gatherCall[wire.GroupsReply] {
			request := wire.SymbolsRequest{Shard: helper.shard, TargetShard: target.Shard, OmitsPrimary: true}
			var requested []*groupRepair
			for _, repair := range repairs {
				if _, hasSymbols := repair.forSecondary[repair.getSliverIndex(helper.shard)]; !hasSymbols && !isComplete(repair) {
					requested = append(requested, repair)
					request.Items = append(request.Items, wire.GroupItem{ID: repair.Pair.Record.ID, Group: repair.Index})
				}
			}
			if len(requested) == 0 {
				return nil
			}
			return &gatherCall[wire.GroupsReply]{
				request: wire.Request{Method: wire.MethodGetSymbols, Class: rpc.ClassHandover, Header: request},
				accept: func(reply wire.GroupsReply, payload []byte) error {
					return acceptSymbols(requested, helper, symbolKinds{isForSecondary: true}, reply.Missing, payload)
				},
			}
		},
	})
}
