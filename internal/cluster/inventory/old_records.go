package inventory

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/blob/merkle"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/wire"
)

// removeDroppedRecords removes the old records whose key f + 1 of the merged shards lack. A lying node or an index that is
// catching up can list a deleted record whose tombstone has been dropped, while every synced index has the saved ones.
func (m *mergedIndex) removeDroppedRecords(ctx context.Context) error {
	if !slices.ContainsFunc(m.index.Records, func(record blob.Record) bool { return m.committee.IsOld(&record) }) {
		return nil
	}
	var (
		calls    sync.WaitGroup
		answered committee.ShardSet
		lacking  = map[blob.Position]committee.ShardSet{}
	)
	for node, shards := range wire.GetOwners(m.committee, m.partition) {
		if !shards.Subtract(m.syncedShards).IsEmpty() {
			continue
		}
		calls.Go(func() {
			member, _ := m.committee.GetMember(node)
			positions, err := m.listLackingPositions(ctx, member)
			if err != nil {
				return
			}
			m.mutex.Lock()
			defer m.mutex.Unlock()
			answered = answered.Union(shards)
			for _, position := range positions {
				lacking[position] = lacking[position].Union(shards)
			}
		})
	}
	if calls.Wait(); answered.Count() < m.getRequiredShardCount() {
		return fmt.Errorf("%w: %d shards of partition %d answered for its old records, expected at least %d",
			errIncomplete, answered.Count(), m.partition, m.getRequiredShardCount())
	}
	m.index = merkle.MemoryIndex{Records: slices.DeleteFunc(m.index.Records, func(record blob.Record) bool {
		return lacking[record.GetPosition()].Count() >= m.committee.Params.GetDecodeThreshold()
	})}
	return nil
}

// listLackingPositions returns the positions of the old records for which the synced index of member has none.
func (m *mergedIndex) listLackingPositions(ctx context.Context, member committee.Member) (positions []blob.Position, _ error) {
	records, err := m.listUnconfirmedRecords(ctx, member)
	if err != nil {
		return nil, err
	}
	for page := range slices.Chunk(records, wire.MaxPageRecords) {
		var reply wire.CheckReply
		if err := m.callNode(ctx, member, wire.MethodCheckRecords, wire.CheckRequest{Partition: m.partition, Records: page, AreOld: true}, &reply); err != nil {
			return nil, err
		} else if !reply.IsSynced || reply.Epoch < m.committee.GetEraEpoch() || len(reply.HasKey) != len(page) {
			return nil, errIncomplete
		}
		for index, hasKey := range reply.HasKey {
			if !hasKey {
				positions = append(positions, page[index].GetPosition())
			}
		}
	}
	return positions, nil
}

// listUnconfirmedRecords returns the old records that the trie of member does not show it to hold.
func (m *mergedIndex) listUnconfirmedRecords(ctx context.Context, member committee.Member) (records []blob.Record, _ error) {
	m.mutex.Lock() // The index caches its hashes.
	defer m.mutex.Unlock()
	prefixes, err := merkle.FindUnconfirmedPrefixes(&m.index, m.partition, func(queries []merkle.Query) (merkle.Reply, error) {
		m.mutex.Unlock()
		defer m.mutex.Lock()
		var page wire.RecordPage
		err := m.callNode(ctx, member, wire.MethodListRecords, wire.ListRequest{Queries: queries}, &page)
		if err == nil && (!page.Unsynced.IsEmpty() || page.Epoch < m.committee.GetEraEpoch()) {
			err = errIncomplete
		}
		return merkle.Reply{AnswerCount: page.AnswerCount, Branches: page.Branches}, err
	})
	for index := 0; index < len(prefixes) && err == nil; index++ {
		var listed []blob.Record
		listed, err = m.index.ListRecords(m.partition, prefixes[index], nil, math.MaxInt32)
		records = append(records, listed...)
	}
	return slices.DeleteFunc(records, func(record blob.Record) bool { return !m.committee.IsOld(&record) }), err
}
