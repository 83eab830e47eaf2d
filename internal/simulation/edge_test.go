package simulation

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/gateway"
	"github.com/vanterra/gimbal/internal/gateway/edge"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/transport/identity"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

// edgeRoundTrip is added to each call of an edge.
const edgeRoundTrip = 80 * time.Millisecond

// edgeHost is the host of an edge. Its requests are checked like those of a gateway.
type edgeHost struct {
	*gatewayHost
	// directory has the gateways that the edge knows.
	directory membership.EdgeDirectory
}

// addEdge starts an edge that knows only the gateways with the given indexes.
func (w *world) addEdge(gatewayIndexes ...int) *edgeHost {
	e := &edgeHost{gatewayHost: &gatewayHost{host: newHost(w, identity.RoleEdge, "e0")}}
	e.directory.GatewayAddresses = map[string]string{}
	for _, index := range gatewayIndexes {
		e.directory.GatewayAddresses[w.gateways[index].peer.ID] = fmt.Sprint("127.0.0.1:", 1+index)
	}
	e.start()
	return e
}

func (e *edgeHost) start() {
	p := e.newProcess()
	upstream := edge.New(edge.Config{
		Endpoint: p.endpoint, Agent: p.agent, Controller: e, FS: p.disk.getFS(), DirectoryPath: membershipDirectory + "/gateways",
	})
	handler := gateway.New(gateway.Config{
		Upstream: upstream, Authorizer: p.agent, GetCommittee: p.agent.GetCommittee, CacheBytes: 16 << 20,
		DiskCacheBytes: e.diskCacheBytes, DiskCacheDirectory: e.diskCacheDirectory,
	})
	p.handler, p.cleanups = handler, append(p.cleanups, handler.Close, startGoroutine(upstream.Run))
	e.process.Store(p)
	e.world.advanceTime(3 * time.Second)
}

// ExchangeEdgeReport implements edge.Controller.
func (e *edgeHost) ExchangeEdgeReport(ctx context.Context, report membership.EdgeReport) (membership.EdgeDirectory, error) {
	if report.DirectoryHash == e.directory.GetHash() {
		wait.Sleep(ctx, membership.PollDuration)
	}
	return e.directory, nil
}

func (w *world) serveEdgeCall(ctx context.Context, call *rpc.Call, handler *gateway.Gateway) error {
	if call.Method == wire.MethodEdgeRead {
		w.edgeReadCount.Add(1)
	}
	wait.Sleep(ctx, edgeRoundTrip)
	return handler.HandleEdgeCall(ctx, call)
}

// requireRead reads b as owner, which must take crossingCount calls and round trips to the gateways.
func (e *edgeHost) requireRead(owner string, b *blobHistory, expectedStatus, crossingCount int) {
	w := e.world
	w.t.Helper()
	startTime, startCount := time.Now(), w.edgeReadCount.Load()
	require.Equal(w.t, expectedStatus, e.readBlobAs(owner, b))
	require.EqualValues(w.t, crossingCount, time.Since(startTime)/edgeRoundTrip, "round trips")
	w.advanceTime(time.Second)
	require.EqualValues(w.t, crossingCount, w.edgeReadCount.Load()-startCount, "calls")
}

// requireLease reads b, and again once only its lease can make that a hit.
func (e *edgeHost) requireLease(owner string, b *blobHistory) {
	e.world.t.Helper()
	e.requireRead(owner, b, http.StatusOK, 1)
	e.world.advanceTime(time.Minute)
	e.requireRead(owner, b, http.StatusOK, 0)
}

// requireEnd reads b as owner until the limit of a deletion has passed, and requires expectedStatus from then on.
func (e *edgeHost) requireEnd(owner string, b *blobHistory, expectedStatus int) {
	e.world.t.Helper()
	for startTime := time.Now(); time.Since(startTime) < 2*staleReadLimit; e.world.advanceTime(3 * time.Second) {
		isLate := time.Since(startTime) >= staleReadLimit
		if status := e.readBlobAs(owner, b); isLate {
			require.Equal(e.world.t, expectedStatus, status)
		}
	}
}
