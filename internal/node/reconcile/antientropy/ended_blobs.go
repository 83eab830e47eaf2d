package antientropy

import (
	"context"
	"slices"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

// RequestEndedBlobs is a gc.EndedBlobRequester. Most shards of a quorum are honest, and each of those would erase its own pair.
func (s *Syncer) RequestEndedBlobs(ctx context.Context, partition int, ids []blob.ID) (endedIDs []blob.ID) {
	c, quorum := s.Agent.GetCommittee(), s.Params.GetQuorum()
	shardCounts, answeredCount := make([]int, len(ids)), 0
	request := wire.Request{Method: wire.MethodCheckEndedBlobs, Class: rpc.ClassRepair, Header: wire.EndedBlobsRequest{IDs: ids}}
	askHolders(ctx, s, getOwners(c, partition, s.Self), func(ctx context.Context, node committee.NodeID) (wire.EndedBlobsReply, bool) {
		member, _ := c.GetMember(node)
		reply, part, err := wire.Call[wire.EndedBlobsReply](ctx, s.Client, member, request)
		part.Release()
		return reply, err == nil && reply.Epoch == c.Epoch && len(reply.HasEnded) == len(ids)
	}, func(peer *roundPeer, reply wire.EndedBlobsReply) bool {
		answeredCount += peer.owned.Count()
		for index, hasEnded := range reply.HasEnded {
			if hasEnded {
				shardCounts[index] += peer.owned.Count()
			}
		}
		return !slices.ContainsFunc(shardCounts, func(count int) bool {
			return count < quorum && count+s.Params.ShardCount-answeredCount >= quorum
		})
	})
	for index, id := range ids {
		if shardCounts[index] >= quorum {
			endedIDs = append(endedIDs, id)
		}
	}
	return endedIDs
}
