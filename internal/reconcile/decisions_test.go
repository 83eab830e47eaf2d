package reconcile

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/committee/committeetest"
	"github.com/vanterra/gimbal/internal/store"
)

var testParams = blob.Params{ShardCount: 4, PartitionCount: 1, StripeSize: 16 << 10}

// newMovedCommittee returns epoch 2, in which n4 and n5 replace n0 and n1.
func newMovedCommittee(t *testing.T, edits ...func(*committee.Draft)) *committee.Committee {
	edits = append(edits, committeetest.MoveShards("n4", 0), committeetest.MoveShards("n5", 1))
	return committeetest.New(t, testParams, 6).AdvanceEpoch(edits...)
}

func TestVotersMakeARoundReportableButNotComplete(t *testing.T) {
	round := newSyncRound(newMovedCommittee(t), 0, "n4", 1, time.Time{})
	for _, node := range []committee.NodeID{"n0", "n1", "n3"} {
		require.False(t, round.isReportable())
		round.addAnswer(node, indexAnswer{poll: 1, epoch: 2, isSynced: true})
	}
	require.True(t, round.isReportable())
	require.False(t, round.isComplete())

	round.addAnswer("n2", indexAnswer{poll: 1, epoch: 2, isSynced: true})
	round.addAnswer("n5", indexAnswer{poll: 1, epoch: 2, isSynced: true})
	require.False(t, round.isComplete(), "n5 has no acceptance")
	round.addAnswer("n5", indexAnswer{poll: 2, epoch: 2, isSynced: true, hasAcceptance: true})
	require.True(t, round.isComplete())
}

func TestRoundIgnoresAnswersThatProveNothing(t *testing.T) {
	for name, answer := range map[string]indexAnswer{
		"earlier epoch":    {poll: 5, epoch: 1, isSynced: true},
		"later epoch":      {poll: 5, epoch: 3, isSynced: true},
		"earlier poll":     {poll: 4, epoch: 2, isSynced: true},
		"no synced marker": {poll: 5, epoch: 2},
	} {
		round := newSyncRound(newMovedCommittee(t), 0, "n4", 5, time.Time{})
		for _, node := range []committee.NodeID{"n0", "n1", "n2", "n3"} {
			round.addAnswer(node, answer)
		}
		require.False(t, round.isReportable(), name)
	}
}

func TestRoundWithoutQuorumNeedsTwoPassesOverAllButLostNodes(t *testing.T) {
	declareLost := func(draft *committee.Draft) { draft.Members[0].Lost = true }
	round := newSyncRound(newMovedCommittee(t, declareLost), 0, "n4", 1, time.Time{})
	for poll := uint64(1); poll <= 2; poll++ {
		for _, node := range []committee.NodeID{"n1", "n2", "n3", "n5"} {
			round.advancePass(poll + 1)
			require.False(t, round.isComplete(), "poll %d, before %s", poll, node)
			round.addAnswer(node, indexAnswer{poll: poll, epoch: 2})
		}
		round.advancePass(poll + 1)
	}
	require.True(t, round.isComplete())
}

func TestExpiryNeedsBothClocks(t *testing.T) {
	expiry := time.Unix(1_000_000, 0)
	record := &blob.Record{ExpiresAt: expiry.UnixMilli()}
	pair := store.Pair{UpdatedAt: expiry.Add(-time.Minute)}
	early, late := expiry.Add(expiryGrace-time.Second), expiry.Add(expiryGrace+time.Second)

	require.False(t, retention{now: late, epochStartTime: early}.isCollectable(record, pair))
	require.False(t, retention{now: early, epochStartTime: late}.isCollectable(record, pair))
	require.True(t, retention{now: late, epochStartTime: late, pendingTimeout: time.Hour}.isCollectable(record, pair))
}

func TestPairOfANewUploadIsPending(t *testing.T) {
	now := time.Unix(1_000_000, 0)
	pair := store.Pair{Generation: 2, UpdatedAt: now.Add(-time.Minute)}
	for _, record := range []*blob.Record{nil, {Generation: 1}, {Generation: 2, ExpiresAt: now.Add(-time.Hour).UnixMilli()}} {
		require.False(t, isDeleted(record, pair))
		require.False(t, retention{now, now, 2 * time.Minute}.isCollectable(record, pair))
		require.True(t, retention{now, now, time.Minute}.isCollectable(record, pair))
	}
	require.True(t, isDeleted(&blob.Record{Generation: 3}, pair))
}

func TestOffloadContinuesOnlyIfTheTrialRaisesThroughput(t *testing.T) {
	for offloadRate, isGain := range map[int]bool{1100: false, 5000: true} {
		var policy offloadPolicy
		now, activeCount := time.Unix(0, 0), 0
		for range 100 {
			policy.isIntervalOver(now)
			policy.deliveredSize = 1000
			if policy.isActive() {
				policy.deliveredSize = offloadRate
				activeCount++
			}
			now = now.Add(offloadInterval)
			policy.endInterval(now, true)
		}
		if isGain {
			require.Greater(t, activeCount, 85)
		} else {
			require.Less(t, activeCount, 15)
		}
	}
}
