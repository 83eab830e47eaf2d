package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

func TestOnlyNodeEnrollsAgainAfterItsRevocation(t *testing.T) {
	runClusterTest(t, 1, 0, nil, func(t *testing.T, c *testCluster) {
		nodes := getNodeIDs(0, 1)
		_, err := retryCall(c, (*Controller).ApplyChange, Change{Revoke: []identity.Peer{c.processes["n0"].peer}, Remove: nodes, IsForced: true})
		if err != nil {
			// A refusal also keeps the cluster usable.
			require.ErrorIs(t, err, ErrInvalid)
		}
		c.stopNodes(nodes)
		time.Sleep(time.Minute)
		requireCall(c, (*Controller).ApplyChange, Change{AddNodes: c.config.Genesis.Members})
	})
}

func TestNodeEnrollsWithoutAnEpochDuringItsRemoval(t *testing.T) {
	runClusterTest(t, 4, 0, nil, func(_ *testing.T, c *testCluster) {
		c.setProgress(progressNone)
		c.applyChange(Change{Remove: getNodeIDs(0, 1)})
		requireCall(c, (*Controller).ApplyChange, c.stopReplicaMajority())
	})
}

func TestOnlyAReadOnlyApprovalKeepsARemoval(t *testing.T) {
	for _, test := range []struct{ isReadOnly, lacksReplicas bool }{{false, false}, {false, true}, {true, false}, {true, true}} {
		runClusterTest(t, 4, 0, nil, func(t *testing.T, c *testCluster) {
			c.setProgress(progressNone)
			c.applyChange(Change{Remove: getNodeIDs(0, 1)})
			if test.lacksReplicas {
				c.stopReplicaMajority()
				c.restartController(c.store)
			}
			result := requireCall(c, (*Controller).ApplyChange, Change{AddNodes: c.config.Genesis.Members[:1], IsReadOnly: test.isReadOnly})
			for _, process := range c.processes {
				process.restart(process.fs)
			}
			c.setProgress(progressReleased)
			time.Sleep(time.Minute)
			current := c.getCommittee(c.getStatus().Epoch)
			_, isMember := current.GetMember("n0")
			require.Equal(t, !test.isReadOnly, isMember, "%+v", test)
			credential := identity.Credential{Peer: c.processes["n0"].peer, EnrollmentEpoch: result.Epoch}
			require.Equal(t, isMember, credential.CheckRevocation(current.GetRevocationEpoch) == nil, "%+v", test)
		})
	}
}

func TestReadOnlyApprovalRefusesAnyChange(t *testing.T) {
	runClusterTest(t, 4, 0, nil, func(t *testing.T, c *testCluster) {
		reweighted := c.config.Genesis.Members[0]
		reweighted.Weight++
		for _, change := range []Change{
			{AddNodes: []committee.Member{reweighted}, IsReadOnly: true},
			{AddNodes: c.config.Genesis.Members[:1], Drain: getNodeIDs(0, 1), IsReadOnly: true},
		} {
			_, err := retryCall(c, (*Controller).ApplyChange, change)
			require.ErrorIs(t, err, ErrInvalid)
		}
	})
}

func TestForcedReadOnlyApprovalLetsAQueuedRevocationStart(t *testing.T) {
	runClusterTest(t, 1, 0, nil, func(t *testing.T, c *testCluster) {
		node := c.processes["n0"]
		node.stop()
		_, err := retryCall(c, (*Controller).ApplyChange, Change{Revoke: []identity.Peer{node.peer}, Remove: getNodeIDs(0, 1), IsForced: true})
		require.ErrorContains(t, err, "queued")
		approval := Change{AddNodes: c.config.Genesis.Members, IsReadOnly: true}
		_, err = retryCall(c, (*Controller).ApplyChange, approval)
		require.ErrorContains(t, err, "--force")
		approval.IsForced = true
		credential := identity.Credential{Peer: node.peer, EnrollmentEpoch: requireCall(c, (*Controller).ApplyChange, approval).Epoch}
		node.start()
		time.Sleep(time.Minute)
		require.ErrorIs(t, credential.CheckRevocation(c.getCommittee(c.getStatus().Epoch).GetRevocationEpoch), identity.ErrRevoked)
	})
}
