package gateway

import (
	"errors"
	"net/http"
	"net/netip"
	"strings"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/gateway/verifier"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/signedtoken"
)

var errNoPolicy = newUnavailableError("the current tokens and blocklist are not confirmed")

// Authorizer maps bearer tokens to rights. Its methods are called concurrently and must not block.
type Authorizer interface {
	// FindToken returns the token of secret, membership.ErrUnknownToken or membership.ErrNoPolicy.
	FindToken(secret string) (membership.Token, error)
}

// Blocklist names the blobs that are answered with 451. IsBlocked is called for every read and
// for every stripe sent, and must not block.
type Blocklist interface {
	IsBlocked(id blob.ID) bool
	// WaitForPolicy is that of membership.Agent. While it is false, every blob and every token is answered with 503.
	WaitForPolicy() bool
}

// credentials are what a request presents.
type credentials struct {
	// secret is empty for an anonymous request.
	secret   string
	isInPath bool
	// owners are the values of ownerHeader.
	owners []string
	// requestID is the value of requestIDHeader.
	requestID string
	client    netip.Addr
	// connection distinguishes the connections of client.
	connection string
	// gracePeriod extends the expiry of a signed token. It is 0 except for the reads of an edge.
	gracePeriod time.Duration
}

// caller has the rights of a request, which are fixed at its arrival. The zero value is anonymous.
type caller struct {
	// Token has the owner for whom the request acts. For a signed token it has no Name.
	membership.Token
	// signed is nil for a token of the policy.
	signed   *verifier.Token
	secret   string
	isInPath bool
}

// hasScope is true for every token of the policy.
func (c *caller) hasScope(scope signedtoken.Scope) bool {
	return c.signed == nil || c.signed.Scope.Includes(scope)
}

// right selects one right of an authenticated caller.
type right func(*caller) bool

func hasAnyRight(*caller) bool       { return true }
func canRead(c *caller) bool         { return c.hasScope(signedtoken.ScopeRead) && !c.isUnlimitedInPath() }
func canWrite(c *caller) bool        { return c.hasScope(signedtoken.ScopeWrite) }
func canReadAndWrite(c *caller) bool { return canRead(c) && canWrite(c) }
func canDelete(c *caller) bool       { return c.CanDelete || c.IsS3Service }
func canDeleteAll(c *caller) bool    { return c.CanDeleteAll }

// getCredentials is selectCredentials for a request that a mux has matched.
func getCredentials(w *responseWriter, r *http.Request) credentials {
	return selectCredentials(w, r, r.PathValue("token"))
}

// selectCredentials prefers pathToken, which is empty unless the path is signed, to the header.
func selectCredentials(w *responseWriter, r *http.Request, pathToken string) credentials {
	presented := credentials{secret: pathToken, owners: r.Header[ownerHeader], client: w.clientAddress, connection: r.RemoteAddr}
	if presented.isInPath = presented.secret != ""; !presented.isInPath {
		presented.secret, presented.requestID = parseBearerToken(r.Header.Get("Authorization")), r.Header.Get(requestIDHeader)
	}
	return presented
}

// parseBearerToken returns "" for a header of another scheme.
func parseBearerToken(authorization string) string {
	if scheme, secret, _ := strings.Cut(authorization, " "); strings.EqualFold(scheme, "Bearer") {
		return strings.TrimLeft(secret, " ")
	}
	return ""
}

// authenticateRequest sets w.caller, unless the request is anonymous or there is an error. The errors are 401 for an
// invalid token, 400 or 403 for a bad ownerHeader, and 503 if the token cannot be checked.
func (g *Gateway) authenticateRequest(w *responseWriter, presented credentials) (err error) {
	sender := caller{secret: presented.secret, isInPath: presented.isInPath}
	switch {
	case presented.secret == "":
		return nil
	case !g.waitForPolicy():
		return errNoPolicy
	case presented.isInPath || signedtoken.HasTokenSyntax(presented.secret):
		if sender.signed, err = g.verifySignedToken(w.clientContext, presented); err == nil {
			sender.Owner, sender.CanDelete = sender.signed.Owner, sender.hasScope(signedtoken.ScopeDelete)
		}
	default:
		sender.Token, err = g.findStoredToken(presented.secret)
	}
	if err == nil {
		sender.Token, err = selectOwner(sender.Token, presented.owners)
	}
	if err != nil {
		return err
	}
	if w.caller = sender; sender.IsS3Service && presented.requestID != "" {
		w.setRequestID(selectRequestID(presented.requestID))
	}
	return nil
}

func (g *Gateway) findStoredToken(secret string) (membership.Token, error) {
	switch token, err := g.config.Authorizer.FindToken(secret); {
	case errors.Is(err, membership.ErrUnknownToken):
		return token, errUnauthorized
	case err != nil:
		return token, errNoPolicy
	default:
		return token, nil
	}
}

// checkRevocation returns an error if the token of an authenticated caller, or its issuer, has been revoked since.
// A running response and an upload call it repeatedly. They outlast the expiry of a signed token.
func (g *Gateway) checkRevocation(sender *caller) error {
	if !g.waitForPolicy() {
		return errNoPolicy
	}
	if sender.signed != nil {
		return classifyTokenError(g.verifier.CheckIssuer(sender.signed))
	}
	_, err := g.findStoredToken(sender.secret)
	return err
}

// checkRight authenticates r, and returns an error unless its token has the right.
func (g *Gateway) checkRight(w *responseWriter, r *http.Request, hasRight right) error {
	switch err := g.authenticateRequest(w, getCredentials(w, r)); {
	case err != nil:
		return err
	case w.caller.secret == "":
		return errUnauthorized
	case !hasRight(&w.caller):
		return errForbidden
	}
	if id, err := blob.ParseID(r.PathValue("id")); err == nil {
		return w.caller.checkBlob(id)
	}
	return nil
}

// requireRight wraps next so that it runs only if checkRight passes. An edge leaves next to a gateway, and the decision on
// a stored token too, since its policy may lack a new one.
func (g *Gateway) requireRight(hasRight right, next handlerFunc) handlerFunc {
	return func(w *responseWriter, r *http.Request) error {
		err := g.checkRight(w, r, hasRight)
		if g.config.Upstream == nil {
			if err != nil {
				return err
			}
			return next(w, r)
		}
		presented := getCredentials(w, r)
		isStored := presented.secret != "" && !presented.isInPath && !signedtoken.HasTokenSyntax(presented.secret)
		if err != nil && !isStored {
			return err
		}
		return g.trackUpload(g.forwardRequest)(w, r)
	}
}

// authorizeRead authenticates a read of id, and returns an error that refuses it. An invalid bearer token, or one that
// cannot be checked, reads what the public may; notFoundError then replaces a 404.
func (g *Gateway) authorizeRead(w *responseWriter, presented credentials, id blob.ID) (notFoundError, err error) {
	switch err := g.authenticateRequest(w, presented); {
	case err != nil && !presented.isInPath:
		return err, nil
	case err != nil:
		return nil, err
	case w.caller.isUnlimitedInPath():
		return nil, errUnlimitedPathToken
	case !canRead(&w.caller):
		return nil, errForbidden
	}
	return nil, w.caller.checkBlob(id)
}

func (g *Gateway) checkBlocklist(id blob.ID) error {
	switch {
	case !g.waitForPolicy():
		return errNoPolicy
	case g.isBlocked(id):
		return errBlocked
	}
	return nil
}

func (g *Gateway) isBlocked(id blob.ID) bool {
	return g.config.Blocklist != nil && g.config.Blocklist.IsBlocked(id)
}

// waitForPolicy reports whether the blocklist, the tokens and the issuers are recent enough to allow a request. It precedes their use.
func (g *Gateway) waitForPolicy() bool {
	return g.config.Blocklist == nil || g.config.Blocklist.WaitForPolicy()
}
