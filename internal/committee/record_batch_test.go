package committee_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/committee/committeetest"
)

func signRecords(t testing.TB, count int) (*committee.Committee, []blob.Record) {
	cluster := committeetest.New(t, blob.Params{ShardCount: 4, PartitionCount: 1, StripeSize: 16 << 10}, 4)
	records := make([]blob.Record, count)
	for index := range records {
		records[index] = cluster.SignRecord(blob.Record{Size: int64(index)})
	}
	return cluster.Committee, records
}

func TestBatchFindsEachInvalidRecord(t *testing.T) {
	c, records := signRecords(t, 20)
	require.NoError(t, c.VerifyRecords(records))
	for index := range records {
		forged := slices.Clone(records)
		forged[index].Generation++
		require.ErrorContains(t, c.VerifyRecords(forged), "invalid signature")
	}
	for index := range records {
		records[index].WriterKey++
	}
	require.ErrorIs(t, c.VerifyRecords(records), committee.ErrUnknownWriterKey)
}

func BenchmarkVerifyRecords(b *testing.B) {
	for _, count := range []int{1, 4, 16, 1024} {
		c, records := signRecords(b, count)
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			for b.Loop() {
				require.NoError(b, c.VerifyRecords(records))
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*count), "µs/record")
		})
	}
}

func TestVerifierRefusesOnlyTheCallerWithAnInvalidRecord(t *testing.T) {
	c, records := signRecords(t, 40)
	var verifier committee.RecordVerifier
	for forgedIndex := -1; forgedIndex < len(records); forgedIndex += 5 {
		results := make([]error, len(records))
		var callers sync.WaitGroup
		for index, record := range records {
			if index == forgedIndex {
				record.Generation++
			}
			callers.Go(func() { results[index] = verifier.VerifyRecords(c, []blob.Record{record}) })
		}
		callers.Wait()
		for index, err := range results {
			require.Equal(t, index == forgedIndex, err != nil, "record %d: %v", index, err)
		}
	}
}

func TestVerifierUsesTheCommitteeOfEachCaller(t *testing.T) {
	cluster := committeetest.New(t, blob.Params{ShardCount: 4, PartitionCount: 1, StripeSize: 16 << 10}, 4)
	withKey, records := cluster.Committee, []blob.Record{cluster.SignRecord(blob.Record{})}
	withoutKey := cluster.AdvanceEpoch(func(draft *committee.Draft) {
		draft.WriterKeys = []committee.WriterKey{{PublicKey: cluster.ClusterPublicKey}}
	})
	var verifier committee.RecordVerifier
	var callers sync.WaitGroup
	for index := range 1000 {
		callers.Go(func() {
			if index%10 > 0 {
				assert.NoError(t, verifier.VerifyRecords(withKey, records))
			} else {
				assert.ErrorIs(t, verifier.VerifyRecords(withoutKey, records), committee.ErrUnknownWriterKey)
			}
		})
	}
	callers.Wait()
}
