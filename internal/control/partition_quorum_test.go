package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control/controltest"
)

// runDisjointClusterTest runs test on two partitions of four shards, with one node for each slot.
func runDisjointClusterTest(t *testing.T, test func(*testing.T, *testCluster)) {
	setParams := func(config *Config) { config.Genesis.Params.ShardCount, config.Genesis.Params.PartitionCount = 4, 2 }
	runClusterTest(t, 8, 4, setParams, test)
}

// replaceOwner moves shard 0 of partition 1 to a standby node that does not sync yet, and returns the new committee.
func (c *testCluster) replaceOwner() *committee.Committee {
	c.setProgress(progressNone)
	owner := c.getCommittee(1).GetSlot(1, 0).Owner
	next := c.applyChange(Change{Drain: []committee.NodeID{owner}, Activate: []committee.NodeID{"n8"}})
	require.Equal(c.t, committee.Slot{Owner: "n8", Voter: owner, Sources: []committee.NodeID{owner}}, next.GetSlot(1, 0))
	return next
}

func (c *testCluster) setOwnersCutOff(current *committee.Committee, partition int, isCutOff bool, shards ...int) {
	for _, shard := range shards {
		c.processes[current.GetSlot(partition, shard).Owner].isCutOff.Store(isCutOff)
	}
}

func (c *testCluster) isAccepted(node committee.NodeID) bool {
	return !c.processes[node].agent.GetView().AcceptedPartitions.IsEmpty()
}

func TestAcceptanceNeedsOnlyTheQuorumOfItsPartition(t *testing.T) {
	for name, changeLeader := range map[string]func(*testCluster){
		"same leader":         func(*testCluster) {},
		"pending reservation": func(c *testCluster) { c.reserveEpoch() },
		"new leader":          func(c *testCluster) { c.restartController(c.store) },
		"wiped leader":        func(c *testCluster) { c.restartController(&controltest.MemoryStore{}) },
	} {
		t.Run(name, func(t *testing.T) {
			runDisjointClusterTest(t, func(t *testing.T, c *testCluster) {
				current := c.replaceOwner()
				c.setOwnersCutOff(current, 0, true, 0, 1, 2, 3)
				c.setOwnersCutOff(current, 1, true, 2, 3)
				changeLeader(c)
				c.setProgress(progressSynced)
				time.Sleep(2 * downTimeout)
				require.False(t, c.isAccepted("n8"))
				c.setOwnersCutOff(current, 1, false, 2)
				time.Sleep(3 * time.Second)
				require.True(t, c.isAccepted("n8"))

				// The next leader reaches only the nodes that do not know of the acceptance.
				c.setOwnersCutOff(current, 1, true, 0, 1, 2)
				c.restartController(&controltest.MemoryStore{})
				c.setOwnersCutOff(current, 0, false, 0, 1, 2, 3)
				c.setOwnersCutOff(current, 1, false, 3)
				time.Sleep(2 * downTimeout)
				c.reserveEpoch()
				time.Sleep(2 * downTimeout)
				status := c.getStatus()
				require.True(t, status.IsStalled)
				require.Equal(t, current.Epoch, status.Epoch)

				c.setOwnersCutOff(current, 1, false, 1)
				status = c.waitForStatus(func(s Status) bool { return s.Epoch > current.Epoch })
				require.EqualValues(t, "n8", c.getCommittee(status.Epoch).GetSlot(1, 0).Voter)
			})
		})
	}
}

// reserveEpoch makes the leader reserve an epoch unless it has, even while it lacks its checkpoint replicas.
func (c *testCluster) reserveEpoch() {
	leader, err := c.controller.Load().getReadyTerm(c.t.Context())
	require.NoError(c.t, err)
	require.NoError(c.t, leader.commitState(func(next *snapshot) error {
		if !next.hasReservation() {
			next.reserveEpoch()
		}
		return nil
	}))
}

// A restored copy of the controller stays in epoch 2, while the original signs epoch 3 and delivers it to nobody.
func TestRivalLeaderAcceptsNobodyOnceTheVotersAreNamed(t *testing.T) {
	runDisjointClusterTest(t, func(t *testing.T, c *testCluster) {
		current := c.replaceOwner()
		c.gateway.stop()
		rival, stopRival := c.controller.Load(), c.stopController
		defer stopRival()
		c.startControllerWithStore(crashingStore{recordingStore{c.store.Clone(), c}, c, 3})
		time.Sleep(downTimeout)
		c.reserveEpoch()
		require.NotNil(t, c.getCommittee(3))
		c.stopController()

		c.setOwnersCutOff(current, 0, true, 0, 1, 2, 3)
		c.controller.Store(rival)
		c.setProgress(progressSynced)
		time.Sleep(time.Minute)
		require.False(t, c.isAccepted("n8"))
	})
}
