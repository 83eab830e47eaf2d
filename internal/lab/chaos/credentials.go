package chaos

import (
	"context"
	"crypto/ed25519"
	cryptorand "crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"net/http"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/lab/history"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/signedtoken"
)

// credentialOwner is the owner for whom every credential acts.
var credentialOwner = getOwnerName(1)

// credential is a stored token, an issuer and a service token, all of which a phase has created under one name.
type credential struct {
	token, serviceToken string
	issuerKey           ed25519.PrivateKey
	expiryTime          time.Time
}

// getToken returns the token of o, which is empty for the public.
func (r *recorder) getToken(o *history.Operation) (string, error) {
	if o.Credential == "" {
		return r.tokens[o.Owner], nil
	}
	r.mutex.Lock()
	c := r.credentials[o.Credential]
	r.mutex.Unlock()
	claims := signedtoken.Claims{Issuer: o.Credential, Owner: o.Owner, Scope: signedtoken.ScopeRead, ExpiresAt: c.expiryTime}
	switch {
	case history.IsS3Reference(o.Reference):
		return c.serviceToken, nil
	case o.Claim == "":
		return c.token, nil
	case o.Claim != history.ClaimsNoBlob:
		claims.BlobID = &blob.ID{}
		id := map[history.Claim]string{history.ClaimsBlob: o.BlobID, history.ClaimsSite: o.SiteID}[o.Claim]
		if err := claims.BlobID.UnmarshalText([]byte(id)); err != nil {
			return "", err
		}
	}
	return signedtoken.SignClaims(claims, c.issuerKey)
}

// createCredential returns the name of a new credential, once every gateway accepts it.
func (s *scheduler) createCredential(ctx context.Context) (string, error) {
	publicKey, issuerKey, err := ed25519.GenerateKey(nil)
	if err != nil {
		return "", err
	}
	encodedKey, err := x509.MarshalPKIXPublicKey(publicKey)
	if err != nil {
		return "", err
	}
	name := "credential-" + time.Now().Format("150405")
	c := credential{token: cryptorand.Text(), serviceToken: cryptorand.Text(), issuerKey: issuerKey, expiryTime: time.Now().Add(longTTL)}
	// A gateway that knows the last of these knows all.
	for _, change := range []control.PolicyChange{
		{AddIssuer: &membership.Issuer{Name: name, PublicKey: string(pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: encodedKey}))}},
		{AddToken: &control.NewToken{Name: name + "-s3", Hash: membership.HashToken(c.serviceToken), IsS3Service: true}},
		{AddToken: &control.NewToken{Name: name, Hash: membership.HashToken(c.token), Owner: credentialOwner, CanDelete: true}},
	} {
		if err := s.changePolicy(ctx, change); err != nil {
			return "", err
		}
	}
	r := s.workload.recorder
	r.mutex.Lock()
	r.credentials[name] = c
	r.mutex.Unlock()
	return name, s.remote.waitForStatus(ctx, c.token, blob.ID{}, http.StatusNotFound)
}

// changePolicy repeats change until a leader has stored it. As for `gimbal block`, one that is not in force is an error.
func (s *scheduler) changePolicy(ctx context.Context, change control.PolicyChange) error {
	var listing control.PolicyListing
	err := waitForSuccess(ctx, func() (err error) {
		ctx, cancel := context.WithTimeout(ctx, retryTimeout)
		defer cancel()
		listing, err = s.lab.Cluster.Admin.ChangePolicy(ctx, change)
		return err
	})
	if err == nil && listing.IsUnenforced {
		err = errors.New("the change of the policy is not enforced, although at most f shards have failed")
	}
	return err
}
