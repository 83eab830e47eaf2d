package antientropy

import (
	"context"
	"fmt"
	"sort"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/node/reconcile/assignment"
	"github.com/vanterra/gimbal/internal/node/store"
	"github.com/vanterra/gimbal/internal/wire"
)

// Merging an undecided record could delete a saved blob, and ignoring it could lose a certified write. A round that
// waited for the decision would block the eviction of the silent nodes. So the node stores it beside its index, passes it
// to every peer that counts that index, and gives no answer that depends on it.

const (
	recheckInterval       = 5 * time.Second
	maxConcurrentRecheck  = 16
	maxUndecidedPageCount = store.MaxUndecidedRecordCount / wire.MaxPageRecords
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
		s.Logger.Warn("index sync cannot finish until silent nodes return", "error", err)
		return err
	}
	for _, record := range added {
		s.Logger.Warn("a record of a retired writer key is undecided", "blob", record.ID, "writer_key", fmt.Sprintf("%08x", record.WriterKey))
	}
	return nil
}

// IsAtUndecidedLimit reports whether storeUndecidedRecords would fail for a full page of new records.
func (s *Syncer) IsAtUndecidedLimit() bool {
	return len(s.Store.ListUndecidedRecords())+wire.MaxPageRecords > store.MaxUndecidedRecordCount
}

// listUndecidedRecords returns the undecided records of partition that follow cursor, which may be nil.
func (s *Syncer) listUndecidedRecords(partition int, cursor *blob.Record) (records []blob.Record) {
	all := s.Store.ListUndecidedRecordsAfter(cursor)
	first := sort.Search(len(all), func(index int) bool { return s.Params.GetPartition(all[index].Record.ID) >= partition })
	for index := first; index < len(all) && s.Params.GetPartition(all[index].Record.ID) == partition; index++ {
		records = append(records, all[index].Record)
	}
	return records
}

// fillUndecidedPage adds the undecided records of partition that follow cursor to reply, until its page is full.
func (s *Syncer) fillUndecidedPage(reply *wire.DigestsReply, partition int, cursor *blob.Record) {
	records := s.listUndecidedRecords(partition, cursor)
	count := min(len(records), wire.MaxPageRecords-len(reply.Undecided))
	reply.Undecided = append(reply.Undecided, records[:count]...)
	reply.HasMoreUndecided = reply.HasMoreUndecided || count < len(records)
}

// pullUndecidedRecords checks every undecided record that the peer has in partitions, and returns the last result of
// requestDigests. Its digests cover the records that the peer has merged between two pages.
func (s *Syncer) pullUndecidedRecords(
	ctx context.Context, poll indexPoll, partitions committee.PartitionSet,
) (wire.DigestsReply, map[int][]byte, error) {
	var cursor *blob.Record
	synced, accepted := partitions, partitions
	for range maxUndecidedPageCount {
		reply, digests, err := s.requestDigests(ctx, poll, partitions, cursor)
		if err == nil {
			err = s.mergePage(ctx, poll, &pull{}, partitions, reply.Undecided)
		}
		// A round that the peer has finished since the first page may have added records before the cursor.
		synced, accepted = synced.Intersect(reply.Synced), accepted.Intersect(reply.Accepted)
		if err != nil || !reply.HasMoreUndecided || len(reply.Undecided) == 0 {
			reply.Synced, reply.Accepted = synced, accepted
			return reply, digests, err
		}
		cursor = &reply.Undecided[len(reply.Undecided)-1]
	}
	return wire.DigestsReply{}, nil, fmt.Errorf("the peer has over %d pages of undecided records", maxUndecidedPageCount)
}

func (s *Syncer) runRechecks(ctx context.Context) {
	for wait.Sleep(ctx, recheckInterval) {
		var partitions committee.PartitionSet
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
	s.removeUnneededRecords(partition)
	records := s.listUndecidedRecords(partition, nil)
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
func (s *Syncer) removeUnneededRecords(partition int) {
	lock := s.GetPartitionReadLock(partition)
	lock.Lock()
	defer lock.Unlock()
	s.Store.RemoveUndecidedRecords(func(record blob.Record) bool {
		if s.Params.GetPartition(record.ID) != partition {
			return false
		}
		current := s.GetRoles()
		isNew, err := s.Store.IsNewRecord(record)
		return err == nil && !isNew || !s.isFollowing(current, partition) || s.Collector.GetRetention(current).IsObsolete(&record)
	})
}
