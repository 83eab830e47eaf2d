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
	}
	return g.handleHealth(w, r)
}
