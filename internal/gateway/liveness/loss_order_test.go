package liveness

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/knownbug"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/committee/committeetest"
	"github.com/vanterra/gimbal/internal/wire"
)

// Shard 0 votes like a node of d74b435e, which keeps the higher record from before a loss. Shard 3 is down.
func TestDeletedBlobIsAbsentBesideAnIndexThatMergesByRank(t *testing.T) {
	knownbug.ExpectFailure(t, 8131)
	cluster, reference := committeetest.New(t, testParams, 4), blob.Reference{Owner: "alice"}
	cluster.Committee.Losses = blob.Losses{{Epoch: 1}}
	lost := cluster.SignRecord(blob.Record{Reference: reference, ExpiresAt: blob.NoExpiry}.WithRank(3))
	tombstone := cluster.SignRecord(blob.Record{Reference: reference, Epoch: 1}.WithRank(2))
	require.True(t, tombstone.IsTombstone() && cluster.Committee.Losses.Invalidates(&tombstone, &lost))
	tally := wire.NewTally(cluster.Committee, wire.LookupRequest{Reference: reference, Audience: new("")})
	for shard, record := range []*blob.Record{&lost, &tombstone, &tombstone} {
		vote := wire.Vote{IsFresh: true, IsLive: !record.IsTombstone(), Record: record, Authoritative: committee.NewShardSet(shard)}
		vote.Epoch = cluster.Committee.Epoch
		tally.CountVote(vote.Authoritative, vote)
	}
	require.True(t, tally.HasQuorum())
	_, err := DecideVotes(tally, blob.ID{}, "")
	require.ErrorIs(t, err, ErrNotFound)
}
