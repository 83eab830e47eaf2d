package merkle

import (
	"slices"
	"sort"

	"github.com/vanterra/gimbal/internal/blob"
)

// MemoryIndex is an Index of one partition, whose number it ignores. It is not safe for concurrent use.
type MemoryIndex struct {
	// Records is in order of position. Callers must not modify it.
	Records []blob.Record
	// Losses order two records before their ranks.
	Losses blob.Losses
	trie   Trie
}

func (m *MemoryIndex) findPosition(position blob.Position) (index int, isFound bool) {
	compare := func(index int) int {
		if order := blob.CompareIDs(m.Records[index].ID, position.ID); order != 0 {
			return order
		}
		return blob.ComparePositions(m.Records[index].GetPosition(), position)
	}
	// The records of the first peer arrive in order.
	if len(m.Records) == 0 || compare(len(m.Records)-1) < 0 {
		return len(m.Records), false
	}
	return sort.Find(len(m.Records), func(index int) int { return -compare(index) })
}

// GetRecord returns the record at position, or nil.
func (m *MemoryIndex) GetRecord(position blob.Position) *blob.Record {
	if index, isFound := m.findPosition(position); isFound {
		return &m.Records[index]
	}
	return nil
}

// IsNewRecord reports whether MergeRecord would keep record.
func (m *MemoryIndex) IsNewRecord(record *blob.Record) bool {
	known := m.GetRecord(record.GetPosition())
	return known == nil || m.replacesRecord(record, known)
}

func (m *MemoryIndex) replacesRecord(record, known *blob.Record) bool {
	return m.Losses.Invalidates(record, known) || record.Supersedes(*known) && !m.Losses.Invalidates(known, record)
}

// MergeRecord keeps record, unless its position has one that it does not replace.
func (m *MemoryIndex) MergeRecord(record blob.Record) {
	position := record.GetPosition()
	switch index, isFound := m.findPosition(position); {
	case !isFound:
		m.Records = slices.Insert(m.Records, index, record)
	case m.replacesRecord(&record, &m.Records[index]):
		m.Records[index] = record
	default:
		return
	}
	m.trie.InvalidatePosition(position)
}

// GetNode implements Index.
func (m *MemoryIndex) GetNode(partition int, prefix Prefix) (Node, error) {
	return m.trie.GetNode(func(prefix Prefix, after *blob.Position, limit int) ([]blob.Record, error) {
		return m.ListRecords(partition, prefix, after, limit)
	}, prefix)
}

// ListRecords implements Index.
func (m *MemoryIndex) ListRecords(_ int, prefix Prefix, after *blob.Position, limit int) ([]blob.Record, error) {
	findNext := func(position blob.Position) int {
		index, isFound := m.findPosition(position)
		if isFound {
			index++
		}
		return index
	}
	first, last := prefix.GetBounds()
	start, _ := m.findPosition(first)
	if after != nil {
		start = findNext(*after)
	}
	return slices.Clone(m.Records[start:min(findNext(last), start+limit)]), nil
}

// GetRecordCount implements Index.
func (m *MemoryIndex) GetRecordCount(int) int { return len(m.Records) }
