package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/gateway/fetch"
	"github.com/vanterra/gimbal/internal/gateway/httpserver"
	"github.com/vanterra/gimbal/internal/gateway/liveness"
	"github.com/vanterra/gimbal/internal/transport/identity"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

// edgeReadFlushDelay lets the whole reply to a small miss share one write. It is half of what an edge allows for an answer.
const edgeReadFlushDelay = 10 * time.Millisecond

// HandleEdgeCall is the rpc.Handler that serves edges. An edge has no right of its own: it gets what a client with the
// same token would get, and the blobs that an operator has prewarmed.
func (g *Gateway) HandleEdgeCall(ctx context.Context, call *rpc.Call) error {
	if call.Peer.Role != identity.RoleEdge {
		return fmt.Errorf("%s may not call method %d", call.Peer, call.Method)
	}
	if call.Method == wire.MethodEdgeInput {
		return g.forwarded.acceptInput(ctx, call)
	}
	if call.Method == wire.MethodEdgeForward {
		if !g.forwarded.beginRequest() {
			return errDraining // Without an acknowledgement, the edge asks another gateway.
		}
		defer g.forwarded.endRequest()
	}
	if call.Method == wire.MethodEdgeRead {
		call.FlushDelay = edgeReadFlushDelay
	}
	nodes := g.origin
	if err := call.Send(codec.Marshal(wire.GatewayStatus{
		IsImpaired: g.CheckReadiness() != nil || g.config.ReachesShards != nil && !g.config.ReachesShards(),
		QueueDelay: nodes.GetQueueDelay(), FetchDelay: g.fetcher.GetFetchDelay(),
		IsLinkLimited: nodes.IsLinkLimited(), HasLeaderContact: g.config.GetCommittee() != nil && nodes.HasLeaderContact(),
	})); err != nil {
		return err
	}
	switch call.Method {
	case wire.MethodEdgeProbe:
		return nil
	case wire.MethodEdgeSync:
		return g.serveEdgeSync(ctx, call)
	case wire.MethodListRevocations:
		return g.serveRevocations(call)
	case wire.MethodEdgeRead:
		return g.serveEdgeRead(ctx, call)
	case wire.MethodEdgeTicket:
		return g.serveTicket(ctx, call)
	case wire.MethodEdgeForward:
		return g.serveForwardedRequest(ctx, call)
	}
	return fmt.Errorf("%s may not call method %d", call.Peer, call.Method)
}

// authorizeEdgeRead authenticates an edge's read of id. A token that names another blob may be that of a site, whose
// manifest the edge has checked. Its audience includes only that site's reference.
func (g *Gateway) authorizeEdgeRead(w *responseWriter, presented credentials, id blob.ID) error {
	if err := cmp.Or(g.authorizeRead(w, presented, id)); !errors.Is(err, errForeignBlob) {
		return err
	}
	w.siteID = *w.caller.signed.BlobID
	return nil
}

// serveEdgeRead counts and logs the call like a read over HTTP.
func (g *Gateway) serveEdgeRead(ctx context.Context, call *rpc.Call) error {
	var request wire.EdgeReadRequest
	if err := codec.Unmarshal(call.Header, &request); err != nil {
		return err
	}
	if call.Class != rpc.ClassRead && call.Class != rpc.ClassStream {
		return fmt.Errorf("a read has the class %s, expected read or stream", call.Class)
	}
	var trace fetch.Trace
	outcome := &responseWriter{
		startTime: time.Now(), status: http.StatusOK, trace: &trace, edgeID: call.Peer.ID,
		clientContext: ctx, clientAddress: request.Client, requestID: selectRequestID(request.RequestID),
	}
	r := (&http.Request{Method: http.MethodGet}).WithContext(ctx)
	defer g.metrics.observeResponse("read", outcome)
	if g.config.AccessLogger != nil {
		r.URL = &url.URL{Path: "/v1/blobs/" + request.ID.String()}
		defer g.logAccess(outcome, r, false)
	}
	// A token that does not allow the read gets what the public may.
	presented := credentials{secret: string(request.Token), owners: []string{request.Audience}, client: request.Client, gracePeriod: g.getGracePeriod(request.ID, request.Token, request.Ticket)}
	tokenError := g.authorizeEdgeRead(outcome, presented, request.ID)
	var audience blob.Audience
	if tokenError == nil && outcome.caller.Owner == request.Audience {
		audience = outcome.caller.getAudience(request.ID)
	} else if len(request.Token) == 0 && g.isPrewarmAudience(request.ID, request.Audience) {
		audience.Owner = request.Audience
	}
	c, err := g.config.GetCommittee(), g.checkBlocklist(request.ID)
	if c == nil {
		err = errNoCommittee
	} else if err == nil {
		request.Client = httpserver.GetClientKey(request.Client)
		trace, err = g.fetcher.ServeEdgeRead(ctx, call, request, audience, c.Params)
	}
	if audience.Owner != request.Audience && errors.Is(err, liveness.ErrNotFound) {
		err = cmp.Or(tokenError, error(errForbidden))
	}
	if outcome.statusTime, outcome.sentBytes = time.Now(), trace.FilledBytes; err == nil {
		g.countCacheOutcome(trace)
		return nil
	}
	response, failure := classifyError(r, err), wire.FailureUnavailable
	switch outcome.status = response.status; {
	case errors.Is(response, errNotFound):
		failure = wire.FailureNotFound
	case errors.Is(response, errBlocked):
		failure = wire.FailureBlocked
	case errors.Is(response, errOverloaded):
		failure = wire.FailureOverloaded
	case c != nil && g.origin.IsOutageConfirmed(request.ID):
		failure = wire.FailureOutage
	}
	if response.status == http.StatusServiceUnavailable {
		g.recordRefusal(response, "edge", call.Peer.ID, "blob_id", request.ID, "error", err)
	}
	if failure == wire.FailureUnavailable && g.isDraining.Load() {
		return errDraining // The cause may be Close. As after a lost connection, the edge then also asks a gateway that it takes for unreachable.
	}
	return call.Send(codec.Marshal(wire.EdgeReadPart{Failure: failure}))
}
