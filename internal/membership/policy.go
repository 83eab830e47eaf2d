package membership

import (
	"crypto/sha256"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
)

// Policy is what gateways enforce: the blocklist and the access tokens.
type Policy struct {
	Version   uint64           `cbor:"1,keyasint"`
	Blocklist map[blob.ID]bool `cbor:"2,keyasint,omitempty"`
	// Tokens are keyed by HashToken. The secrets are stored nowhere.
	Tokens map[blob.Hash]Token `cbor:"3,keyasint,omitempty"`
}

// Token describes one bearer token. Every token may write.
type Token struct {
	Name      string    `json:"name"`
	CanDelete bool      `json:"can_delete"`
	CreatedAt time.Time `json:"created_at"`
}

// HashToken returns the key of secret in Policy.Tokens. Secrets are random, so they need no salt.
func HashToken(secret string) blob.Hash {
	return sha256.Sum256([]byte(secret))
}

// IsBlocked reports whether the operator has blocked the blob id.
func (a *Agent) IsBlocked(id blob.ID) bool {
	return a.policy.Load().Blocklist[id]
}

// CanWrite reports whether secret is a valid token.
func (a *Agent) CanWrite(secret string) bool {
	_, isValid := a.policy.Load().Tokens[HashToken(secret)]
	return isValid
}

// CanDelete reports whether secret is a valid token with the right to delete.
func (a *Agent) CanDelete(secret string) bool {
	return a.policy.Load().Tokens[HashToken(secret)].CanDelete
}
