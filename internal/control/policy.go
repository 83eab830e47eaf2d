package control

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

const (
	// MaxBlockedCount limits the blocklist, which is part of every write to the StateStore.
	MaxBlockedCount = 200_000
	// maxSmallBlockedCount limits it before format 3, and limits the blocks that a checkpoint holds.
	maxSmallBlockedCount = 20_000
	// MaxTokenCount limits the access tokens.
	MaxTokenCount = 1_000

	confirmationTimeout = 2 * time.Second
)

var tokenNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$`)

// PolicyChange edits the blocklist, the tokens and the issuers. It applies whole or not at all.
type PolicyChange struct {
	Block   []blob.ID `json:"block,omitempty"`
	Unblock []blob.ID `json:"unblock,omitempty"`
	// AddToken carries only the hash of the secret, which the caller generates.
	AddToken *NewToken `json:"add_token,omitempty"`
	// RevokeTokens lists names. An unknown name is ignored, so that a repeated request succeeds.
	RevokeTokens []string `json:"revoke_tokens,omitempty"`
	// AddIssuer gets its CreatedAt from the controller. RevokeIssuers is like RevokeTokens.
	AddIssuer     *membership.Issuer `json:"add_issuer,omitempty"`
	RevokeIssuers []string           `json:"revoke_issuers,omitempty"`
}

// NewToken describes a token to add.
type NewToken struct {
	Name string    `json:"name"`
	Hash blob.Hash `json:"hash"`
	// Owner defaults to Name. CanDeleteAll implies CanDelete.
	Owner        string `json:"owner,omitempty"`
	CanDelete    bool   `json:"can_delete"`
	CanDeleteAll bool   `json:"can_delete_all,omitempty"`
	// IsS3Service excludes Owner and the other rights.
	IsS3Service bool `json:"is_s3_service,omitempty"`
}

func (n NewToken) validate(current *committee.Committee) error {
	owner := cmp.Or(n.Owner, n.Name)
	switch {
	case !tokenNamePattern.MatchString(n.Name):
		return newInvalidError("token name %q does not match %s", n.Name, tokenNamePattern)
	case !tokenNamePattern.MatchString(owner):
		return newInvalidError("owner %q does not match %s", owner, tokenNamePattern)
	case (owner != n.Name || n.CanDeleteAll) && current.GetFormat() < committee.ReferenceFormat:
		// A format 1 controller would drop both fields at its next change of the policy.
		return newInvalidError("a separate owner and the right to delete all references need format 2: finish the upgrade")
	case n.IsS3Service && (n.Owner != "" || n.CanDelete || n.CanDeleteAll):
		return newInvalidError("a service token has no owner and no other right")
	case n.IsS3Service && current.GetFormat() < committee.AccessFormat:
		return newInvalidError("a service token needs format 3: finish the upgrade")
	}
	return nil
}

// PolicyListing is the policy without the hashes of the tokens. Only the reply to an empty change lists over
// maxSmallBlockedCount blocked IDs; any other then lists none.
type PolicyListing struct {
	Version uint64              `json:"version"`
	Blocked []blob.ID           `json:"blocked"`
	Tokens  []membership.Token  `json:"tokens"`
	Issuers []membership.Issuer `json:"issuers,omitempty"`
	// StaleGateways names the known gateways that have not confirmed Version.
	StaleGateways []string `json:"stale_gateways"`
	// LacksReplicas means that fewer than 2f + 1 shards store Version, so a gateway that starts while no
	// controller answers may take an older policy for the current one.
	LacksReplicas bool `json:"lacks_witnesses"`
	// IsUnenforced, after a block or a revocation, means that f + 1 shards of a partition lack Version too. They could go on
	// confirming the older policy of StaleGateways.
	IsUnenforced bool `json:"is_unenforced,omitempty"`
	// PendingRevocations names the tokens that were revoked before the leader's recovery, which has yet to end.
	// Too few nodes may store such a revocation, so a client may have to repeat it.
	PendingRevocations []string `json:"pending_revocations,omitempty"`
	// PendingIssuerRevocations is the same for issuers.
	PendingIssuerRevocations []string `json:"pending_issuer_revocations,omitempty"`
}

// ChangePolicy stores change, waits briefly for the checkpoint replicas and gateways to confirm it, and
// returns the resulting policy. An empty change only lists it.
func (c *Controller) ChangePolicy(ctx context.Context, change PolicyChange) (PolicyListing, error) {
	t, err := c.waitForUsableTerm(ctx, func(t *term) bool { return change.isRestriction() && t.recovery.allowsRestrictionsLocked() })
	if err == nil && change.removesAccess() {
		err = t.getSnapshot().checkRevocableCaller(ctx, "block blobs and revoke tokens")
	}
	if err == nil {
		err = t.commitPolicy(func(next *snapshot) error { return t.policy.editPolicy(next, change) })
	}
	if err != nil {
		return PolicyListing{}, err
	}
	changed := t.getSnapshot()
	policy := changed.policy
	listing := PolicyListing{
		Version: policy.Version,
		Blocked: []blob.ID{},
		Tokens:  []membership.Token{},
	}
	listing.PendingRevocations = slices.Sorted(maps.Keys(changed.Restrictions.RevokedTokens))
	listing.PendingIssuerRevocations = slices.Sorted(maps.Keys(changed.Restrictions.RevokedIssuers))
	listing.Issuers = listIssuers(policy)
	for _, token := range policy.Tokens {
		listing.Tokens = append(listing.Tokens, token.ApplyDefaults())
	}
	if len(policy.Blocklist) <= maxSmallBlockedCount || change.isEmpty() {
		listing.Blocked = append(listing.Blocked, policy.Blocklist...)
	}
	slices.SortFunc(listing.Tokens, func(a, b membership.Token) int { return strings.Compare(a.Name, b.Name) })
	if err := t.policy.waitForDelivery(ctx, &listing); err != nil {
		return listing, err
	}
	if err := t.policy.checkRestrictionStored(change, changed); err != nil || !change.removesAccess() {
		return listing, err
	}
	err = t.policy.waitForEnforcement(ctx, &listing)
	return listing, err
}

// policyWriter applies an operator's changes of the policy, and follows their delivery.
type policyWriter struct {
	*leaderState

	// checkSemaphore guards the start and the result of the latest check of confirmPolicyVersion.
	checkSemaphore chan struct{}
	checkStartTime time.Time
	checkedVersion uint64
}

func (w *policyWriter) editPolicy(next *snapshot, change PolicyChange) error {
	if !next.isRecovered && change.isRestriction() {
		return w.restrictPolicy(next, change)
	}
	if !next.isRecovered {
		return errNotLeader
	}
	policy := copyWithEdits(next.policy, change)
	if added := change.AddToken; added != nil && (added.Name == "" || policy.Tokens[added.Hash].Name != added.Name) {
		if err := added.validate(next.committee); err != nil {
			return err
		}
		for _, token := range policy.Tokens {
			if token.Name == added.Name {
				return newInvalidError("a token named %q exists", added.Name)
			}
		}
		policy.Tokens[added.Hash] = membership.Token{
			Name: added.Name, Owner: cmp.Or(added.Owner, added.Name), CreatedAt: w.config.Now(),
			CanDelete: added.CanDelete || added.CanDeleteAll, CanDeleteAll: added.CanDeleteAll, IsS3Service: added.IsS3Service,
		}
	}
	if change.AddIssuer != nil {
		issuer := *change.AddIssuer
		issuer.CreatedAt = w.config.Now()
		if err := addIssuer(&policy, issuer, next.committee); err != nil {
			return err
		}
	}
	if err := checkPolicySize(policy, next.committee); err != nil {
		return err
	}
	if !areRulesEqual(policy, next.policy) {
		w.editor.replacePolicy(next, policy)
	}
	return nil
}

// copyWithEdits returns policy with change applied, except for its additions. It does not modify the maps of policy.
func copyWithEdits(policy membership.Policy, change PolicyChange) membership.Policy {
	policy.Blocklist, policy.Tokens = policy.Blocklist.WithChanges(change.Block, change.Unblock), maps.Clone(policy.Tokens)
	allocateMap(&policy.Tokens)
	maps.DeleteFunc(policy.Tokens, func(_ blob.Hash, token membership.Token) bool {
		return slices.Contains(change.RevokeTokens, token.Name)
	})
	policy.Issuers = maps.Clone(policy.Issuers)
	for _, name := range change.RevokeIssuers {
		if issuer, isKnown := policy.Issuers[name]; isKnown && name != membership.RevokedIssuersName {
			setRevokedIssuers(&policy, append(getRevokedIssuers(policy), issuer.GetFingerprint()))
			delete(policy.Issuers, name)
		}
	}
	return policy
}

func checkPolicySize(policy membership.Policy, current *committee.Committee) error {
	if len(policy.Blocklist) > maxSmallBlockedCount && current.GetFormat() < committee.AccessFormat {
		return newInvalidError("over %d blocked blobs need format 3: finish the upgrade", maxSmallBlockedCount)
	}
	if len(policy.Blocklist) > MaxBlockedCount || len(policy.Tokens) > MaxTokenCount {
		return newInvalidError("the limits are %d blocked blobs and %d tokens", MaxBlockedCount, MaxTokenCount)
	}
	return nil
}

// waitForDelivery waits briefly until a quorum of checkpoint replicas and every gateway that is up have the version of
// listing, and records there who lacks it.
func (w *policyWriter) waitForDelivery(ctx context.Context, listing *PolicyListing) error {
	_, err := w.pollUntil(ctx, confirmationTimeout, func() bool { return !w.recordDeliveryLocked(listing) })
	return err
}

// recordDeliveryLocked records in listing who lacks its version, and reports whether one of them is worth waiting for.
func (w *policyWriter) recordDeliveryLocked(listing *PolicyListing) (isAwaited bool) {
	hasVersion := func(s *session) bool { return s.policyVersion >= listing.Version }
	listing.StaleGateways = []string{}
	listing.LacksReplicas = !w.countVotesLocked(w.checkpointReplicas, hasVersion).isQuorum()
	isAwaited = listing.LacksReplicas
	for peer, s := range w.sessions {
		if peer.Role == identity.RoleGateway && !hasVersion(s) {
			listing.StaleGateways, isAwaited = append(listing.StaleGateways, peer.ID), isAwaited || !s.isDown()
		}
	}
	for _, gateway := range w.describeGatewaysLocked(w.current) {
		if w.sessions[identity.Peer{Role: identity.RoleGateway, ID: gateway.ID}] == nil {
			// A gateway gets downTimeout to find a new leader.
			listing.StaleGateways = append(listing.StaleGateways, gateway.ID)
			isAwaited = isAwaited || time.Since(w.startedAt) < downTimeout
		}
	}
	slices.Sort(listing.StaleGateways)
	return isAwaited
}

// restrictPolicy is editPolicy before recovery, for a change that isRestriction.
func (w *policyWriter) restrictPolicy(next *snapshot, change PolicyChange) error {
	w.mutex.Lock()
	// f + 1 shards intersect every quorum that has stored a policy or a revocation.
	hasReplicas := w.countVotesLocked(w.checkpointReplicas, (*session).isIntact).exceedsOneThird()
	isStalled := w.isStalledLocked()
	w.mutex.Unlock()
	now := w.editor.getRestrictionTime(next.policy.Version)
	switch {
	case !isStalled:
		return fmt.Errorf("%w: it is still collecting the state from the nodes", ErrUnavailable)
	case !hasReplicas || next.documents.Policy == nil:
		return fmt.Errorf("%w: it has not heard from a third of the nodes", ErrUnavailable)
	case !change.removesAccess():
		return nil
	}
	for _, id := range change.Block {
		next.Restrictions.addBlock(id, now)
	}
	for _, name := range change.RevokeTokens {
		next.Restrictions.addRevocation(name, now)
	}
	for _, name := range change.RevokeIssuers {
		next.Restrictions.addIssuerRevocation(name, now)
	}
	if len(next.Restrictions.BlockedIDs) > maxSmallBlockedCount {
		return newInvalidError("a leader that has not heard from two thirds of the nodes blocks at most %d blobs", maxSmallBlockedCount)
	}
	w.editor.applyRestrictions(next)
	return checkPolicySize(next.policy, next.committee)
}

// checkRestrictionStored returns an error if a leader has accepted change before its recovery, and no more than
// f shards store changed, the snapshot that includes it. The quorum of a leader that has lost its disk could then miss it.
func (w *policyWriter) checkRestrictionStored(change PolicyChange, changed *snapshot) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	hasChange := func(s *session) bool {
		return s.policyVersion >= changed.policy.Version && s.storedSequence >= changed.sequence
	}
	if w.current.isRecovered || !change.removesAccess() || w.countVotesLocked(w.checkpointReplicas, hasChange).exceedsOneThird() {
		return nil
	}
	return fmt.Errorf("%w: it has accepted the change, but a third of the nodes must store it to outlast the controller's disk", ErrUnavailable)
}
