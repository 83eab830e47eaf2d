package repair

import (
	"context"
	"errors"
	"fmt"

	"github.com/vanterra/gimbal/internal/base/bufferpool"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/node/reconcile/assignment"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

// primarySet collects the primary slivers of one group. The maps are keyed by sliver index.
type primarySet struct {
	slivers map[int][]byte
	senders map[int]committee.NodeID
	// isVerified means that each sliver has matched its hash.
	isVerified bool
	replies    replyBuffers
}

func newPrimarySet(isVerified bool) *primarySet {
	return &primarySet{slivers: map[int][]byte{}, senders: map[int]committee.NodeID{}, isVerified: isVerified}
}

// decodeGroup returns the verified pair group of each of shards, from f + 1 primary slivers. It hashes those only if a
// result is wrong, since they are f + 1 times as large. It then replaces the wrong ones, and quarantines their senders.
// The results are from bufferpool.
func (r *Repairer) decodeGroup(ctx context.Context, group *Group, shards []int, class rpc.Class) ([][]byte, error) {
	primaries := newPrimarySet(false)
	defer primaries.replies.releaseParts()
	for {
		if err := r.fetchPrimaries(ctx, group, primaries, class); err != nil {
			return nil, err
		}
		pairGroups, err := r.computePairGroups(group, shards, primaries)
		if !errors.Is(err, blob.ErrMismatch) || primaries.isVerified {
			return pairGroups, err
		}
		for sliverIndex, sliver := range primaries.slivers {
			if err := group.Pair.metadata.VerifyPrimary(group.Index, sliverIndex, sliver); err != nil {
				r.QuarantinePeer(primaries.senders[sliverIndex], fmt.Errorf("%w: %w", assignment.ErrInvalidData, err))
				delete(primaries.slivers, sliverIndex)
			}
		}
		primaries.isVerified = true
	}
}

func (r *Repairer) computePairGroups(group *Group, shards []int, primaries *primarySet) ([][]byte, error) {
	pairGroups, bySliverIndex := make([][]byte, len(shards)), map[int][]byte{}
	for index, shard := range shards {
		pairGroups[index] = bufferpool.Get(group.Pair.Layout.GetPairGroupSize(group.Index))
		bySliverIndex[group.getSliverIndex(shard)] = pairGroups[index]
	}
	if err := r.codec.RebuildPairGroups(group.Pair.Layout, group.Index, primaries.slivers, bySliverIndex); err != nil {
		return nil, err
	}
	for sliverIndex, pairGroup := range bySliverIndex {
		if err := group.Pair.metadata.VerifyPairGroup(group.Index, sliverIndex, pairGroup); err != nil {
			return nil, err
		}
	}
	return pairGroups, nil
}

// fetchVerifiedPrimaries returns the primary slivers of group from f + 1 shards, by sliver index.
func (r *Repairer) fetchVerifiedPrimaries(ctx context.Context, group *Group, class rpc.Class) (map[int][]byte, error) {
	primaries := newPrimarySet(true)
	return primaries.slivers, r.fetchPrimaries(ctx, group, primaries, class)
}

// fetchPrimaries adds to primaries until they are of f + 1 shards.
func (r *Repairer) fetchPrimaries(ctx context.Context, group *Group, primaries *primarySet, class rpc.Class) error {
	pair, size := group.Pair, group.Pair.Layout.GetGroupPrimarySize(group.Index)
	missingCount := r.Params.GetDecodeThreshold() - len(primaries.slivers)
	if missingCount <= 0 {
		return nil
	}
	recipients := pair.sharing.getRecipients()
	var heldShards committee.ShardSet
	for shard := range r.Params.ShardCount {
		if _, isHeld := primaries.slivers[group.getSliverIndex(shard)]; isHeld {
			heldShards = heldShards.With(shard)
		}
	}
	return gatherReplies(ctx, r, gatherPlan[wire.PairReply]{
		target: pair.Slot, initialCount: missingCount, deliveredShards: heldShards, method: assignment.MethodDecode,
		replies: &primaries.replies,
		// A short last group shares the link with whole ones, so it needs their timeout.
		totalSize:  pair.Layout.GetGroupPrimarySize(0) * r.Params.GetDecodeThreshold(),
		isComplete: func() bool { return len(primaries.slivers) >= r.Params.GetDecodeThreshold() },
		buildCall: func(helper holder) *gatherCall[wire.PairReply] {
			sliverIndex := group.getSliverIndex(helper.shard)
			if _, hasPrimary := primaries.slivers[sliverIndex]; hasPrimary || recipients[helper.shard].ID == helper.member.ID {
				return nil
			}
			request := wire.PairRequest{ID: pair.Record.ID, Shard: helper.shard, Group: group.Index, Parts: wire.PartPrimaries}
			return &gatherCall[wire.PairReply]{
				request: wire.Request{Method: wire.MethodGetPair, Class: class, Header: request},
				accept: func(reply wire.PairReply, payload []byte) error {
					if group.Index == 0 {
						r.countEvidence(pair, helper, reply)
					}
					if _, isDuplicate := primaries.slivers[sliverIndex]; reply.IsMissing || isDuplicate {
						return errMissing
					}
					if primaries.isVerified || len(payload) != size {
						if err := pair.metadata.VerifyPrimary(group.Index, sliverIndex, payload); err != nil {
							return fmt.Errorf("%w: %w", assignment.ErrInvalidData, err)
						}
					}
					primaries.slivers[sliverIndex], primaries.senders[sliverIndex] = payload, helper.member.ID
					return nil
				},
			}
		},
	})
}
