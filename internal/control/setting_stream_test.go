package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/membership"
)

// Bug 8641.
func TestEpochsStartDuringAStreamOfMaintenanceCalls(t *testing.T) {
	const epochDuration, callInterval, heartbeatDelay = 10 * time.Second, 50 * time.Millisecond, 200 * time.Millisecond
	runClusterTest(t, 4, 1, func(config *Config) { config.EpochDuration = epochDuration }, func(t *testing.T, c *testCluster) {
		for _, process := range c.processes {
			process.setHeartbeatEdit(func(*membership.Heartbeat) { time.Sleep(heartbeatDelay) })
		}
		firstEpoch, callCount := c.getStatus().Epoch, int(3*epochDuration/callInterval)
		callErrors := make(chan error, callCount)
		for range callCount {
			go func() {
				_, err := retryCall(c, (*Controller).SetMaintenance, Maintenance{Nodes: getNodeIDs(4, 5), Duration: time.Hour})
				callErrors <- err
			}()
			time.Sleep(callInterval)
		}
		lastEpoch := c.getSnapshot().getEpoch()
		for range callCount {
			require.NoError(t, <-callErrors)
		}
		require.Greater(t, lastEpoch, firstEpoch, "the epoch after %s", 3*epochDuration)
	})
}
