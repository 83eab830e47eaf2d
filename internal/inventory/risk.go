package inventory

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/codec"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

// RiskSurvey finds the live blobs of which too few shards are in reach.
type RiskSurvey struct {
	Endpoint  *rpc.Endpoint
	Committee *committee.Committee
	// MinShardCount is the fewest shards of a blob that is not at risk.
	MinShardCount int

	// FailedNodes has the error of each node that did not answer. Its pairs count as absent.
	FailedNodes map[committee.NodeID]error
	// UnlistedPartitionCount counts the partitions in which no synced index answered, so that blobs may be omitted.
	UnlistedPartitionCount int
}

// holderListing is what one owner or source has of a partition.
type holderListing struct {
	// assumed is the shards that it holds of every blob that is not in listed.
	assumed  committee.ShardSet
	listed   map[blob.ID]committee.ShardSet
	isSynced bool
	// digest is the first page's wire.HoldingsPage.Digest.
	digest []byte
}

// VisitBlobs calls visit for each blob at risk, in ID order, with the number of its shards that an owner or a source
// holds. It keeps one partition in memory at a time. The result is not a snapshot.
func (s *RiskSurvey) VisitBlobs(ctx context.Context, visit func(id blob.ID, shardCount int) error) error {
	s.FailedNodes = map[committee.NodeID]error{}
	for partition := range s.Committee.Params.PartitionCount {
		shardCounts := s.surveyPartition(ctx, partition)
		if ctx.Err() != nil {
			return ctx.Err()
		}
		for _, id := range slices.SortedFunc(maps.Keys(shardCounts), blob.CompareIDs) {
			if err := visit(id, shardCounts[id]); err != nil {
				return err
			}
		}
	}
	return nil
}

// surveyPartition returns the shard count of each blob at risk.
func (s *RiskSurvey) surveyPartition(ctx context.Context, partition int) map[blob.ID]int {
	candidates, areIndexesEqual := s.findCandidates(ctx, partition)
	if areIndexesEqual || len(candidates) == 0 {
		return candidates
	}
	// A holder that is behind lists deleted blobs too. Without a quorum, the indexes in reach must do.
	merged := &mergedIndex{endpoint: s.Endpoint, committee: s.Committee, partition: partition, failedNodes: &sync.Map{}}
	for node, err := range s.FailedNodes {
		merged.failedNodes.Store(node, err)
	}
	_ = merged.mergeOwners(ctx)
	isLive, now := map[blob.ID]bool{}, time.Now()
	_ = visitCurrentRecords(merged.index.Records, func(record blob.Record) error {
		if !record.IsReservation {
			isLive[record.ID] = isLive[record.ID] || record.IsLive(now)
		}
		return nil
	})
	// The second count excludes the blobs whose commit was in flight during the first.
	shardCounts, _ := s.findCandidates(ctx, partition)
	maps.DeleteFunc(shardCounts, func(id blob.ID, _ int) bool {
		_, isCandidate := candidates[id]
		hasLiveRecord, hasRecord := isLive[id]
		return !isCandidate || hasRecord && !hasLiveRecord
	})
	return shardCounts
}

// findCandidates returns the shard count of each blob that is at risk if it is live, as some holder states.
func (s *RiskSurvey) findCandidates(ctx context.Context, partition int) (_ map[blob.ID]int, areIndexesEqual bool) {
	holders := map[committee.NodeID]committee.ShardSet{}
	for shard := range s.Committee.Params.ShardCount {
		for _, node := range s.Committee.GetSlot(partition, shard).GetHolders() {
			holders[node] = holders[node].With(shard)
		}
	}
	listings := s.listHolders(ctx, partition, holders)
	var assumed committee.ShardSet
	for _, listing := range listings {
		assumed = assumed.Union(listing.assumed)
	}
	if assumed.Count() < s.MinShardCount || !haveEqualIndexes(listings) {
		// Even a blob that no holder lacks is at risk, or a holder may lack a blob's record too, so all must be listed.
		for node := range holders {
			holders[node] = committee.ShardSet{}
		}
		listings = s.listHolders(ctx, partition, holders)
	}
	if !slices.ContainsFunc(listings, func(listing holderListing) bool { return listing.isSynced }) {
		s.UnlistedPartitionCount++
	}
	shardCounts := map[blob.ID]int{}
	for _, listing := range listings {
		for id := range listing.listed {
			if _, isCounted := shardCounts[id]; !isCounted {
				shardCounts[id] = countShards(listings, id)
			}
		}
	}
	maps.DeleteFunc(shardCounts, func(_ blob.ID, shardCount int) bool { return shardCount >= s.MinShardCount })
	return shardCounts, haveEqualIndexes(listings)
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

func countShards(listings []holderListing, id blob.ID) int {
	var union committee.ShardSet
	for _, listing := range listings {
		shards, isListed := listing.listed[id]
		if !isListed {
			shards = listing.assumed
		}
		union = union.Union(shards)
	}
	return union.Count()
}

// listHolders asks each holder for the blobs that lack one of its shards, or for all if it is given none.
func (s *RiskSurvey) listHolders(
	ctx context.Context, partition int, holders map[committee.NodeID]committee.ShardSet,
) (listings []holderListing) {
	// A node that has failed once is skipped, so that it costs one timeout and not one per partition.
	maps.DeleteFunc(holders, func(node committee.NodeID, _ committee.ShardSet) bool {
		return s.FailedNodes[node] != nil
	})
	var mutex sync.Mutex
	var waitGroup sync.WaitGroup
	for node, shards := range holders {
		waitGroup.Go(func() {
			listing, err := s.listHolder(ctx, node, wire.HoldingsRequest{Partition: partition, Complete: shards})
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				s.FailedNodes[node] = err
			} else {
				listings = append(listings, listing)
			}
		})
	}
	waitGroup.Wait()
	return listings
}

func (s *RiskSurvey) listHolder(
	ctx context.Context, node committee.NodeID, request wire.HoldingsRequest,
) (holderListing, error) {
	member, _ := s.Committee.GetMember(node)
	listing := holderListing{assumed: request.Complete, listed: map[blob.ID]committee.ShardSet{}, isSynced: true}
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
		if request.After == nil {
			listing.digest = page.Digest
		}
		if !page.IsSynced {
			listing.assumed, listing.isSynced = committee.ShardSet{}, false
		}
		for _, holding := range page.Holdings {
			listing.listed[holding.ID] = holding.Shards
		}
		if request.After = page.Next; page.Next == nil {
			return listing, nil
		}
	}
	return listing, errors.New("its listing does not end")
}
