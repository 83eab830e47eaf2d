package gateway

import (
	"net/http"

	"github.com/vanterra/gimbal/internal/base/route"
)

// CheckReadiness returns the reason why a load balancer should avoid the gateway, or nil.
func (g *Gateway) CheckReadiness() error {
	switch {
	case g.config.GetCommittee() == nil:
		return errNoCommittee
	case g.isDraining.Load():
		return errDraining
	case g.config.CheckReadiness != nil:
		return g.config.CheckReadiness()
	}
	return nil
}

func (g *Gateway) handleReadiness(w *responseWriter, r *http.Request) error {
	w.Header().Set(route.IDHeader, g.config.ID)
	if err := g.CheckReadiness(); err != nil {
		return newUnavailableError(err.Error())
	} else if isFromBalancer(r) && !g.waitForPolicy() {
		return errNoPolicy
	}
	return g.handleHealth(w, r)
}

// isFromBalancer reports whether the sender of r is a proxy that can choose another gateway, but sees only the status.
func isFromBalancer(r *http.Request) bool {
	return r.Header.Get("X-Balancer") != "" && getForwardSession(r) == nil
}

// isOwnFault reports whether another gateway may serve a request that got refusal. A balancer must repeat no other refusal,
// which would multiply the load of an overloaded or degraded cluster.
func (g *Gateway) isOwnFault(refusal *apiError) bool {
	return refusal == errNoPolicy || refusal.Code == errNoPolicy.Code && g.CheckReadiness() != nil
}
