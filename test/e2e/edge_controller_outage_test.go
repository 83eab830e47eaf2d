package e2e_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/knownbug"
)

// The first committee gives partition 0 to n0, n2, n4 and n6. A blob ID's first bit is its partition.
func TestEdgeServesAnIntactPartitionWhileTheControllersAndPartitionZeroAreDown(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 3053)
	c := startCluster(t, t.TempDir(), "--nodes=8", "--standby=0", "--shards=4", "--partitions=2")
	e, gateway := startEdge(t, newGatewayProxy(t, c)), c.getGateway(0)
	intactPath := "/v1/blobs/" + strings.Repeat("f", 64)
	waitUntil(t, func(collect *assert.CollectT) {
		e.sendGet(collect, intactPath).requireStatus(collect, http.StatusNotFound)
	})
	for _, process := range append([]processInfo{c.Nodes[0], c.Nodes[2], c.Nodes[4]}, c.Controllers...) {
		require.NoError(t, syscall.Kill(process.PID, syscall.SIGKILL))
	}
	time.Sleep(15 * time.Second) // The gateway's contact with the controller expires, and its next round of probes ends.

	const clientCount = 64 // enough for three failures of each upstream within fail_timeout
	deadline := time.Now().Add(8 * time.Second)
	var clients sync.WaitGroup
	defer clients.Wait()
	for index := range clientCount {
		clients.Go(func() {
			for ; time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
				e.sendGet(t, fmt.Sprintf("/v1/blobs/%064x", index))
			}
		})
	}
	for ; time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		if e.sendGet(t, intactPath).status != http.StatusNotFound {
			gateway.sendRequest(t, http.MethodGet, intactPath, nil).requireStatus(t, http.StatusNotFound)
			require.Fail(t, "the edge did not answer 404 for an absent blob of partition 1, but the gateway did")
		}
	}
}
