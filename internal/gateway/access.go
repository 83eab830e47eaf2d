package gateway

import (
	"net/http"
	"strings"

	"github.com/vanterra/gimbal/internal/blob"
)

// Authorizer maps bearer tokens to rights. Its methods are called concurrently and must not block.
type Authorizer interface {
	// CanWrite reports whether token may store and extend blobs and request certificates.
	CanWrite(token string) bool
	// CanDelete reports whether token may delete blobs.
	CanDelete(token string) bool
}

// Blocklist names the blobs that are answered with 451. IsBlocked is called for every read and
// for every stripe sent, and must not block.
type Blocklist interface {
	IsBlocked(id blob.ID) bool
}

// requireRight wraps next so that it runs only for a token that hasRight accepts.
func (g *Gateway) requireRight(hasRight func(Authorizer, string) bool, next handlerFunc) handlerFunc {
	return func(w *responseWriter, r *http.Request) error {
		scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
		token = strings.TrimLeft(token, " ")
		// The tokens arrive no later than the first committee, so that is read first.
		authorizer, hasCommittee := g.config.Authorizer, g.config.GetCommittee() != nil
		switch {
		case !strings.EqualFold(scheme, "Bearer") || token == "":
			return errUnauthorized
		case hasRight(authorizer, token):
			return next(w, r)
		case authorizer.CanWrite(token) || authorizer.CanDelete(token):
			return errForbidden
		case !hasCommittee:
			return errNoCommittee
		default:
			return errUnauthorized
		}
	}
}

func (g *Gateway) checkBlocklist(id blob.ID) error {
	if g.config.Blocklist != nil && g.config.Blocklist.IsBlocked(id) {
		return errBlocked
	}
	return nil
}
