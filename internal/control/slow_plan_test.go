package control

import (
	"bytes"
	"runtime/debug"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/knownbug"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/control/planner"
)

// planDuration is that of a full reshuffle with 256 shards and 4,096 partitions. Computation takes no virtual time, so
// Config.Now sleeps once when planEpoch calls it.
func TestBlockActsWhileTheLeaderPlansARotation(t *testing.T) {
	knownbug.ExpectFailure(t, 6146)
	const planDuration, maxBlockDelay = 45 * time.Second, 10 * time.Second
	var isPlanDelayPending atomic.Bool
	delayPlan := func(config *Config) {
		config.Now = func() time.Time {
			if isPlanDelayPending.Load() && bytes.Contains(debug.Stack(), []byte(".planEpoch(")) && isPlanDelayPending.Swap(false) {
				time.Sleep(planDuration)
			}
			return time.Now()
		}
	}
	runClusterTest(t, 8, 0, delayPlan, func(t *testing.T, c *testCluster) {
		isPlanDelayPending.Store(true)
		rotationErrors := make(chan error, 1)
		go func() {
			_, err := retryCall(c, (*Controller).Rotate, RotateRequest{RequestID: 1, Mode: planner.ModeReshuffle, Fraction: 1})
			rotationErrors <- err
		}()
		time.Sleep(time.Second)
		assert.False(t, isPlanDelayPending.Load(), "planEpoch has not called Config.Now")

		id, startTime := blob.ID{1}, time.Now()
		_, blockError := retryCall(c, (*Controller).ChangePolicy, PolicyChange{Block: []blob.ID{id}})
		blockDelay, isBlocked := time.Since(startTime), c.gateway.agent.IsBlocked(id)
		require.NoError(t, <-rotationErrors)
		require.NoError(t, blockError, "after %s", blockDelay)
		require.True(t, isBlocked)
		require.LessOrEqual(t, blockDelay, maxBlockDelay)
	})
}
