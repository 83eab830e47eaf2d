package control

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control/controltest"
	"github.com/vanterra/gimbal/internal/membership"
)

// runFormat1Test starts a cluster that stays in format 1 until controllerFormat is raised.
func runFormat1Test(t *testing.T, test func(t *testing.T, c *testCluster, controllerFormat *atomic.Int64)) {
	var controllerFormat atomic.Int64
	controllerFormat.Store(1)
	runClusterTest(t, 4, 1, func(config *Config) {
		config.Genesis.Format = 0
		config.GetControllerFormat = func(context.Context) int { return int(controllerFormat.Load()) }
	}, func(t *testing.T, c *testCluster) { test(t, c, &controllerFormat) })
}

func (c *testCluster) requireFormatsAfterAMinute(expected formats) {
	c.t.Helper()
	time.Sleep(time.Minute)
	require.Equal(c.t, expected, getFormats(c.getCommittee(c.getStatus().Epoch)))
}

func TestStateFormatIsTheActiveOne(t *testing.T) {
	runClusterTest(t, 4, 0, nil, func(t *testing.T, c *testCluster) {
		data, _, err := c.store.Load(t.Context())
		require.NoError(t, err)
		require.Equal(t, committee.LatestFormat, GetStateFormat(data, testPublicKey))
		require.Zero(t, GetStateFormat(data[1:], testPublicKey))
	})
}

func TestFormatIsActivatedOnlyAfterEveryProcessIsUpgraded(t *testing.T) {
	runFormat1Test(t, func(t *testing.T, c *testCluster, controllerFormat *atomic.Int64) {
		c.requireFormatsAfterAMinute(formats{1, 1})
		_, err := c.controller.Load().
			ChangePolicy(t.Context(), PolicyChange{AddToken: &NewToken{Name: "a", Owner: "b"}})
		require.ErrorContains(t, err, "need format 2")
		owner, standby := c.processes["n0"], c.processes["n4"]
		for _, process := range []*testProcess{c.gateway, standby, owner} {
			process.isFormat2.Store(true)
			time.Sleep(2 * membership.PollDuration)
			controllerFormat.Store(3)
			c.requireFormatsAfterAMinute(formats{1, 1})
			require.Equal(t, 1, c.processes["n1"].agent.GetView().GetDueFormat(), "a marked store prevents a downgrade")
			controllerFormat.Store(1)
			process.isFormat2.Store(process == owner)
		}
		owner.stop()
		controllerFormat.Store(3)
		c.requireFormatsAfterAMinute(formats{1, 1})

		c.gateway.stop()
		owner.isFormat2.Store(false)
		owner.isMarkHeld.Store(true)
		owner.start()
		c.requireFormatsAfterAMinute(formats{1, 1})
		owner.isMarkHeld.Store(false)
		c.requireFormatsAfterAMinute(formats{3, 3})

		epoch := c.gateway.agent.GetCommittee().Epoch
		c.gateway.isFormat2.Store(true)
		c.gateway.start()
		standby.isFormat2.Store(true)
		c.waitForStatus(func(status Status) bool { return findNode(status, "n4").State == NodeDown })
		require.Equal(t, epoch, c.gateway.agent.GetCommittee().Epoch)
	})
}

func TestProcessOfFormat1IsRefusedEvenInFormat1(t *testing.T) {
	runFormat1Test(t, func(t *testing.T, c *testCluster, _ *atomic.Int64) {
		c.processes["n4"].editHeartbeat.Store(new(func(heartbeat *membership.Heartbeat) { heartbeat.Format = 0 }))
		c.waitForStatus(func(status Status) bool { return findNode(status, "n4").State == NodeDown })
		require.Equal(t, 1, c.getStatus().Format)
	})
}

func TestFormatIsConfirmedOnlyByAQuorumOfEveryPartition(t *testing.T) {
	runFormat1Test(t, func(t *testing.T, c *testCluster, controllerFormat *atomic.Int64) {
		controllerFormat.Store(3)
		for c.processes["n0"].agent.GetCommittee().GetFormat() < 2 {
			time.Sleep(time.Millisecond)
		}
		leader := c.controller.Load().term.Load()
		activating := leader.getSnapshot().committee
		require.Equal(t, formats{3, 1}, getFormats(activating))
		c.requireFormatsAfterAMinute(formats{3, 3})
		require.False(t, leader.upgrader.hasActivatedQuorums(activating), "reports count only for their own epoch")
	})
}

func TestRestoredControllerNeverLowersTheFormat(t *testing.T) {
	runFormat1Test(t, func(t *testing.T, c *testCluster, controllerFormat *atomic.Int64) {
		backup, err := c.controller.Load().GetBackup(t.Context())
		require.NoError(t, err)
		controllerFormat.Store(3)
		c.requireFormatsAfterAMinute(formats{3, 3})
		controllerFormat.Store(1)
		c.restartController(&controltest.MemoryStore{})
		_, err = c.controller.Load().RestoreBackup(t.Context(), backup)
		require.NoError(t, err)
		require.Equal(t, formats{3, 3}, getFormats(c.rotateEpoch(RotateRequest{})))
	})
}

func TestAbandonedActivationIsRepeatedByTheNextLeader(t *testing.T) {
	runFormat1Test(t, func(t *testing.T, c *testCluster, controllerFormat *atomic.Int64) {
		epoch := c.getStatus().Epoch
		c.latency.Store(int64(10 * time.Millisecond))
		controllerFormat.Store(3)
		// The leader stops when it has signed the committee, which few nodes or none then hold.
		for leader := c.controller.Load().term.Load(); leader.getSnapshot().committee.GetFormat() < 2; {
			time.Sleep(10*time.Microsecond + max(0, downTimeout-time.Since(leader.startedAt)))
		}
		controllerFormat.Store(1)
		c.restartController(&controltest.MemoryStore{})
		c.requireFormatsAfterAMinute(formats{3, 3})
		c.mutex.Lock()
		defer c.mutex.Unlock()
		for _, signed := range c.committees {
			require.Equal(t, signed.Epoch > epoch, signed.Format == 3, "epoch %d", signed.Epoch)
		}
	})
}

func TestFormat3WaitsForEveryProcessOfFormat2(t *testing.T) {
	var controllerFormat atomic.Int64
	controllerFormat.Store(2)
	runClusterTest(t, 4, 1, func(config *Config) {
		config.Genesis.Format = 2
		config.GetControllerFormat = func(context.Context) int { return int(controllerFormat.Load()) }
	}, func(t *testing.T, c *testCluster) {
		c.requireFormatsAfterAMinute(formats{2, 2})
		reportFormat2 := func(heartbeat *membership.Heartbeat) { heartbeat.Format = 2 }
		for _, process := range []*testProcess{c.gateway, c.processes["n4"], c.processes["n0"]} {
			process.editHeartbeat.Store(&reportFormat2)
			time.Sleep(2 * membership.PollDuration)
			controllerFormat.Store(3)
			c.requireFormatsAfterAMinute(formats{2, 2})
			require.Equal(t, 2, c.processes["n1"].agent.GetView().GetDueFormat(), "a marked store prevents a downgrade")
			controllerFormat.Store(2)
			process.editHeartbeat.Store(nil)
		}
		controllerFormat.Store(3)
		c.requireFormatsAfterAMinute(formats{3, 3})
	})
}
