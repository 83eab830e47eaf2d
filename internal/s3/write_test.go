package s3

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"
)

func TestConcurrentDeletionsShareTheirChunkWorkers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requestCount, targetCount = 64, 203
		b := &backend{chunkWorkers: semaphore.NewWeighted(maxChunkWorkerCount)}
		var requests sync.WaitGroup
		var visitCount atomic.Int64
		isReleased := make(chan struct{})
		for range requestCount {
			requests.Go(func() {
				isVisited := make([]bool, targetCount)
				assert.NoError(t, b.visitTargets(make([]types.ObjectIdentifier, targetCount), func(index int, _ types.ObjectIdentifier) error {
					visitCount.Add(1)
					<-isReleased
					isVisited[index] = true
					return nil
				}))
				assert.NotContains(t, isVisited, false)
			})
		}
		synctest.Wait()
		assert.EqualValues(t, requestCount+maxChunkWorkerCount, visitCount.Load())
		close(isReleased)
		requests.Wait()
		require.EqualValues(t, requestCount*targetCount, visitCount.Load())
		require.True(t, b.chunkWorkers.TryAcquire(maxChunkWorkerCount))
	})
}
