package repair

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/node/reconcile/assignment"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

// groupRepair collects the symbols of one group. The maps are keyed by the helper's sliver index.
type groupRepair struct {
	*Group
	forPrimary, forSecondary map[int][]byte
	senders                  map[int]committee.NodeID
}

func newGroupRepair(group *Group) *groupRepair {
	return &groupRepair{Group: group, forPrimary: map[int][]byte{}, forSecondary: map[int][]byte{}, senders: map[int]committee.NodeID{}}
}

func (g *groupRepair) isComplete() bool {
	return len(g.forPrimary) >= g.Pair.Layout.GetQuorum() && len(g.forSecondary) >= g.Pair.Layout.GetDecodeThreshold()
}

// RebuildGroups rebuilds and writes groups of one slot from the other shards, and sets the Err of each: from symbols
// if it can, which transfers about their size, and otherwise by a full decode. A lean pair always takes a decode.
func (r *Repairer) RebuildGroups(ctx context.Context, groups []*Group, class rpc.Class) {
	var waitGroup, decodes sync.WaitGroup
	defer decodes.Wait()
	for _, group := range groups {
		if group.Pair.Layout.IsLean {
			decodes.Go(func() { group.Err = r.rebuildLeanGroup(ctx, group, class) })
		} else if group.Pair.metadata == nil {
			waitGroup.Go(func() { group.Err = r.fetchMetadata(ctx, group.Pair, class) })
		}
	}
	waitGroup.Wait()

	var repairs []*groupRepair
	for _, group := range groups {
		if !group.Pair.Layout.IsLean && group.Err == nil {
			repairs = append(repairs, newGroupRepair(group))
		}
	}
	if len(repairs) > 0 {
		r.fetchSymbols(ctx, repairs, class)
	}
	for _, repair := range repairs {
		repair.Err = r.rebuildGroup(ctx, repair, class)
	}
}

func (r *Repairer) fetchMetadata(ctx context.Context, pair *Pair, class rpc.Class) error {
	return gatherReplies(ctx, r, gatherPlan[wire.PairReply]{
		target: pair.Slot, initialCount: 1, totalSize: pair.Layout.GetMetadataSize(), method: assignment.MethodSymbols,
		isComplete: func() bool { return pair.metadata != nil },
		buildCall: func(helper holder) *gatherCall[wire.PairReply] {
			request := wire.PairRequest{ID: pair.Record.ID, Shard: helper.shard, Parts: wire.PartMetadata}
			return &gatherCall[wire.PairReply]{
				request: wire.Request{Method: wire.MethodGetPair, Class: class, Header: request},
				accept: func(reply wire.PairReply, payload []byte) error {
					if r.countEvidence(pair, helper, reply); reply.IsMissing {
						return errMissing
					}
					metadata, err := ParseMetadata(pair.Record, payload)
					if err == nil {
						pair.metadata = metadata.WithLean(pair.Layout.IsLean)
					}
					return err
				},
			}
		},
	})
}

// fetchSymbols collects symbols for repairs, which are of one slot. A repair that stays incomplete
// falls back to a full decode.
func (r *Repairer) fetchSymbols(ctx context.Context, repairs []*groupRepair, class rpc.Class) {
	target, totalSize, callCount := repairs[0].Pair.Slot, 0, 0
	for _, repair := range repairs {
		totalSize += GetGroupSize(repair.Pair.Layout, repair.Index)
	}
	_ = gatherReplies(ctx, r, gatherPlan[wire.GroupsReply]{
		target:       target,
		initialCount: r.Params.GetQuorum(),
		totalSize:    totalSize,
		hasFallback:  true,
		method:       assignment.MethodSymbols,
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
				Shard: helper.shard, TargetShard: target.Shard,
				WithSecondary: callCount < r.Params.GetDecodeThreshold() || callCount >= r.Params.GetQuorum(),
			}
			var requested []*groupRepair
			for _, repair := range repairs {
				if _, hasSymbols := repair.senders[repair.getSliverIndex(helper.shard)]; !hasSymbols &&
					!repair.isComplete() {
					requested = append(requested, repair)
					request.Items = append(
						request.Items,
						wire.GroupItem{ID: repair.Pair.Record.ID, Group: repair.Index},
					)
				}
			}
			if len(requested) == 0 || helper.shard == target.Shard {
				return nil
			}
			callCount++
			return &gatherCall[wire.GroupsReply]{
				request: wire.Request{Method: wire.MethodGetSymbols, Class: class, Header: request},
				accept: func(reply wire.GroupsReply, payload []byte) error {
					return acceptSymbols(requested, helper, symbolKinds{true, request.WithSecondary}, reply.Missing, payload)
				},
			}
		},
	})
}

// symbolKinds says which symbols each item of a reply has.
type symbolKinds struct{ isForPrimary, isForSecondary bool }

// acceptSymbols distributes the payload of a GroupsReply over the requested repairs.
func acceptSymbols(requested []*groupRepair, helper holder, kinds symbolKinds, missing uint64, payload []byte) error {
	for index, repair := range requested {
		if missing&(1<<index) != 0 {
			continue
		}
		size, sliverIndex := repair.Pair.Layout.GetGroupSymbolSize(repair.Index), repair.getSliverIndex(helper.shard)
		itemSize := size
		if kinds.isForPrimary && kinds.isForSecondary {
			itemSize = 2 * size
		}
		if len(payload) < itemSize {
			return fmt.Errorf(
				"%w: %d symbol bytes for blob %s, expected %d",
				assignment.ErrInvalidData,
				len(payload),
				repair.Pair.Record.ID,
				itemSize,
			)
		}
		if _, isDuplicate := repair.senders[sliverIndex]; !isDuplicate {
			repair.senders[sliverIndex] = helper.member.ID
			if kinds.isForPrimary {
				repair.forPrimary[sliverIndex] = payload[:size]
			}
			if kinds.isForSecondary {
				repair.forSecondary[sliverIndex] = payload[itemSize-size : itemSize]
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
// result that fails its hash is computed again from primary slivers.
func (r *Repairer) rebuildGroup(ctx context.Context, repair *groupRepair, class rpc.Class) error {
	layout, targetIndex := repair.Pair.Layout, repair.getSliverIndex(repair.Pair.Slot.Shard)
	if repair.isComplete() {
		pairGroup, err := r.codec.RepairPairGroup(
			layout,
			repair.Index,
			targetIndex,
			repair.forSecondary,
			repair.forPrimary,
		)
		if err == nil {
			err = r.writeGroup(repair.Group, pairGroup, assignment.MethodSymbols)
		}
		if !errors.Is(err, assignment.ErrInvalidData) {
			return err
		}
	}
	pairGroups, err := r.decodeGroup(ctx, repair.Group, []int{repair.Pair.Slot.Shard}, class)
	if err != nil {
		return err
	}
	if err := r.writeGroup(repair.Group, pairGroups[0], assignment.MethodDecode); err != nil {
		return err
	}
	r.findWrongSymbols(repair, pairGroups[0])
	return nil
}

// findWrongSymbols quarantines the helpers whose symbols disagree with the verified pairGroup.
// The symbols that two shards compute for each other are the same, with the roles swapped.
func (r *Repairer) findWrongSymbols(repair *groupRepair, pairGroup []byte) {
	for sliverIndex, sender := range repair.senders {
		expectedForPrimary, expectedForSecondary := r.codec.GetSymbols(
			repair.Pair.Layout,
			repair.Index,
			pairGroup,
			sliverIndex,
		)
		forSecondary, hasSecondary := repair.forSecondary[sliverIndex]
		forPrimary, hasPrimary := repair.forPrimary[sliverIndex]
		if hasPrimary && !bytes.Equal(forPrimary, expectedForPrimary) ||
			hasSecondary && !bytes.Equal(forSecondary, expectedForSecondary) {
			r.QuarantinePeer(
				sender,
				fmt.Errorf(
					"%w: wrong symbols for group %d of blob %s",
					assignment.ErrInvalidData,
					repair.Index,
					repair.Pair.Record.ID,
				),
			)
		}
	}
}
