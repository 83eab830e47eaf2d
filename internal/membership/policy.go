package membership

import (
	"crypto/sha256"
	"errors"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
)

// InitialTokenName is the name of a cluster's first token.
const InitialTokenName = "initial"

var (
	// ErrUnknownToken means that the policy has no token with the given secret.
	ErrUnknownToken = errors.New("unknown token")
	// ErrNoPolicy means that the process has not obtained the current policy since it started.
	ErrNoPolicy = errors.New("the current policy is unknown")
)

// Policy is what processes enforce besides the committee: the blocklist, the access tokens, their issuers and the admins.
type Policy struct {
	Version   uint64    `cbor:"1,keyasint"`
	Blocklist Blocklist `cbor:"2,keyasint,omitzero"`
	// RecoveryRevision is the checkpoint revision at which the signer recovered, or 0 if that is unknown; see IsFromLaterLeader.
	RecoveryRevision uint64 `cbor:"240,keyasint,omitempty"`
	// Tokens are keyed by HashToken. The secrets are stored nowhere.
	Tokens map[blob.Hash]Token `cbor:"3,keyasint,omitempty"`
	// Edges holds the enrolled edges by ID, from format 3 on.
	Edges map[string]Edge `cbor:"35,keyasint,omitempty"`
	// Issuers holds the keys of signed tokens by name, from format 3 on, and the entry RevokedIssuersName.
	Issuers map[string]Issuer `cbor:"70,keyasint,omitempty"`
	// Layout may be LayoutLean from format 3 on.
	Layout StorageLayout `cbor:"95,keyasint,omitempty"`
	// HasLayoutChanged means that pairs may have been stored in another layout.
	HasLayoutChanged bool `cbor:"96,keyasint,omitempty"`
	// Controllers is zero until the controllers have moved.
	Controllers ControllerSet `cbor:"10,keyasint,omitzero"`
	// Admins is a copy of the list in the checkpoint. A leader of format 2 drops it, and its successor restores it.
	Admins AdminList `cbor:"30,keyasint,omitempty"`
	// Prewarms holds the blobs that the caches keep, from format 3 on. Some may have ended.
	Prewarms map[blob.ID]Prewarm `cbor:"75,keyasint,omitempty"`
}

// IsFromLaterLeader reports whether a policy with recoveryRevision follows one with otherRevision, whatever their versions. Its
// signer has recovered every change that a quorum had stored, whereas a version may come from a clock that was ahead.
func IsFromLaterLeader(recoveryRevision, otherRevision uint64) bool {
	return otherRevision != 0 && recoveryRevision > otherRevision
}

// ControllerSet names the controllers that have replaced all those with a lower Version.
type ControllerSet struct {
	Version       uint64   `cbor:"1,keyasint"`
	PeerAddresses []string `cbor:"2,keyasint"`
}

// Token describes one bearer token. Every token may write.
type Token struct {
	Name string `json:"name"`
	// Owner owns the references that the token creates. A token of format 1 has none.
	Owner string `json:"owner"`
	// CanDelete allows deleting the references of Owner, and CanDeleteAll those of every owner.
	CanDelete    bool      `json:"can_delete"`
	CanDeleteAll bool      `json:"can_delete_all"`
	CreatedAt    time.Time `json:"created_at"`
	// IsS3Service lets the token read as any owner, and list, write and delete every owner's references of S3.
	IsS3Service bool `json:"is_s3_service,omitempty"`
}

// ApplyDefaults returns t with the owner and the rights that a token of format 1 implies.
func (t Token) ApplyDefaults() Token {
	if t.Owner == "" {
		t.Owner, t.CanDeleteAll = t.Name, t.CanDelete && t.Name == InitialTokenName
	}
	return t
}

// HashToken returns the key of secret in Policy.Tokens. Secrets are random, so they need no salt.
func HashToken(secret string) blob.Hash {
	return sha256.Sum256([]byte(secret))
}

// signedPolicy is a policy, and the history that ends with its signed encoding.
type signedPolicy struct {
	Policy
	history PolicyHistory
}

// GetSignedPolicy returns the held policy for forwarding. Without one, version is 0.
func (a *Agent) GetSignedPolicy() (version uint64, history PolicyHistory) {
	policy := a.policy.Load()
	return policy.Version, policy.history
}

// InstallPolicy verifies and adopts the result of a peer's PolicyHistory.GetUpdate. It ignores an older one.
func (a *Agent) InstallPolicy(signed []byte) error {
	defer a.lockDocuments()()
	return a.adoptPolicy(signed, a.writeFile)
}

// ConfirmPolicy states that a controller, or 2f + 1 shards, held no newer policy at some time after
// this process started. FindToken needs that: the persisted policy may list a revoked token.
func (a *Agent) ConfirmPolicy() { a.isPolicyConfirmed.Store(true) }

// IsBlocked reports whether the operator has blocked the blob id.
func (a *Agent) IsBlocked(id blob.ID) bool {
	return a.policy.Load().Blocklist.Has(id)
}

// FindToken returns the token of secret, ErrUnknownToken or ErrNoPolicy. It takes no lock.
func (a *Agent) FindToken(secret string) (Token, error) {
	if !a.isPolicyConfirmed.Load() {
		return Token{}, ErrNoPolicy
	}
	token, isKnown := a.policy.Load().Tokens[HashToken(secret)]
	if !isKnown {
		return Token{}, ErrUnknownToken
	}
	return token.ApplyDefaults(), nil
}
