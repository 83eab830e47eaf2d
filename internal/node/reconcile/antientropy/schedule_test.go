package antientropy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/committee"
)

func TestPassListsNeededPeersInShardOrder(t *testing.T) {
	round := newSyncRound(newRoundPeers(newMovedCommittee(t), 0, "n4"), 1, time.Time{})
	rounds, isConnected := []*syncRound{round}, func(committee.NodeID) bool { return true }
	require.Equal(
		t,
		[]committee.NodeID{"n2", "n3", "n0", "n1", "n5"},
		listNeededPeers(rounds, 2, testParams.ShardCount, isConnected),
	)

	addNodeAnswer(round, "n3", indexAnswer{poll: 1, epoch: 2, isSynced: true})
	addNodeAnswer(round, "n5", indexAnswer{poll: 1, epoch: 2, isSynced: true, hasAcceptance: true})
	require.Equal(t, []committee.NodeID{"n2", "n0"}, listNeededPeers(rounds, 2, testParams.ShardCount, isConnected))
}

func TestPassListsUnconnectedPeersLast(t *testing.T) {
	rounds := []*syncRound{newSyncRound(newRoundPeers(newMovedCommittee(t), 0, "n4"), 1, time.Time{})}
	isConnected := func(node committee.NodeID) bool { return node != "n2" && node != "n0" }
	require.Equal(
		t,
		[]committee.NodeID{"n3", "n1", "n5", "n2", "n0"},
		listNeededPeers(rounds, 2, testParams.ShardCount, isConnected),
	)
}
