package inventory

import (
	"context"
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/blob/merkle"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/transport/rpc"
)

// failureMemory is how long a ReferenceLister skips a failed node, so that it does not cost a timeout in each partition.
const failureMemory = time.Minute

// ReferenceLister lists the references of a partition or a blob. Its listings of partitions must not overlap.
type ReferenceLister struct {
	endpoint *rpc.Endpoint
	// failedNodes is that of mergedIndex, and is replaced at resetTime.
	failedNodes *sync.Map
	resetTime   time.Time
}

// NewReferenceLister returns a lister that calls the nodes through endpoint.
func NewReferenceLister(endpoint *rpc.Endpoint) *ReferenceLister {
	return &ReferenceLister{endpoint: endpoint}
}

// ListPartition calls visit, in ID order, for each reference of partition that some node holds undeleted, expired ones
// included. isDeleted means that another node has its deletion, which may have failed and may yet be lost; record is then
// unverified, except for its reference. It fails unless 2f + 1 shards of current answer from a synced index.
func (l *ReferenceLister) ListPartition(
	ctx context.Context, current *committee.Committee, partition int, visit func(record blob.Record, isDeleted bool),
) error {
	return l.listPartition(ctx, &mergedIndex{committee: current, partition: partition}, visit)
}

// ListPartitionWithoutQuorum is ListPartition, but needs only f + 1 shards. One of them is honest, and its synced index has every
// old record that was certified. The result can lack a later record or deletion, and have an old record that was deleted.
func (l *ReferenceLister) ListPartitionWithoutQuorum(
	ctx context.Context, current *committee.Committee, partition int, visit func(record blob.Record, isDeleted bool),
) error {
	return l.listPartition(ctx, &mergedIndex{committee: current, partition: partition, needsNoQuorum: true}, visit)
}

func (l *ReferenceLister) listPartition(ctx context.Context, merged *mergedIndex, visit func(record blob.Record, isDeleted bool)) error {
	if time.Now().After(l.resetTime) {
		l.failedNodes, l.resetTime = &sync.Map{}, time.Now().Add(failureMemory)
	}
	merged.endpoint, merged.failedNodes = l.endpoint, l.failedNodes
	err := merged.visitReferences(ctx, visit)
	if err != nil {
		l.resetTime = time.Time{} // The end of ctx counts as a failure of every node.
	}
	return err
}

// ListBlob is ListPartition for the references to one blob.
func (l *ReferenceLister) ListBlob(
	ctx context.Context, current *committee.Committee, id blob.ID, visit func(record blob.Record, isDeleted bool),
) error {
	merged := &mergedIndex{
		endpoint: l.endpoint, committee: current, partition: current.Params.GetPartition(id), prefix: merkle.Prefix(id.String()), failedNodes: &sync.Map{},
	}
	return merged.visitReferences(ctx, func(record blob.Record, isDeleted bool) {
		if record.ID == id {
			visit(record, isDeleted)
		}
	})
}

func (m *mergedIndex) visitReferences(ctx context.Context, visit func(record blob.Record, isDeleted bool)) error {
	// replaced has the undeleted records that lose against a tombstone of their own reference.
	replaced := map[blob.Position]blob.Record{}
	m.onPage = func(records []blob.Record) {
		for _, record := range records {
			switch known := m.index.GetRecord(record.GetPosition()); {
			case known == nil || known.IsTombstone() == record.IsTombstone():
			case known.IsTombstone():
				replaced[record.GetPosition()] = record
			default:
				replaced[record.GetPosition()] = *known
			}
		}
	}
	if err := m.mergeQuorum(ctx); err != nil {
		return err
	}
	deletions := findBlobDeletions(m.index.Records)
	for _, record := range m.index.Records {
		if !record.IsTombstone() {
			visit(record, isDeletedBy(m.committee.Losses, deletions[record.ID], &record))
		} else if older, isHeld := replaced[record.GetPosition()]; isHeld {
			visit(older, true)
		}
	}
	return nil
}
