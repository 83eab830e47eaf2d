package wire

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/committee/committeetest"
)

func TestRecordOfARetiredKeyCountsOnlyFromFPlus1Shards(t *testing.T) {
	params := blob.Params{ShardCount: 4, PartitionCount: 1, StripeSize: 1 << 10}
	cluster := committeetest.New(t, params, 4, func(draft *committee.Draft) { draft.WriterKeys[0].Retired = true })
	id := blob.ID{1}
	live := new(cluster.SignRecord(blob.Record{ID: id, ExpiresAt: blob.NoExpiry}))
	tombstone := new(cluster.SignRecord(blob.Record{ID: id, Generation: 1, ExpiresAt: blob.NoExpiry}))
	for name, test := range map[string]struct {
		votes     []*blob.Record
		hasQuorum bool
		expected  *blob.Record
	}{
		"forged tombstone":                 {[]*blob.Record{tombstone, live, live, live}, true, live},
		"forged tombstone, one silent":     {[]*blob.Record{tombstone, live, live}, false, live},
		"forged live record":               {[]*blob.Record{nil, live, nil, nil}, true, nil},
		"certified tombstone":              {[]*blob.Record{live, tombstone, tombstone}, true, tombstone},
		"certified tombstone on one":       {[]*blob.Record{live, live, tombstone}, false, live},
		"certified record that one missed": {[]*blob.Record{live, nil, live}, true, live},
	} {
		tally := Tally{Committee: cluster.Committee, request: LookupRequest{ID: id}}
		for shard, record := range test.votes {
			vote := Vote{
				Stamp:         Stamp{Epoch: 1},
				Authoritative: committee.NewShardSet(shard),
				Record:        record,
				IsLive:        true,
			}
			// A repeated vote counts once.
			tally.submitVote(vote.Authoritative, vote, 0)
			tally.submitVote(vote.Authoritative, vote, 0)
		}
		require.Equal(t, test.hasQuorum, tally.HasQuorum(), name)
		require.Equal(t, test.expected, tally.Record, name)
	}
}

// Bug 6402: the first supported vote left too few deferred ones to support the others.
func TestOldRecordOfARetiredKeyCountsAllFPlus1Votes(t *testing.T) {
	params := blob.Params{ShardCount: 13, PartitionCount: 1, StripeSize: 1 << 10}
	cluster := committeetest.New(t, params, 13, func(draft *committee.Draft) { draft.WriterKeys[0].Retired = true })
	cluster.Committee.Era = blob.RetainedEraCount + 1
	record := new(cluster.SignRecord(blob.Record{ID: blob.ID{1}, ExpiresAt: blob.NoExpiry}))
	require.True(t, cluster.Committee.IsOld(record))
	tally := NewTally(cluster.Committee, LookupRequest{ID: record.ID})
	for shard := range params.GetDecodeThreshold() {
		require.Empty(t, tally.Ballots)
		shards := committee.NewShardSet(shard)
		tally.CountVote(shards, Vote{Stamp: Stamp{Epoch: 1}, Authoritative: shards, Record: record, IsLive: true})
	}
	require.Equal(t, params.GetDecodeThreshold(), tally.Live.Count())
	require.Equal(t, record, tally.Record)
}
