package merkle

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/blob"
)

// newRecord returns a record of blob blobNumber, or of one of its references if referenceNumber is above 0.
func newRecord(blobNumber, referenceNumber int, generation uint32) blob.Record {
	record := blob.Record{ID: blob.ID(blob.Sum(fmt.Append(nil, blobNumber))), Generation: generation}
	if referenceNumber > 0 {
		record.Reference = blob.Reference{Owner: "owner", Name: fmt.Sprint(referenceNumber)}
	}
	hash := blob.Sum(record.Bytes())
	copy(record.Signature[:], hash[:])
	return record
}

func newIndex(records []blob.Record) *MemoryIndex {
	positions := map[blob.Position]blob.Record{}
	for _, record := range records {
		positions[record.GetPosition()] = record
	}
	index := &MemoryIndex{}
	for _, position := range slices.SortedFunc(maps.Keys(positions), blob.ComparePositions) {
		index.Records = append(index.Records, positions[position])
	}
	return index
}

// pullRecords merges peer into local, and returns the encoded bytes of all requests and replies.
func pullRecords(t require.TestingT, local, peer *MemoryIndex) (byteCount int) {
	comparison := NewComparison(local, 0)
	for {
		queries, err := comparison.GetQueries()
		if require.NoError(t, err); len(queries) == 0 {
			return byteCount
		}
		reply, err := AnswerQueries(peer, queries)
		require.NoError(t, err)
		byteCount += len(codec.Marshal(queries)) + len(codec.Marshal(reply))
		for _, record := range reply.Records {
			local.MergeRecord(record)
		}
		require.NoError(t, comparison.AddReply(reply))
	}
}

func getNode(t require.TestingT, index *MemoryIndex, prefix Prefix) Node {
	node, err := index.GetNode(0, prefix)
	require.NoError(t, err)
	return node
}

// drawRecords returns up to maxCount records, of which some share one of two blobs.
func drawRecords(t *rapid.T, maxCount int) (records []blob.Record) {
	random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
	referenceShare := rapid.Float64Range(0, 1).Draw(t, "referenceShare")
	for range rapid.IntRange(0, maxCount).Draw(t, "count") {
		record := newRecord(random.IntN(2*maxCount), 0, random.Uint32N(2))
		if random.Float64() < referenceShare {
			record = newRecord(random.IntN(2), random.IntN(maxCount), random.Uint32N(2))
		}
		records = append(records, record)
	}
	return records
}

func TestNodesDependOnlyOnTheRecordsOfTheirPrefix(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		index := &MemoryIndex{}
		for range 6 {
			for _, record := range drawRecords(t, 150) {
				index.MergeRecord(record)
			}
			start := rapid.IntRange(0, len(index.Records)).Draw(t, "start")
			end := rapid.IntRange(start, len(index.Records)).Draw(t, "end")
			for _, record := range index.Records[start:end] {
				index.trie.InvalidatePosition(record.GetPosition())
			}
			index.Records = slices.Delete(index.Records, start, end)

			position := newRecord(rapid.IntRange(0, 2).Draw(t, "blob"), 1, 0).GetPosition()
			length := rapid.SampledFrom([]int{0, 1, 2, 30, 64, 65, 66, 96}).Draw(t, "length")
			prefix := Prefix(fmt.Sprintf("%x%x", position.ID[:], position.Key[:])[:length])
			expected := newIndex(slices.DeleteFunc(slices.Clone(index.Records), func(record blob.Record) bool {
				return !prefix.containsPosition(new(record.GetPosition()))
			}))
			node := getNode(t, index, prefix)
			require.Equal(t, getNode(t, expected, ""), node)
			require.Len(t, expected.Records, node.Count)
		}
	})
}

func TestHashCoversEveryFieldOfARecord(t *testing.T) {
	record := newRecord(0, 0, 0)
	forged := record
	forged.Size++
	require.NotEqual(
		t,
		getNode(t, newIndex([]blob.Record{record}), ""),
		getNode(t, newIndex([]blob.Record{forged}), ""),
	)
}

func TestComparisonInBothDirectionsGivesTheUnion(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		shared := drawRecords(t, 1500)
		first, second := newIndex(
			slices.Concat(shared, drawRecords(t, 1500)),
		), newIndex(
			slices.Concat(shared, drawRecords(t, 100)),
		)
		expected := newIndex(first.Records)
		for _, record := range second.Records {
			expected.MergeRecord(record)
		}
		pullRecords(t, second, first)
		pullRecords(t, first, second)
		require.True(t, slices.Equal(expected.Records, first.Records) && slices.Equal(expected.Records, second.Records))
	})
}

func TestTrafficOfMissedWritesIsLogarithmicInTheRecordCount(t *testing.T) {
	const missedCount = 1000
	for _, isOneBlob := range []bool{false, true} {
		for _, recordCount := range []int{6250, 100_000} {
			records := make([]blob.Record, recordCount)
			for number := range records {
				if records[number] = newRecord(number, 0, 0); isOneBlob {
					records[number] = newRecord(0, number, 0)
				}
			}
			local, peer := newIndex(records[missedCount:]), newIndex(records)
			byteCount := pullRecords(t, local, peer)
			t.Logf("%d records, of one blob: %t: %d bytes", recordCount, isOneBlob, byteCount)
			require.Equal(t, getNode(t, peer, ""), getNode(t, local, ""))
			require.Less(t, byteCount, missedCount*1000)
		}
	}
}

func TestPeerCannotMakeUpBranchesForever(t *testing.T) {
	comparison, err := NewComparison(&MemoryIndex{}, 0), error(nil)
	for requestCount := 0; err == nil; requestCount++ {
		require.Less(t, requestCount, MaxQueryCount*maxDigitCount)
		queries, _ := comparison.GetQueries()
		reply := Reply{AnswerCount: len(queries)}
		for index, query := range queries {
			if len(query.Prefix) < 10 {
				children := slices.Repeat([]blob.Hash{{1}}, ChildCount)
				reply.Branches = append(
					reply.Branches,
					Branch{QueryIndex: index, Prefix: query.Prefix, Children: children},
				)
			}
		}
		err = comparison.AddReply(reply)
	}
	require.ErrorIs(t, err, ErrInvalidReply)
	require.ErrorContains(t, err, "without records")
}

func FuzzMessages(f *testing.F) {
	f.Add(codec.Marshal([]Query{{Prefix: "0g0"}, {Prefix: "a", Fingerprints: []byte{1}}}))
	f.Add(
		codec.Marshal(
			Reply{AnswerCount: 1, Branches: []Branch{{Prefix: "f", Children: make([]blob.Hash, ChildCount)}}},
		),
	)
	f.Fuzz(func(t *testing.T, data []byte) {
		index := newIndex([]blob.Record{newRecord(0, 0, 0)})
		if queries := []Query(nil); codec.Unmarshal(data, &queries) == nil {
			reply, _ := AnswerQueries(index, queries)
			require.LessOrEqual(t, len(reply.Records), reply.AnswerCount)
		}
		comparison := NewComparison(index, 0)
		_, _ = comparison.GetQueries()
		if reply := (Reply{}); codec.Unmarshal(data, &reply) == nil && comparison.AddReply(reply) == nil {
			queries, _ := comparison.GetQueries()
			require.False(t, slices.ContainsFunc(queries, func(query Query) bool { return !query.Prefix.IsValid() }))
		}
	})
}
