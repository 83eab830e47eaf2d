// Package inventory lists a cluster's commit records by merging the nodes' indexes.
package inventory

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/blob/merkle"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

const (
	pageTimeout = 5 * time.Second
	// maxPageCount ends the listing of a node that repeats itself. Real partitions are far smaller.
	maxPageCount = 1 << 16
	// maxOpenPartitions bounds the partitions that are read ahead. Each has one thread check its signatures.
	maxOpenPartitions = 8
)

// CommitteeSource returns the cluster's latest committee.
type CommitteeSource func(context.Context) (*committee.Committee, error)

var errIncomplete = errors.New("the listing is incomplete")

// VisitRecords calls visit for the newest record of every reference, tombstones and expired ones included,
// in ID order. It holds up to maxOpenPartitions partitions in memory, and fails at a partition in which fewer
// than 2f + 1 shards of current answer from a synced index, unless getLatest returns a newer committee with which to
// continue. getLatest may be nil. The result is not a snapshot.
func VisitRecords(
	ctx context.Context, endpoint *rpc.Endpoint, current *committee.Committee, getLatest CommitteeSource, visit func(blob.Record) error,
) (err error) {
	for partition := 0; ; {
		if partition, err = visitPartitions(ctx, endpoint, current, partition, visit); !errors.Is(err, errIncomplete) || getLatest == nil {
			return err
		}
		latest, fetchError := getLatest(ctx)
		if fetchError != nil || latest.Epoch <= current.Epoch {
			return errors.Join(err, fetchError)
		}
		current = latest
	}
}

// visitPartitions is VisitRecords for one committee, from firstPartition on.
func visitPartitions(
	ctx context.Context, endpoint *rpc.Endpoint, current *committee.Committee, firstPartition int, visit func(blob.Record) error,
) (failedPartition int, _ error) {
	var readers sync.WaitGroup
	defer readers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// A node that has failed once is skipped, so that it costs one timeout and not one per partition.
	failedNodes := &sync.Map{}
	var open []*mergedIndex
	for next := firstPartition; next < current.Params.PartitionCount || len(open) > 0; open = slices.Delete(open, 0, 1) {
		for ; next < current.Params.PartitionCount && len(open) < min(maxOpenPartitions, runtime.GOMAXPROCS(0)); next++ {
			index := &mergedIndex{
				endpoint:    endpoint,
				committee:   current,
				partition:   next,
				failedNodes: failedNodes,
				result:      make(chan error, 1),
			}
			open = append(open, index)
			readers.Go(func() { index.result <- index.mergeQuorum(ctx) })
		}
		if err := <-open[0].result; err != nil {
			return open[0].partition, err
		}
		if err := visitCurrentRecords(current.Losses, open[0].index.Records, visit); err != nil {
			return open[0].partition, err
		}
	}
	return 0, nil
}

// findBlobDeletions returns the tombstones of all references among records.
func findBlobDeletions(records []blob.Record) map[blob.ID]*blob.Record {
	deletions := map[blob.ID]*blob.Record{}
	for index := range records {
		if record := &records[index]; record.Reference == blob.AllReferences && !record.IsReservation {
			deletions[record.ID] = record
		}
	}
	return deletions
}

// isDeletedBy reports whether deletion, a tombstone of all references or nil, replaces record.
func isDeletedBy(losses blob.Losses, deletion, record *blob.Record) bool {
	return deletion != nil && (losses.Invalidates(deletion, record) || deletion.Obsoletes(*record) && !losses.Invalidates(record, deletion))
}

// visitCurrentRecords skips those of the sorted records that a tombstone of all references has replaced.
func visitCurrentRecords(losses blob.Losses, records []blob.Record, visit func(blob.Record) error) error {
	deletions := findBlobDeletions(records)
	for _, record := range records {
		if isDeletedBy(losses, deletions[record.ID], &record) {
			continue
		}
		if err := visit(record); err != nil {
			return err
		}
	}
	return nil
}

// mergedIndex is the union of the indexes of one partition.
type mergedIndex struct {
	endpoint    *rpc.Endpoint
	committee   *committee.Committee
	partition   int
	prefix      merkle.Prefix // empty for the whole partition
	failedNodes *sync.Map     // from committee.NodeID to error
	result      chan error
	// needsNoQuorum lets f + 1 shards suffice.
	needsNoQuorum bool
	// onPage, unless nil, gets the records of each reply while mutex is held. Only those that reach index are verified.
	onPage func([]blob.Record)

	mutex        sync.Mutex
	index        merkle.MemoryIndex
	syncedShards committee.ShardSet
}

func (m *mergedIndex) getRequiredShardCount() int {
	if m.needsNoQuorum {
		return m.committee.Params.GetDecodeThreshold()
	}
	return m.committee.Params.GetQuorum()
}

// mergeQuorum fills the index from getRequiredShardCount shards.
func (m *mergedIndex) mergeQuorum(ctx context.Context) error {
	if err := m.mergeOwnersWithRetry(ctx); err != nil {
		return err
	}
	return m.removeDroppedRecords(ctx)
}

// mergeOwnersWithRetry is mergeOwners, but asks the nodes that have failed again before it gives up. They may have restarted.
func (m *mergedIndex) mergeOwnersWithRetry(ctx context.Context) error {
	if m.mergeOwners(ctx) == nil {
		return nil
	}
	sharedFailures := m.failedNodes
	m.failedNodes = &sync.Map{}
	if err := m.mergeOwners(ctx); err != nil {
		return err
	}
	for node := range wire.GetOwners(m.committee, m.partition) {
		if _, hasFailed := m.failedNodes.Load(node); !hasFailed {
			sharedFailures.Delete(node)
		}
	}
	return nil
}

// mergeOwners reads one owner's index whole, and then only the records in which the others differ. It skips the owners
// that an earlier call has merged.
func (m *mergedIndex) mergeOwners(ctx context.Context) error {
	var waitGroup sync.WaitGroup
	mergedShards := m.syncedShards
	hasIndex := !mergedShards.IsEmpty() || m.prefix != "" // A few records are cheaper to receive again than to wait for.
	for node, shards := range wire.GetOwners(m.committee, m.partition) {
		if _, hasFailed := m.failedNodes.Load(node); hasFailed || shards.Subtract(mergedShards).IsEmpty() {
			continue
		}
		waitGroup.Go(func() {
			member, _ := m.committee.GetMember(node)
			isSynced, err := m.mergeNode(ctx, member)
			m.mutex.Lock()
			defer m.mutex.Unlock()
			if err != nil {
				m.failedNodes.Store(node, fmt.Errorf("node %s: %w", node, err))
			} else if isSynced {
				m.syncedShards = m.syncedShards.Union(shards)
			}
		})
		if !hasIndex {
			waitGroup.Wait()
			_, hasFailed := m.failedNodes.Load(node)
			hasIndex = !hasFailed
		}
	}
	waitGroup.Wait()
	count, quorum := m.syncedShards.Count(), m.getRequiredShardCount()
	if count >= quorum {
		return nil
	}
	err := fmt.Errorf("%w: %d shards of partition %d answered, expected at least %d", errIncomplete, count, m.partition, quorum)
	for _, cause := range m.failedNodes.Range {
		err = errors.Join(err, cause.(error))
	}
	return err
}

func (m *mergedIndex) mergeNode(ctx context.Context, member committee.Member) (isSynced bool, _ error) {
	comparison := merkle.NewPrefixComparison(&m.index, m.partition, m.prefix)
	var page wire.RecordPage
	for isSynced = true; ; isSynced = isSynced && page.Unsynced.IsEmpty() {
		m.mutex.Lock()
		queries, err := comparison.GetQueries()
		if m.mutex.Unlock(); len(queries) == 0 {
			return isSynced, err
		}
		if page, err = m.mergePage(ctx, member, wire.ListRequest{Queries: queries}); err != nil {
			return false, err
		}
		m.mutex.Lock()
		err = comparison.AddReply(merkle.Reply{AnswerCount: page.AnswerCount, Branches: page.Branches})
		if m.mutex.Unlock(); err != nil {
			return false, err
		}
	}
}

// mergePage sends request, and merges the records of the reply.
func (m *mergedIndex) mergePage(ctx context.Context, member committee.Member, request wire.ListRequest) (page wire.RecordPage, _ error) {
	if err := m.callNode(ctx, member, wire.MethodListRecords, request, &page); err != nil {
		return page, err
	}
	return page, m.mergeRecords(page.Records)
}

func (m *mergedIndex) callNode(ctx context.Context, member committee.Member, method uint8, request, reply any) error {
	ctx, cancel := context.WithTimeout(ctx, pageTimeout)
	defer cancel()
	part, err := m.endpoint.Call(ctx, wire.GetTarget(member), rpc.Request{Method: method, Class: rpc.ClassRepair, Header: codec.Marshal(request)})
	if err != nil {
		return err
	}
	defer part.Release()
	return codec.Unmarshal(part.Header, reply)
}

func (m *mergedIndex) mergeRecords(records []blob.Record) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.index.Losses = m.committee.Losses
	var newer []blob.Record
	for _, record := range records {
		if m.committee.Params.GetPartition(record.ID) != m.partition {
			return fmt.Errorf("blob %s is not in partition %d", record.ID, m.partition)
		}
		if m.index.IsNewRecord(&record) {
			newer = append(newer, record)
		}
	}
	if err := m.committee.VerifyRecords(newer); err != nil {
		return err
	}
	if m.onPage != nil {
		m.onPage(records)
	}
	for _, record := range newer {
		m.index.MergeRecord(record)
	}
	return nil
}
