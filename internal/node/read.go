package node

import (
	"context"
	"errors"
	"math/bits"
	"time"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/node/store"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

const (
	// flushDelay is how long slivers may wait for further disk reads of their request, to share a write with them.
	flushDelay = time.Millisecond
	// typicalGroupLength sizes slices so that they stay on the stack.
	typicalGroupLength = 16
)

// handleRead serves primary slivers. It needs no authority, since the gateway verifies them.
func (s *service) handleRead(ctx context.Context, call *rpc.Call, request *wire.ReadRequest) error {
	if err := errors.Join(
		checkIndex("first stripe", request.FirstStripe, blob.MaxSize/s.params.StripeSize+1),
		checkIndex("stripe count", request.StripeCount, wire.MaxReadStripes+1),
		checkIndex("mask count", len(request.Masks), s.params.ShardCount+1),
	); err != nil {
		return err
	}
	status, entry, err := s.getReadStatus(request)
	if err != nil {
		return err
	}
	// Without a record the pairs may belong to a write whose commit this node has missed.
	if request.WithState && !request.IsAllowed && entry.Record != nil && !entry.Record.IsLive(s.config.Now()) {
		entry.Pairs = nil
	}
	held := entry.GetShards()
	for _, mask := range request.Masks {
		if !held.Has(mask.Shard) {
			status.Missing = append(status.Missing, mask.Shard)
		}
	}
	var proof []byte
	if request.WithProof && len(entry.Pairs) > 0 {
		if proof, err = s.readProof(entry, request); err != nil {
			return err
		}
	}
	if err := call.QueueParts(nil, rpc.Reply{Header: codec.Marshal(status), Payload: proof}); err != nil {
		return err
	}
	flushTime := time.Now().Add(flushDelay)
	for _, mask := range request.Masks {
		if held.Has(mask.Shard) {
			if err := s.sendSlivers(ctx, call, entry, request, mask, flushTime); err != nil {
				return err
			}
		}
	}
	return nil
}

// getReadStatus returns the status without Missing, and the entry that it describes.
func (s *service) getReadStatus(request *wire.ReadRequest) (wire.ReadStatus, store.Entry, error) {
	partition := s.params.GetPartition(request.ID)
	epoch, isAuthoritative := s.reconciler.HasFullAuthority(partition)
	status := wire.ReadStatus{Stamp: wire.Stamp{Epoch: epoch}, IsFresh: s.reconciler.IsFresh(partition)}
	isSynced := status.IsFresh || s.store.IsSynced(partition)
	undecided := s.store.GetUndecidedRecords(request.ID)
	if isSynced && !request.WithRecord && len(undecided) == 0 {
		if entry, liveUntil, isFound := s.store.FindPublicPairs(request.ID, s.config.Now()); isFound {
			if request.WithState {
				status.State, status.LiveUntil = wire.StatePublic, liveUntil
			}
			return status, entry, nil
		}
	}
	commits, now := s.listInDoubtCommits(request.ID), s.config.Now()
	entry, visible, err := s.findVisibleRecord(undecided, request.ID, request.Audience)
	if s.reconciler.IsDenied(entry) {
		// Only a vote can call the blob absent for some of the node's shards.
		visible, isAuthoritative = nil, isAuthoritative && len(entry.Pairs) == 0
	}
	switch {
	case !request.WithState:
		if request.WithRecord || visible == nil {
			status.Record = entry.Record
		}
	case s.isVisibilityUndecided(undecided, visible, blob.Audience{Owner: request.Audience}):
		status.State = wire.StateUnknown
	case visible != nil && isSynced:
		status.State, status.LiveUntil = wire.GetLiveState(visible, s.config.Agent.GetCommittee().GetFormat()), visible.ExpiresAt
		status.IsUnretained = status.State == wire.StatePrivateS3 && !visible.Reference.IsRetained()
		if request.WithRecord {
			status.Record = visible
		}
	// An owner drops its index only in a later epoch, so an unchanged epoch shows that it was there.
	// Equal digests make a 404 final, so the records must be durable; see syncRemovals.
	case visible == nil && isAuthoritative && !s.mayBeRevived(undecided, entry, request.Audience, commits, now) &&
		(entry.Record == nil || s.store.SyncRecords(request.ID) == nil) && s.getStamp().Epoch == epoch:
		status.State, status.Digest = wire.StateNone, wire.RecordDigest(entry.GetDigest())
	default:
		status.State = wire.StateUnknown
	}
	return status, entry, err
}

func (s *service) readProof(entry store.Entry, request *wire.ReadRequest) ([]byte, error) {
	reader, err := s.store.OpenPair(entry, entry.Pairs[0].Shard)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	stripeCount := reader.GetLayout().ClampStripeCount(request.FirstStripe, request.StripeCount)
	if stripeCount == 0 {
		return nil, nil
	}
	return reader.ReadProof(request.FirstStripe, stripeCount)
}

// sendSlivers sends the slivers that mask selects, with one disk read per run of stripes within a group.
func (s *service) sendSlivers(ctx context.Context, call *rpc.Call, entry store.Entry, request *wire.ReadRequest, mask wire.StripeMask, flushTime time.Time) error {
	reader, err := s.store.OpenPair(entry, mask.Shard)
	if err != nil {
		return err
	}
	defer reader.Close()
	setReadClass(ctx, reader, call.Class)
	groupLength := s.params.GetStripesPerGroup()
	for stripes := mask.Stripes & (1<<reader.GetLayout().ClampStripeCount(request.FirstStripe, request.StripeCount) - 1); stripes != 0 && ctx.Err() == nil; {
		offset := bits.TrailingZeros64(stripes)
		first := request.FirstStripe + offset
		runLength := min(bits.TrailingZeros64(^(stripes >> offset)), groupLength-first%groupLength)
		stripes &^= 1<<(offset+runLength) - 1
		if time.Now().After(flushTime) {
			call.Flush()
		}
		buffer, slivers, err := reader.ReadSlivers(first, runLength, make([][]byte, 0, typicalGroupLength))
		if err != nil {
			return err
		}
		parts, headers := make([]rpc.Reply, 0, typicalGroupLength), make([]byte, runLength*wire.SliverHeaderSize)
		for i, sliver := range slivers {
			header := wire.SliverHeader{Shard: mask.Shard, Stripe: first + i}.AppendTo(headers[i*wire.SliverHeaderSize:][:0])
			parts = append(parts, rpc.Reply{Header: header, Payload: sliver})
		}
		if err := call.QueueParts(buffer, parts...); err != nil {
			return err
		}
	}
	return ctx.Err()
}
