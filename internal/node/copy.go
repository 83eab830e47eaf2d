package node

import (
	"context"
	"errors"
	"slices"

	"github.com/vanterra/gimbal/internal/base/bufferpool"
	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/node/copystore"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
	"github.com/vanterra/gimbal/internal/wire/lease"
)

const copyDirectoryName = "copies"

// handleReadCopy serves stripes of a whole copy. The gateway relies on the lease and not on the status, which only
// makes an honest node stop at once.
func (s *service) handleReadCopy(_ context.Context, call *rpc.Call, request *wire.CopyRequest) error {
	if err := errors.Join(
		checkIndex("first stripe", request.FirstStripe, wire.MaxReadStripes),
		checkIndex("stripe count", request.StripeCount, wire.MaxReadStripes+1),
	); err != nil {
		return err
	}
	request.WithState, request.WithRecord = true, false
	status, entry, err := s.getReadStatus(&request.ReadRequest)
	if err != nil {
		return err
	}
	if !status.State.IsLive() || len(entry.Pairs) == 0 {
		return sendReply(call, status)
	}
	layout := blob.Layout{Params: s.params, Size: entry.Pairs[0].BlobSize}
	stripeCount := layout.ClampStripeCount(request.FirstStripe, request.StripeCount)
	offset := layout.GetStripeOffset(request.FirstStripe)
	length := min(layout.GetStripeOffset(request.FirstStripe+stripeCount), layout.Size) - offset
	if layout.Size > wire.GetMaxCopySize(s.params) || length <= 0 || length > request.GetSendableSize(s.config.Endpoint) {
		return sendReply(call, status)
	}
	var found copystore.Copy
	if s.store.RunForeground(func() (err error) {
		found, err = s.copies.ReadCopy(request.ID, offset, int(length))
		return err
	}) != nil {
		if s.copyKeeper.AcceptsCopy(request.ID) {
			s.copyKeeper.ScheduleCheck(request.ID)
			status.Missing = []int{wire.GetCopyShard(s.params, request.ID)}
		}
		return sendReply(call, status)
	}
	if held, err := lease.ParseUnverified(found.Lease); err != nil || !status.MatchesLease(held, request.Audience) {
		bufferpool.Put(found.Buffer)
		s.copyKeeper.ScheduleCheck(request.ID)
		return sendReply(call, status)
	}
	prefix := wire.CopyPrefix{Lease: found.Lease}
	if layout.GetStripeCount() > 1 {
		if prefix.Proof, err = s.readProof(entry, &request.ReadRequest); err != nil {
			bufferpool.Put(found.Buffer)
			return err
		}
	}
	parts := append(make([]rpc.Reply, 0, 1+typicalGroupLength), rpc.Reply{Header: codec.Marshal(status), Payload: prefix.Bytes()})
	for stripe := range slices.Chunk(found.Content, s.params.StripeSize) {
		parts = append(parts, rpc.Reply{Payload: stripe})
	}
	call.MarkIndivisible() // GetSendableSize has limited its time on the link.
	return call.QueueParts(found.Buffer, parts...)
}

func (s *service) handleStoreCopy(ctx context.Context, call *rpc.Call, request *wire.StoreCopyRequest) error {
	if err := checkIndex("copy size", len(call.Payload), int(wire.GetMaxCopySize(s.params))+1); err != nil {
		return err
	}
	if err := s.copyKeeper.StoreCopy(ctx, request.ID, request.Lease, call.Payload); err != nil {
		return err
	}
	return sendReply(call, s.getStamp())
}

func (s *service) handleReportCopy(ctx context.Context, call *rpc.Call, request *wire.ReportCopyRequest) error {
	if err := s.copyKeeper.RepairCopy(ctx, request.ID, request.IsContentDamaged); err != nil {
		return err
	}
	return sendReply(call, s.getStamp())
}

func (s *service) handleExchangeLeases(ctx context.Context, call *rpc.Call, request *wire.ExchangeLeasesRequest) error {
	if err := checkIndex("lease count", len(request.Leases), wire.MaxLeaseBatchSize+1); err != nil {
		return err
	}
	records, err := s.copyKeeper.ExchangeLeases(ctx, request.Leases)
	if err != nil {
		return err
	}
	return sendReply(call, wire.ExchangeLeasesReply{Stamp: s.getStamp(), Records: records})
}

// handleConfirmRecords gives, for each record, the vote of a lookup of its reference.
func (s *service) handleConfirmRecords(ctx context.Context, call *rpc.Call, request *wire.ConfirmRecordsRequest) error {
	if err := checkIndex("record count", len(request.Records), wire.MaxLeaseBatchSize+1); err != nil {
		return err
	}
	reply := wire.ConfirmRecordsReply{Stamp: s.getStamp(), Shards: make([]committee.ShardSet, len(request.Records))}
	for index, record := range request.Records {
		if err := errors.Join(ctx.Err(), record.Reference.Validate()); err != nil {
			return err
		}
		vote, err := s.buildVote(&wire.LookupRequest{ID: record.ID, Reference: record.Reference})
		if err != nil {
			return err
		}
		isOutranked := vote.Bound != nil && vote.Bound.GetBound(record.ID, record.Reference) > record.GetRank()
		if vote.Epoch == reply.Epoch && vote.IsLive && *vote.Record == record && !isOutranked && !vote.IsAbandoned && !vote.IsUndecided {
			reply.Shards[index] = vote.Authoritative
		}
	}
	return sendReply(call, reply)
}
