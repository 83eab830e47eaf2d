package e2e_test

import (
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestKilledGatewayHasLoggedEveryEffectiveWrite(t *testing.T) {
	t.Parallel()
	const writerCount, maxUploadCount = 64, 10_000
	c := startCluster(t, t.TempDir(), smallClusterFlags...)
	var uploadCount atomic.Int64
	var writers sync.WaitGroup
	for range writerCount {
		writers.Go(func() {
			for uploadCount.Load() < maxUploadCount {
				body := strings.NewReader(strconv.FormatInt(uploadCount.Add(1), 10))
				request, _ := http.NewRequestWithContext(t.Context(), http.MethodPut, c.Gateways[0].URL+"/v1/blobs", body)
				request.Header.Set("Authorization", "Bearer "+c.Token)
				response, err := http.DefaultClient.Do(request)
				if err != nil {
					return
				}
				response.Body.Close()
			}
		})
	}
	waitUntil(t, func(collect *assert.CollectT) { assert.Greater(collect, uploadCount.Load(), int64(4*writerCount)) })
	killProcess(t, c.Gateways[0])
	writers.Wait()
	log, err := os.ReadFile(filepath.Join(c.directory, "gateways", "g0", "log"))
	require.NoError(t, err)
	references, unloggedCount := c.listReferences(t, t), 0
	require.NotEmpty(t, references)
	for _, reference := range references {
		if !strings.Contains(string(log), reference.BlobID) {
			unloggedCount++
		}
	}
	require.Zero(t, unloggedCount, "of %d stored references", len(references))
}
