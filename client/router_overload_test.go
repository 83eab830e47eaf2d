package client

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/knownbug"
	"github.com/vanterra/gimbal/internal/base/wait"
)

const (
	// overloadReadRate and the limits on open attempts are a fifth of the fleet's, which shortens the run.
	overloadReadRate    = modelReadRate / 5
	clientPauseDuration = 3 * time.Second
	// The reads that start in the second after recoveryDeadline are counted. The pause starts at 0.
	recoveryDeadline                   = clientPauseDuration + 8*time.Second
	retryLayerCount, layerAttemptCount = 3, 3
)

// pauseBusyClient is a modelFault. Reads take 60% of the client's link, which serves them in order, abandoned ones too.
// Its queue holds at most twice modelTimeout, and it serves nothing before clientPauseDuration.
func pauseBusyClient(m *fleetModel, response *modelResponse, elapsed time.Duration) {
	serviceTime := time.Second / overloadReadRate * 6 / 10
	if response.body == 0 { // a probe
		serviceTime /= 4
	}
	m.busyTime = min(max(m.busyTime, elapsed, clientPauseDuration)+serviceTime, elapsed+2*modelTimeout)
	response.link += m.busyTime - elapsed
}

// runRetryLayers retries like the lab's load generator: at once, and without cancelling a lower layer that timed out.
func runRetryLayers(ctx context.Context, tasks *sync.WaitGroup, layerCount int, sendAttempt func() error) (err error) {
	for range layerAttemptCount {
		if layerCount == 1 {
			err = sendAttempt()
		} else {
			results := make(chan error, 1)
			tasks.Go(func() { results <- runRetryLayers(ctx, tasks, layerCount-1, sendAttempt) })
			select {
			case err = <-results:
			case <-time.After(modelTimeout):
				err = context.DeadlineExceeded
			}
		}
		if err == nil || ctx.Err() != nil {
			break
		}
	}
	return err
}

func TestClientRecoversFromAPauseUnderBlindRetries(t *testing.T) {
	t.Run("without retries", func(t *testing.T) { requireRecoveryAfterPause(t, -1, 0) })
	t.Run("with retries", func(t *testing.T) { requireRecoveryAfterPause(t, DefaultRetryBudget, 0) })
}

// On cores, unlike on a link, the 27 attempts of a refused read cost more than the read.
func TestClientThatIsShortOfCoresRecoversFromAPause(t *testing.T) {
	knownbug.ExpectFailure(t, 6320)
	requireRecoveryAfterPause(t, -1, time.Second/overloadReadRate/15)
}

// requireRecoveryAfterPause requires that 99% of the reads succeed from recoveryDeadline on. As in the lab, an attempt beyond
// maxOpenCount times out unsent. Each attempt, sent or not, takes attemptCost of the resource that serves the reads.
func requireRecoveryAfterPause(t *testing.T, retryBudget, attemptCost time.Duration) {
	const maxOpenCount = 2000
	synctest.Test(t, func(t *testing.T) {
		m := &fleetModel{gatewayCount: 8, faultyCount: 8, fault: pauseBusyClient}
		c := m.newClient(t)
		c.config.RetryBudget = retryBudget
		ctx, cancel := context.WithCancel(t.Context())
		var tasks sync.WaitGroup
		var openCount, readCount, successCount atomic.Int64
		for number := 0; time.Since(m.startTime) < recoveryDeadline+time.Second+modelTimeout; number++ {
			id, elapsed := m.addBlob(number), time.Since(m.startTime)
			sendAttempt := func() error {
				if attemptCost > 0 {
					m.mutex.Lock()
					m.busyTime = max(m.busyTime, time.Since(m.startTime)) + attemptCost
					m.mutex.Unlock()
				}
				if openCount.Add(1) > maxOpenCount {
					openCount.Add(-1)
					wait.Sleep(ctx, modelTimeout)
					return errors.New("openCount exceeds maxOpenCount")
				}
				defer openCount.Add(-1)
				ctx, cancel := context.WithTimeout(ctx, modelTimeout)
				defer cancel()
				_, err := c.Get(ctx, id)
				return err
			}
			tasks.Go(func() {
				err := runRetryLayers(ctx, &tasks, retryLayerCount, sendAttempt)
				if elapsed.Truncate(time.Second) == recoveryDeadline {
					if readCount.Add(1); err == nil {
						successCount.Add(1)
					}
				}
			})
			time.Sleep(time.Second / overloadReadRate)
		}
		t.Logf("%d attempts are open at the end", openCount.Load())
		cancel()
		tasks.Wait()
		time.Sleep(probeTimeout)
		require.Greater(t, successCount.Load(), readCount.Load()*99/100, "successful reads of %d after recoveryDeadline", readCount.Load())
	})
}
