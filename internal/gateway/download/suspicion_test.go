package download

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/transport/identity"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/transport/rpc/rpctest"
	"github.com/vanterra/gimbal/internal/wire"
)

// serveGateway serves handler on the endpoint of d, at the address that equals its ID.
func serveGateway(t *testing.T, network *rpctest.Network, d *Downloader, handler rpc.Handler) {
	listener, err := network.NewHost(identity.Peer{Role: identity.RoleGateway, ID: d.config.SelfID}).Listen(d.config.SelfID)
	require.NoError(t, err)
	go func() { _ = d.config.Client.Endpoint.Serve(listener, handler) }()
}

// connectGateways lets the downloaders report late nodes to each other.
func connectGateways(t *testing.T, network *rpctest.Network, downloaders []*Downloader) {
	state := membership.RoutingState{Version: 1, FillAddresses: map[string]string{}}
	for _, d := range downloaders {
		state.FillAddresses[d.config.SelfID] = d.config.SelfID
	}
	for _, d := range downloaders {
		serveGateway(t, network, d, d.WrapHandler(func(context.Context, *rpc.Call) error { return errors.ErrUnsupported }))
		require.NoError(t, d.config.Agent.ApplyReply(membership.HeartbeatReply{RoutingState: &state}))
	}
}

// addGateway returns a second Downloader that is connected to the cluster's own. Both have measured every node.
func (c *testCluster) addGateway() *Downloader {
	downloaders := []*Downloader{c.downloader, startDownloader(c.t, c.Cluster, c.network, "g1")}
	connectGateways(c.t, c.network, downloaders)
	for _, d := range downloaders {
		c.measureSlowestRead(d)
	}
	return downloaders[1]
}

// measureSlowestRead reads the blob's first stripe 50 times, in 500 ms.
func (c *testCluster) measureSlowestRead(d *Downloader) (maxDuration time.Duration) {
	for range 50 {
		request := Request{ID: c.record.ID, StripeCount: 1, Class: rpc.ClassRead, StartTime: time.Now()}
		_, err := d.Fetch(c.t.Context(), request, recyclingSink{})
		require.NoError(c.t, err)
		maxDuration = max(maxDuration, time.Since(request.StartTime))
		time.Sleep(10 * time.Millisecond)
	}
	return maxDuration
}

func TestOnlyOneGatewayWaitsForASilentNode(t *testing.T) {
	runWithCluster(t, "silent", func(t *testing.T, c *testCluster) {
		other := c.addGateway()
		c.editNodes(0, 1, func(b *behavior) { b.isSilent = true })
		require.GreaterOrEqual(t, c.measureSlowestRead(c.downloader), minHedgeDelay/stragglerDelayDivisor)
		require.Less(t, c.measureSlowestRead(other), minHedgeDelay/stragglerDelayDivisor)
		require.EqualValues(t, 1, testutil.ToFloat64(c.downloader.metrics.sentReports))
		require.Zero(t, testutil.ToFloat64(other.metrics.sentReports))
	})
}

func TestWrongReportCostsOneProbe(t *testing.T) {
	runWithCluster(t, "healthy", func(t *testing.T, c *testCluster) {
		other := c.addGateway()
		probeCount := testutil.ToFloat64(other.metrics.probes)
		c.downloader.reportLateNode(c.downloader.getPlacement(c.record.ID).holders[0].peer, time.Now())
		time.Sleep(time.Second)
		c.measureSlowestRead(other)
		require.EqualValues(t, probeCount+1, testutil.ToFloat64(other.metrics.probes))
		c.countTraffic(1)
		c.measureSlowestRead(other)
		readCount, _ := c.countTraffic(1)
		require.Greater(t, readCount, 5, "reads have returned to the node")
	})
}

func TestReportsAreLimited(t *testing.T) {
	runWithCluster(t, "all nodes", func(t *testing.T, c *testCluster) {
		c.addGateway()
		for _, target := range c.downloader.getPlacement(c.record.ID).peers {
			c.downloader.reportLateNode(target, time.Now())
		}
		time.Sleep(2 * reportTimeout)
		require.EqualValues(t, reportBurstCount, testutil.ToFloat64(c.downloader.metrics.sentReports))
	})
}

func TestOnlyGatewaysMayReportNodes(t *testing.T) {
	runWithCluster(t, "node", func(t *testing.T, c *testCluster) {
		c.addGateway()
		caller := startEndpoint(t, c.network, identity.Peer{Role: identity.RoleNode, ID: "other"}, nil)
		_, err := caller.Call(t.Context(), rpc.Target{Role: identity.RoleGateway, ID: "g0", Address: "g0"},
			rpc.Request{Method: wire.MethodReportLateNode, Class: rpc.ClassRead, Header: []byte(c.nodes[0].id)})
		require.ErrorContains(t, err, errors.ErrUnsupported.Error())
		require.Zero(t, c.downloader.routes.Load().nodes[c.nodes[0].id].suspicionEnd)
	})
}

// While a node is suspected, the reads of its whole copies take the slivers.
func TestWrongSuspicionEndsAfterTheNextFetch(t *testing.T) {
	runWithCluster(t, "healthy", func(t *testing.T, c *testCluster) {
		c.measureSlowestRead(c.downloader)
		suspect := c.downloader.getPlacement(c.record.ID).holders[0].node
		suspect.startSuspicion(time.Now())
		time.Sleep(time.Millisecond)
		c.measureReads(1)
		suspect.mutex.Lock()
		defer suspect.mutex.Unlock()
		require.Zero(t, suspect.suspicionEnd)
	})
}

func TestSuspectsAreProbedBeforeNodesThatLookSlow(t *testing.T) {
	runWithCluster(t, "healthy", func(t *testing.T, c *testCluster) {
		c.measureSlowestRead(c.downloader)
		holders := c.downloader.getPlacement(c.record.ID).holders
		holders[0].node.markStalled()
		time.Sleep(maxProbeInterval)
		suspects := holders[len(holders)-2:]
		for _, suspect := range suspects {
			suspect.node.startSuspicion(time.Now())
		}
		time.Sleep(time.Millisecond)
		c.measureReads(1)
		for _, suspect := range suspects {
			suspect.node.mutex.Lock()
			assert.Zero(t, suspect.node.suspicionEnd)
			suspect.node.mutex.Unlock()
		}
	})
}
