package inventory

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

// maxSurveyAttemptCount limits the epochs in which the survey of one partition is attempted.
const maxSurveyAttemptCount = 8

// RiskSurvey finds the live blobs of which too few shards are in reach.
type RiskSurvey struct {
	Endpoint *rpc.Endpoint
	// Committee is replaced whenever a holder has a newer one that ClusterKey has signed.
	Committee  *committee.Committee
	ClusterKey ed25519.PublicKey
	// MinShardCount is the fewest shards of a blob that is not at risk.
	MinShardCount int

	// FailedNodes has the error of each node that did not answer. Its pairs count as absent until it answers again.
	FailedNodes map[committee.NodeID]error
	// UnlistedPartitionCount counts the partitions in which the synced indexes of at most f shards answered. All of those
	// may lie or have missed a write, so blobs may be omitted.
	UnlistedPartitionCount int

	// skippedUntil has the time at which each failed node is asked again.
	skippedUntil map[committee.NodeID]time.Time
	getTime      func() time.Time
}

// failedNodeRetryDelay is how long a failed node is skipped, so that it does not cost a timeout in each partition.
const failedNodeRetryDelay = 2 * pageTimeout

func (s *RiskSurvey) isSkipped(node committee.NodeID) bool {
	return s.FailedNodes[node] != nil && time.Now().Before(s.skippedUntil[node])
}

func (s *RiskSurvey) recordFailure(node committee.NodeID, err error) {
	s.FailedNodes[node], s.skippedUntil[node] = err, time.Now().Add(failedNodeRetryDelay)
}

// ShardCounts counts the shards of a blob that an owner or a source holds.
type ShardCounts struct {
	// Served shards are on nodes that serve reads. Old ones are only on old stores, which refuse reads until they sync.
	Served, Old int
}

// partitionRisk is the result for one partition.
type partitionRisk struct {
	shardCounts map[blob.ID]ShardCounts
	// unconfirmedListers has the holders that list a blob, if they hold at most f slots and so may all be faulty.
	unconfirmedListers          map[blob.ID][]committee.NodeID
	isComplete, areIndexesEqual bool
}

// holderListing is what one owner or source has of a partition.
type holderListing struct {
	node committee.NodeID
	// slotShards is the shards of which node is an owner or a source.
	slotShards committee.ShardSet
	// assumed is the shards that it holds of every blob that is not in listed.
	assumed              committee.ShardSet
	listed               map[blob.ID]committee.ShardSet
	isSynced, isStoreOld bool
	// digest is the first page's wire.HoldingsPage.Digest.
	digest []byte
	// newerCommittee is the holder's committee if that succeeds the survey's. The other fields are then incomplete.
	newerCommittee *committee.Committee
}

// errEpochChanged means that RiskSurvey.Committee was replaced, so that the slots may have other holders.
var errEpochChanged = errors.New("a new epoch started")

// VisitBlobs calls visit for each blob at risk, in ID order. It keeps one partition in memory at a time. The result is
// not a snapshot.
func (s *RiskSurvey) VisitBlobs(ctx context.Context, visit func(blob.ID, ShardCounts) error) error {
	s.FailedNodes, s.getTime = map[committee.NodeID]error{}, SampleNodeClock(ctx, s.Endpoint, s.Committee)
	s.skippedUntil = map[committee.NodeID]time.Time{}
	for partition := range s.Committee.Params.PartitionCount {
		risk, err := s.surveyPartition(ctx, partition)
		for attemptCount := 1; err != nil && attemptCount < maxSurveyAttemptCount; attemptCount++ {
			risk, err = s.surveyPartition(ctx, partition)
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if err != nil {
			return fmt.Errorf("the listing is incomplete: %w during each of %d surveys of partition %d", err, maxSurveyAttemptCount, partition)
		}
		if !risk.isComplete {
			s.UnlistedPartitionCount++
		}
		for _, id := range slices.SortedFunc(maps.Keys(risk.shardCounts), blob.CompareIDs) {
			if err := visit(id, risk.shardCounts[id]); err != nil {
				return err
			}
		}
	}
	return nil
}

// surveyPartition returns the blobs at risk, or errEpochChanged.
func (s *RiskSurvey) surveyPartition(ctx context.Context, partition int) (partitionRisk, error) {
	first, err := s.findCandidates(ctx, partition)
	needsRecords := !first.areIndexesEqual || len(first.unconfirmedListers) > 0
	if err != nil || len(first.shardCounts) == 0 || !needsRecords && !s.hasSources(partition) {
		return first, err
	}
	var isLive map[blob.ID]bool
	if needsRecords {
		isLive = s.mergeIndexes(ctx, partition, first.unconfirmedListers)
	}
	// The second count excludes the blobs whose commit or handover was in flight during the first.
	second, err := s.findCandidates(ctx, partition)
	maps.DeleteFunc(second.shardCounts, func(id blob.ID, _ ShardCounts) bool {
		_, isCandidate := first.shardCounts[id]
		hasLiveRecord, hasRecord := isLive[id]
		isUnconfirmed := first.unconfirmedListers[id] != nil && second.unconfirmedListers[id] != nil
		return !isCandidate || !hasLiveRecord && (hasRecord || isUnconfirmed)
	})
	second.isComplete = second.isComplete && first.isComplete
	return second, err
}

func (s *RiskSurvey) hasSources(partition int) bool {
	for shard := range s.Committee.Params.ShardCount {
		if len(s.Committee.GetSlot(partition, shard).Sources) > 0 {
			return true
		}
	}
	return false
}

// mergeIndexes returns, for each blob with a record, whether it is live. A holder that is behind lists deleted blobs
// too. Without a quorum, the indexes in reach must do. If the owners have no record of a blob in listers, it also reads
// the indexes of that blob's listers, which may be sources. A lister that cannot send a valid index counts as failed.
func (s *RiskSurvey) mergeIndexes(ctx context.Context, partition int, listers map[blob.ID][]committee.NodeID) map[blob.ID]bool {
	merged := &mergedIndex{endpoint: s.Endpoint, committee: s.Committee, partition: partition, failedNodes: &sync.Map{}}
	for node, err := range s.FailedNodes {
		if s.isSkipped(node) {
			merged.failedNodes.Store(node, err)
		}
	}
	_ = merged.mergeOwners(ctx)
	isLive, isRequested := s.evaluateRecords(merged.index.Records), map[committee.NodeID]bool{}
	for id, nodes := range listers {
		for _, node := range nodes {
			if _, hasRecord := isLive[id]; hasRecord || isRequested[node] {
				continue
			}
			isRequested[node] = true
			member, _ := s.Committee.GetMember(node)
			if _, err := merged.mergeNode(ctx, member); err != nil {
				s.recordFailure(node, err)
			}
		}
	}
	_ = merged.removeDroppedRecords(ctx) // Without a quorum, it removes none.
	return s.evaluateRecords(merged.index.Records)
}

// evaluateRecords returns, for each blob in the sorted records, whether it is live.
func (s *RiskSurvey) evaluateRecords(records []blob.Record) map[blob.ID]bool {
	isLive, now := map[blob.ID]bool{}, s.getTime()
	_ = visitCurrentRecords(s.Committee.Losses, records, func(record blob.Record) error {
		if !record.IsReservation {
			isLive[record.ID] = isLive[record.ID] || record.IsLive(now)
		}
		return nil
	})
	return isLive
}

// findCandidates returns each blob that is at risk if it is live, as some holder states, or errEpochChanged.
func (s *RiskSurvey) findCandidates(ctx context.Context, partition int) (partitionRisk, error) {
	holders := map[committee.NodeID]committee.ShardSet{}
	for shard := range s.Committee.Params.ShardCount {
		for _, node := range s.Committee.GetSlot(partition, shard).GetHolders() {
			holders[node] = holders[node].With(shard)
		}
	}
	listings, err := s.listHolders(ctx, partition, holders, false)
	var assumed committee.ShardSet
	for _, listing := range listings {
		if !listing.isStoreOld {
			assumed = assumed.Union(listing.assumed)
		}
	}
	if err == nil && (assumed.Count() < s.MinShardCount || !haveEqualIndexes(listings)) {
		// Even a blob that no holder lacks is at risk, or a holder may lack a blob's record too, so all must be listed.
		listings, err = s.listHolders(ctx, partition, holders, true)
	}
	if err != nil {
		return partitionRisk{}, err
	}
	risk := partitionRisk{shardCounts: map[blob.ID]ShardCounts{}, areIndexesEqual: haveEqualIndexes(listings)}
	var syncedShards committee.ShardSet
	for _, listing := range listings {
		if listing.isSynced {
			syncedShards = syncedShards.Union(listing.slotShards)
		}
		for id := range listing.listed {
			if _, isCounted := risk.shardCounts[id]; !isCounted {
				risk.shardCounts[id] = countShards(listings, id)
			}
		}
	}
	risk.isComplete = syncedShards.Count() > s.Committee.Params.GetMaxFaulty()
	maps.DeleteFunc(risk.shardCounts, func(_ blob.ID, counts ShardCounts) bool { return counts.Served >= s.MinShardCount })
	risk.unconfirmedListers = map[blob.ID][]committee.NodeID{}
	for id := range risk.shardCounts {
		if nodes, slotShards := findListers(listings, id); slotShards.Count() <= s.Committee.Params.GetMaxFaulty() {
			risk.unconfirmedListers[id] = nodes
		}
	}
	return risk, nil
}

// findListers returns the holders that list blob id, and the shards of their slots.
func findListers(listings []holderListing, id blob.ID) (nodes []committee.NodeID, slotShards committee.ShardSet) {
	for _, listing := range listings {
		if _, isListed := listing.listed[id]; isListed {
			nodes, slotShards = append(nodes, listing.node), slotShards.Union(listing.slotShards)
		}
	}
	return nodes, slotShards
}

// haveEqualIndexes reports whether all holders that are synced or list a blob are known to have the same records.
func haveEqualIndexes(listings []holderListing) bool {
	digests := map[string]bool{}
	for _, listing := range listings {
		if listing.isSynced || len(listing.listed) > 0 {
			digests[string(listing.digest)] = true
		}
	}
	return len(digests) <= 1 && !digests[""]
}

func countShards(listings []holderListing, id blob.ID) ShardCounts {
	var served, old committee.ShardSet
	for _, listing := range listings {
		shards, isListed := listing.listed[id]
		if !isListed {
			shards = listing.assumed
		}
		if listing.isStoreOld {
			old = old.Union(shards)
		} else {
			served = served.Union(shards)
		}
	}
	return ShardCounts{Served: served.Count(), Old: old.Subtract(served).Count()}
}

// listHolders asks each holder for the blobs that lack one of its shards, or for all if listsAll is set.
// If one has a newer committee, it adopts that and returns errEpochChanged.
func (s *RiskSurvey) listHolders(
	ctx context.Context, partition int, holders map[committee.NodeID]committee.ShardSet, listsAll bool,
) (listings []holderListing, _ error) {
	maps.DeleteFunc(holders, func(node committee.NodeID, _ committee.ShardSet) bool { return s.isSkipped(node) })
	// All holders get one time, or a blob that expires meanwhile would seem to lack shards.
	clock := s.getTime().UnixMilli()
	var mutex sync.Mutex
	var waitGroup sync.WaitGroup
	for node, shards := range holders {
		waitGroup.Go(func() {
			request := wire.HoldingsRequest{Partition: partition, Clock: clock}
			if !listsAll {
				request.Complete = shards
			}
			listing, err := s.listHolder(ctx, node, shards, request)
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				s.recordFailure(node, err)
			} else {
				listings = append(listings, listing)
			}
		})
	}
	waitGroup.Wait()
	var err error
	for _, listing := range listings {
		if next := listing.newerCommittee; next != nil && next.Epoch > s.Committee.Epoch {
			s.adoptCommittee(next)
			err = errEpochChanged
		}
	}
	return listings, err
}

// adoptCommittee forgets the failure of each node that has gained slots, which takes a running node, or has moved.
func (s *RiskSurvey) adoptCommittee(next *committee.Committee) {
	maps.DeleteFunc(s.FailedNodes, func(node committee.NodeID, _ error) bool {
		before, _ := s.Committee.GetMember(node)
		after, _ := next.GetMember(node)
		return after.Address != before.Address || next.GetSlotCount(node) > s.Committee.GetSlotCount(node)
	})
	s.Committee = next
}

// fetchCommittee returns the committee of member, which must be newer than the survey's.
func (s *RiskSurvey) fetchCommittee(ctx context.Context, member committee.Member) (*committee.Committee, error) {
	ctx, cancel := context.WithTimeout(ctx, pageTimeout)
	defer cancel()
	part, err := s.Endpoint.Call(ctx, wire.GetTarget(member), rpc.Request{
		Method: wire.MethodExchangeCommittee, Class: rpc.ClassControl,
		Header: codec.Marshal(wire.CommitteeExchange{Stamp: wire.Stamp{Epoch: s.Committee.Epoch}}),
	})
	if err != nil {
		return nil, err
	}
	defer part.Release()
	next, err := committee.Parse(bytes.Clone(part.Payload), s.ClusterKey)
	if err == nil && next.Epoch <= s.Committee.Epoch {
		err = fmt.Errorf("it sent the committee of epoch %d, expected one after epoch %d", next.Epoch, s.Committee.Epoch)
	}
	return next, err
}

func (s *RiskSurvey) listHolder(
	ctx context.Context, node committee.NodeID, slotShards committee.ShardSet, request wire.HoldingsRequest,
) (holderListing, error) {
	member, _ := s.Committee.GetMember(node)
	listing := holderListing{
		node: node, slotShards: slotShards, assumed: request.Complete, listed: map[blob.ID]committee.ShardSet{}, isSynced: true,
	}
	for range maxPageCount {
		callContext, cancel := context.WithTimeout(ctx, pageTimeout)
		part, err := s.Endpoint.Call(callContext, wire.GetTarget(member), rpc.Request{
			Method: wire.MethodListHoldings, Class: rpc.ClassRepair, Header: codec.Marshal(request),
		})
		cancel()
		var page wire.HoldingsPage
		if err == nil {
			err = codec.Unmarshal(part.Header, &page)
		}
		if err != nil {
			return listing, err
		}
		if page.Epoch > s.Committee.Epoch {
			listing.newerCommittee, err = s.fetchCommittee(ctx, member)
			return listing, err
		}
		listing.isStoreOld = listing.isStoreOld || page.IsStoreOld
		if request.After == nil {
			listing.digest = page.Digest
		}
		if !page.IsSynced {
			listing.assumed, listing.isSynced = committee.ShardSet{}, false
		}
		for _, holding := range page.Holdings {
			listing.listed[holding.ID] = holding.Shards.Intersect(slotShards)
		}
		if request.After = page.Next; page.Next == nil {
			return listing, nil
		}
	}
	return listing, errors.New("its listing does not end")
}
