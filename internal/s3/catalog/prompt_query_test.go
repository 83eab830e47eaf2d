package catalog

import (
	"context"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

func TestSlowQueriesAreRefusedAndAFewContinue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, startTime := newLookupQueue(), time.Now()
		var runningCount atomic.Int32
		var queries sync.WaitGroup
		for range 3 * postgresPoolSize {
			queries.Go(func() {
				_, err := runPromptly(t.Context(), queue, func(ctx context.Context) (int, error) {
					runningCount.Add(1)
					defer runningCount.Add(-1)
					ctx, cancel := context.WithTimeout(ctx, readTimeout)
					defer cancel()
					<-ctx.Done()
					return 0, ctx.Err()
				})
				assert.ErrorIs(t, err, ErrSlowQuery)
			})
		}
		queries.Wait()
		require.Less(t, time.Since(startTime), time.Second)
		synctest.Wait()
		require.EqualValues(t, postgresPoolSize, runningCount.Load())
		time.Sleep(readTimeout)
		require.Zero(t, runningCount.Load())
	})
}

// A cancelled query would close its connection.
func TestLongQueueOfLookupsKeepsThePoolBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const queryDuration, loadDuration, arrivalInterval = 80 * time.Millisecond, 10 * time.Second, 2 * time.Millisecond
		queue, pool := newLookupQueue(), make(chan struct{}, postgresPoolSize)
		var answerCount, cancelledCount atomic.Int32
		var queries sync.WaitGroup
		for range loadDuration / arrivalInterval {
			time.Sleep(arrivalInterval)
			queries.Go(func() {
				startTime := time.Now()
				_, err := runPromptly(t.Context(), queue, func(ctx context.Context) (int, error) {
					pool <- struct{}{}
					time.Sleep(queryDuration)
					if <-pool; ctx.Err() != nil {
						cancelledCount.Add(1)
					}
					return 0, nil
				})
				if assert.Less(t, time.Since(startTime), time.Second); err == nil {
					answerCount.Add(1)
				}
			})
		}
		queries.Wait()
		require.GreaterOrEqual(t, int(answerCount.Load()), int(postgresPoolSize*loadDuration/queryDuration))
		require.Zero(t, cancelledCount.Load())
	})
}

// The connect timeout of the first host exceeds promptTimeout.
func TestPromptQueriesReachTheSecondHost(t *testing.T) {
	t.Parallel()
	location := catalogtest.StartPostgres(t, "fsync=on")
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer silent.Close()
	c, err := Open(t.Context(), strings.Replace(location, "@", "@"+silent.Addr().String()+",", 1))
	require.NoError(t, err)
	defer c.Close()
	c.reader.SetMaxIdleConns(0) // This closes the connections of Open.
	c.reader.SetMaxIdleConns(postgresPoolSize)
	_, err = c.ListKeys(WithPromptTimeout(t.Context()))
	require.ErrorIs(t, err, ErrSlowQuery)
	requireCode(t, "ServiceUnavailable", err)
	require.Eventually(t, func() bool {
		_, err := c.ListKeys(WithPromptTimeout(t.Context()))
		return err == nil
	}, time.Minute, time.Second)
}
