package s3

import (
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gofiber/fiber/v3"
	"github.com/stretchr/testify/require"
)

func TestQueuedWritesCommitInTheOrderOfTheirSequences(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var queue writeQueue
		var writers sync.WaitGroup
		commits := make(chan int64, 3)
		// The lowest sequence is issued last, and its write is the slowest.
		for _, sequence := range []int64{3, 2, 1} {
			write, delay := queue.addWrite("/bucket/key"), time.Duration(4-sequence)*100*time.Millisecond
			writers.Go(func() {
				defer write.leaveQueue()
				time.Sleep(delay)
				write.setSequence(sequence)
				time.Sleep(delay)
				write.waitForEarlierWrites(t.Context())
				commits <- sequence
				write.leaveQueue()
			})
		}
		writers.Wait()
		require.Equal(t, []int64{1, 2, 3}, []int64{<-commits, <-commits, <-commits})
		require.Empty(t, queue.writes)
	})
}

func TestStalledWriteDelaysOnlyItsKeyUntilItsDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var queue writeQueue
		startTime := time.Now()
		queue.addWrite("/bucket/key").setSequence(1)
		runWrite := func(path string, sequence int64) time.Duration {
			write := queue.addWrite(path)
			defer write.leaveQueue()
			write.setSequence(sequence)
			write.waitForEarlierWrites(t.Context())
			return time.Since(startTime)
		}
		require.Zero(t, runWrite("/bucket/other", 2))
		require.Equal(t, maxQueueDelay, runWrite("/bucket/key", 3))
		require.Equal(t, maxQueueDelay, runWrite("/bucket/key", 4))
	})
}

func TestNoWriteWaitsForOneOfRclone(t *testing.T) {
	app, isQueued := fiber.New(), make(chan bool, 1)
	app.Use(func(ctx fiber.Ctx) error {
		isQueued <- (&request{Ctx: ctx}).isQueued()
		return nil
	})
	for userAgent, expected := range map[string]bool{"rclone/v1.60.1": false, "Boto3/1.43.11": true} {
		upload := httptest.NewRequestWithContext(t.Context(), http.MethodPut, "/bucket/key", nil)
		upload.Header.Set("User-Agent", userAgent)
		response, err := app.Test(upload, fiber.TestConfig{Timeout: time.Minute})
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, expected, <-isQueued, userAgent)
	}
}
