package reconcile

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/committee"
)

func TestPassListsNeededPeersInShardOrder(t *testing.T) {
	round := newSyncRound(newMovedCommittee(t), 0, "n4", 1, time.Time{})
	rounds, isConnected := []*syncRound{round}, func(committee.NodeID) bool { return true }
	require.Equal(t, []committee.NodeID{"n2", "n3", "n0", "n1", "n5"}, listNeededPeers(rounds, 2, testParams.ShardCount, isConnected))

	round.addAnswer("n3", indexAnswer{poll: 1, epoch: 2, isSynced: true})
	round.addAnswer("n5", indexAnswer{poll: 1, epoch: 2, isSynced: true, hasAcceptance: true})
	require.Equal(t, []committee.NodeID{"n2", "n0"}, listNeededPeers(rounds, 2, testParams.ShardCount, isConnected))
}

func TestPassListsUnconnectedPeersLast(t *testing.T) {
	rounds := []*syncRound{newSyncRound(newMovedCommittee(t), 0, "n4", 1, time.Time{})}
	isConnected := func(node committee.NodeID) bool { return node != "n2" && node != "n0" }
	require.Equal(t, []committee.NodeID{"n3", "n1", "n5", "n2", "n0"}, listNeededPeers(rounds, 2, testParams.ShardCount, isConnected))
}

func TestPauseAfterDialsFollowsTheWaitForACore(t *testing.T) {
	now := time.Unix(1000, 0)
	for _, test := range []struct {
		name               string
		hasDialed          bool
		meanWait, expected time.Duration
	}{
		{"no handshake", false, time.Second, 0},
		{"idle cores", true, saturatedRunQueueWait / 2, 0},
		{"saturated cores", true, saturatedRunQueueWait + 100*time.Microsecond, 400 * time.Millisecond},
		{"paused process", true, time.Minute, maxDialPause},
	} {
		before := RunQueueTotals{WaitTime: time.Hour, WaitCount: 5}
		schedule := pollSchedule{hasDialed: test.hasDialed, runQueue: before, nextBatchAt: now}
		readTotals := func() RunQueueTotals {
			return RunQueueTotals{before.WaitTime + 10*test.meanWait, before.WaitCount + 10}
		}
		schedule.pauseAfterDials(now, readTotals)
		require.Equal(t, test.expected, max(schedule.nextBatchAt.Sub(now), 0), test.name)

		resumeTime := now.Add(test.expected)
		schedule.pauseAfterDials(resumeTime, readTotals)
		require.False(t, schedule.nextBatchAt.After(resumeTime), "%s: one batch causes one pause", test.name)
	}
}
