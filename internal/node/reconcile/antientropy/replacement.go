package antientropy

import (
	"context"
	"maps"
	"slices"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/node/reconcile/assignment"
	"github.com/vanterra/gimbal/internal/wire"
)

// maxQueuedReplacementCount bounds the records that wait for replaceRecord. Peers report the others again.
const maxQueuedReplacementCount = 256

// reportRefutedRecords tells the peer of poll which of the records that it offered were not accepted. The next poll
// repeats a report that fails.
func (s *Syncer) reportRefutedRecords(ctx context.Context, poll indexPoll, partition int, offered, accepted []blob.Record) {
	refuted := slices.DeleteFunc(slices.Clone(offered), func(record blob.Record) bool {
		return slices.Contains(accepted, record) || s.Store.IsUndecided(record)
	})
	if len(refuted) == 0 {
		return
	}
	s.reportRecords(ctx, poll.committee, poll.member.ID, wire.CheckRequest{Partition: partition, Records: refuted, IsRefuted: true})
}

// reportRecords sends request to node, and ignores the outcome.
func (s *Syncer) reportRecords(ctx context.Context, c *committee.Committee, node committee.NodeID, request wire.CheckRequest) {
	ctx, cancel := context.WithTimeout(ctx, assignment.ControlCallTimeout)
	defer cancel()
	_, _ = s.requestRecordCheck(ctx, c, node, request)
}

// scheduleReplacement does not block.
func (s *Syncer) scheduleReplacement(record blob.Record) {
	select {
	case s.replacements <- record:
	default:
	}
}

func (s *Syncer) runReplacements(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case record := <-s.replacements:
			if err := s.replaceRecord(ctx, record); err != nil && ctx.Err() == nil {
				s.Logger.Debug("cannot replace a refuted record", "blob", record.ID, "error", err)
			}
		}
	}
}

// replaceRecord undoes the merge of record if a retired key has signed it and 2f + 1 shards lack it. Every certified
// record and every reservation of a quorum that it replaced is on one honest shard of those, and is restored in the
// same step.
func (s *Syncer) replaceRecord(ctx context.Context, record blob.Record) error {
	c, partition := s.GetRoles().View.Committee, s.Params.GetPartition(record.ID)
	if c.GetFormat() < committee.ReferenceFormat || !c.IsWriterKeyRetired(record.WriterKey) {
		return nil
	}
	if isLacking, err := s.Store.IsNewRecord(record); isLacking || err != nil {
		return err
	}
	check, err := s.runRecordCheck(ctx, c, wire.CheckRequest{
		Partition: partition, Records: []blob.Record{record}, WithReplaced: true,
	})
	if err != nil || !check.isRefuted(0) {
		return err
	}
	// An old record may be a deleted one, unless an honest shard has a record of its key.
	restored := slices.DeleteFunc(selectAuthenticRecords(c, record.ID, check.replaced), func(record blob.Record) bool {
		return c.IsOld(&record) && check.replacingShards[record.GetKey()].Count() < s.Params.GetDecodeThreshold()
	})
	restored, err = s.dropRefutedRecords(ctx, c, partition, restored, nil)
	if err != nil {
		return err
	}
	if retention := s.Collector.GetRetention(s.GetRoles()); retention.IsRetained(&record) && s.Agent.GetCommittee().MayHaveLost(&record) {
		err := s.Collector.SetAsideRecords(ctx, partition, []blob.Record{record}, committee.NewFullSet(s.Params.ShardCount), func([]blob.Record) error { return nil })
		if err != nil {
			return err
		}
	}
	lock := s.GetPartitionLock(partition)
	lock.Lock()
	defer lock.Unlock()
	isReplaced, err := s.Store.ReplaceRecord(record, restored)
	if isReplaced {
		s.Logger.Warn("removed an uncertified record of a retired writer key", "blob", record.ID)
		s.Collector.AddRecords(s.Collector.GetRetention(s.GetRoles()), restored)
		s.Collector.CheckBlob(record.ID)
		s.OnRecordsMerged(partition, restored)
	}
	return err
}

// selectAuthenticRecords returns the distinct records of those replies that have only signed records of blob id.
func selectAuthenticRecords(c *committee.Committee, id blob.ID, replies [][]blob.Record) []blob.Record {
	isSelected := map[blob.Record]bool{}
	for _, records := range replies {
		records = slices.DeleteFunc(records, func(record blob.Record) bool { return isSelected[record] })
		if !slices.ContainsFunc(records, func(record blob.Record) bool { return record.ID != id }) && c.VerifyRecords(records) == nil {
			for _, record := range records {
				isSelected[record] = true
			}
		}
	}
	return slices.Collect(maps.Keys(isSelected))
}
