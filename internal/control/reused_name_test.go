package control

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/committee/committeetest"
	"github.com/vanterra/gimbal/internal/control/controltest"
	"github.com/vanterra/gimbal/internal/control/health"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

func (c *testCluster) setNodesCutOff(isCutOff bool) {
	for _, process := range c.processes {
		process.isCutOff.Store(isCutOff)
	}
}

// reuseNodeName removes the stopped node id, and starts a node that has enrolled with that name.
func (c *testCluster) reuseNodeName(id committee.NodeID, removal Change) {
	c.applyChange(removal)
	c.waitForStatus(func(s Status) bool { return findNode(s, id).ID == "" })
	enrolled := c.applyChange(Change{AddNodes: []committee.Member{committeetest.NewMember(id)}})
	process := c.processes[id]
	process.credential.Store(&identity.Credential{Peer: process.peer, EnrollmentEpoch: enrolled.Epoch})
	process.restart(vfs.NewMem())
}

func reportStoreCounter(number uint64) func(*membership.Heartbeat) {
	return func(heartbeat *membership.Heartbeat) {
		heartbeat.Report.StoreCounter = committee.StoreCounter{Number: number}
	}
}

func TestRecoveringLeaderSendsNothingToARevokedGateway(t *testing.T) {
	runClusterTest(t, 4, 0, enrollTwoGateways, func(t *testing.T, c *testCluster) {
		c.gateway.credential.Store(&identity.Credential{Peer: c.gateway.peer})
		c.applyChange(Change{Revoke: []identity.Peer{c.gateway.peer}, IsForced: true})
		time.Sleep(2 * membership.PollDuration)
		requireCall(c, (*Controller).ChangePolicy, PolicyChange{Block: []blob.ID{{1}}})
		leaseKey := c.gateway.agent.GetLeaseKey()

		c.setNodesCutOff(true)
		c.restartController(&controltest.MemoryStore{})
		// The gateway's poll is held while the nodes reconnect.
		c.gateway.restart(c.gateway.fs)
		time.Sleep(100 * time.Millisecond)
		c.setNodesCutOff(false)
		status := c.getStatus()
		time.Sleep(2 * membership.PollDuration)
		require.False(t, c.gateway.agent.IsBlocked(blob.ID{1}))
		require.Contains(t, []*[32]byte{nil, leaseKey}, c.gateway.agent.GetLeaseKey())
		require.False(t, slices.ContainsFunc(status.Gateways, func(g health.Gateway) bool { return g.ID == "g0" }))
	})
}

func TestReusedNameOfALostNodeIsNoWitness(t *testing.T) {
	runClusterTest(t, 5, 0, nil, func(t *testing.T, c *testCluster) {
		nodes := []committee.NodeID{"n0"}
		c.processes["n0"].stop()
		c.reuseNodeName("n0", Change{DeclareLost: nodes, Remove: nodes})
		leader := c.controller.Load().term.Load()
		leader.mutex.Lock()
		defer leader.mutex.Unlock()
		hasAnswered := func(*session) bool { return false }
		require.Zero(t, leader.countVotesLocked(voteWeights{"n0": 1}, hasAnswered).count)
	})
}

func TestReusedNameGetsNoStoreCounterOfTheFormerNode(t *testing.T) {
	for name, delay := range map[string]time.Duration{"recent reuse": 0, "earlier reuse": 2 * counterSaveInterval} {
		t.Run(name, func(t *testing.T) {
			runClusterTest(t, 5, 0, nil, func(t *testing.T, c *testCluster) {
				node := c.processes["n0"]
				node.setHeartbeatEdit(reportStoreCounter(100))
				c.processes["n1"].setHeartbeatEdit(reportStoreCounter(50))
				time.Sleep(2 * counterSaveInterval)
				oldDisk := c.store.Clone()
				node.stop()
				node.editHeartbeat.Store(nil)
				c.reuseNodeName("n0", Change{Remove: []committee.NodeID{"n0"}})
				node.setHeartbeatEdit(reportStoreCounter(3))
				time.Sleep(delay)
				requireOwnCounter := func() {
					for range 100 {
						require.LessOrEqual(t, node.storeReply.Load().Counter.Number, uint64(3))
						time.Sleep(100 * time.Millisecond)
					}
				}
				requireOwnCounter()

				c.gateway.stop()
				c.setNodesCutOff(true)
				c.restartController(oldDisk)
				node.isCutOff.Store(false)
				requireOwnCounter()
				c.processes["n1"].editHeartbeat.Store(nil)
				c.setNodesCutOff(false)
				requireOwnCounter()
				require.EqualValues(t, 50, c.processes["n1"].storeReply.Load().Counter.Number)
			})
		})
	}
}

func TestEnrolledAgainReadOnlyGatewayThatIsDownStaysInTheStatus(t *testing.T) {
	runClusterTest(t, 4, 0, enrollTwoGateways, func(t *testing.T, c *testCluster) {
		revocation := Change{Revoke: []identity.Peer{{Role: identity.RoleGateway, ID: "g1"}}}
		enrollment := newGatewayEnrollment("second")
		c.applyChange(revocation)
		c.applyChange(enrollment)
		c.applyChange(Change{RetireWriterKeys: []uint32{blob.GetWriterKeyID(enrollment.AddWriterKeys[0].PublicKey)}})
		c.restartController(c.store)
		require.Contains(t, c.getStatus().Warnings, "gateway g1: down")
		c.applyChange(revocation)
		require.Len(t, c.getStatus().Gateways, 1)

		// enroll approve --replace gives a read-only gateway a certificate, but no active key.
		gateway := c.newProcess(revocation.Revoke[0])
		time.Sleep(membership.PollDuration)
		gateway.stop()
		require.Contains(t, c.getStatus().Warnings, "gateway g1: down")
	})
}
