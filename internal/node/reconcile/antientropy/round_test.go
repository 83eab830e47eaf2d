package antientropy

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/committee/committeetest"
)

var testParams = blob.Params{ShardCount: 4, PartitionCount: 1, StripeSize: 16 << 10}

// newMovedCommittee returns epoch 2, in which n4 and n5 replace n0 and n1.
func newMovedCommittee(t *testing.T, edits ...func(*committee.Draft)) *committee.Committee {
	edits = append(edits, committeetest.MoveShards("n4", 0), committeetest.MoveShards("n5", 1))
	return committeetest.New(t, testParams, 6).AdvanceEpoch(edits...)
}

func addNodeAnswer(round *syncRound, node committee.NodeID, answer indexAnswer) {
	index := slices.IndexFunc(round.peers, func(peer roundPeer) bool { return peer.node == node })
	round.addAnswer(round.peers[index].memberIndex, answer)
}

func TestVotersMakeARoundReportableButNotComplete(t *testing.T) {
	round := newSyncRound(newRoundPeers(newMovedCommittee(t), 0, "n4"), 1, time.Time{})
	for _, node := range []committee.NodeID{"n0", "n1", "n3"} {
		require.False(t, round.isReportable())
		addNodeAnswer(round, node, indexAnswer{poll: 1, epoch: 2, isSynced: true})
	}
	require.True(t, round.isReportable())
	require.False(t, round.isComplete())

	addNodeAnswer(round, "n2", indexAnswer{poll: 1, epoch: 2, isSynced: true})
	addNodeAnswer(round, "n5", indexAnswer{poll: 1, epoch: 2, isSynced: true})
	require.False(t, round.isComplete(), "n5 has no acceptance")
	addNodeAnswer(round, "n5", indexAnswer{poll: 2, epoch: 2, isSynced: true, hasAcceptance: true})
	require.True(t, round.isComplete())
}

func TestRoundIgnoresAnswersThatProveNothing(t *testing.T) {
	for name, answer := range map[string]indexAnswer{
		"earlier epoch":    {poll: 5, epoch: 1, isSynced: true},
		"later epoch":      {poll: 5, epoch: 3, isSynced: true},
		"earlier poll":     {poll: 4, epoch: 2, isSynced: true},
		"no synced marker": {poll: 5, epoch: 2},
	} {
		round := newSyncRound(newRoundPeers(newMovedCommittee(t), 0, "n4"), 5, time.Time{})
		for _, node := range []committee.NodeID{"n0", "n1", "n2", "n3"} {
			addNodeAnswer(round, node, answer)
		}
		require.False(t, round.isReportable(), name)
	}
}

// answerTwoPasses lets every node but n0 and n4 answer twice. Those in synced have a marker.
func answerTwoPasses(t *testing.T, round *syncRound, synced ...committee.NodeID) {
	for poll := uint64(1); poll <= 2; poll++ {
		for _, node := range []committee.NodeID{"n1", "n2", "n3", "n5"} {
			round.advancePass(poll + 1)
			require.False(t, round.isComplete(), "poll %d, before %s", poll, node)
			addNodeAnswer(round, node, indexAnswer{poll: poll, epoch: 2, isSynced: slices.Contains(synced, node)})
		}
		round.advancePass(poll + 1)
	}
}

func declareFirstNodeLost(draft *committee.Draft) { draft.Members[0].Lost = true }

func TestRoundWithoutQuorumNeedsTwoPassesOverAllButLostNodes(t *testing.T) {
	round := newSyncRound(newRoundPeers(newMovedCommittee(t, declareFirstNodeLost), 0, "n4"), 1, time.Time{})
	answerTwoPasses(t, round, "n1", "n2")
	require.True(t, round.isComplete())
}

func TestHearingEveryVoterIsNotEnoughWithoutAQuorumOfMarkers(t *testing.T) {
	round := newSyncRound(newRoundPeers(newMovedCommittee(t, declareFirstNodeLost), 0, "n4"), 1, time.Time{})
	answerTwoPasses(t, round, "n1")
	require.False(t, round.isReportable())
	round.isLossDeclared = true
	require.True(t, round.isComplete())
}
