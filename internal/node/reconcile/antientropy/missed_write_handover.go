package antientropy

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/node/reconcile/assignment"
	"github.com/vanterra/gimbal/internal/node/store"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

var sourceQueryBackoff = wait.Backoff{MinDelay: 20 * time.Millisecond, MaxDelay: time.Minute}

// RunMissedWriteHandover asks the sources of this node's slots which writes they have missed, once per epoch, until ctx ends.
func (s *Syncer) RunMissedWriteHandover(ctx context.Context) {
	for ctx.Err() == nil {
		current := s.GetRoles()
		epochContext, cancel := context.WithCancel(ctx)
		var queries sync.WaitGroup
		for source, slots := range s.groupSlotsBySource(current) {
			queries.Go(func() {
				for delay := sourceQueryBackoff.MinDelay; s.querySource(epochContext, current, source, slots) != nil &&
					wait.Sleep(epochContext, wait.ApplyJitter(delay)); {
					delay = sourceQueryBackoff.GetNextDelay(delay)
				}
			})
		}
		s.Agent.WaitForEpoch(ctx, current.GetEpoch()+1)
		cancel()
		queries.Wait()
	}
}

// groupSlotsBySource returns the owned shards by source and partition.
func (s *Syncer) groupSlotsBySource(current *assignment.Roles) map[committee.NodeID]map[int]committee.ShardSet {
	if current.View.Committee.GetFormat() < committee.ReferenceFormat {
		return nil
	}
	slots := map[committee.NodeID]map[int]committee.ShardSet{}
	for partition := range current.Partitions {
		for shard := range current.Partitions[partition].Owned.All() {
			for _, source := range current.View.Committee.GetSlot(partition, shard).Sources {
				if slots[source] == nil {
					slots[source] = map[int]committee.ShardSet{}
				}
				slots[source][partition] = slots[source][partition].With(shard)
			}
		}
	}
	return slots
}

// querySource calls inheritMissedWrite for the blobs in slots that source or this node has marked as unacknowledged.
func (s *Syncer) querySource(ctx context.Context, current *assignment.Roles, source committee.NodeID, slots map[int]committee.ShardSet) error {
	request, ids := wire.UnacknowledgedRequest{Epoch: current.GetEpoch()}, s.Store.ListUnacknowledgedBlobs()
	for range store.MaxListedBlobCount/wire.MaxPageRecords + 1 {
		page, err := callSource[wire.HoldingsPage](ctx, s, current, source, wire.MethodListUnacknowledged, request)
		if err != nil {
			return err
		}
		for _, holding := range page.Holdings[:min(len(page.Holdings), wire.MaxPageRecords)] {
			ids = append(ids, holding.ID)
		}
		if request.After = page.Next; page.Next == nil {
			break
		}
	}
	// Another source of some slots may be down, which must not delay the remaining slots.
	var firstError error
	failedSlots := map[assignment.Slot]bool{}
	for _, id := range ids {
		partition := s.Params.GetPartition(id)
		for shard := range slots[partition].Subtract(s.missedWrites.getShards(current, id)).All() {
			if slot := (assignment.Slot{Partition: partition, Shard: shard}); !failedSlots[slot] {
				err := s.inheritMissedWrite(ctx, current, id, slot)
				firstError, failedSlots[slot] = cmp.Or(firstError, err), err != nil
			}
		}
	}
	return firstError
}

// inheritMissedWrite notes that slot has missed the write of blob id, if no source has the pair, and one of them or this
// node has marked it as unacknowledged.
func (s *Syncer) inheritMissedWrite(ctx context.Context, current *assignment.Roles, id blob.ID, slot assignment.Slot) error {
	if entry, err := s.Store.GetEntry(id); err != nil || entry.GetShards().Has(slot.Shard) {
		return err
	}
	addShards := s.missedWrites.watchBlob(current, id)
	marked, err := s.Store.GetUnacknowledgedShards(id)
	if err != nil {
		return err
	}
	isMarked := marked.Has(slot.Shard)
	for _, source := range current.View.Committee.GetSlot(slot.Partition, slot.Shard).Sources {
		reply, err := callSource[wire.PairReply](ctx, s, current, source, wire.MethodGetPair, wire.PairRequest{ID: id, Shard: slot.Shard})
		if err != nil || !reply.IsMissing {
			return err
		}
		isMarked = isMarked || reply.IsUnacknowledged
	}
	if !isMarked {
		return nil
	}
	addShards(committee.NewShardSet(slot.Shard))
	return s.markInheritedShards(current, id)
}

// markInheritedShards makes the evidence on blob id durable. It follows both that evidence and the blob's record, since
// either may come first.
func (s *Syncer) markInheritedShards(current *assignment.Roles, id blob.ID) error {
	shards := s.missedWrites.getShards(current, id)
	if shards.IsEmpty() {
		return nil
	}
	entry, err := s.Store.GetEntry(id)
	if err != nil || !s.Collector.GetRetention(current).IsRetained(entry.Record) {
		return err
	}
	return s.Store.MarkUnacknowledged(entry, shards)
}

// callSource fails unless source answers in the epoch of current, in which it acknowledges nothing for its former slots.
func callSource[Reply interface{ GetEpoch() uint64 }](
	ctx context.Context, s *Syncer, current *assignment.Roles, source committee.NodeID, method uint8, request any,
) (reply Reply, _ error) {
	member, isMember := current.View.Committee.GetMember(source)
	if !isMember {
		return reply, fmt.Errorf("source %s is not a member in epoch %d", source, current.GetEpoch())
	}
	ctx, cancel := context.WithTimeout(ctx, assignment.ControlCallTimeout)
	defer cancel()
	reply, part, err := wire.Call[Reply](ctx, s.Client, member, wire.Request{
		Method: method, Class: rpc.ClassRepair, Priority: assignment.ControlPriority, Header: request,
	})
	if part.Release(); err == nil && reply.GetEpoch() != current.GetEpoch() {
		err = assignment.ErrEpochChanged
	}
	return reply, err
}
