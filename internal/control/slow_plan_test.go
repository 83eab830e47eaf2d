package control

import (
	"bytes"
	"runtime/debug"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/control/planner"
)

// planDuration is that of a full reshuffle with 256 shards and 4,096 partitions. Computation takes no virtual time, so
// Config.Now sleeps once when planEpoch calls it below the named caller.
func TestBlockActsWhileTheLeaderPlansARotation(t *testing.T) {
	const planDuration, maxBlockDelay = 45 * time.Second, 10 * time.Second
	for _, caller := range []string{"queueRotation", "startEpoch"} {
		t.Run(caller, func(t *testing.T) {
			var isPlanDelayPending atomic.Bool
			delayPlan := func(config *Config) {
				config.Now = func() time.Time {
					isCalledBy := func(name string) bool { return bytes.Contains(debug.Stack(), []byte("."+name+"(")) }
					if isPlanDelayPending.Load() && isCalledBy("planEpoch") && isCalledBy(caller) && isPlanDelayPending.Swap(false) {
						time.Sleep(planDuration)
					}
					return time.Now()
				}
			}
			runClusterTest(t, 8, 0, delayPlan, func(t *testing.T, c *testCluster) {
				isPlanDelayPending.Store(true)
				rotationErrors := make(chan error, 1)
				var rotated RotateResult
				go func() {
					var err error
					rotated, err = retryCall(c, (*Controller).Rotate, RotateRequest{RequestID: 1, Mode: planner.ModeReshuffle, Fraction: 1})
					rotationErrors <- err
				}()
				time.Sleep(3 * time.Second)
				assert.False(t, isPlanDelayPending.Load(), "planEpoch has not called Config.Now")

				id, startTime := blob.ID{1}, time.Now()
				blocked, blockError := retryCall(c, (*Controller).ChangePolicy, PolicyChange{Block: []blob.ID{id}})
				blockDelay, isBlocked := time.Since(startTime), c.gateway.agent.IsBlocked(id)
				require.NoError(t, <-rotationErrors)
				require.NoError(t, blockError, "after %s", blockDelay)
				require.True(t, isBlocked)
				require.LessOrEqual(t, blockDelay, maxBlockDelay)

				// The plan's commit keeps the block, and its epoch requires the block's policy.
				listing, err := retryCall(c, (*Controller).ChangePolicy, PolicyChange{})
				require.NoError(t, err)
				require.Equal(t, []blob.ID{id}, listing.Blocked)
				require.Equal(t, blocked.Version, c.getCommittee(rotated.Epoch).PolicyVersion)
			})
		})
	}
}
