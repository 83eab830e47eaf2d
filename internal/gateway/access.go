package gateway

import (
	"errors"
	"net/http"
	"strings"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/membership"
)

var errNoPolicy = newUnavailableError("the current tokens and blocklist have not been received")

// Authorizer maps bearer tokens to rights. Its methods are called concurrently and must not block.
type Authorizer interface {
	// FindToken returns the token of secret, membership.ErrUnknownToken or membership.ErrNoPolicy.
	FindToken(secret string) (membership.Token, error)
}

// Blocklist names the blobs that are answered with 451. IsBlocked is called for every read and
// for every stripe sent, and must not block.
type Blocklist interface {
	IsBlocked(id blob.ID) bool
	// HasPolicy reports whether the list is known. Until it is, every blob is answered with 503.
	HasPolicy() bool
}

// right selects one right of a token.
type right func(membership.Token) bool

func canWrite(membership.Token) bool           { return true }
func canDelete(token membership.Token) bool    { return token.CanDelete || token.IsS3Service }
func canDeleteAll(token membership.Token) bool { return token.CanDeleteAll }

// findToken returns the bearer token of r, or the zero token if r has none. Its Owner is the one for whom r acts.
// Its errors are 401 for an unknown token, 400 or 403 for a bad ownerHeader, and 503 while the policy is unknown.
func (g *Gateway) findToken(r *http.Request) (membership.Token, error) {
	scheme, secret, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	secret = strings.TrimLeft(secret, " ")
	if !strings.EqualFold(scheme, "Bearer") || secret == "" {
		return membership.Token{}, nil
	}
	token, err := g.config.Authorizer.FindToken(secret)
	switch {
	case errors.Is(err, membership.ErrUnknownToken):
		return membership.Token{}, errUnauthorized
	case err != nil:
		return membership.Token{}, errNoPolicy
	}
	return selectOwner(token, r)
}

// checkRight returns an error unless the token of r has the right under the current policy.
// An upload calls it again before it commits.
func (g *Gateway) checkRight(r *http.Request, hasRight right) error {
	sender, err := g.findToken(r)
	switch {
	case err != nil:
		return err
	case sender == membership.Token{}:
		return errUnauthorized
	case !hasRight(sender):
		return errForbidden
	}
	return nil
}

// requireRight wraps next so that it runs only if checkRight passes. An edge leaves both to a gateway.
func (g *Gateway) requireRight(hasRight right, next handlerFunc) handlerFunc {
	return func(w *responseWriter, r *http.Request) error {
		if g.config.Upstream != nil && r.Header.Get("Authorization") != "" {
			return g.trackUpload(g.forwardRequest)(w, r)
		}
		if err := g.checkRight(r, hasRight); err != nil {
			return err
		}
		return next(w, r)
	}
}

func (g *Gateway) checkBlocklist(id blob.ID) error {
	switch blocklist := g.config.Blocklist; {
	case blocklist == nil:
	case !blocklist.HasPolicy():
		return errNoPolicy
	case blocklist.IsBlocked(id):
		return errBlocked
	}
	return nil
}
