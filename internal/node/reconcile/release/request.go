package release

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/node/reconcile/assignment"
	"github.com/vanterra/gimbal/internal/node/store"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

const (
	// releaseGrace separates a confirmation from the deletion, so that gateways first learn to
	// read from the owner (invariant I3).
	releaseGrace = 3 * time.Second
	// maxWaitingPages bounds the confirmed pages of one owner that wait for their grace period, apart from one for
	// each slot.
	maxWaitingPages = 256
	// deletionBatchSize is the pairs that are deleted under one hold of the partition's lock.
	deletionBatchSize = 128
)

// confirmedPair is a pair that its slot's owner no longer needs from this node.
type confirmedPair struct {
	id blob.ID
	// updatedAt is that of the pair, in Unix nanoseconds.
	updatedAt int64
	// expiresAt is that of the record that the owner was shown, or math.MinInt64 if that keeps no content.
	expiresAt int64
	// digestPrefix is that of the records that the owner was shown.
	digestPrefix [8]byte
	// unknownRecords is those of them that the owner may have lost.
	unknownRecords []blob.Record
}

// confirmedPage is the result of one request.
type confirmedPage struct {
	slot        assignment.Slot
	pairs       []confirmedPair
	confirmedAt time.Time
	// isSlotConfirmed means that this is the last page, and that the owner has refused no item of any.
	isSlotConfirmed bool
}

// releaseToOwner deletes the pairs of slots that owner confirms. It requests the next pages while earlier ones wait.
func (r *Releaser) releaseToOwner(
	ctx context.Context, current *assignment.Roles, owner committee.NodeID, slots []assignment.Slot,
) error {
	member, _ := current.View.Committee.GetMember(owner)
	slots, err := r.selectAttemptedSlots(ctx, current.GetEpoch(), member, slots)
	if err != nil || len(slots) == 0 {
		return err
	}
	defer r.Agent.ReportNow()
	pages := make(chan confirmedPage, maxWaitingPages+len(slots))
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error {
		for page := range pages {
			hasPairs := r.Store.GetHeldShards(page.slot.Partition).Has(page.slot.Shard)
			if hasPairs && !wait.SleepUntil(ctx, page.confirmedAt.Add(releaseGrace)) || r.isReleaseDeferred(owner) {
				return fmt.Errorf("the release to node %s is deferred", owner)
			}
			if err := r.releasePage(ctx, current.GetEpoch(), page); err != nil {
				return err
			}
		}
		return nil
	})
	// The pages that were confirmed before an error, such as an epoch change, are still released.
	for _, slot := range slots {
		if err = r.confirmSlot(groupContext, current, slot, pages); err != nil {
			break
		}
	}
	close(pages)
	return cmp.Or(group.Wait(), err)
}

// selectAttemptedSlots returns those of slots that owner is ready to confirm in epoch.
func (r *Releaser) selectAttemptedSlots(
	ctx context.Context, epoch uint64, owner committee.Member, slots []assignment.Slot,
) ([]assignment.Slot, error) {
	ctx, cancel := context.WithTimeout(ctx, assignment.ControlCallTimeout)
	defer cancel()
	request := wire.PartitionsRequest{Epoch: epoch}
	for _, slot := range slots {
		request.Partitions = request.Partitions.With(slot.Partition)
	}
	reply, _, err := wire.Call[wire.ProgressReply](ctx, r.Client, owner, wire.Request{
		Method: wire.MethodGetProgress, Class: rpc.ClassRepair, Priority: assignment.ControlPriority, Header: request,
	})
	if r.recordAnswer(owner.ID, err == nil); err != nil {
		return nil, err
	}
	if reply.Epoch != epoch {
		return nil, assignment.ErrEpochChanged
	}
	return slices.DeleteFunc(
		slots,
		func(slot assignment.Slot) bool { return !reply.Attempted[slot.Partition].Has(slot.Shard) },
	), nil
}

// confirmSlot offers every pair of slot to its owner, and sends those that it confirms to pages.
func (r *Releaser) confirmSlot(
	ctx context.Context,
	current *assignment.Roles,
	slot assignment.Slot,
	pages chan<- confirmedPage,
) error {
	var after *blob.ID
	hasRefusal := false
	for isLast := false; !isLast; {
		var entries []store.Entry
		err := r.Store.ScanEntriesAfter(slot.Partition, after, func(entry store.Entry) bool {
			entry = r.Store.IncludeUnreadablePairs(entry)
			if entry.GetShards().Has(slot.Shard) {
				entries = append(entries, entry)
			}
			return len(entries) < wire.MaxPageRecords
		})
		if err != nil {
			return err
		}
		pairs, err := r.requestConfirmation(ctx, current, slot, entries)
		if err != nil {
			return err
		}
		if isLast = len(entries) < wire.MaxPageRecords; !isLast {
			after = new(entries[len(entries)-1].ID)
		}
		hasRefusal = hasRefusal || len(pairs) < len(entries)
		select {
		case pages <- confirmedPage{slot, pairs, time.Now(), isLast && !hasRefusal}:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// requestConfirmation offers the pairs of slot in entries to its owner in current, and returns those that it confirms.
func (r *Releaser) requestConfirmation(
	ctx context.Context, current *assignment.Roles, slot assignment.Slot, entries []store.Entry,
) (confirmed []confirmedPair, _ error) {
	offered := newOffer(r.Node, current.View.Committee, slot)
	for _, entry := range entries {
		if err := offered.addEntry(ctx, entry); err != nil {
			return nil, err
		}
	}
	if err := offered.sendItems(ctx); err != nil {
		return nil, err
	}
	for _, entry := range entries {
		if !offered.isRefused[entry.ID] {
			pair, _ := entry.GetPair(slot.Shard)
			candidate := confirmedPair{entry.ID, pair.UpdatedAt.UnixNano(), math.MinInt64, getDigestPrefix(entry), offered.unknownRecords[entry.ID]}
			if entry.Record != nil && !entry.Record.IsTombstone() {
				candidate.expiresAt = entry.Record.ExpiresAt
			}
			confirmed = append(confirmed, candidate)
		}
	}
	return confirmed, nil
}

// releasePage deletes the pairs of a page that was confirmed in epoch.
func (r *Releaser) releasePage(ctx context.Context, epoch uint64, page confirmedPage) (err error) {
	current, retentionCount := r.GetRoles(), r.getRetentionCount(page.slot)
	if current.Partitions[page.slot.Partition].GetDesired().Has(page.slot.Shard) {
		return nil
	}
	if page.pairs, err = r.renewConfirmations(ctx, current, page, current.GetEpoch() != epoch); err != nil {
		return err
	}
	deletePairs := func(pairs []confirmedPair) error {
		for batch := range slices.Chunk(pairs, deletionBatchSize) {
			if err := r.deletePairs(current.GetEpoch(), retentionCount, page.slot, batch); err != nil {
				r.LogStoreFailure("cannot delete a pair", "partition", page.slot.Partition, "shard", page.slot.Shard, "error", err)
				return err
			}
		}
		return nil
	}
	var unknownRecords []blob.Record
	for _, pair := range page.pairs {
		unknownRecords = append(unknownRecords, pair.unknownRecords...)
	}
	if err := cmp.Or(
		deletePairs(slices.DeleteFunc(slices.Clone(page.pairs), func(pair confirmedPair) bool { return len(pair.unknownRecords) > 0 })),
		r.Collector.SetAsideRecords(ctx, page.slot.Partition, unknownRecords, committee.NewShardSet(page.slot.Shard), func(batch []blob.Record) error {
			return deletePairs(slices.DeleteFunc(slices.Clone(page.pairs), func(pair confirmedPair) bool {
				return !slices.ContainsFunc(batch, func(record blob.Record) bool { return record.ID == pair.id })
			}))
		}),
	); err != nil {
		return err
	}
	if page.isSlotConfirmed && !r.Store.GetHeldShards(page.slot.Partition).Has(page.slot.Shard) {
		r.markReleased(epoch, page.slot)
		r.dropIndex(page.slot.Partition)
	}
	return nil
}

// renewConfirmations returns the pairs of page that are still confirmed. It asks the slot's owner again in a new epoch,
// and for a blob whose records have changed: the owner may have missed a new reference, and collected its pair. The
// grace period is not repeated, or frequent epochs or writes would prevent every release.
func (r *Releaser) renewConfirmations(
	ctx context.Context, current *assignment.Roles, page confirmedPage, isNewEpoch bool,
) (confirmed []confirmedPair, _ error) {
	entries, err := r.Store.GetEntries(getIDs(page.pairs))
	if err != nil {
		return nil, err
	}
	var outdated []store.Entry
	for index, entry := range entries {
		entry = r.Store.IncludeUnreadablePairs(entry)
		switch pair, isHeld := entry.GetPair(page.slot.Shard); {
		case !isHeld || pair.UpdatedAt.UnixNano() != page.pairs[index].updatedAt:
		case isNewEpoch || getDigestPrefix(entry) != page.pairs[index].digestPrefix:
			outdated = append(outdated, entry)
		default:
			confirmed = append(confirmed, page.pairs[index])
		}
	}
	renewed, err := r.requestConfirmation(ctx, current, page.slot, outdated)
	return append(confirmed, renewed...), err
}

func getDigestPrefix(entry store.Entry) [8]byte {
	digest := entry.GetDigest()
	return [8]byte(digest[:8])
}

// deletePairs deletes pairs that were confirmed in epoch, unless the epoch, the slot's retentionCount or the pair has changed
// since, or the blob has gained its first reference or is about to (invariant I7).
func (r *Releaser) deletePairs(epoch, retentionCount uint64, slot assignment.Slot, candidates []confirmedPair) error {
	lock := r.GetPartitionLock(slot.Partition)
	lock.Lock()
	defer lock.Unlock()
	current := r.GetRoles()
	if current.GetEpoch() != epoch || current.Partitions[slot.Partition].GetDesired().Has(slot.Shard) ||
		r.getRetentionCount(slot) != retentionCount {
		return nil
	}
	defer r.Backfiller.ForgetSlot(slot)
	policy, deletedPairs := r.Collector.GetRetention(current), r.Metrics.DeletedPairs.WithLabelValues("released")
	candidates = slices.DeleteFunc(
		candidates,
		func(pair confirmedPair) bool { return r.Collector.IsCommitExpected(pair.id) },
	)
	return r.Store.DeletePairs(getIDs(candidates), func(index int, record *blob.Record, pair store.Pair) bool {
		// The owner may have confirmed only because the blob had no reference.
		wasRetained := policy.IsRetained(&blob.Record{ExpiresAt: candidates[index].expiresAt})
		isDeleted := pair.Shard == slot.Shard && pair.UpdatedAt.UnixNano() == candidates[index].updatedAt &&
			(wasRetained || !policy.IsRetained(record))
		if isDeleted {
			deletedPairs.Inc()
		}
		return isDeleted
	})
}

func getIDs(pairs []confirmedPair) []blob.ID {
	ids := make([]blob.ID, len(pairs))
	for index, pair := range pairs {
		ids[index] = pair.id
	}
	return ids
}
