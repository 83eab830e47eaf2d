package antientropy

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/node/reconcile/assignment"
	"github.com/vanterra/gimbal/internal/node/reconcile/gc"
	"github.com/vanterra/gimbal/internal/node/store"
)

// MergeRecords verifies records of partition, adds them to the index and schedules the repairs and deletions that
// they imply. They are not yet durable. It ignores the old records that selectAdmittedRecords omits. The caller holds the
// partition's read lock.
func (s *Syncer) MergeRecords(partition int, records []blob.Record) error {
	records, err := s.selectAdmittedRecords(partition, records)
	if err != nil {
		return err
	}
	return s.MergeTrustedRecords(partition, records)
}

// MergeTrustedRecords is MergeRecords for records whose source shows that no dropped tombstone has replaced them.
func (s *Syncer) MergeTrustedRecords(partition int, records []blob.Record) error {
	current := s.GetRoles()
	if !s.isFollowing(current, partition) {
		return fmt.Errorf("partition %d is not assigned to this node in epoch %d", partition, current.GetEpoch())
	}
	policy := s.Collector.GetRetention(current)
	for index := range records {
		record := &records[index]
		if s.Params.GetPartition(record.ID) != partition {
			return fmt.Errorf("%w: record %s is not in partition %d", assignment.ErrInvalidData, record.ID, partition)
		}
		if !record.Reference.IsLegacy() && current.View.Committee.GetFormat() < committee.ReferenceFormat {
			return fmt.Errorf("record %s has a reference, but epoch %d has format 1", record.ID, current.GetEpoch())
		}
		if format := current.View.Committee.GetFormat(); record.Purpose != blob.PurposeNone && format < committee.AccessFormat {
			return fmt.Errorf("record %s has a purpose, but epoch %d has format %d", record.ID, current.GetEpoch(), format)
		}
	}
	newer, err := s.Store.SelectNewRecords(records)
	newer = slices.DeleteFunc(newer, func(record blob.Record) bool { return policy.IsObsolete(&record) })
	if len(newer) == 0 {
		return err
	}
	if err := s.verifier.VerifyRecords(current.View.Committee, newer); err != nil {
		return fmt.Errorf("%w: %w", assignment.ErrInvalidData, err)
	}
	if err := s.restrictMarks(&current.Partitions[partition], policy, newer); err != nil {
		return err
	}
	isUnverified := func(record blob.Record) bool {
		return current.View.Committee.IsOld(&record) && policy.IsRetained(&record)
	}
	if !s.Store.IsSynced(partition) && slices.ContainsFunc(newer, isUnverified) {
		s.Store.ForgetLastMarker(partition)
	}
	authoritative := s.GetAuthoritativeShards(current, partition)
	unacknowledged := s.findUnacknowledgedBlobs(current, policy, partition, newer)
	for _, missed := range unacknowledged {
		s.addMissedWrite(current, missed.entry.ID, authoritative)
	}
	changed, err := s.Store.MergeRecords(newer...)
	for index := range changed {
		err = cmp.Or(err, s.markInheritedShards(current, changed[index].ID))
	}
	for _, missed := range unacknowledged {
		err = cmp.Or(err, s.Store.MarkUnacknowledged(missed.entry, missed.shards))
	}
	s.Collector.AddRecords(policy, changed)
	s.OnRecordsMerged(partition, changed)
	return err
}

// unacknowledgedBlob is the entry of a blob before a merge, and the shards on which this node would have seen its write.
type unacknowledgedBlob struct {
	entry  store.Entry
	shards committee.ShardSet
}

// findUnacknowledgedBlobs returns the blobs to which records give their first reference while this node lacks a pair;
// see repair.Repairer.IsUncertified. An index without the synced marker is still learning of certified blobs, and
// one that may have started empty since a record's epoch is no witness of its write.
func (s *Syncer) findUnacknowledgedBlobs(
	current *assignment.Roles, policy gc.Retention, partition int, records []blob.Record,
) (blobs []unacknowledgedBlob) {
	if !s.Store.IsSynced(partition) || current.View.Committee.GetFormat() < committee.ReferenceFormat {
		return nil
	}
	own := &current.Partitions[partition]
	for _, record := range records {
		if !policy.IsRetained(&record) || record.Epoch < current.View.Committee.GetIntactEpoch() {
			continue
		}
		entry, err := s.Store.GetEntry(record.ID)
		lacksPair := len(entry.Pairs) == 0 || !own.Owned.Subtract(entry.GetShards()).IsEmpty()
		if err == nil && lacksPair && !policy.IsRetained(entry.Record) {
			blobs = append(blobs, unacknowledgedBlob{entry, own.GetWitnessShards(record.Epoch)})
		}
	}
	return blobs
}

// restrictMarks precedes the merge of records. It unmarks the shards for which another node may have acknowledged them.
func (s *Syncer) restrictMarks(own *assignment.PartitionRoles, policy gc.Retention, records []blob.Record) error {
	records, err := s.Store.SelectUnacknowledgedRecords(records)
	if err != nil {
		return err
	}
	for _, record := range records {
		if !policy.IsRetained(&record) {
			continue
		}
		shards := own.GetWitnessShards(record.Epoch)
		isChanged, err := s.Store.RestrictUnacknowledged(record.ID, shards)
		if err != nil {
			return err
		}
		if isChanged {
			s.missedWrites.restrictShards(record.ID, shards)
		}
	}
	return nil
}
