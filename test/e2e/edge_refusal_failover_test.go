package e2e_test

import (
	"net/http"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/knownbug"
)

// To a gateway, paused nodes are the same as lost connections until a controller reports them as down.
func TestEdgeRepeatsAReadAtAGatewayThatReachesOnlyAController(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 3051)
	c := startCluster(t, t.TempDir(), smallClusterFlags...)
	e := startEdge(t, http.HandlerFunc(refuseRequest))
	e.setHandler(failFirstRequest(newGatewayProxy(t, c), serveCacheable([]byte("content"))))
	for _, node := range c.Nodes {
		require.NoError(t, syscall.Kill(node.PID, syscall.SIGSTOP))
		t.Cleanup(func() { _ = syscall.Kill(node.PID, syscall.SIGCONT) })
	}
	time.Sleep(8 * time.Second) // The gateway's next round of probes ends.
	e.sendGet(t, anyBlobPath).requireStatus(t, http.StatusOK)
}
