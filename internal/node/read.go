package node

import (
	"context"
	"errors"
	"math/bits"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/codec"
	"github.com/vanterra/gimbal/internal/rpc"
	"github.com/vanterra/gimbal/internal/store"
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

func (s *service) isLive(record *blob.Record) bool {
	return record != nil && record.IsLive(s.config.Now())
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
	groupLength := s.params.GetStripesPerGroup()
	for stripes := mask.Stripes & (1<<reader.GetLayout().ClampStripeCount(request.FirstStripe, request.StripeCount) - 1); stripes != 0 && ctx.Err() == nil; {
		offset := bits.TrailingZeros64(stripes)
		first := request.FirstStripe + offset
		runLength := min(bits.TrailingZeros64(^(stripes >> offset)), groupLength-first%groupLength)
		stripes &^= 1<<(offset+runLength) - 1
		if time.Now().After(flushTime) {
			call.Flush()
		}
		var buffer []byte
		slivers := make([][]byte, 0, typicalGroupLength)
		if err := s.disk.runRead(ctx, call.Class, func() (err error) {
			buffer, slivers, err = reader.ReadSlivers(first, runLength, slivers)
			return err
		}); err != nil {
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
