package antientropy

import (
	"context"
	"fmt"
	"slices"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/node/reconcile/assignment"
	"github.com/vanterra/gimbal/internal/node/store"
	"github.com/vanterra/gimbal/internal/wire"
)

// A record below the floor is old. Its tombstone may have been dropped, so a lying peer or an old disk can offer a deleted
// one. A synced index already has every old record that is certified, or a higher one of its key. So it takes an old record
// of another key only from f + 1 synced shards, and removes one whose key 2f + 1 lack. catch_up.go has the rule for an index
// that is not synced.

// maxQueuedOfferCount bounds the pages that wait for runOldRecordChecks. The next polls offer the others again.
const maxQueuedOfferCount = 64

// oldRecordOffer is old records of a partition on which the indexes differ. peer holds them, or is empty if this node does.
type oldRecordOffer struct {
	peer      committee.NodeID
	partition int
	records   []blob.Record
	// isAwaited means that the acceptance of this node depends on the check.
	isAwaited bool
}

// selectAdmittedRecords returns records without the old ones that the index of partition takes from no single sender.
func (s *Syncer) selectAdmittedRecords(partition int, records []blob.Record) ([]blob.Record, error) {
	admitted, _, err := s.splitOldRecords(partition, records)
	return admitted, err
}

// splitOldRecords is selectAdmittedRecords, and also returns the omitted records that f + 1 holders would admit.
func (s *Syncer) splitOldRecords(partition int, records []blob.Record) (admitted, unknown []blob.Record, _ error) {
	current := s.GetRoles()
	markerEra, _ := s.Store.GetMarker(partition)
	floor := max(current.View.Committee.Era, markerEra).GetFloor()
	if !slices.ContainsFunc(records, func(record blob.Record) bool { return record.GetRank() < floor }) {
		return records, nil, nil
	}
	catchUp := s.getCatchUpState(partition)
	for _, record := range records {
		switch {
		case record.GetRank() >= floor || catchUp == catchUpMerging:
			admitted = append(admitted, record)
		case catchUp == catchUpNone && s.Collector.IsDropped(current, &record):
			if isNeeded, err := s.isRemovalNeeded(current, record); err != nil {
				return nil, nil, err
			} else if isNeeded {
				admitted = append(admitted, record)
			}
		case catchUp == catchUpNone:
			if stored, err := s.findUndroppedRecord(current, record.GetPosition()); err != nil {
				return nil, nil, err
			} else if stored != nil {
				admitted = append(admitted, record)
			} else {
				unknown = append(unknown, record)
			}
		}
	}
	return admitted, unknown, nil
}

// findUndroppedRecord returns the record at position, unless the index treats it as absent.
func (s *Syncer) findUndroppedRecord(current *assignment.Roles, position blob.Position) (*blob.Record, error) {
	stored, err := s.Store.GetRecord(position)
	if s.Collector.IsDropped(current, stored) {
		return nil, nil
	}
	return stored, err
}

// deferOldRecords is selectAdmittedRecords for the records of peer, and queues a check of those that may be missing. A new
// owner waits for that check: an import gives old records only to the owners of its epoch.
func (s *Syncer) deferOldRecords(ctx context.Context, peer committee.NodeID, partition int, records []blob.Record) ([]blob.Record, error) {
	admitted, unknown, err := s.splitOldRecords(partition, records)
	if err != nil || len(unknown) == 0 {
		return admitted, err
	}
	unknown, err = s.Store.SelectNewRecords(unknown)
	offer := oldRecordOffer{peer, partition, unknown, s.GetRoles().Partitions[partition].NeedsAcceptance()}
	if !offer.isAwaited {
		s.queueOffer(offer)
	} else if err == nil && len(unknown) > 0 && s.Store.IsSynced(partition) {
		err = s.checkOffer(ctx, offer)
	}
	return admitted, err
}

// queueOffer does not block.
func (s *Syncer) queueOffer(offer oldRecordOffer) {
	if len(offer.records) == 0 || !s.Store.IsSynced(offer.partition) {
		return
	}
	select {
	case s.oldRecordOffers <- offer:
	default:
	}
}

// describeOldRecords is CheckRecords for a request with AreOld.
func (s *Syncer) describeOldRecords(request wire.CheckRequest, reply *wire.CheckReply) error {
	current, refuted := s.GetRoles(), oldRecordOffer{partition: request.Partition}
	reply.IsLacking, reply.HasKey, reply.OtherRecords = nil, make([]bool, len(request.Records)), map[int]blob.Record{}
	for index, record := range request.Records {
		stored, err := s.findUndroppedRecord(current, record.GetPosition())
		if err != nil {
			return err
		}
		if stored == nil {
			if reply.Removals, err = s.appendRemoval(reply.Removals, current, record); err != nil {
				return err
			}
		}
		if reply.HasKey[index] = stored != nil; stored != nil && *stored != record {
			reply.OtherRecords[index] = *stored
		} else if stored != nil && request.IsRefuted && s.Params.GetPartition(record.ID) == request.Partition {
			refuted.records = append(refuted.records, record)
		}
	}
	// Under a later floor, the index would call a key absent whose tombstone the caller still needs.
	reply.Epoch = current.GetEpoch()
	reply.IsSynced = reply.IsSynced && s.Store.IsSynced(request.Partition)
	s.queueOffer(refuted)
	return nil
}

// requestOldRecordCheck reports whether node has answered for records in the epoch of c.
func (s *Syncer) requestOldRecordCheck(
	ctx context.Context, c *committee.Committee, node committee.NodeID, partition int, records []blob.Record,
) (reply wire.CheckReply, isValid bool) {
	reply, err := s.requestRecordCheck(ctx, c, node, wire.CheckRequest{Partition: partition, Records: records, AreOld: true})
	return reply, err == nil && reply.Epoch == c.Epoch && len(reply.HasKey) == len(records) &&
		s.mergeRemovals(ctx, c, partition, reply.Removals) == nil
}

func (s *Syncer) runOldRecordChecks(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case offer := <-s.oldRecordOffers:
			if err := s.checkOffer(ctx, offer); err != nil && ctx.Err() == nil {
				s.Logger.Debug("cannot check old records", "partition", offer.partition, "error", err)
			}
		}
	}
}

// checkOffer merges the records that f + 1 synced shards hold. Those whose key the accepted owners of 2f + 1 lack are removed,
// or reported to the peer that holds them. An awaited offer fails unless each record is held, or missing from f + 1 voters.
func (s *Syncer) checkOffer(ctx context.Context, offer oldRecordOffer) error {
	c := s.Agent.GetCommittee()
	records, peers := slices.DeleteFunc(offer.records, func(record blob.Record) bool { return !c.IsOld(&record) }), newRoundPeers(c, offer.partition, s.Self)
	holding, lacking := make([]committee.ShardSet, len(records)), make([]committee.ShardSet, len(records))
	missing := slices.Repeat([]committee.ShardSet{peers.declaredLost.Union(peers.withoutVoter)}, len(records))
	var held, refuted []blob.Record
	undecidedCount := len(records)
	askHolders(ctx, s, peers, func(ctx context.Context, node committee.NodeID) (wire.CheckReply, bool) {
		return s.requestOldRecordCheck(ctx, c, node, offer.partition, records)
	}, func(peer *roundPeer, reply wire.CheckReply) bool {
		accepted := peer.owned // An import gives its records only to accepted owners.
		if !reply.IsAccepted {
			accepted = accepted.Intersect(peer.voted)
		}
		held, refuted, undecidedCount = nil, nil, 0
		for index, hasKey := range reply.HasKey {
			_, isOther := reply.OtherRecords[index]
			if reply.IsSynced && hasKey && !isOther {
				holding[index] = holding[index].Union(peer.owned).Union(peer.voted)
			} else if missing[index] = missing[index].Union(peer.voted); reply.IsSynced && !hasKey {
				lacking[index] = lacking[index].Union(accepted)
			}
			switch {
			case holding[index].Count() >= s.Params.GetDecodeThreshold():
				held = append(held, records[index])
			case lacking[index].Count() >= s.Params.GetQuorum():
				refuted = append(refuted, records[index])
			case !offer.isAwaited || missing[index].Count() < s.Params.GetDecodeThreshold():
				undecidedCount++
			}
		}
		return undecidedCount == 0
	})
	if offer.isAwaited && undecidedCount > 0 {
		return fmt.Errorf("too few voters of partition %d answered for %d old records", offer.partition, undecidedCount)
	}
	if offer.peer == "" {
		return s.removeOldRecords(ctx, offer.partition, refuted)
	}
	if len(refuted) > 0 {
		s.reportRecords(ctx, c, offer.peer, wire.CheckRequest{Partition: offer.partition, Records: refuted, IsRefuted: true, AreOld: true})
	}
	return s.mergeCheckedRecords(ctx, c, offer.partition, held, func() bool { return s.Store.IsSynced(offer.partition) })
}

// mergeCheckedRecords merges records that peers have shown in the epoch of c, if isAllowed under the partition's read lock.
func (s *Syncer) mergeCheckedRecords(
	ctx context.Context, c *committee.Committee, partition int, records []blob.Record, isAllowed func() bool,
) error {
	records, err := s.DropRefutedRecords(ctx, partition, records)
	if len(records) == 0 {
		return err
	}
	s.WaitForCommits(records)
	lock := s.GetPartitionReadLock(partition)
	lock.Lock()
	defer lock.Unlock()
	if s.GetRoles().GetEpoch() != c.Epoch || !isAllowed() {
		return assignment.ErrEpochChanged
	}
	return s.MergeTrustedRecords(partition, records)
}

// removeOldRecords removes those of records that the index of partition still has, and has their pairs collected. It first
// sets aside those that the other shards may have lost.
func (s *Syncer) removeOldRecords(ctx context.Context, partition int, records []blob.Record) error {
	retention := s.Collector.GetRetention(s.GetRoles())
	var deleted, unknown []blob.Record
	for _, record := range records {
		if retention.IsRetained(&record) && s.Agent.GetCommittee().MayHaveLost(&record) {
			unknown = append(unknown, record)
		} else {
			deleted = append(deleted, record)
		}
	}
	if err := s.deleteOldRecords(partition, deleted, false); err != nil {
		return err
	}
	return s.Collector.SetAsideRecords(ctx, partition, unknown, committee.NewFullSet(s.Params.ShardCount), func(batch []blob.Record) error {
		return s.deleteOldRecords(partition, batch, true)
	})
}

// deleteOldRecords also deletes the pairs that only records keep, if isSetAside. The collector would wait until the index is
// synced, and the next archive needs their space.
func (s *Syncer) deleteOldRecords(partition int, records []blob.Record, isSetAside bool) error {
	if len(records) == 0 {
		return nil
	}
	lock := s.GetPartitionLock(partition)
	lock.Lock()
	defer lock.Unlock()
	var ids []blob.ID
	for _, record := range records {
		if err := s.Store.DeleteRecord(record); err != nil {
			return err
		}
		if s.Collector.CheckBlob(record.ID); isSetAside && !s.Collector.IsCommitExpected(record.ID) {
			ids = append(ids, record.ID)
		}
	}
	s.Logger.Info("removed records below the floor that the other shards lack", "partition", partition, "record_count", len(records))
	retention := s.Collector.GetRetention(s.GetRoles())
	return s.Store.DeletePairs(slices.Compact(ids), func(_ int, record *blob.Record, _ store.Pair) bool { return !retention.IsRetained(record) })
}
