package node

import (
	"context"
	"errors"
	"fmt"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/bufferpool"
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
	reply := wire.PairReply{Stamp: s.getStamp()}
	var metadata, slivers []byte
	err := s.disk.runRead(ctx, call.Class, func() (err error) {
		metadata, slivers, err = s.readParts(request)
		return err
	})
	if reply.IsMissing = isMissing(err); err != nil && !reply.IsMissing {
		return err
	}
	defer bufferpool.Put(metadata)
	defer bufferpool.Put(slivers)
	return sendReply(call, reply, metadata, slivers)
}

func (s *service) readParts(request *wire.PairRequest) (metadata, slivers []byte, err error) {
	reader, err := s.openGroup(request.ID, request.Shard, request.Group)
	if err != nil {
		return nil, nil, err
	}
	defer reader.Close()
	switch request.Parts &^ wire.PartMetadata {
	case 0:
	case wire.PartPrimaries:
		slivers, err = reader.ReadGroup(request.Group, false)
	case wire.PartPrimaries | wire.PartSecondaries:
		slivers, err = reader.ReadGroup(request.Group, true)
	default:
		err = fmt.Errorf("parts is %#b, expected no secondaries without primaries", request.Parts)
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
	reply := wire.SymbolsReply{Stamp: s.getStamp()}
	var payload [][]byte
	for index, item := range request.Items {
		var forSecondary, forPrimary []byte
		err := s.disk.runRead(ctx, call.Class, func() (err error) {
			forSecondary, forPrimary, err = s.computeSymbols(request, item)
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

func (s *service) computeSymbols(request *wire.SymbolsRequest, item wire.SymbolItem) (forSecondary, forPrimary []byte, err error) {
	reader, err := s.openGroup(item.ID, request.Shard, item.Group)
	if err != nil {
		return nil, nil, err
	}
	defer reader.Close()
	pairGroup, err := reader.ReadGroup(item.Group, true)
	if err != nil {
		return nil, nil, err
	}
	defer bufferpool.Put(pairGroup)
	targetIndex := s.params.GetSliverIndex(item.ID, request.TargetShard)
	forSecondary, forPrimary = s.codec.GetSymbols(reader.Layout(), item.Group, pairGroup, targetIndex)
	return forSecondary, forPrimary, nil
}
