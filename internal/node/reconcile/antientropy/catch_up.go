package antientropy

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/blob/merkle"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/node/reconcile/assignment"
	"github.com/vanterra/gimbal/internal/wire"
)

// maxVerificationCount limits the partitions whose old records are being verified.
const maxVerificationCount = 16

// catchUpState is the phase of a round that gives an index its marker while records are old. Such an index cannot tell a
// saved record from a deleted one. So it merges all of them, and then removes those whose key f + 1 synced shards lack.
type catchUpState uint8

const (
	catchUpNone catchUpState = iota
	// catchUpMerging admits every old record, and the later states admit none.
	catchUpMerging
	catchUpVerifying
	catchUpVerified
)

// getCatchUpState returns the state of the open round of partition, until the index is synced.
func (s *Syncer) getCatchUpState(partition int) catchUpState {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if round := s.partitions[partition].round; round != nil && !s.Store.IsSynced(partition) {
		return round.catchUp
	}
	return catchUpNone
}

func (s *Syncer) isRoundOpen(partition int, round *syncRound) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.partitions[partition].round == round
}

// getMarkerEra returns the latest era before which the index has every certified record, after round. An undecided record
// may be certified, unless it is old.
func (s *Syncer) getMarkerEra(partition int, round *syncRound) blob.Era {
	era := round.era
	for _, record := range s.listUndecidedRecords(partition, nil) {
		era = min(era, record.GetRank().GetEra())
	}
	return max(era, round.era.GetFloorEra())
}

// GetSyncedEra returns membership.NodeReport.SyncedEra.
func (s *Syncer) GetSyncedEra(current *assignment.Roles) blob.Era {
	if s.hasLostIndex(current) {
		return 0
	}
	era := current.View.Committee.Era
	for partition := range current.Partitions {
		if markerEra, hasMarker := s.Store.GetMarker(partition); hasMarker || !current.Partitions[partition].Owned.IsEmpty() {
			era = min(era, markerEra)
		}
	}
	return era
}

// runVerification advances round, which is of the epoch of c, from catchUpVerifying to catchUpVerified.
func (s *Syncer) runVerification(ctx context.Context, c *committee.Committee, partition int, round *syncRound) {
	lock := s.GetPartitionLock(partition)
	lock.Lock() // The merges that have seen catchUpMerging end first.
	s.Store.RemoveUndecidedRecords(func(record blob.Record) bool {
		return s.Params.GetPartition(record.ID) == partition && c.IsOld(&record)
	})
	lock.Unlock()
	for s.isRoundOpen(partition, round) && s.verificationSlots.Acquire(ctx, 1) == nil {
		err := s.verifyOldRecords(ctx, c, partition, round)
		if s.verificationSlots.Release(1); err == nil {
			s.mutex.Lock()
			round.catchUp = catchUpVerified
			s.mutex.Unlock()
			s.Wake()
			return
		}
		s.Logger.Debug("cannot verify the old records", "partition", partition, "error", err)
		wait.Sleep(ctx, checkRetryDelay)
	}
}

// verifyOldRecords calls verifyPage for the old records, except those that the tries of f + 1 synced shards confirm.
func (s *Syncer) verifyOldRecords(ctx context.Context, c *committee.Committee, partition int, round *syncRound) error {
	var page []blob.Record
	for _, prefix := range s.findUnconfirmedPrefixes(ctx, c, partition, round) {
		for after := (*blob.Position)(nil); ; {
			listed, err := s.Store.ListRecords(partition, prefix, after, wire.MaxPageRecords-len(page))
			if err != nil {
				return err
			} else if len(listed) == 0 {
				break
			}
			after = new(listed[len(listed)-1].GetPosition())
			page = append(page, slices.DeleteFunc(listed, func(record blob.Record) bool { return !c.IsOld(&record) })...)
			if len(page) == wire.MaxPageRecords {
				if err := s.verifyPage(ctx, c, partition, round, page); err != nil {
					return err
				}
				page = nil
			}
		}
	}
	return s.verifyPage(ctx, c, partition, round, page)
}

// findUnconfirmedPrefixes returns disjoint prefixes outside which f + 1 synced shards hold every local record.
func (s *Syncer) findUnconfirmedPrefixes(ctx context.Context, c *committee.Committee, partition int, round *syncRound) []merkle.Prefix {
	var (
		prefixes []merkle.Prefix
		compared committee.ShardSet
	)
	if s.Store.GetRecordCount(partition) > merkle.MaxLeafRecords {
		askHolders(ctx, s, round.verifyingPeers, func(ctx context.Context, node committee.NodeID) (unconfirmed []merkle.Prefix, isValid bool) {
			if node == s.Self {
				return nil, false
			}
			member, _ := c.GetMember(node)
			unconfirmed, err := merkle.FindUnconfirmedPrefixes(s.Store, partition, func(queries []merkle.Query) (merkle.Reply, error) {
				page, err := s.requestPage(ctx, indexPoll{committee: c, member: member}, &pull{}, wire.ListRequest{Queries: queries})
				if err == nil && !page.Unsynced.IsEmpty() {
					err = errIndexDropped
				}
				return merkle.Reply{AnswerCount: page.AnswerCount, Branches: page.Branches}, err
			})
			return unconfirmed, err == nil
		}, func(peer *roundPeer, unconfirmed []merkle.Prefix) bool {
			prefixes, compared = append(prefixes, unconfirmed...), compared.Union(peer.owned).Union(peer.voted)
			return compared.Count() >= s.Params.GetDecodeThreshold()
		})
	}
	if compared.Count() < s.Params.GetDecodeThreshold() {
		return []merkle.Prefix{""}
	}
	return merkle.MergePrefixes(prefixes)
}

// verifyPage keeps the key of each of records that f + 1 synced shards have, and removes it if f + 1 lack it. Any 2f + 1
// shards decide that. After a declared loss, fewer may remain, and the index keeps what they leave undecided.
func (s *Syncer) verifyPage(ctx context.Context, c *committee.Committee, partition int, round *syncRound, records []blob.Record) error {
	if len(records) == 0 {
		return nil
	}
	having, lacking := make([]committee.ShardSet, len(records)), make([]committee.ShardSet, len(records))
	answered, threshold, undecidedCount := round.declaredLost.Union(round.withoutVoter), s.Params.GetDecodeThreshold(), len(records)
	askHolders(ctx, s, round.verifyingPeers, func(ctx context.Context, node committee.NodeID) (wire.CheckReply, bool) {
		reply, isValid := s.requestOldRecordCheck(ctx, c, node, partition, records)
		return reply, isValid && (!reply.IsSynced || s.mergeOtherRecords(ctx, c, partition, round, records, reply.OtherRecords))
	}, func(peer *roundPeer, reply wire.CheckReply) bool {
		if !reply.IsSynced {
			return false
		}
		shards := peer.owned.Union(peer.voted)
		answered, undecidedCount = answered.Union(shards), 0
		for index, hasKey := range reply.HasKey {
			if hasKey {
				having[index] = having[index].Union(shards)
			} else {
				lacking[index] = lacking[index].Union(shards)
			}
			if having[index].Count() < threshold && lacking[index].Count() < threshold {
				undecidedCount++
			}
		}
		return undecidedCount == 0
	})
	if ctx.Err() != nil || undecidedCount > 0 && answered.Count() < s.Params.GetQuorum() && (!s.IsLossDeclared() || !s.HasLostIndex()) {
		return fmt.Errorf("%d shards with a synced index answered, expected %d", answered.Count(), s.Params.GetQuorum())
	}
	var removed []blob.Record
	for index, record := range records {
		if having[index].Count() >= threshold || lacking[index].Count() < threshold {
			continue
		}
		// A lying peer's other record may have replaced record.
		if stored, err := s.Store.GetRecord(record.GetPosition()); err != nil {
			return err
		} else if stored != nil && c.IsOld(stored) && !s.Collector.IsDroppedRemoval(s.GetRoles(), stored) {
			removed = append(removed, *stored)
		}
	}
	return s.removeOldRecords(ctx, partition, removed)
}

// mergeOtherRecords reports whether the index now includes others, which a peer holds in place of records. Only then does
// that peer's key show that the index has no deleted record under it.
func (s *Syncer) mergeOtherRecords(
	ctx context.Context, c *committee.Committee, partition int, round *syncRound, records []blob.Record, others map[int]blob.Record,
) bool {
	for index, other := range others {
		if index < 0 || index >= len(records) || other.GetPosition() != records[index].GetPosition() {
			return false
		}
	}
	listed := slices.Collect(maps.Values(others))
	if s.mergeCheckedRecords(ctx, c, partition, listed, func() bool { return s.isRoundOpen(partition, round) }) != nil {
		return false
	}
	unmerged, err := s.Store.SelectNewRecords(listed)
	return err == nil && len(unmerged) == 0
}
