package control

import (
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/membership"
)

// delayedCommitStore adds commitDelay to each CompareAndSwap.
type delayedCommitStore struct {
	StateStore
	commitDelay time.Duration
}

func (s delayedCommitStore) CompareAndSwap(ctx context.Context, version int64, data []byte) (int64, error) {
	time.Sleep(s.commitDelay)
	return s.StateStore.CompareAndSwap(ctx, version, data)
}

func TestEpochsResumeDuringAStreamOfMaintenanceCallsAfterALongOutage(t *testing.T) {
	if testing.Short() {
		t.Skip("simulates two minutes of calls")
	}
	const epochDuration, outageDuration = 10 * time.Second, 2 * time.Minute
	const callInterval, commitDelay, heartbeatDelay = 50 * time.Millisecond, 20 * time.Millisecond, 200 * time.Millisecond
	runClusterTest(t, 4, 1, func(config *Config) { config.EpochDuration = epochDuration }, func(t *testing.T, c *testCluster) {
		c.stopController()
		c.startControllerWithStore(delayedCommitStore{recordingStore{c.store, c}, commitDelay})
		time.Sleep(epochDuration / 2)
		for _, process := range c.processes {
			process.setHeartbeatEdit(func(*membership.Heartbeat) { time.Sleep(heartbeatDelay) })
		}
		var calls sync.WaitGroup
		random := rand.New(rand.NewPCG(1, 2))
		sendCalls := func(duration time.Duration) {
			for range duration / callInterval {
				calls.Go(func() {
					_, err := retryCall(c, (*Controller).SetMaintenance, Maintenance{Nodes: getNodeIDs(4, 5), Duration: time.Hour})
					assert.NoError(t, err)
				})
				time.Sleep(callInterval/2 + time.Duration(random.Int64N(int64(callInterval))))
			}
		}
		c.stopNodes(getNodeIDs(0, 4))
		sendCalls(outageDuration)
		c.startNodes(getNodeIDs(0, 4))
		firstEpoch := c.getSnapshot().getEpoch()
		sendCalls(3 * epochDuration)
		lastEpoch := c.getSnapshot().getEpoch()
		calls.Wait()
		require.Greater(t, lastEpoch, firstEpoch, "the epoch after %s", 3*epochDuration)
	})
}
