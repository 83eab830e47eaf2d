package reconcile

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/rpc"
	"github.com/vanterra/gimbal/internal/store"
	"github.com/vanterra/gimbal/internal/wire"
)

const (
	controlCallTimeout = 5 * time.Second
	pageTimeout        = 20 * time.Second
	// listingLease is how long one slow page may keep other peers from listing the partition.
	listingLease = 500 * time.Millisecond
	// commitSettleDelay lets a commit that has reached the peer reach this node too.
	commitSettleDelay = 200 * time.Millisecond
	digestSize        = len(store.Digest{})
)

var (
	errEpochChanged = errors.New("the peer is in another epoch")
	// errInvalidData marks a reply that no correct node sends.
	errInvalidData = errors.New("invalid data")
)

// indexPoll identifies one comparison of indexes with one peer.
type indexPoll struct {
	number    uint64
	committee *committee.Committee
	member    committee.Member
}

// pollPeer merges the peer's index of each of partitions, and counts it in the open rounds.
func (r *Reconciler) pollPeer(ctx context.Context, poll indexPoll, partitions committee.ShardSet) error {
	reply, digests, err := r.getDigests(ctx, poll, partitions)
	if err != nil {
		return err
	}
	var (
		differing []int
		isUrgent  bool
	)
	for partition := range partitions.All() {
		if !r.includesDigest(partition, digests[partition]) {
			differing = append(differing, partition)
			partitions = partitions.Without(partition)
			isUrgent = isUrgent || !r.IsFresh(partition)
		}
	}
	r.countAnswers(poll, reply, partitions)
	if len(differing) > 0 && !isUrgent {
		if err := wire.Sleep(ctx, commitSettleDelay); err != nil {
			return err
		}
	}
	// In random order, so that concurrent polls list different partitions.
	rand.Shuffle(len(differing), func(i, j int) { differing[i], differing[j] = differing[j], differing[i] })
	for _, partition := range differing {
		err := r.mergeIndex(ctx, poll, partition, digests[partition], reply.Synced.Has(partition))
		if errors.Is(err, errInvalidData) {
			r.quarantinePeer(poll.member.ID, err)
		}
		if err != nil {
			return err
		}
		r.countAnswers(poll, reply, committee.ShardSet{}.With(partition))
	}
	return nil
}

func (r *Reconciler) getDigests(
	ctx context.Context, poll indexPoll, partitions committee.ShardSet,
) (wire.DigestsReply, map[int]store.Digest, error) {
	ctx, cancel := context.WithTimeout(ctx, controlCallTimeout)
	defer cancel()
	reply, part, err := wire.Call[wire.DigestsReply](ctx, r.config.Client, poll.member, wire.Request{
		Method: wire.MethodGetDigests, Class: rpc.ClassControl,
		Header: wire.PartitionsRequest{Epoch: poll.committee.Epoch, Partitions: partitions},
	})
	if err != nil {
		return reply, nil, err
	}
	defer part.Release()
	if reply.Epoch != poll.committee.Epoch {
		return reply, nil, errEpochChanged
	}
	if len(part.Payload) != partitions.Count()*digestSize {
		return reply, nil, fmt.Errorf("%w: %d digest bytes for %d partitions", errInvalidData, len(part.Payload), partitions.Count())
	}
	digests := make(map[int]store.Digest, partitions.Count())
	for partition := range partitions.All() {
		digests[partition] = store.Digest(part.Payload[len(digests)*digestSize:])
	}
	return reply, digests, nil
}

// includesDigest reports whether the local index is known to include the index with that digest.
func (r *Reconciler) includesDigest(partition int, digest store.Digest) bool {
	return digest == store.Digest{} || r.config.Store.HadDigest(partition, digest)
}

// mergeIndex merges the peer's records of partition until the local index includes the peer's.
func (r *Reconciler) mergeIndex(ctx context.Context, poll indexPoll, partition int, digest store.Digest, isSynced bool) error {
	request := wire.ListRequest{Partition: partition}
	for isLast := false; !isLast; {
		releaseToken, err := r.acquireListingToken(ctx, partition)
		if err != nil {
			return err
		}
		if isLast = r.includesDigest(partition, digest); !isLast {
			isLast, err = r.mergePage(ctx, poll, &request, isSynced)
		}
		releaseToken()
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *Reconciler) acquireListingToken(ctx context.Context, partition int) (release func(), err error) {
	token := r.partitions[partition].listingToken
	select {
	case token <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	returnToken := sync.OnceFunc(func() { <-token })
	lease := time.AfterFunc(listingLease, returnToken)
	return func() {
		lease.Stop()
		returnToken()
	}, nil
}

// mergePage merges one page of the peer's records, and advances request past it.
func (r *Reconciler) mergePage(ctx context.Context, poll indexPoll, request *wire.ListRequest, isSynced bool) (isLast bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, pageTimeout)
	defer cancel()
	var bucketDigests []byte
	if r.config.Store.GetRecordCount(request.Partition) > 0 {
		for _, digest := range r.config.Store.GetBucketDigests(request.Partition) {
			bucketDigests = append(bucketDigests, digest[:]...)
		}
	}
	page, _, err := wire.Call[wire.RecordPage](ctx, r.config.Client, poll.member, wire.Request{
		Method: wire.MethodListRecords, Class: rpc.ClassRepair, Header: request, Payload: [][]byte{bucketDigests},
	})
	switch {
	case err != nil:
		return false, err
	case page.Epoch != poll.committee.Epoch:
		return false, errEpochChanged
	case isSynced && !page.IsSynced:
		return false, fmt.Errorf("the peer dropped its index of partition %d", request.Partition)
	case len(page.Records) == 0 && !page.IsLast, len(page.Records) > wire.MaxPageRecords:
		return false, fmt.Errorf("%w: a page of %d records", errInvalidData, len(page.Records))
	}
	for _, record := range page.Records {
		if request.After != nil && compareListOrder(*request.After, record.ID) >= 0 {
			return false, fmt.Errorf("%w: record %s is out of order", errInvalidData, record.ID)
		}
		request.After = &record.ID
	}
	guard := r.GetGuard(request.Partition)
	guard.Lock()
	defer guard.Unlock()
	return page.IsLast, r.MergeRecords(request.Partition, page.Records)
}

func compareListOrder(a, b blob.ID) int {
	return cmp.Or(cmp.Compare(store.GetBucket(a), store.GetBucket(b)), bytes.Compare(a[:], b[:]))
}

// MergeRecords verifies records of partition, adds them to the index and schedules the repairs
// and deletions that they imply. They are not yet durable. The caller holds GetGuard(partition).
func (r *Reconciler) MergeRecords(partition int, records []blob.Record) error {
	current := r.getRoles()
	if !r.isFollowing(current, partition) {
		return fmt.Errorf("partition %d is not assigned to this node in epoch %d", partition, current.getEpoch())
	}
	var newer []blob.Record
	for _, record := range records {
		if r.params.GetPartition(record.ID) != partition {
			return fmt.Errorf("%w: record %s is not in partition %d", errInvalidData, record.ID, partition)
		}
		entry, err := r.config.Store.GetEntry(record.ID)
		if err != nil {
			return err
		}
		if entry.Record != nil && !record.Supersedes(*entry.Record) {
			continue
		}
		if err := current.view.Committee.VerifyRecord(record); err != nil {
			return fmt.Errorf("%w: %w", errInvalidData, err)
		}
		newer = append(newer, record)
	}
	if len(newer) == 0 {
		return nil
	}
	changed, err := r.config.Store.MergeRecords(newer...)
	for _, record := range changed {
		r.CheckBlob(record.ID)
	}
	return err
}
