// Package inventory lists a cluster's commit records by merging the nodes' indexes.
package inventory

import (
	"context"
	"crypto/subtle"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/codec"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/rpc"
	"github.com/vanterra/gimbal/internal/store"
	"github.com/vanterra/gimbal/internal/wire"
)

const (
	pageTimeout = 5 * time.Second
	// maxPageCount ends the listing of a node that repeats itself. Real partitions are far smaller.
	maxPageCount = 1 << 16
)

// VisitRecords calls visit for the newest record of every blob, tombstones and expired ones included,
// in ID order. It holds one partition in memory at a time, and fails at a partition in which fewer
// than 2f + 1 shards of current answer from a synced index. The result is not a snapshot.
func VisitRecords(ctx context.Context, endpoint *rpc.Endpoint, current *committee.Committee, visit func(blob.Record) error) error {
	// A node that has failed once is skipped, so that it costs one timeout and not one per partition.
	failedNodes := map[committee.NodeID]error{}
	for partition := range current.Params.PartitionCount {
		index := &mergedIndex{
			endpoint: endpoint, committee: current, partition: partition, failedNodes: failedNodes,
			records: map[blob.ID]blob.Record{}, digests: make([]byte, store.BucketCount*store.DigestSize),
		}
		if err := index.mergeOwners(ctx); err != nil {
			return err
		}
		for _, id := range slices.SortedFunc(maps.Keys(index.records), blob.CompareIDs) {
			if err := visit(index.records[id]); err != nil {
				return err
			}
		}
	}
	return nil
}

// mergedIndex is the union of the indexes of one partition.
type mergedIndex struct {
	endpoint  *rpc.Endpoint
	committee *committee.Committee
	partition int

	mutex        sync.Mutex
	records      map[blob.ID]blob.Record
	digests      []byte // of the buckets of records
	syncedShards committee.ShardSet
	failedNodes  map[committee.NodeID]error
}

// mergeOwners reads one owner's index whole, and then only the buckets in which the others differ.
func (m *mergedIndex) mergeOwners(ctx context.Context) error {
	owners := wire.GetOwners(m.committee, m.partition)
	maps.DeleteFunc(owners, func(node committee.NodeID, _ committee.ShardSet) bool { return m.failedNodes[node] != nil })
	var waitGroup sync.WaitGroup
	isFirst := true
	for node, shards := range owners {
		waitGroup.Go(func() {
			isSynced, err := m.mergeNode(ctx, node)
			m.mutex.Lock()
			defer m.mutex.Unlock()
			if err != nil {
				m.failedNodes[node] = fmt.Errorf("node %s: %w", node, err)
			} else if isSynced {
				m.syncedShards = m.syncedShards.Union(shards)
			}
		})
		if isFirst {
			waitGroup.Wait()
			isFirst = false
		}
	}
	waitGroup.Wait()
	if count, quorum := m.syncedShards.Count(), m.committee.Params.GetQuorum(); count < quorum {
		err := fmt.Errorf("the listing is incomplete: %d shards of partition %d answered, expected at least %d", count, m.partition, quorum)
		return errors.Join(append([]error{err}, slices.Collect(maps.Values(m.failedNodes))...)...)
	}
	return nil
}

func (m *mergedIndex) mergeNode(ctx context.Context, node committee.NodeID) (isSynced bool, err error) {
	member, _ := m.committee.GetMember(node)
	m.mutex.Lock()
	digests := slices.Clone(m.digests)
	m.mutex.Unlock()
	request := wire.ListRequest{Partition: m.partition}
	isSynced = true
	for range maxPageCount {
		page, err := m.fetchPage(ctx, member, request, digests)
		if err == nil {
			err = m.mergeRecords(page.Records)
		}
		isSynced = isSynced && page.IsSynced
		if err != nil || page.IsLast {
			return isSynced, err
		}
		if len(page.Records) == 0 {
			break
		}
		request.After = &page.Records[len(page.Records)-1].ID
	}
	return false, errors.New("its listing does not end")
}

func (m *mergedIndex) fetchPage(ctx context.Context, member committee.Member, request wire.ListRequest, digests []byte) (page wire.RecordPage, err error) {
	ctx, cancel := context.WithTimeout(ctx, pageTimeout)
	defer cancel()
	part, err := m.endpoint.Call(ctx, wire.GetTarget(member), rpc.Request{
		Method: wire.MethodListRecords, Class: rpc.ClassRepair, Header: codec.Marshal(request), Payload: [][]byte{digests},
	})
	if err != nil {
		return page, err
	}
	return page, codec.Unmarshal(part.Header, &page)
}

func (m *mergedIndex) mergeRecords(records []blob.Record) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, record := range records {
		known, isKnown := m.records[record.ID]
		if isKnown && !record.Supersedes(known) {
			continue
		}
		if m.committee.Params.GetPartition(record.ID) != m.partition {
			return fmt.Errorf("blob %s is not in partition %d", record.ID, m.partition)
		}
		if err := m.committee.VerifyRecord(record); err != nil {
			return err
		}
		m.records[record.ID] = record
		// An unknown record has a zero signature, which leaves the digest unchanged.
		digest := m.digests[store.GetBucket(record.ID)*store.DigestSize:][:store.DigestSize]
		subtle.XORBytes(digest, digest, known.Signature[:])
		subtle.XORBytes(digest, digest, record.Signature[:])
	}
	return nil
}
