package control

import (
	"context"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/identity"
	"github.com/vanterra/gimbal/internal/membership"
)

const (
	// MaxBlockedCount limits the blocklist, which every gateway holds whole.
	MaxBlockedCount = 20_000
	// MaxTokenCount limits the access tokens.
	MaxTokenCount = 1_000

	confirmationTimeout = 2 * time.Second
)

var tokenNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$`)

// PolicyChange edits the blocklist and the tokens. It applies whole or not at all.
type PolicyChange struct {
	Block   []blob.ID `json:"block,omitempty"`
	Unblock []blob.ID `json:"unblock,omitempty"`
	// AddToken carries only the hash of the secret, which the caller generates.
	AddToken *NewToken `json:"add_token,omitempty"`
	// RevokeTokens lists names. An unknown name is ignored, so that a repeated request succeeds.
	RevokeTokens []string `json:"revoke_tokens,omitempty"`
}

// NewToken describes a token to add.
type NewToken struct {
	Name      string    `json:"name"`
	Hash      blob.Hash `json:"hash"`
	CanDelete bool      `json:"can_delete"`
}

// PolicyListing is the policy without the hashes of the tokens.
type PolicyListing struct {
	Version uint64             `json:"version"`
	Blocked []blob.ID          `json:"blocked"`
	Tokens  []membership.Token `json:"tokens"`
	// StaleGateways names the known gateways that have not confirmed Version.
	StaleGateways []string `json:"stale_gateways"`
}

// ChangePolicy stores change, waits briefly for the gateways that are up to confirm it, and
// returns the resulting policy. An empty change only lists it.
func (c *Controller) ChangePolicy(ctx context.Context, change PolicyChange) (PolicyListing, error) {
	t, err := c.getReadyTerm(ctx)
	if err == nil {
		err = t.commitState(func(next *snapshot) error { return t.editPolicy(next, change) })
	}
	if err != nil {
		return PolicyListing{}, err
	}
	policy := t.getSnapshot().policy
	listing := PolicyListing{
		Version: policy.Version,
		Blocked: slices.AppendSeq([]blob.ID{}, maps.Keys(policy.Blocklist)),
		Tokens:  slices.AppendSeq([]membership.Token{}, maps.Values(policy.Tokens)),
	}
	slices.SortFunc(listing.Blocked, blob.CompareIDs)
	slices.SortFunc(listing.Tokens, func(a, b membership.Token) int { return strings.Compare(a.Name, b.Name) })
	listing.StaleGateways, err = t.waitForGateways(ctx, policy.Version)
	return listing, err
}

func (t *term) editPolicy(next *snapshot, change PolicyChange) error {
	if !next.isRecovered {
		return errNotLeader
	}
	policy := membership.Policy{Blocklist: maps.Clone(next.policy.Blocklist), Tokens: maps.Clone(next.policy.Tokens)}
	allocateMap(&policy.Blocklist)
	allocateMap(&policy.Tokens)
	for _, id := range change.Block {
		policy.Blocklist[id] = true
	}
	for _, id := range change.Unblock {
		delete(policy.Blocklist, id)
	}
	maps.DeleteFunc(policy.Tokens, func(_ blob.Hash, token membership.Token) bool {
		return slices.Contains(change.RevokeTokens, token.Name)
	})
	if added := change.AddToken; added != nil && (added.Name == "" || policy.Tokens[added.Hash].Name != added.Name) {
		if !tokenNamePattern.MatchString(added.Name) {
			return newInvalidError("token name %q does not match %s", added.Name, tokenNamePattern)
		}
		for _, token := range policy.Tokens {
			if token.Name == added.Name {
				return newInvalidError("a token named %q exists", added.Name)
			}
		}
		policy.Tokens[added.Hash] = membership.Token{Name: added.Name, CanDelete: added.CanDelete, CreatedAt: t.config.Now()}
	}
	if len(policy.Blocklist) > MaxBlockedCount || len(policy.Tokens) > MaxTokenCount {
		return newInvalidError("the limits are %d blocked blobs and %d tokens", MaxBlockedCount, MaxTokenCount)
	}
	if !maps.Equal(policy.Blocklist, next.policy.Blocklist) || !maps.Equal(policy.Tokens, next.policy.Tokens) {
		// The clock keeps a rolled-back controller from reusing a version that only an absent gateway holds.
		policy.Version = max(next.policy.Version+1, uint64(max(0, t.config.Now().UnixMilli())))
		next.setPolicy(policy, t.config.ClusterKey)
	}
	return nil
}

// waitForGateways returns the gateways that lack version once all that are up have it, or after a timeout.
func (t *term) waitForGateways(ctx context.Context, version uint64) ([]string, error) {
	var stale []string
	_, err := t.pollUntil(ctx, confirmationTimeout, func() bool {
		stale = []string{}
		isAwaited := false
		for peer, s := range t.sessions {
			if peer.Role == identity.RoleGateway && s.policyVersion < version {
				stale, isAwaited = append(stale, peer.ID), isAwaited || !s.isDown()
			}
		}
		return !isAwaited
	})
	slices.Sort(stale)
	return stale, err
}
