package client

import (
	"crypto"
	"fmt"

	"github.com/vanterra/gimbal/internal/signedtoken"
)

// Claims are the content of a signed token. Issuer, Owner, Scope and ExpiresAt are required.
type Claims = signedtoken.Claims

// Scope is a set of rights, such as ScopeRead | ScopeWrite.
type Scope = signedtoken.Scope

// The rights of a signed token.
const (
	ScopeRead   = signedtoken.ScopeRead
	ScopeWrite  = signedtoken.ScopeWrite
	ScopeDelete = signedtoken.ScopeDelete
)

// ParsePrivateKey parses the unencrypted PEM of an issuer's Ed25519, P-256 or RSA key.
func ParsePrivateKey(pem []byte) (crypto.Signer, error) {
	return signedtoken.ParsePrivateKey(string(pem))
}

// SignToken returns a token for Config.Token or GetSignedURL. Its times are rounded down to seconds.
func SignToken(claims Claims, key crypto.Signer) (string, error) {
	token, err := signedtoken.SignClaims(claims, key)
	if err != nil {
		return "", fmt.Errorf("sign a token: %w", err)
	}
	return token, nil
}

// GetSignedURL returns the URL below Config.URL that reads id with a signed token.
func (c *Client) GetSignedURL(id ID, token string) string {
	return c.baseURLs[0] + "/v1/signed/" + token + "/blobs/" + id.String()
}
