// Package verifier checks signed tokens against the issuers of the policy.
//
// It verifies the signature of a token once (cache.go), and limits the CPU time of invalid tokens (throttle.go).
package verifier

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"
	"unique"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/signedtoken"
	"github.com/vanterra/gimbal/internal/wire"
)

const (
	// leeway applies to exp and nbf.
	leeway = time.Second
)

// The errors that say nothing of the token, besides membership.ErrNoPolicy. Any other means that it is invalid.
var (
	ErrThrottled   = errors.New("too many invalid tokens have come on this connection")
	ErrUnknownTime = errors.New("the clocks of the gateway and the nodes do not show whether the token is within exp and nbf")
)

// Issuers is the part of the policy that a Verifier needs. *membership.Agent implements it.
type Issuers interface {
	// FindIssuer returns the issuer of that name, membership.ErrUnknownIssuer or membership.ErrNoPolicy. It must not block.
	FindIssuer(name string) (membership.Issuer, error)
	GetClusterID() string
}

// Token has a valid signature. It is immutable.
type Token struct {
	signedtoken.Claims
	issuer *issuerKey
	// A cached token is rarely in the CPU's caches, so a read follows no pointer to other memory of its own: Claims.BlobID
	// points to blobID, and Claims.Issuer and Claims.Owner are shared. owner keeps the latter interned.
	blobID blob.ID
	owner  unique.Handle[string]
}

func newToken(claims signedtoken.Claims, issuer *issuerKey) *Token {
	token := &Token{Claims: claims, issuer: issuer, owner: unique.Make(claims.Owner)}
	token.Issuer, token.Owner = issuer.Name, token.owner.Value()
	token.ClusterIDs = nil // It would let a token fill the cache with MaxSize bytes.
	if claims.BlobID != nil {
		token.blobID, token.BlobID = *claims.BlobID, &token.blobID
	}
	return token
}

// Verifier is safe for concurrent use.
type Verifier struct {
	issuers  Issuers
	keys     keyCache
	tokens   tokenCache
	throttle *throttle
}

// New returns a Verifier. With nil issuers, every token is invalid.
func New(issuers Issuers) *Verifier { return &Verifier{issuers: issuers, throttle: newThrottle()} }

// VerifyToken checks all of text but its times. It waits only if text is invalid, or is new and sender has recently
// sent an invalid token.
func (v *Verifier) VerifyToken(ctx context.Context, text string, sender Sender) (*Token, error) {
	if v.issuers == nil {
		return nil, membership.ErrUnknownIssuer
	}
	var buffer [512]byte // It keeps the copy of a typical token on the stack.
	hash := tokenHash(sha256.Sum256(append(buffer[:0], text...)))
	if token := v.tokens.findToken(hash); token != nil && v.CheckIssuer(token) == nil {
		return token, nil
	}
	finishAttempt, err := v.throttle.beginAttempt(ctx, sender)
	if err != nil {
		return nil, err
	}
	token, err := v.verifyNewToken(text)
	if finishAttempt(err != nil && !errors.Is(err, membership.ErrNoPolicy)); err == nil {
		v.tokens.addToken(hash, token)
	}
	return token, err
}

func (v *Verifier) verifyNewToken(text string) (*Token, error) {
	unverified, err := signedtoken.ParseToken(text)
	if err != nil {
		return nil, err
	}
	claims := unverified.Claims
	issuer, err := v.issuers.FindIssuer(claims.Issuer)
	if err != nil {
		return nil, err
	}
	key, err := v.keys.getKey(issuer)
	if err == nil {
		err = unverified.VerifySignature(key.publicKey)
	}
	switch {
	case err != nil:
		return nil, err
	case issuer.Owner != "" && issuer.Owner != claims.Owner:
		return nil, fmt.Errorf("the claim sub is %q, but the issuer signs only for %q", claims.Owner, issuer.Owner)
	case claims.ClusterIDs != nil && !slices.Contains(claims.ClusterIDs, v.issuers.GetClusterID()):
		return nil, fmt.Errorf("the claim aud lacks the cluster's ID, %s", v.issuers.GetClusterID())
	}
	return newToken(claims, key), nil
}

// CheckIssuer returns an error if the issuer of token has been revoked or replaced.
func (v *Verifier) CheckIssuer(token *Token) error {
	issuer, err := v.issuers.FindIssuer(token.Issuer)
	if err == nil && !issuer.HasSameRights(token.issuer.Issuer) {
		return membership.ErrUnknownIssuer
	}
	return err
}

// CheckTime returns nil if the token is valid, with its expiry extended by gracePeriod. earliestTime and latestTime
// bound the present.
func (t *Token) CheckTime(earliestTime, latestTime time.Time, gracePeriod time.Duration) error {
	startTime, endTime := t.NotBefore.Add(-leeway), t.ExpiresAt.Add(leeway+gracePeriod)
	isEarly, isLate := earliestTime.Before(startTime), !latestTime.Before(endTime)
	switch {
	case !isEarly && !isLate:
		return nil
	case latestTime.Sub(earliestTime) > wire.MaxClockSpread && !latestTime.Before(startTime) && earliestTime.Before(endTime):
		return ErrUnknownTime
	case latestTime.Before(startTime) || !isLate:
		return fmt.Errorf("the token is not valid before %s", t.NotBefore.UTC().Format(time.RFC3339))
	}
	return fmt.Errorf("the token expired at %s", t.ExpiresAt.UTC().Format(time.RFC3339))
}
