package antientropy

import (
	"context"
	"slices"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/node/store"
	"github.com/vanterra/gimbal/internal/wire"
)

// ConfirmErasures is a gc.ErasureConfirmer. It counts the shards that a certificate would count (invariants I1 and I2).
func (s *Syncer) ConfirmErasures(ctx context.Context, partition int, entries []store.Entry) (map[blob.ID]store.Digest, error) {
	c, confirmedDigests := s.Agent.GetCommittee(), map[blob.ID]store.Digest{}
	var page []blob.Record
	confirmPage := func() {
		for index, shards := range s.findRemovalHolders(ctx, c, partition, page) {
			if shards.Count() < s.Params.GetQuorum() {
				delete(confirmedDigests, page[index].ID)
			}
		}
		page = nil
	}
	for _, entry := range entries {
		confirmedDigests[entry.ID] = entry.GetDigest()
		if _, err := s.Store.ScanBlobRecords(entry, nil, func(record blob.Record) bool {
			// No index takes an old removal from before a declared loss, since the cluster may have reused its rank.
			if record.IsRemoval() && (!c.IsOld(&record) || !c.PrecedesLoss(&record)) {
				page = append(page, record)
			}
			if len(page) == wire.MaxPageRecords {
				confirmPage()
			}
			_, mayBeConfirmed := confirmedDigests[entry.ID]
			return mayBeConfirmed
		}); err != nil {
			return nil, err
		}
	}
	if len(page) > 0 {
		confirmPage()
	}
	return confirmedDigests, nil
}

// findRemovalHolders returns, by index in removals, the shards whose accepted owner in c has that record or a higher one. An old
// removal may have been dropped, so it suffices that the owner has no record which that replaces. It stops at a quorum.
func (s *Syncer) findRemovalHolders(ctx context.Context, c *committee.Committee, partition int, removals []blob.Record) []committee.ShardSet {
	holdingShards, owners := make([]committee.ShardSet, len(removals)), getOwners(c, partition, s.Self)
	request := wire.CheckRequest{
		Partition: partition, Records: removals, NeedsAcknowledgement: true,
		WithReplaced: slices.ContainsFunc(removals, func(record blob.Record) bool { return c.IsOld(&record) }),
	}
	askHolders(ctx, s, owners, func(ctx context.Context, node committee.NodeID) (wire.CheckReply, bool) {
		reply, isAnswered := s.removalChecks.requestCheck(ctx, node, request)
		return reply, isAnswered && reply.Epoch == c.Epoch && reply.IsSynced && len(reply.IsLacking) == len(removals)
	}, func(peer *roundPeer, reply wire.CheckReply) bool {
		accepted, replaced := peer.owned, map[blob.ID][]blob.Record{}
		if !reply.IsAccepted {
			accepted = accepted.Intersect(peer.voted)
		}
		for _, record := range reply.Replaced {
			if isReplaceable(record) {
				replaced[record.ID] = append(replaced[record.ID], record)
			}
		}
		for index, record := range removals {
			if !reply.IsLacking[index] || c.IsOld(&record) && reply.HasReplaced && !slices.ContainsFunc(replaced[record.ID], record.Includes) {
				holdingShards[index] = holdingShards[index].Union(accepted)
			}
		}
		return !slices.ContainsFunc(holdingShards, func(shards committee.ShardSet) bool { return shards.Count() < s.Params.GetQuorum() })
	})
	return holdingShards
}

// acknowledgeRecords makes the records durable that reply calls held, and then reads its epoch again (the fence of invariant I2).
func (s *Syncer) acknowledgeRecords(request wire.CheckRequest, reply *wire.CheckReply) error {
	for index, record := range request.Records {
		if !reply.IsLacking[index] {
			if err := s.Store.SyncRecords(record.ID); err != nil {
				return err
			}
		}
	}
	reply.IsSynced = reply.IsSynced && s.Agent.GetCommittee().Epoch == reply.Epoch
	return nil
}
