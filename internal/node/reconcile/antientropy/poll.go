package antientropy

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/blob/merkle"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/node/reconcile/assignment"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

// indexPoll identifies one comparison of indexes with one peer.
type indexPoll struct {
	number    uint64
	committee *committee.Committee
	member    committee.Member
}

// getDigest returns the digest of partition that the nodes of c compare. That of an empty index is all zeros.
func (s *Syncer) getDigest(c *committee.Committee, partition int) ([]byte, error) {
	// 81d8f49 sends the XOR digest in format 1.
	if c.GetFormat() < committee.ReferenceFormat {
		digest := s.Store.GetDigest(partition)
		return digest[:], nil
	}
	root, err := s.Store.GetNode(partition, "")
	return root.Hash[:], err
}

// pollPeer merges the peer's index of each of partitions, and counts it in the open rounds.
func (s *Syncer) pollPeer(ctx context.Context, poll indexPoll, partitions committee.PartitionSet) error {
	reply, digests, err := s.pullUndecidedRecords(ctx, poll, partitions)
	if err != nil {
		return err
	}
	for {
		// Another poll may be merging the same records, so its partitions are compared when it has ended.
		changed, busy := s.pulls.getBusyPartitions()
		var included committee.PartitionSet
		for partition := range partitions.All() {
			isIncluded := digests[partition] == nil
			if !isIncluded && !busy.Has(partition) {
				own, err := s.getDigest(poll.committee, partition)
				if err != nil {
					return err
				}
				isIncluded = bytes.Equal(own, digests[partition])
			}
			if isIncluded {
				included = included.With(partition)
			}
		}
		s.countAnswers(poll, reply, included)
		if partitions = partitions.Subtract(included); partitions.IsEmpty() {
			return nil
		}
		pull := s.pulls.startPull(partitions)
		if pull == nil {
			if !waitForPulls(ctx, changed) {
				return ctx.Err()
			}
			continue
		}
		err := s.pullRecords(ctx, poll, pull, reply.Synced)
		if s.pulls.finishPull(pull); err != nil {
			return err
		}
		for partition := range pull.partitions.All() {
			if !s.IsFresh(partition) {
				s.OnIndexCaughtUp(partition)
			}
		}
		s.countAnswers(poll, reply, pull.partitions)
		partitions = partitions.Subtract(pull.partitions)
	}
}

// requestDigests returns the peer's digests of those of partitions that are not empty and that differ from the
// local ones at the time of the request.
func (s *Syncer) requestDigests(
	ctx context.Context, poll indexPoll, partitions committee.PartitionSet, undecidedAfter *blob.Record,
) (reply wire.DigestsReply, differing map[int][]byte, err error) {
	var own []byte
	for partition := range partitions.All() {
		digest, err := s.getDigest(poll.committee, partition)
		if err != nil {
			return reply, nil, err
		}
		own = append(own, digest...)
	}
	ctx, cancel := context.WithTimeout(ctx, assignment.ControlCallTimeout)
	defer cancel()
	reply, part, err := wire.Call[wire.DigestsReply](ctx, s.Client, poll.member, wire.Request{
		Method:   wire.MethodGetDigests,
		Class:    rpc.ClassRepair,
		Priority: assignment.ControlPriority,
		Header: wire.PartitionsRequest{
			Epoch:          poll.committee.Epoch,
			Partitions:     partitions,
			DigestsHash:    new(blob.Sum(own)),
			UndecidedAfter: undecidedAfter,
			IsExpedited:    s.Agent.IsPollExpedited(poll.committee.Epoch),
		},
	})
	switch {
	case err != nil:
		return reply, nil, err
	case reply.Epoch != poll.committee.Epoch:
		return reply, nil, assignment.ErrEpochChanged
	case reply.IsEqual:
		return reply, nil, nil
	case len(part.Payload) != len(own):
		return reply, nil, fmt.Errorf("the peer sent %d digest bytes, expected %d", len(part.Payload), len(own))
	}
	differing, size, offset := map[int][]byte{}, len(own)/partitions.Count(), 0
	for partition := range partitions.All() {
		digest := part.Payload[offset:][:size]
		if !bytes.Equal(digest, own[offset:][:size]) && bytes.Count(digest, []byte{0}) < size {
			differing[partition] = digest
		}
		offset += size
	}
	return reply, differing, nil
}

// pullRecords merges the peer's records of the pull's partitions. The peer had the marker for those in synced.
func (s *Syncer) pullRecords(ctx context.Context, poll indexPoll, pull *pull, synced committee.PartitionSet) (err error) {
	// Pages are verified beside each other and beside the next request. All pulls together use about half of the
	// threads.
	merges, ctx := errgroup.WithContext(ctx)
	merges.SetLimit(max(runtime.GOMAXPROCS(0)/(2*maxPullCount), 1))
	defer func() { err = cmp.Or(merges.Wait(), err) }()
	comparison := merkle.NewComparison(s.Store, slices.Collect(pull.partitions.All())...)
	for {
		queries, err := comparison.GetQueries()
		if len(queries) == 0 {
			return err
		}
		page, err := s.requestPage(ctx, poll, pull, wire.ListRequest{Queries: queries})
		if err != nil {
			return err
		}
		if !page.Unsynced.Intersect(synced).IsEmpty() {
			return errIndexDropped
		}
		merges.Go(func() error { return s.mergePage(ctx, poll, pull, pull.partitions, page.Records) })
		if err := comparison.AddReply(
			merkle.Reply{AnswerCount: page.AnswerCount, Branches: page.Branches},
		); err != nil {
			return err
		}
	}
}

func (s *Syncer) requestPage(ctx context.Context, poll indexPoll, pull *pull, request wire.ListRequest) (wire.RecordPage, error) {
	ctx, cancel := context.WithTimeout(ctx, assignment.PageTimeout)
	defer cancel()
	s.pulls.setWaiting(pull, true)
	defer s.pulls.setWaiting(pull, false)
	page, part, err := wire.Call[wire.RecordPage](ctx, s.Client, poll.member, wire.Request{
		Method: wire.MethodListRecords, Class: rpc.ClassRepair, Header: request,
	})
	s.Metrics.ReceivedBytes.WithLabelValues(assignment.MethodIndex).Add(float64(len(part.Header)))
	if part.Release(); err == nil && page.Epoch != poll.committee.Epoch {
		err = assignment.ErrEpochChanged
	}
	return page, err
}

// mergePage merges records of pull, which must be of partitions.
func (s *Syncer) mergePage(
	ctx context.Context, poll indexPoll, pull *pull, partitions committee.PartitionSet, records []blob.Record,
) error {
	for len(records) > 0 {
		partition, count := s.Params.GetPartition(records[0].ID), 1
		if !partitions.Has(partition) {
			return fmt.Errorf("%w: record %s is not in a requested partition", assignment.ErrInvalidData, records[0].ID)
		}
		for count < min(len(records), wire.MaxPageRecords) && s.Params.GetPartition(records[count].ID) == partition {
			count++
		}
		if err := s.waitBeforeMerge(ctx, count); err != nil {
			return err
		}
		mergeable, err := s.selectMergeableRecords(partition, records[:count])
		if err != nil {
			return err
		}
		if mergeable, err = s.deferOldRecords(ctx, poll.member.ID, partition, mergeable); err != nil {
			return err
		}
		accepted, err := s.DropRefutedRecords(ctx, partition, mergeable)
		if err != nil {
			return err
		}
		if len(accepted) < len(mergeable) {
			s.reportRefutedRecords(ctx, poll, partition, mergeable, accepted)
		}
		s.WaitForCommits(accepted)
		lock := s.GetPartitionReadLock(partition)
		lock.Lock()
		previousCount := s.Store.GetRecordCount(partition)
		err = s.MergeRecords(partition, accepted)
		s.pulls.creditRecords(pull, s.Store.GetRecordCount(partition)-previousCount)
		if lock.Unlock(); err != nil {
			return err
		}
		records = records[count:]
	}
	return nil
}
