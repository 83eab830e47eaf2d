package testbed

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/cluster"
	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/control/health"
	"github.com/vanterra/gimbal/internal/daemon"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

// openUploadingCluster returns a cluster without local processes. Its controller reports incomplete slots
// forever, as it does during an upload, and its gateway is the given handler.
func openUploadingCluster(t *testing.T, isNodeDown func() bool, gatewayHandler http.HandlerFunc) *cluster.Cluster {
	gateway := httptest.NewServer(gatewayHandler)
	t.Cleanup(gateway.Close)
	controller := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		status := control.Status{
			Epoch: 1, IncompleteSlotCount: 1, Nodes: make([]control.NodeStatus, 4), Gateways: make([]health.Gateway, 1),
		}
		if isNodeDown() {
			status.Nodes[3].State = control.NodeDown
		}
		_ = json.NewEncoder(w).Encode(status)
	}))
	t.Cleanup(controller.Close)

	directory := t.TempDir()
	spec, err := cluster.NewSpec(cluster.Size{NodeCount: 4, GatewayCount: 1, ControllerCount: 1}, blob.GetDefaultParams())
	require.NoError(t, err)
	require.NoError(t, spec.AssignLocalAddresses())
	spec.Controllers[0].Address, spec.Gateways[0].Address = controller.Listener.Addr().String(), gateway.Listener.Addr().String()
	require.NoError(t, cluster.Create(directory, spec))
	self, err := daemon.LoadIdentity(cluster.GetProcessDirectory(directory, identity.Peer{Role: identity.RoleController, ID: "c0"}))
	require.NoError(t, err)
	controller.Listener = tls.NewListener(controller.Listener, self.GetServerTLSConfig())
	controller.Start()

	opened, err := cluster.Open(directory)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, opened.Close()) })
	require.NoError(t, opened.Start(cluster.StartOptions{Include: func(identity.Peer) bool { return false }}))
	status, err := opened.Admin.GetStatus(t.Context())
	require.NoError(t, err)
	require.False(t, status.HandoverComplete)
	return opened
}

func TestHostIsReadyDuringTheCorpusUpload(t *testing.T) {
	for part, expectedLookupCount := range map[string]int{partNode: 0, partLoad: 0, partGateway: blob.DefaultPartitionCount} {
		t.Run(part, func(t *testing.T) {
			t.Parallel()
			placement, err := ParsePlacement(t.Context(), []string{"192.0.2.1", "192.0.2.2=" + part}, 1)
			require.NoError(t, err)
			var lookupCount atomic.Int64
			host := &Testbed{config: Config{Placement: placement}}
			host.Cluster = openUploadingCluster(t, func() bool { return false },
				func(w http.ResponseWriter, _ *http.Request) {
					lookupCount.Add(1)
					w.WriteHeader(http.StatusNotFound)
				})
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			require.NoError(t, host.waitUntilReady(ctx))
			require.EqualValues(t, expectedLookupCount, lookupCount.Load())
		})
	}
}

func TestUploaderWaitsForTheNodesOfALateHost(t *testing.T) {
	t.Parallel()
	placement, err := ParsePlacement(t.Context(), []string{"192.0.2.1", "192.0.2.2=gateway"}, 1)
	require.NoError(t, err)
	// The node comes up later than a quorum alone would make the cluster ready.
	upTime := time.Now().Add(8 * time.Second)
	host := &Testbed{config: Config{Placement: placement}}
	host.Cluster = openUploadingCluster(t, func() bool { return time.Now().Before(upTime) }, http.NotFound)
	require.NoError(t, host.waitUntilReady(t.Context()))
	require.False(t, time.Now().Before(upTime))
}
