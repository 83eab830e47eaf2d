package control

import (
	"bytes"
	"context"
	"runtime/debug"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/control/planner"
)

const slowPlanDuration = 45 * time.Second

// delayPlans makes each call of planEpoch below caller take slowPlanDuration, and counts those calls.
func delayPlans(config *Config, caller string, planCount *atomic.Int64) {
	config.Now = func() time.Time {
		stack := debug.Stack()
		if bytes.Contains(stack, []byte(".planEpoch(")) && bytes.Contains(stack, []byte("."+caller+"(")) {
			planCount.Add(1)
			time.Sleep(slowPlanDuration)
		}
		return time.Now()
	}
}

func TestRotateRepliesAndPlansOnceDuringASlowPlan(t *testing.T) {
	var planCount atomic.Int64
	runClusterTest(t, 4, 0, func(config *Config) { delayPlans(config, "queueRotation", &planCount) }, func(t *testing.T, c *testCluster) {
		for result := (RotateResult{}); result.Epoch == 0; {
			startTime := time.Now()
			result = requireCall(c, (*Controller).submitRotation, RotateRequest{RequestID: 1})
			require.Less(t, time.Since(startTime), attemptTimeout)
		}
		require.EqualValues(t, 1, planCount.Load())
	})
}

func TestRotationThatIsWithdrawnDuringItsPlanDoesNotStart(t *testing.T) {
	var planCount atomic.Int64
	runClusterTest(t, 4, 0, func(config *Config) { delayPlans(config, "queueRotation", &planCount) }, func(t *testing.T, c *testCluster) {
		ctx, cancel := context.WithTimeout(t.Context(), slowPlanDuration/4)
		defer cancel()
		_, err := c.controller.Load().Rotate(ctx, RotateRequest{})
		time.Sleep(2 * slowPlanDuration)
		require.ErrorContains(t, err, "will not start")
		require.Nil(t, c.getStatus().LastRotation)
	})
}

func TestWithdrawalNamesTheEpochOfAStartedRotation(t *testing.T) {
	runClusterTest(t, 4, 0, nil, func(t *testing.T, c *testCluster) {
		request := RotateRequest{RequestID: 1}
		started := requireCall(c, (*Controller).Rotate, request)
		require.Equal(t, started, requireCall(c, (*Controller).withdrawRotation, request))
	})
}

func TestInterruptedRotateKeepsItsRotation(t *testing.T) {
	runClusterTest(t, 4, 0, nil, func(t *testing.T, c *testCluster) {
		ctx, cancel := context.WithCancel(t.Context())
		time.AfterFunc(time.Second, cancel)
		_, err := c.controller.Load().Rotate(ctx, RotateRequest{Notice: 10 * time.Second})
		require.ErrorIs(t, err, context.Canceled)
		time.Sleep(20 * time.Second)
		require.NotNil(t, c.getStatus().LastRotation)
	})
}

func TestScheduleCanBePausedWhileItsAnnouncementIsPlanned(t *testing.T) {
	var planCount atomic.Int64
	setSlowSchedule := func(config *Config) {
		config.EpochDuration = time.Minute
		delayPlans(config, "announceScheduledRotation", &planCount)
	}
	runClusterTest(t, 4, 0, setSlowSchedule, func(t *testing.T, c *testCluster) {
		c.waitForStatus(func(Status) bool { return planCount.Load() > 0 })
		startTime := time.Now()
		requireCall(c, (*Controller).ChangeSchedule, ScheduleChange{IsPaused: true})
		pauseDuration := time.Since(startTime)
		time.Sleep(2 * slowPlanDuration)
		require.Less(t, pauseDuration, callTimeout)
		require.Nil(t, c.getStatus().LastRotation)
	})
}

// padState grows the state until freeByteCount bytes remain below maxStateSize.
func (c *testCluster) padState(freeByteCount int) {
	size := maxStateSize - freeByteCount - len(codec.Marshal(c.getSnapshot().documents))
	require.NoError(c.t, c.controller.Load().term.Load().commitState(func(next *snapshot) error {
		next.QuarantinedNodes["padding"] = quarantine{Reason: strings.Repeat("x", size)}
		return nil
	}))
}

func TestChangeThatExceedsTheStateSizeIsRefused(t *testing.T) {
	if testing.Short() {
		t.Skip("signs states of 16 MiB")
	}
	setParams := func(config *Config) { config.Genesis.Params.PartitionCount = 256 }
	runClusterTest(t, 4, 0, setParams, func(t *testing.T, c *testCluster) {
		ids := make([]blob.ID, 200)
		for index := range ids {
			ids[index] = blob.ID{1, byte(index)}
		}
		term := c.controller.Load().term.Load()
		c.padState(4000)
		request := RotateRequest{RequestID: 1, Mode: planner.ModeReshuffle, Fraction: 1, Notice: time.Hour}
		_, err := retryCall(c, (*Controller).submitRotation, request)
		require.ErrorIs(t, err, errStateTooLarge)
		_, err = retryCall(c, (*Controller).ChangePolicy, PolicyChange{Block: ids})
		require.ErrorIs(t, err, ErrInvalid)

		// A block takes the room of an announcement.
		request.Fraction = 0.05
		requireCall(c, (*Controller).submitRotation, request)
		require.True(t, c.getStatus().IsRotationAnnounced)
		requireCall(c, (*Controller).ChangePolicy, PolicyChange{Block: ids[:110]})
		require.False(t, c.getStatus().IsRotationAnnounced)
		require.NotNil(t, c.getStatus().NextRotation)
		require.Same(t, term, c.controller.Load().term.Load())
	})
}
