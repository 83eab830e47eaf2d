package node

import (
	"context"
	"errors"
	"math/bits"
	"sync"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/rpc"
	"github.com/vanterra/gimbal/internal/store"
	"github.com/vanterra/gimbal/internal/wire"
)

// bufferPool holds *[]byte for disk reads.
var bufferPool = sync.Pool{New: func() any { return new([]byte) }}

// handleRead serves primary slivers. It needs no authority, since the gateway verifies them.
func (s *service) handleRead(ctx context.Context, call *rpc.Call, request *wire.ReadRequest) error {
	if err := errors.Join(
		checkIndex("first stripe", request.FirstStripe, blob.MaxSize/s.params.StripeSize+1),
		checkIndex("stripe count", request.StripeCount, wire.MaxReadStripes+1),
		checkIndex("mask count", len(request.Masks), s.params.ShardCount+1),
	); err != nil {
		return err
	}
	status := wire.ReadStatus{Stamp: s.getStamp(), IsFresh: s.reconciler.IsFresh(s.params.GetPartition(request.ID))}
	entry, err := s.store.GetEntry(request.ID)
	if err != nil {
		return err
	}
	if entry.Record != nil && (request.WithRecord || !s.isLive(entry.Record)) {
		status.Record = entry.Record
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
	if err := sendReply(call, status, proof); err != nil {
		return err
	}
	for _, mask := range request.Masks {
		if held.Has(mask.Shard) {
			if err := s.sendSlivers(ctx, call, entry, request, mask); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *service) isLive(record *blob.Record) bool {
	return record != nil && !record.IsTombstone() && !record.IsExpired(s.config.Now())
}

// getStripeCount returns how many of the request's stripes exist.
func getStripeCount(layout blob.Layout, request *wire.ReadRequest) int {
	return max(0, min(request.StripeCount, layout.StripeCount()-request.FirstStripe))
}

func (s *service) readProof(entry store.Entry, request *wire.ReadRequest) ([]byte, error) {
	reader, err := s.store.OpenPair(entry, entry.Pairs[0].Shard)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	stripeCount := getStripeCount(reader.Layout(), request)
	if stripeCount == 0 {
		return nil, nil
	}
	return reader.ReadProof(request.FirstStripe, stripeCount)
}

// sendSlivers sends the slivers that mask selects, with one disk read per run of stripes.
func (s *service) sendSlivers(ctx context.Context, call *rpc.Call, entry store.Entry, request *wire.ReadRequest, mask wire.StripeMask) error {
	reader, err := s.store.OpenPair(entry, mask.Shard)
	if err != nil {
		return err
	}
	defer reader.Close()
	buffer := bufferPool.Get().(*[]byte)
	defer bufferPool.Put(buffer)

	layout, header := reader.Layout(), make([]byte, 0, wire.SliverHeaderSize)
	for stripes := mask.Stripes & (1<<getStripeCount(layout, request) - 1); stripes != 0 && ctx.Err() == nil; {
		offset := bits.TrailingZeros64(stripes)
		runLength := bits.TrailingZeros64(^(stripes >> offset))
		stripes &^= 1<<(offset+runLength) - 1
		first := request.FirstStripe + offset
		if err := s.disk.runRead(ctx, call.Class, func() (err error) {
			*buffer, err = reader.ReadPrimaries(first, runLength, *buffer)
			return err
		}); err != nil {
			return err
		}
		for stripe, slivers := first, *buffer; stripe < first+runLength; stripe++ {
			size := layout.PrimarySize(stripe)
			header = wire.SliverHeader{Shard: mask.Shard, Stripe: stripe}.AppendTo(header[:0])
			if err := call.Send(header, slivers[:size]); err != nil {
				return err
			}
			slivers = slivers[size:]
		}
	}
	return ctx.Err()
}
