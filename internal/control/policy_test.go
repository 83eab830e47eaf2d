package control

import (
	"encoding/binary"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control/controltest"
	"github.com/vanterra/gimbal/internal/control/planner"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

func (c *testCluster) changePolicy(change PolicyChange) PolicyListing {
	c.t.Helper()
	listing, err := retryCall(c, (*Controller).ChangePolicy, change)
	require.NoError(c.t, err)
	return listing
}

func TestBlocklistSurvivesRestartsAndWipes(t *testing.T) {
	runClusterTest(t, 4, 0, nil, func(t *testing.T, c *testCluster) {
		id := blob.ID{1}
		require.Empty(t, c.changePolicy(PolicyChange{Block: []blob.ID{id}}).StaleGateways)
		require.True(t, c.gateway.agent.IsBlocked(id))

		c.stopController()
		c.gateway.restart(c.gateway.fs)
		require.True(t, c.gateway.agent.IsBlocked(id))

		c.gateway.restart(vfs.NewMem())
		c.restartController(&controltest.MemoryStore{})
		c.waitForStatus(func(Status) bool { return c.gateway.agent.IsBlocked(id) })

		c.gateway.stop()
		require.Equal(t, []string{"g0"}, c.changePolicy(PolicyChange{Unblock: []blob.ID{id}}).StaleGateways)
		c.gateway.start()
		c.waitForStatus(func(Status) bool { return !c.gateway.agent.IsBlocked(id) })
	})
}

func TestTokenRights(t *testing.T) {
	runClusterTest(t, 4, 0, nil, func(t *testing.T, c *testCluster) {
		agent := c.gateway.agent
		addToken := PolicyChange{AddToken: &NewToken{Name: "uploader", Hash: membership.HashToken("second secret")}}
		c.changePolicy(addToken)
		require.Len(t, c.changePolicy(addToken).Tokens, 2, "a repeated request succeeds")
		c.changePolicy(PolicyChange{AddToken: &NewToken{
			Name: "janitor", Owner: "uploader", CanDeleteAll: true, Hash: membership.HashToken("third secret"),
		}})
		for secret, expected := range map[string]membership.Token{
			testToken:       {Name: "initial", Owner: "initial", CanDelete: true, CanDeleteAll: true},
			"second secret": {Name: "uploader", Owner: "uploader"},
			"third secret":  {Name: "janitor", Owner: "uploader", CanDelete: true, CanDeleteAll: true},
		} {
			token, err := agent.FindToken(secret)
			require.NoError(t, err)
			expected.CreatedAt = token.CreatedAt
			require.Equal(t, expected, token)
		}
		_, err := agent.FindToken("")
		require.ErrorIs(t, err, membership.ErrUnknownToken)

		c.changePolicy(PolicyChange{RevokeTokens: []string{"initial"}})
		_, err = agent.FindToken(testToken)
		require.ErrorIs(t, err, membership.ErrUnknownToken)
		_, err = agent.FindToken("second secret")
		require.NoError(t, err)
	})
}

func TestInvalidPolicyChangesAreRefused(t *testing.T) {
	runClusterTest(t, 4, 0, nil, func(t *testing.T, c *testCluster) {
		ids := make([]blob.ID, MaxBlockedCount+1)
		for index := range ids {
			binary.BigEndian.PutUint32(ids[index][:], uint32(index))
		}
		for _, change := range []PolicyChange{{Block: ids}, {AddToken: &NewToken{}}, {AddToken: &NewToken{Name: "initial"}}, {AddToken: &NewToken{Name: "a\nb"}}} {
			_, err := c.controller.Load().ChangePolicy(t.Context(), change)
			require.ErrorIs(t, err, ErrInvalid)
		}
		c.changePolicy(PolicyChange{Block: ids[1:]})
		require.Len(t, c.changePolicy(PolicyChange{}).Blocked, MaxBlockedCount)
	})
}

func TestBlockOfALargeListIsSentAsADelta(t *testing.T) {
	runClusterTest(t, 4, 0, nil, func(t *testing.T, c *testCluster) {
		ids := make([]blob.ID, maxSmallBlockedCount+2)
		for index := range ids {
			ids[index] = blob.ID(blob.Sum(fmt.Append(nil, index)))
		}
		c.changePolicy(PolicyChange{Block: ids[1:]})
		_, held := c.gateway.agent.GetSignedPolicy()
		require.Empty(t, c.changePolicy(PolicyChange{Block: ids[:1]}).Blocked)
		require.True(t, c.gateway.agent.IsBlocked(ids[0]))

		reply, err := c.controller.Load().ServeHeartbeat(t.Context(), identity.Peer{Role: identity.RoleGateway, ID: "g1"},
			membership.Heartbeat{Incarnation: 1, Sequence: 1, IsPoll: true, Format: committee.LatestFormat, PolicyID: held.GetID()})
		require.NoError(t, err)
		require.NotEmpty(t, reply.Documents.Policy)
		require.Less(t, len(reply.Documents.Policy), 500)
	})
}

func TestLargeBlocklistNeedsFormat3(t *testing.T) {
	policy := membership.Policy{Blocklist: make(membership.Blocklist, maxSmallBlockedCount+1)}
	require.ErrorContains(t, checkPolicySize(policy, &committee.Committee{Format: 2}), "need format 3")
	require.NoError(t, checkPolicySize(policy, &committee.Committee{Format: 3}))
}

func TestLeaderCollectsEachCheckpointOnce(t *testing.T) {
	runClusterTest(t, 4, 0, nil, func(t *testing.T, c *testCluster) {
		outdated := c.controller.Load().term.Load().getSnapshot().documents.Checkpoint
		c.rotateEpoch(RotateRequest{Mode: planner.ModeReshuffle})
		sendPoll := func(id string, sequence uint64, collected *membership.Documents) membership.HeartbeatReply {
			reply, err := c.controller.Load().ServeHeartbeat(t.Context(), identity.Peer{Role: identity.RoleNode, ID: id}, membership.Heartbeat{
				Incarnation: 1, Sequence: sequence, IsPoll: true, Format: committee.LatestFormat, CheckpointHash: blob.Sum(outdated), Collected: collected,
			})
			require.NoError(t, err)
			return reply
		}
		require.NotNil(t, sendPoll("first", 1, nil).Collect)
		require.NotNil(t, sendPoll("second", 1, nil).Collect)
		require.Nil(t, sendPoll("first", 2, &membership.Documents{Checkpoint: outdated}).Collect)
		require.Nil(t, sendPoll("third", 1, nil).Collect)
	})
}
