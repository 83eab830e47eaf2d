package node

import (
	"context"
	"errors"
	"fmt"

	"github.com/vanterra/gimbal/internal/base/bufferpool"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/node/disk"
	"github.com/vanterra/gimbal/internal/node/reconcile/repair"
	"github.com/vanterra/gimbal/internal/node/store"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

// isMissing reports whether err means that the node does not have the pair, or no longer has it.
func isMissing(err error) bool {
	return errors.Is(err, store.ErrNotFound) || errors.Is(err, store.ErrCorrupt)
}

// setReadClass makes the reads of the classes below clients' yield the disk.
func setReadClass(ctx context.Context, reader *store.PairReader, class rpc.Class) {
	if class > rpc.ClassStream {
		reader.SetBackground(ctx, getDiskPriority(class, disk.Low))
	}
}

func getDiskPriority(class rpc.Class, handoverPriority disk.Priority) disk.Priority {
	if class == rpc.ClassHandover {
		return handoverPriority
	}
	return disk.Urgent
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
	if err := checkIndex("group", group, reader.GetLayout().GetGroupCount()); err != nil {
		reader.Close()
		return nil, err
	}
	return reader, nil
}

// handleGetPair serves one group of a pair for a repair or the search for a liar.
func (s *service) handleGetPair(ctx context.Context, call *rpc.Call, request *wire.PairRequest) error {
	reply := wire.PairReply{Stamp: s.getStamp()}
	metadata, slivers, err := s.readParts(ctx, call.Class, request)
	if reply.IsMissing = isMissing(err); err != nil && !reply.IsMissing {
		return err
	}
	if reply.IsMissing {
		reply.IsUnacknowledged, reply.LacksRecord = s.isUnacknowledged(request.ID, request.Shard)
	}
	defer bufferpool.Put(metadata)
	defer bufferpool.Put(slivers)
	return sendReply(call, reply, metadata, slivers)
}

// isUnacknowledged is wire.PairReply.IsUnacknowledged and LacksRecord for a pair that the node lacks.
func (s *service) isUnacknowledged(id blob.ID, shard int) (isUnacknowledged, lacksRecord bool) {
	entry, err := s.store.GetEntry(id)
	current, partition := s.reconciler.GetRoles(), s.params.GetPartition(id)
	if err != nil || current.View.Committee.GetFormat() < committee.ReferenceFormat {
		return false, false
	}
	// After a controller's clock has jumped back, a blob that was rightly collected is retained again.
	if policy := s.reconciler.Collector.GetRetention(current); !policy.IsRetained(entry.Record) || policy.IsLocallyExpired(entry.Record) {
		return s.store.IsSynced(partition) && current.Partitions[partition].GetAcceptedOrFormer().Has(shard), true
	}
	shards, err := s.store.GetUnacknowledgedShards(id)
	return err == nil && shards.Has(shard), false
}

func (s *service) readParts(ctx context.Context, class rpc.Class, request *wire.PairRequest) (metadata, slivers []byte, err error) {
	reader, err := s.openGroup(request.ID, request.Shard, request.Group)
	if err != nil {
		return nil, nil, err
	}
	defer reader.Close()
	setReadClass(ctx, reader, class)
	if request.Parts&wire.PartPrimaries != 0 {
		slivers, err = reader.ReadGroup(request.Group, false)
	}
	if err == nil && request.Parts&wire.PartMetadata != 0 {
		metadata, err = reader.ReadMetadata()
	}
	if err != nil {
		return nil, nil, err
	}
	return metadata, slivers, nil
}

// itemReader returns the bytes that answer one item, which the caller then owns.
type itemReader func(reader *store.PairReader, item wire.GroupItem) ([]byte, error)

// serveItems sends a GroupsReply. Each item takes its own turn at the disk.
func (s *service) serveItems(ctx context.Context, call *rpc.Call, shard int, items []wire.GroupItem, readItem itemReader) error {
	if err := checkIndex("item count", len(items), wire.MaxGroupItems+1); err != nil {
		return err
	}
	reply, payload, size := wire.GroupsReply{Stamp: s.getStamp()}, make([][]byte, 0, len(items)), 0
	defer func() {
		for _, data := range payload {
			bufferpool.Put(data)
		}
	}()
	for index, item := range items {
		if size > wire.MaxGroupsSize {
			return fmt.Errorf("the first %d items have %d bytes, expected at most %d", index, size, wire.MaxGroupsSize)
		}
		err := func() error {
			reader, err := s.openGroup(item.ID, shard, item.Group)
			if err != nil {
				return err
			}
			defer reader.Close()
			setReadClass(ctx, reader, call.Class)
			data, err := readItem(reader, item)
			payload, size = append(payload, data), size+len(data)
			return err
		}()
		if isMissing(err) {
			reply.Missing |= 1 << index
		} else if err != nil || ctx.Err() != nil {
			return errors.Join(err, ctx.Err())
		}
	}
	return sendReply(call, reply, payload...)
}

// handleGetGroups serves a handover.
func (s *service) handleGetGroups(ctx context.Context, call *rpc.Call, request *wire.GroupsRequest) error {
	if err := checkIndex("item count", len(request.Items), wire.MaxGroupItems+1); err != nil {
		return err
	}
	reply, keys := wire.GroupsReply{Stamp: s.getStamp()}, make([]store.GroupKey, len(request.Items))
	for index, item := range request.Items {
		keys[index] = store.GroupKey{ID: item.ID, Group: item.Group, OmitsSecondaries: request.Lean&(1<<index) != 0}
	}
	content, err := s.store.ReadGroups(ctx, getDiskPriority(call.Class, disk.Normal), request.Shard, keys, wire.MaxGroupsSize)
	if err != nil {
		return err
	}
	defer content.Release()
	for index, group := range content.Groups {
		if group == nil {
			reply.Missing |= 1 << index
		} else if content.IsLean[index] {
			reply.Lean |= 1 << index
		}
	}
	return sendReply(call, reply, content.GetBlocks()...)
}

// handleGetSymbols serves this node's contribution to the repair of another shard.
func (s *service) handleGetSymbols(ctx context.Context, call *rpc.Call, request *wire.SymbolsRequest) error {
	if err := checkIndex("target shard", request.TargetShard, s.params.ShardCount); err != nil {
		return err
	}
	return s.serveItems(ctx, call, request.Shard, request.Items, func(reader *store.PairReader, item wire.GroupItem) ([]byte, error) {
		layout, targetIndex := reader.GetLayout(), s.params.GetSliverIndex(item.ID, request.TargetShard)
		if request.OmitsPrimary {
			primaries, err := reader.ReadGroup(item.Group, false)
			if err != nil {
				return nil, err
			}
			defer bufferpool.Put(primaries)
			return s.codec.GetSecondarySymbols(layout, item.Group, primaries, targetIndex), nil
		}
		if layout.IsLean {
			return nil, store.ErrNotFound
		}
		if !request.WithSecondary {
			secondaries, err := reader.ReadSecondaries(item.Group)
			if err != nil {
				return nil, err
			}
			defer bufferpool.Put(secondaries)
			return s.codec.GetPrimarySymbols(layout, item.Group, secondaries, targetIndex), nil
		}
		pairGroup, err := reader.ReadGroup(item.Group, true)
		if err != nil {
			return nil, err
		}
		defer bufferpool.Put(pairGroup)
		forSecondary, forPrimary := s.codec.GetSymbols(layout, item.Group, pairGroup, targetIndex)
		return append(forPrimary, forSecondary...), nil
	})
}

func (s *service) handleClaimRepair(_ context.Context, call *rpc.Call, request *wire.ClaimRequest) error {
	if err := errors.Join(
		checkIndex("shard", request.Shard, s.params.ShardCount), checkIndex("action", int(request.Action), int(wire.ClaimRelease)+1),
	); err != nil {
		return err
	}
	return sendReply(call, wire.ClaimReply{Stamp: s.getStamp(), State: s.reconciler.Backfiller.ServeClaim(committee.NodeID(call.Peer.ID), request)})
}

func (s *service) handleStoreRebuilt(_ context.Context, call *rpc.Call, request *wire.RebuiltRequest) error {
	reply := wire.ClaimReply{Stamp: s.getStamp()}
	if err := s.reconciler.Backfiller.StoreRebuiltGroup(committee.NodeID(call.Peer.ID), request, call.Payload); err == nil {
		reply.State = wire.ClaimNeeded
	} else if !errors.Is(err, repair.ErrNoClaim) {
		return err
	}
	return sendReply(call, reply)
}
