package node

import (
	"context"
	"fmt"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

func (s *service) handleLookup(_ context.Context, call *rpc.Call, request *wire.LookupRequest) error {
	partition := s.params.GetPartition(request.ID)
	vote := wire.Vote{IsFresh: s.reconciler.IsFresh(partition), Clock: s.config.Now().UnixMilli()}
	vote.Epoch, vote.Authoritative = s.reconciler.GetAuthority(partition)
	if request.Reservation != nil && !vote.Authoritative.IsEmpty() {
		if err := s.storeReservation(request.ID, *request.Reservation); err != nil {
			return err
		}
	}
	entry, err := s.store.GetEntry(request.ID)
	if err != nil {
		return err
	}
	// An owner drops its index only in a later epoch, so an unchanged epoch shows that it was there.
	// It also shows that every index sync of a later epoch finds the reservation here.
	if s.getStamp().Epoch != vote.Epoch {
		vote.Authoritative = committee.ShardSet{}
	}
	vote.Record, vote.IsLive, vote.Held = entry.Record, s.isLive(entry.Record), entry.GetShards()
	return sendReply(call, vote)
}

// storeReservation makes a reservation of blob id durable.
func (s *service) storeReservation(id blob.ID, reservation blob.Record) error {
	if reservation.ID != blob.GetReservationID(id) || !reservation.IsTombstone() {
		return fmt.Errorf("record %s is not a reservation of blob %s", reservation.ID, id)
	}
	if _, err := s.mergeRecord(s.params.GetPartition(id), reservation); err != nil {
		return err
	}
	return s.store.Sync()
}
