package node

import (
	"context"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

func (s *service) handleLookup(_ context.Context, call *rpc.Call, request *wire.LookupRequest) error {
	partition := s.params.GetPartition(request.ID)
	vote := wire.Vote{IsFresh: s.reconciler.IsFresh(partition)}
	vote.Epoch, vote.Authoritative = s.reconciler.GetAuthority(partition)
	entry, err := s.store.GetEntry(request.ID)
	if err != nil {
		return err
	}
	// An owner drops its index only in a later epoch, so an unchanged epoch shows that it was there.
	if s.getStamp().Epoch != vote.Epoch {
		vote.Authoritative = committee.ShardSet{}
	}
	vote.Record, vote.IsLive, vote.Held = entry.Record, s.isLive(entry.Record), entry.GetShards()
	return sendReply(call, vote)
}
