package merkle

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
)

func TestUnconfirmedPrefixesCoverEveryRecordThatThePeerLacks(t *testing.T) {
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		var local, peer MemoryIndex
		var lacking []blob.Position
		recordCount, lackingShare := 1+random.IntN(3000), []float64{0, 0.001, 0.1, 1}[seed%4]
		for index := range recordCount {
			record := blob.Record{ID: blob.ID(blob.Sum([]byte{byte(seed), byte(index), byte(index >> 8)}))}
			if local.MergeRecord(record); random.Float64() < lackingShare {
				lacking = append(lacking, record.GetPosition())
			} else {
				peer.MergeRecord(record)
			}
		}
		prefixes, err := FindUnconfirmedPrefixes(&local, 0, func(queries []Query) (Reply, error) { return AnswerQueries(&peer, queries) })
		require.NoError(t, err)
		prefixes = MergePrefixes(append(prefixes, prefixes...))
		for _, position := range lacking {
			require.True(t, slices.ContainsFunc(prefixes, func(prefix Prefix) bool { return prefix.containsPosition(&position) }), "seed %d", seed)
		}
		if recordCount > MaxLeafRecords {
			require.LessOrEqual(t, len(prefixes), len(lacking), "seed %d", seed)
		}
	}
}
