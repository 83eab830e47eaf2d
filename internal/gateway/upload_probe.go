package gateway

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/vanterra/gimbal/internal/transport/identity"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

const (
	// uploadIDHeader has a client's random name for one request of an upload. On /healthz, it asks whether any gateway is
	// processing that request, since a load balancer may send the question to another.
	uploadIDHeader = "X-Upload-Id"
	// uploadSearchTimeout is how long the other gateways may take to answer.
	uploadSearchTimeout = time.Second
)

var (
	errUnknownUpload = &apiError{http.StatusNotFound, "unknown_upload", "no gateway is processing an upload with this " + uploadIDHeader}
	errGatewaySilent = &apiError{http.StatusServiceUnavailable, "gateway_silent", "a gateway timed out, and no other has an upload with this " + uploadIDHeader}
)

// trackUpload wraps next so that its request is in g.uploadIDs while it runs.
func (g *Gateway) trackUpload(next handlerFunc) handlerFunc {
	return func(w *responseWriter, r *http.Request) error {
		if uploadID := r.Header.Get(uploadIDHeader); uploadID != "" {
			g.uploadIDs.Store(uploadID, r)
			defer g.uploadIDs.CompareAndDelete(uploadID, r)
		}
		return next(w, r)
	}
}

// handleHealth also answers the probe of an upload. A search requires a token, so anonymous requests are not multiplied.
func (g *Gateway) handleHealth(w *responseWriter, r *http.Request) error {
	uploadID := r.Header.Get(uploadIDHeader)
	if _, isRunning := g.uploadIDs.Load(uploadID); !isRunning && uploadID != "" {
		if err := g.checkRight(w, r, hasAnyRight); err != nil {
			return err
		}
		if g.config.Upstream != nil {
			return g.forwardRequest(w, r)
		}
		if err := g.findUploadAtPeers(r.Context(), uploadID); err != nil {
			return err
		}
	}
	w.writeJSON(http.StatusOK, map[string]string{"status": "ok"})
	return nil
}

// findUploadAtPeers returns nil if another gateway is processing the upload.
func (g *Gateway) findUploadAtPeers(ctx context.Context, uploadID string) error {
	peers := g.config.Fill
	if peers == nil || peers.GetView() == nil {
		return errUnknownUpload
	}
	ctx, cancel := context.WithTimeout(ctx, uploadSearchTimeout)
	defer cancel()
	addresses := peers.GetView().RoutingState.FillAddresses
	results := make(chan error, len(addresses))
	for id, address := range addresses {
		go func() {
			target := rpc.Target{Role: identity.RoleGateway, ID: id, Address: address}
			_, err := peers.Endpoint.Call(ctx, target, rpc.Request{Method: wire.MethodFindUpload, Class: rpc.ClassControl, Header: []byte(uploadID)})
			results <- err
		}()
	}
	outcome := errUnknownUpload
	for range addresses {
		if err := <-results; err == nil {
			return nil
		} else if errors.Is(err, context.DeadlineExceeded) {
			outcome = errGatewaySilent
		}
	}
	return outcome
}

func (g *Gateway) serveFindUpload(call *rpc.Call) error {
	if _, isRunning := g.uploadIDs.Load(string(call.Header)); !isRunning || call.Peer.Role != identity.RoleGateway {
		return errUnknownUpload
	}
	return nil
}
