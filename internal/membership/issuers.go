package membership

import (
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"time"

	"github.com/vanterra/gimbal/internal/signedtoken"
)

// ErrUnknownIssuer means that the policy has no issuer with the given name.
var ErrUnknownIssuer = errors.New("the issuer is unknown or revoked")

// RevokedIssuersName is not a valid name. Its entry in Policy.Issuers has, as its PublicKey, the sorted Issuer.GetFingerprint of every
// revoked issuer, separated by spaces. Every leader of format 3 preserves that entry, whereas it drops a field that it does not know.
const RevokedIssuersName = "(revoked)"

// Issuer is a key with which an application signs tokens.
type Issuer struct {
	Name string `json:"name"`
	// PublicKey is the result of signedtoken.PublicKey.EncodePEM.
	PublicKey string `json:"public_key"`
	// Owner, unless empty, is the only owner for whom the issuer's tokens act.
	Owner     string    `json:"owner,omitempty"`
	CreatedAt time.Time `json:"created_at"`
}

// HasSameRights reports whether both issuers accept the same tokens.
func (i Issuer) HasSameRights(other Issuer) bool {
	return i.Name == other.Name && i.PublicKey == other.PublicKey && i.Owner == other.Owner
}

// GetFingerprint identifies the name and the key, which together decide whether a token is the issuer's.
func (i Issuer) GetFingerprint() string {
	hash := sha256.Sum256([]byte(i.Name + "\x00" + i.PublicKey))
	return base64.RawStdEncoding.EncodeToString(hash[:8])
}

// FindIssuer returns the issuer of that name, ErrUnknownIssuer or ErrNoPolicy. It takes no lock.
func (a *Agent) FindIssuer(name string) (Issuer, error) {
	if !a.isPolicyConfirmed.Load() {
		return Issuer{}, ErrNoPolicy
	}
	issuer, isKnown := a.policy.Load().Issuers[name]
	if !isKnown || name == RevokedIssuersName {
		return Issuer{}, ErrUnknownIssuer
	}
	return issuer, nil
}

// GetClusterID returns the name of the cluster in signed tokens.
func (a *Agent) GetClusterID() string { return signedtoken.GetClusterID(a.config.ClusterKey) }
