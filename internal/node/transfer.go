package node

import (
	"context"
	"errors"
	"fmt"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/rpc"
	"github.com/vanterra/gimbal/internal/store"
	"github.com/vanterra/gimbal/internal/wire"
)

// isMissing reports whether err means that the node does not have the pair, or no longer has it.
func isMissing(err error) bool {
	return errors.Is(err, store.ErrNotFound) || errors.Is(err, store.ErrCorrupt)
}

// openGroup opens the pair of a shard, and checks that the blob has that group.
func (s *service) openGroup(id blob.ID, shard, group int) (*store.PairReader, error) {
	entry, err := s.store.GetEntry(id)
	if err != nil {
		return nil, err
	}
	if !entry.GetShards().Has(shard) {
		return nil, store.ErrNotFound
	}
	reader, err := s.store.OpenPair(entry, shard)
	if err != nil {
		return nil, err
	}
	if err := checkIndex("group", group, reader.Layout().GroupCount()); err != nil {
		reader.Close()
		return nil, err
	}
	return reader, nil
}

// handleGetPair serves one group of a pair for handover, a full decode or the search for a liar.
func (s *service) handleGetPair(ctx context.Context, call *rpc.Call, request *wire.PairRequest) error {
	buffer := bufferPool.Get().(*[]byte)
	defer bufferPool.Put(buffer)
	reply := wire.PairReply{Stamp: s.getStamp()}
	var metadata, slivers []byte
	err := s.disk.runRead(ctx, call.Class, func() (err error) {
		metadata, slivers, err = s.readParts(request, buffer)
		return err
	})
	if reply.IsMissing = isMissing(err); err != nil && !reply.IsMissing {
		return err
	}
	return sendReply(call, reply, metadata, slivers)
}

func (s *service) readParts(request *wire.PairRequest, buffer *[]byte) (metadata, slivers []byte, err error) {
	reader, err := s.openGroup(request.ID, request.Shard, request.Group)
	if err != nil {
		return nil, nil, err
	}
	defer reader.Close()
	switch request.Parts &^ wire.PartMetadata {
	case 0:
	case wire.PartPrimaries:
		first, count := reader.Layout().GroupStripes(request.Group)
		slivers, err = reader.ReadPrimaries(first, count, *buffer)
	case wire.PartPrimaries | wire.PartSecondaries:
		slivers, err = reader.ReadPairGroup(request.Group, *buffer)
	default:
		err = fmt.Errorf("parts is %#b, expected no secondaries without primaries", request.Parts)
	}
	if slivers != nil {
		*buffer = slivers
	}
	if err == nil && request.Parts&wire.PartMetadata != 0 {
		metadata, err = reader.ReadMetadata()
	}
	if err != nil {
		return nil, nil, err
	}
	return metadata, slivers, nil
}

// handleGetSymbols serves this node's contribution to the repair of another shard.
func (s *service) handleGetSymbols(ctx context.Context, call *rpc.Call, request *wire.SymbolsRequest) error {
	if err := errors.Join(
		checkIndex("target shard", request.TargetShard, s.params.ShardCount),
		checkIndex("item count", len(request.Items), wire.MaxSymbolItems+1),
	); err != nil {
		return err
	}
	buffer := bufferPool.Get().(*[]byte)
	defer bufferPool.Put(buffer)
	reply := wire.SymbolsReply{Stamp: s.getStamp()}
	var payload [][]byte
	for index, item := range request.Items {
		var forSecondary, forPrimary []byte
		err := s.disk.runRead(ctx, call.Class, func() (err error) {
			forSecondary, forPrimary, err = s.computeSymbols(request, item, buffer)
			return err
		})
		switch {
		case isMissing(err):
			reply.Missing |= 1 << index
		case err != nil || ctx.Err() != nil:
			return errors.Join(err, ctx.Err())
		case request.WithSecondary:
			payload = append(payload, forPrimary, forSecondary)
		default:
			payload = append(payload, forPrimary)
		}
	}
	return sendReply(call, reply, payload...)
}

func (s *service) computeSymbols(request *wire.SymbolsRequest, item wire.SymbolItem, buffer *[]byte) (forSecondary, forPrimary []byte, err error) {
	reader, err := s.openGroup(item.ID, request.Shard, item.Group)
	if err != nil {
		return nil, nil, err
	}
	defer reader.Close()
	if *buffer, err = reader.ReadPairGroup(item.Group, *buffer); err != nil {
		return nil, nil, err
	}
	targetIndex := s.params.GetSliverIndex(item.ID, request.TargetShard)
	forSecondary, forPrimary = s.codec.GetSymbols(reader.Layout(), item.Group, *buffer, targetIndex)
	return forSecondary, forPrimary, nil
}
