package node

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/node/store"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

// maxScannedEntryCount bounds the work for one page of holdings.
const maxScannedEntryCount = 16 * wire.MaxPageRecords

func (s *service) handleListHoldings(ctx context.Context, call *rpc.Call, request *wire.HoldingsRequest) error {
	if err := checkIndex("partition", request.Partition, s.params.PartitionCount); err != nil {
		return err
	}
	if err := s.store.ProbeReads(ctx); err != nil {
		return fmt.Errorf("the disk is unreadable: %w", err)
	}
	digest := s.store.GetDigest(request.Partition)
	page := wire.HoldingsPage{Stamp: s.getStamp(), IsSynced: s.store.IsSynced(request.Partition), Digest: digest[:]}
	page.IsStoreOld = s.store.GetRecency() == store.Old
	now := time.UnixMilli(cmp.Or(request.Clock, s.config.Now().UnixMilli()))
	listsAll, scannedCount := !page.IsSynced || request.Complete.IsEmpty(), 0
	err := s.store.ScanEntriesAfter(request.Partition, request.After, func(entry store.Entry) bool {
		shards := entry.GetShards()
		isLive := entry.Record != nil && entry.Record.IsLive(now) && !s.reconciler.Backfiller.IsAbandoned(entry)
		if isLive && (listsAll || !request.Complete.Subtract(shards).IsEmpty()) {
			page.Holdings = append(page.Holdings, wire.Holding{ID: entry.ID, Shards: shards})
		}
		if scannedCount++; scannedCount == maxScannedEntryCount || len(page.Holdings) == wire.MaxPageRecords {
			page.Next = new(entry.ID)
		}
		return page.Next == nil
	})
	if err != nil {
		return err
	}
	return sendReply(call, page)
}

func (s *service) handleListDenials(_ context.Context, call *rpc.Call, request *wire.DenialsRequest) error {
	getAuthoritative := func(partition int) committee.ShardSet {
		_, authoritative := s.reconciler.GetAuthority(partition)
		return authoritative
	}
	return s.sendMissingShards(call, s.reconciler.ListDeniedBlobs(), request.After, getAuthoritative, s.reconciler.IsDenied)
}

func (s *service) handleListUnacknowledged(ctx context.Context, call *rpc.Call, request *wire.UnacknowledgedRequest) error {
	s.waitForCallerEpoch(ctx, request.Epoch)
	current := s.reconciler.GetRoles()
	getHandedOver := func(partition int) committee.ShardSet {
		return current.Partitions[partition].SourceShards.Intersect(current.View.Committee.GetOwnedShards(committee.NodeID(call.Peer.ID), partition))
	}
	isMarked := func(entry store.Entry) bool { return entry.IsUnacknowledged }
	return s.sendMissingShards(call, s.reconciler.ListDeniedBlobs(), request.After, getHandedOver, isMarked)
}

// sendMissingShards sends the page of the sorted ids that starts behind after, which may be nil. It has the blobs that isListed
// accepts, each with those shards of getShards that lack their pair.
func (s *service) sendMissingShards(
	call *rpc.Call, ids []blob.ID, after *blob.ID, getShards func(partition int) committee.ShardSet, isListed func(store.Entry) bool,
) error {
	page := wire.HoldingsPage{Stamp: s.getStamp()}
	for _, id := range ids {
		shards := getShards(s.params.GetPartition(id))
		if shards.IsEmpty() || after != nil && bytes.Compare(id[:], after[:]) <= 0 {
			continue
		}
		entry, err := s.store.GetEntry(id)
		if err != nil {
			return err
		}
		if isListed(entry) {
			page.Holdings = append(page.Holdings, wire.Holding{ID: id, Shards: shards.Subtract(entry.GetShards())})
		}
		if len(page.Holdings) == wire.MaxPageRecords {
			page.Next = &id
			break
		}
	}
	return sendReply(call, page)
}
