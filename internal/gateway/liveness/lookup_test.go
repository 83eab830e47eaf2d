package liveness

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/committee/committeetest"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/wire"
)

func TestVotesOfUnsyncedOwnersDoNotMakeSourcesCount(t *testing.T) {
	current := committeetest.New(t, testParams, 4).Committee
	l, sources := &lookup{agent: &membership.Agent{}}, committee.NewShardSet(0, 1)
	for syncedCount, expected := range map[int]committee.ShardSet{2: {}, 3: sources} {
		tally := &wire.Tally{Committee: current}
		for shard := range 3 {
			ballot := &wire.Ballot{Shards: committee.NewShardSet(shard)}
			ballot.Epoch = current.Epoch
			if shard < syncedCount {
				ballot.Authoritative = ballot.Shards
			}
			tally.Ballots = append(tally.Ballots, ballot)
		}
		require.Equal(t, expected, l.findSupportingShards(tally, &statusSets{live: sources}))
	}
}
