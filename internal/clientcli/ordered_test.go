package clientcli

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/client"
)

func TestBlobsRunConcurrentlyAndAreReportedInOrderUntilAFailure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const missingIndex, failedIndex = 3, 50
		ids, failure, startTime := make([]client.ID, 200), errors.New("the gateway is down"), time.Now()
		for index := range ids {
			ids[index][0] = byte(index)
		}
		var reported []client.ID
		err := runInOrder(ids, func(id client.ID) func() error {
			time.Sleep(time.Second - time.Duration(id[0]))
			return func() error {
				reported = append(reported, id)
				return map[byte]error{missingIndex: client.ErrNotFound, failedIndex: failure, failedIndex + 1: failure}[id[0]]
			}
		})
		require.Equal(t, errors.Join(client.ErrNotFound, failure), err)
		require.Equal(t, ids[:failedIndex+blobConcurrency], reported)
		require.LessOrEqual(t, time.Since(startTime), 3*time.Second)
	})
}
