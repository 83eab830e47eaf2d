package reconcile

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/rpc"
	"github.com/vanterra/gimbal/internal/store"
	"github.com/vanterra/gimbal/internal/wait"
	"github.com/vanterra/gimbal/internal/wire"
)

const (
	controlCallTimeout = 5 * time.Second
	// pollPriority puts polls before all other repair traffic. In ClassControl they would need a second
	// connection to each peer.
	pollPriority = -1
	pageTimeout  = 20 * time.Second
	// commitSettleDelay lets a commit that has reached the peer reach this node too.
	commitSettleDelay = 200 * time.Millisecond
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
	if len(differing) == 0 {
		return nil
	}
	if !isUrgent {
		if !wait.Sleep(ctx, commitSettleDelay) {
			return ctx.Err()
		}
	}
	listing, err := r.pacer.listingPeers.acquirePermit(ctx)
	if err != nil {
		return err
	}
	defer listing.release()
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
		r.countAnswers(poll, reply, committee.NewShardSet(partition))
	}
	return nil
}

func (r *Reconciler) getDigests(
	ctx context.Context, poll indexPoll, partitions committee.ShardSet,
) (wire.DigestsReply, map[int]store.Digest, error) {
	ctx, cancel := context.WithTimeout(ctx, controlCallTimeout)
	defer cancel()
	encoded := make([]byte, 0, partitions.Count()*store.DigestSize)
	for partition := range partitions.All() {
		digest := r.config.Store.GetDigest(partition)
		encoded = append(encoded, digest[:]...)
	}
	reply, part, err := wire.Call[wire.DigestsReply](ctx, r.config.Client, poll.member, wire.Request{
		Method: wire.MethodGetDigests, Class: rpc.ClassRepair, Priority: pollPriority,
		Header: wire.PartitionsRequest{Epoch: poll.committee.Epoch, Partitions: partitions, DigestsHash: new(blob.Sum(encoded))},
	})
	if err != nil {
		return reply, nil, err
	}
	defer part.Release()
	if reply.Epoch != poll.committee.Epoch {
		return reply, nil, errEpochChanged
	}
	if !reply.IsEqual {
		encoded = part.Payload
	}
	if len(encoded) != partitions.Count()*store.DigestSize {
		return reply, nil, fmt.Errorf("%w: %d digest bytes for %d partitions", errInvalidData, len(encoded), partitions.Count())
	}
	digests := make(map[int]store.Digest, partitions.Count())
	for partition := range partitions.All() {
		digests[partition] = store.Digest(encoded[len(digests)*store.DigestSize:])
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
		listing, err := r.partitions[partition].listingPeer.acquirePermit(ctx)
		if err != nil {
			return err
		}
		page := wire.RecordPage{IsLast: true}
		if !r.includesDigest(partition, digest) {
			page, err = r.fetchPage(ctx, poll, &request, isSynced)
		}
		listing.stopLease()
		if err == nil {
			err = r.mergePage(ctx, partition, page.Records)
		}
		listing.release()
		if err != nil {
			return err
		}
		isLast = page.IsLast
	}
	return nil
}

// fetchPage returns one page of the peer's records, and advances request past it.
func (r *Reconciler) fetchPage(ctx context.Context, poll indexPoll, request *wire.ListRequest, isSynced bool) (wire.RecordPage, error) {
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
		return page, err
	case page.Epoch != poll.committee.Epoch:
		return page, errEpochChanged
	case isSynced && !page.IsSynced:
		return page, fmt.Errorf("the peer dropped its index of partition %d", request.Partition)
	case len(page.Records) == 0 && !page.IsLast, len(page.Records) > wire.MaxPageRecords:
		return page, fmt.Errorf("%w: a page of %d records", errInvalidData, len(page.Records))
	}
	for _, record := range page.Records {
		if request.After != nil && compareListOrder(*request.After, record.ID) >= 0 {
			return page, fmt.Errorf("%w: record %s is out of order", errInvalidData, record.ID)
		}
		request.After = &record.ID
	}
	return page, nil
}

// mergePage merges records at the pacer's rate.
func (r *Reconciler) mergePage(ctx context.Context, partition int, records []blob.Record) error {
	guard := r.GetGuard(partition)
	for chunk := range slices.Chunk(records, recordBurst) {
		if err := r.pacer.records.WaitN(ctx, len(chunk)); err != nil {
			return err
		}
		guard.Lock()
		err := r.MergeRecords(partition, chunk)
		guard.Unlock()
		if err != nil {
			return err
		}
	}
	return nil
}

func compareListOrder(a, b blob.ID) int {
	return cmp.Or(cmp.Compare(store.GetBucket(a), store.GetBucket(b)), blob.CompareIDs(a, b))
}

// MergeRecords verifies records of partition, adds them to the index and schedules the repairs
// and deletions that they imply. They are not yet durable. The caller holds GetGuard(partition).
func (r *Reconciler) MergeRecords(partition int, records []blob.Record) error {
	current := r.getRoles()
	if !r.isFollowing(current, partition) {
		return fmt.Errorf("partition %d is not assigned to this node in epoch %d", partition, current.getEpoch())
	}
	var newer []blob.Record
	policy := r.getRetention(current)
	for _, record := range records {
		if r.params.GetPartition(record.ID) != partition {
			return fmt.Errorf("%w: record %s is not in partition %d", errInvalidData, record.ID, partition)
		}
		entry, err := r.config.Store.GetEntry(record.ID)
		if err != nil {
			return err
		}
		if entry.Record != nil && !record.Supersedes(*entry.Record) || policy.isObsolete(&record) {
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
