package control

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/transport/identity"
)

// stopReplicaMajority stops three of four nodes, and returns the enrollment that repeats that of n0.
func (c *testCluster) stopReplicaMajority() Change {
	for _, id := range getNodeIDs(0, 3) {
		c.processes[id].stop()
	}
	time.Sleep(time.Minute)
	return Change{AddNodes: c.config.Genesis.Members[:1]}
}

func TestEnrollmentFailsWhileItsRevocationIsQueued(t *testing.T) {
	runClusterTest(t, 4, 0, nil, func(t *testing.T, c *testCluster) {
		enrollment := c.stopReplicaMajority()
		_, err := retryCall(c, (*Controller).ApplyChange, Change{Revoke: []identity.Peer{c.processes["n0"].peer}, IsForced: true})
		require.ErrorContains(t, err, "queued")
		_, err = retryCall(c, (*Controller).ApplyChange, enrollment)
		require.ErrorIs(t, err, ErrUnavailable)
	})
}

func TestFailedReplacementDoesNotVoidALaterEnrollment(t *testing.T) {
	runClusterTest(t, 4, 0, nil, func(t *testing.T, c *testCluster) {
		enrollment, peer := c.stopReplicaMajority(), c.processes["n0"].peer
		_, err := retryCall(c, (*Controller).ApplyChange, Change{AddNodes: enrollment.AddNodes, Revoke: []identity.Peer{peer}})
		require.ErrorIs(t, err, ErrUnavailable)
		credential := identity.Credential{Peer: peer, EnrollmentEpoch: requireCall(c, (*Controller).ApplyChange, enrollment).Epoch}
		for _, id := range getNodeIDs(0, 3) {
			c.processes[id].start()
		}
		time.Sleep(time.Minute)
		require.NoError(t, credential.CheckRevocation(c.getCommittee(c.getStatus().Epoch).GetRevocationEpoch))
	})
}

func TestReplacementIsNotQueuedWhileAnotherPartitionPreventsAnEpoch(t *testing.T) {
	runDisjointClusterTest(t, func(t *testing.T, c *testCluster) {
		c.setOwnersCutOff(c.replaceOwner(), 1, true, 1, 2, 3)
		time.Sleep(2 * downTimeout)
		enrollment := Change{AddNodes: c.config.Genesis.Members[11:], IsForced: true}
		replacement := enrollment
		replacement.Revoke = []identity.Peer{c.processes["n11"].peer}
		_, err := retryCall(c, (*Controller).ApplyChange, replacement)
		require.ErrorIs(t, err, ErrUnavailable)
		require.Empty(t, c.controller.Load().term.Load().getSnapshot().Changes.Revoke)
		requireCall(c, (*Controller).ApplyChange, enrollment)
	})
}

func TestReplacementIsNotQueuedWhileSilentWitnessesCountAsUp(t *testing.T) {
	runClusterTest(t, 4, 0, nil, func(t *testing.T, c *testCluster) {
		time.Sleep(downTimeout)
		leader := c.controller.Load().term.Load()
		for _, id := range getNodeIDs(0, 3) {
			c.processes[id].stop()
			synctest.Wait()
			// A paused process does not close its connection.
			leader.mutex.Lock()
			leader.getNodeSessionLocked(id).isDisconnected = false
			leader.mutex.Unlock()
		}
		_, err := retryCall(c, (*Controller).ApplyChange, Change{
			AddNodes: c.config.Genesis.Members[3:], Revoke: []identity.Peer{c.processes["n3"].peer}, IsForced: true,
		})
		require.ErrorIs(t, err, ErrUnavailable)
		require.Empty(t, leader.getSnapshot().Changes.Revoke)
	})
}
