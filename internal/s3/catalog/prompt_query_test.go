package catalog

import (
	"context"
	"net"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

func TestSlowQueriesAreRefusedAndAFewContinue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, startTime := new(Catalog), time.Now()
		var queries sync.WaitGroup
		for range 3 * postgresPoolSize {
			queries.Go(func() {
				_, err := runPromptly(t.Context(), c, func(ctx context.Context) (int, error) {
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
		require.EqualValues(t, postgresPoolSize, c.detachedCount.Load())
		time.Sleep(readTimeout)
		require.Zero(t, c.detachedCount.Load())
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
