package control

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestConcurrentStatusCallsShareOneBuildThatBeganAfterThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callCount, buildDuration = 100, time.Second
		builds, buildCount := newSharedBuild(), 0
		var calls sync.WaitGroup
		for range callCount {
			calls.Go(func() {
				callTime := time.Now()
				status := builds.getResult(func() Status {
					buildCount++
					defer time.Sleep(buildDuration)
					return Status{StartTime: time.Now()}
				})
				assert.False(t, status.StartTime.Before(callTime))
			})
			time.Sleep(buildDuration / (2 * callCount))
		}
		calls.Wait()
		require.Equal(t, 2, buildCount)
	})
}
