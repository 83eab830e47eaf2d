package control

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

// Bug 8754.
func TestRevocationReturnsDuringAStreamOfWeightChanges(t *testing.T) {
	const callInterval, heartbeatDelay = 100 * time.Millisecond, 200 * time.Millisecond
	runClusterTest(t, 7, 0, nil, func(t *testing.T, c *testCluster) {
		c.applyChange(newGatewayEnrollment("first"))
		for _, process := range c.processes {
			process.setHeartbeatEdit(func(*membership.Heartbeat) { time.Sleep(heartbeatDelay) })
		}
		var calls sync.WaitGroup
		var result ChangeResult
		var revocationError error
		for index := range int(2 * callTimeout / callInterval) {
			calls.Go(func() {
				if index == 20 {
					result, revocationError = c.controller.Load().ApplyChange(c.t.Context(), Change{IsForced: true, Revoke: []identity.Peer{{Role: identity.RoleGateway, ID: "g1"}}})
				} else {
					_, _ = c.controller.Load().ApplyChange(c.t.Context(), Change{Weights: map[committee.NodeID]int{"n0": 1}})
				}
			})
			time.Sleep(callInterval)
		}
		calls.Wait()
		require.NoError(t, revocationError)
		revocations := c.getSnapshot().committee.Revocations
		require.Len(t, revocations, 1)
		require.Equal(t, revocations[0].Epoch, result.Epoch, "the epoch of the result")
	})
}

// Bug 8752.
func TestEpochsResumeDuringAStreamOfMaintenanceCallsAfterAnOutage(t *testing.T) {
	const epochDuration, callInterval, heartbeatDelay = 10 * time.Second, 50 * time.Millisecond, 200 * time.Millisecond
	runClusterTest(t, 4, 1, func(config *Config) { config.EpochDuration = epochDuration }, func(t *testing.T, c *testCluster) {
		for _, process := range c.processes {
			process.setHeartbeatEdit(func(*membership.Heartbeat) { time.Sleep(heartbeatDelay) })
		}
		var calls sync.WaitGroup
		sendCalls := func(duration time.Duration) {
			for range duration / callInterval {
				calls.Go(func() {
					_, err := retryCall(c, (*Controller).SetMaintenance, Maintenance{Nodes: getNodeIDs(4, 5), Duration: time.Hour})
					assert.NoError(t, err)
				})
				time.Sleep(callInterval)
			}
		}
		c.stopNodes(getNodeIDs(0, 4))
		sendCalls(3 * maxSettingDelay)
		c.startNodes(getNodeIDs(0, 4))
		firstEpoch := c.getSnapshot().getEpoch()
		sendCalls(3 * epochDuration)
		lastEpoch := c.getSnapshot().getEpoch()
		calls.Wait()
		require.Greater(t, lastEpoch, firstEpoch, "the epoch after %s", 3*epochDuration)
	})
}
