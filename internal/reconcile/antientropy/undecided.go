package antientropy

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/reconcile/assignment"
	"github.com/vanterra/gimbal/internal/store"
	"github.com/vanterra/gimbal/internal/wait"
)

// Merging an undecided record could delete a saved blob, and ignoring it could lose a certified write. A round that
// waited for the decision would block the eviction of the silent nodes. So the node stores it beside its index, passes it
// to every peer that counts that index, and gives no answer that depends on it.

const (
	recheckInterval      = 5 * time.Second
	maxConcurrentRecheck = 16
)

// storeUndecidedRecords verifies and stores records.
func (s *Syncer) storeUndecidedRecords(c *committee.Committee, records []store.UndecidedRecord) error {
	var added []blob.Record
	for _, undecided := range records {
		if !s.Store.IsUndecided(undecided.Record) {
			added = append(added, undecided.Record)
		}
	}
	if err := c.VerifyRecords(added); err != nil {
		return fmt.Errorf("%w: %w", assignment.ErrInvalidData, err)
	}
	if err := s.Store.AddUndecidedRecords(records); err != nil {
		return err
	}
	for _, record := range added {
		s.Logger.Warn("a record of a retired writer key is undecided", "blob", record.ID, "writer_key", fmt.Sprintf("%08x", record.WriterKey))
	}
	return nil
}

// listUndecidedRecords returns the undecided records of partition.
func (s *Syncer) listUndecidedRecords(partition int) (records []blob.Record) {
	for _, undecided := range s.Store.ListUndecidedRecords() {
		if s.Params.GetPartition(undecided.Record.ID) == partition {
			records = append(records, undecided.Record)
		}
	}
	return records
}

func (s *Syncer) runRechecks(ctx context.Context) {
	for wait.Sleep(ctx, recheckInterval) {
		var partitions committee.ShardSet
		for _, undecided := range s.Store.ListUndecidedRecords() {
			partitions = partitions.With(s.Params.GetPartition(undecided.Record.ID))
		}
		var rechecks errgroup.Group
		rechecks.SetLimit(maxConcurrentRecheck)
		for partition := range partitions.All() {
			rechecks.Go(func() error { return s.recheckRecords(ctx, partition) })
		}
		if err := rechecks.Wait(); err != nil && ctx.Err() == nil {
			s.Logger.Debug("cannot recheck the undecided records", "error", err)
		}
	}
}

// recheckRecords merges or removes those undecided records of partition that can now be decided.
func (s *Syncer) recheckRecords(ctx context.Context, partition int) error {
	if err := s.removeUnneededRecords(partition); err != nil {
		return err
	}
	records := s.listUndecidedRecords(partition)
	accepted, err := s.dropRefutedRecords(ctx, s.GetRoles().View.Committee, partition, records, nil)
	if len(accepted) == 0 {
		return err
	}
	s.WaitForCommits(accepted)
	lock := s.GetPartitionReadLock(partition)
	lock.Lock()
	defer lock.Unlock()
	return s.MergeRecords(partition, accepted)
}

// removeUnneededRecords removes the undecided records that the index of partition would ignore, or all if it was dropped.
func (s *Syncer) removeUnneededRecords(partition int) error {
	lock := s.GetPartitionReadLock(partition)
	lock.Lock()
	defer lock.Unlock()
	return s.Store.RemoveUndecidedRecords(func(record blob.Record) bool {
		if s.Params.GetPartition(record.ID) != partition {
			return false
		}
		current := s.GetRoles()
		isNew, err := s.Store.IsNewRecord(record)
		return err == nil && !isNew || !s.isFollowing(current, partition) || s.Collector.GetRetention(current).IsObsolete(&record)
	})
}
