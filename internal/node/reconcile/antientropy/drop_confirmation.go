package antientropy

import (
	"context"
	"fmt"
	"slices"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/node/reconcile/assignment"
	"github.com/vanterra/gimbal/internal/wire"
)

// These rules keep an old removal on every honest index that has had it, and on its successor, for as long as any index has a
// record that it replaces; see gc/drop.go. An index without such a record ignores the removal, so the drop ends.

// ConfirmDrops is a gc.DropConfirmer. An owner or voter that is not synced may still take a replaced record from a lying
// peer, so it confirms nothing.
func (s *Syncer) ConfirmDrops(ctx context.Context, partition int, removals []blob.Record) ([]blob.Record, error) {
	c := s.Agent.GetCommittee()
	holders, needsMarker := &roundPeers{}, map[committee.NodeID]bool{}
	for shard := range c.Params.ShardCount {
		slot := c.GetSlot(partition, shard)
		for _, node := range slot.GetHolders() {
			member, _ := c.GetMember(node)
			if _, isListed := needsMarker[node]; !isListed && !member.Lost && node != s.Self {
				holders.peers = append(holders.peers, roundPeer{node: node})
			}
			needsMarker[node] = needsMarker[node] || node == slot.Owner || node == slot.Voter
		}
	}
	awaitedCount, replaced := len(holders.peers), map[blob.ID][]blob.Record{}
	askHolders(ctx, s, holders, func(ctx context.Context, node committee.NodeID) (wire.CheckReply, bool) {
		reply, err := s.requestRecordCheck(ctx, c, node, wire.CheckRequest{Partition: partition, Records: removals, WithReplaced: true})
		return reply, err == nil && reply.Epoch == c.Epoch && reply.HasReplaced && (reply.IsSynced || !needsMarker[node])
	}, func(_ *roundPeer, reply wire.CheckReply) bool {
		for _, record := range reply.Replaced {
			if isReplaceable(record) {
				replaced[record.ID] = append(replaced[record.ID], record)
			}
		}
		awaitedCount--
		return awaitedCount == 0
	})
	if awaitedCount > 0 {
		return nil, fmt.Errorf("%d holders of partition %d did not answer with a synced index", awaitedCount, partition)
	}
	return slices.DeleteFunc(slices.Clone(removals), func(record blob.Record) bool {
		return slices.ContainsFunc(replaced[record.ID], record.Includes)
	}), nil
}

// isReplaceable reports whether record could let somebody read its blob.
func isReplaceable(record blob.Record) bool {
	return !record.IsTombstone() && record.Purpose == blob.PurposeNone
}

// isRemovalNeeded reports whether record is an old removal that would replace a record which the index has not dropped.
func (s *Syncer) isRemovalNeeded(current *assignment.Roles, record blob.Record) (bool, error) {
	if !s.Collector.IsDroppedRemoval(current, &record) {
		return false, nil
	}
	replaced, err := s.Store.ListReplacedRecords(record)
	return slices.ContainsFunc(replaced, func(other blob.Record) bool {
		return other != record && record.Includes(other) && isReplaceable(other) && !s.Collector.IsDropped(current, &other)
	}), err
}

// appendRemoval adds the old removal that replaces record in the index to removals, if there is one.
func (s *Syncer) appendRemoval(removals []blob.Record, current *assignment.Roles, record blob.Record) ([]blob.Record, error) {
	if !isReplaceable(record) {
		return removals, nil
	}
	state, err := s.Store.GetReference(record.ID, record.Reference)
	if err == nil && s.Collector.IsDroppedRemoval(current, state.Record) && state.Record.Includes(record) {
		removals = append(removals, *state.Record)
	}
	return removals, err
}

// mergeRemovals merges the needed ones of a peer's wire.CheckReply.Removals, before that peer counts as lacking their keys.
func (s *Syncer) mergeRemovals(ctx context.Context, c *committee.Committee, partition int, removals []blob.Record) error {
	var needed []blob.Record
	for _, record := range removals[:min(len(removals), wire.MaxPageRecords)] {
		if s.Params.GetPartition(record.ID) != partition {
			return fmt.Errorf("%w: record %s is not in partition %d", assignment.ErrInvalidData, record.ID, partition)
		}
		if isNeeded, err := s.isRemovalNeeded(s.GetRoles(), record); err != nil {
			return err
		} else if isNeeded {
			needed = append(needed, record)
		}
	}
	if len(needed) == 0 {
		return nil
	}
	return s.mergeCheckedRecords(ctx, c, partition, needed, func() bool { return true })
}
