package control

import (
	"maps"
	"slices"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/membership"
)

// A leader that cannot recover does not know whether an absent node holds a newer policy. It still blocks blobs and
// revokes tokens, in a policy whose version only increments its predecessor's. Ordinary versions are Unix milliseconds,
// so a newer policy replaces that one. The restrictions are therefore in the checkpoint too, which the checkpoint replicas store:
// every later leader merges them, and applies each to the policies that precede it.

const (
	// The bits of a version from generationSize up count the restrictions that found a policy ahead of the clock.
	generationSize = 1 << 44
	// A version that is over maxVersionLead ahead of the clock advances by versionStride, which exceeds the increments of an outage.
	maxVersionLead, versionStride = 1000, 1 << 15
)

// getVersionTime returns the present Unix milliseconds in the generation of version.
func (e *stateEditor) getVersionTime(version uint64) uint64 {
	return version - version%generationSize + e.getUnixMilli()
}

// getNextVersion returns the ordinary version that follows version.
func (e *stateEditor) getNextVersion(version uint64) uint64 {
	now := e.getVersionTime(version)
	if version > now+maxVersionLead {
		return version + versionStride
	}
	return max(version+1, now)
}

// getRestrictionTime returns a time that follows the policy with version, and its unknown successors. After a clock was ahead, only
// the next generation does. The recovery then moves the policy there, so that its versions follow the clock again.
func (e *stateEditor) getRestrictionTime(version uint64) uint64 {
	now := e.getVersionTime(version)
	if version >= now {
		return now + generationSize
	}
	return now
}

// restrictions are the blocks and revocations that leaders have accepted before their recovery, each with its
// time from getRestrictionTime. A policy of at least that version includes it, or has undone it.
type restrictions struct {
	// UnixMilli is the time of the latest one.
	UnixMilli      uint64             `cbor:"1,keyasint"`
	BlockedIDs     map[blob.ID]uint64 `cbor:"4,keyasint,omitempty"`
	RevokedTokens  map[string]uint64  `cbor:"5,keyasint,omitempty"`
	RevokedIssuers map[string]uint64  `cbor:"70,keyasint,omitempty"`
}

func (r *restrictions) addBlock(id blob.ID, unixMilli uint64) {
	allocateMap(&r.BlockedIDs)
	r.BlockedIDs[id], r.UnixMilli = max(r.BlockedIDs[id], unixMilli), max(r.UnixMilli, unixMilli)
}

func (r *restrictions) addRevocation(tokenName string, unixMilli uint64) {
	allocateMap(&r.RevokedTokens)
	r.RevokedTokens[tokenName], r.UnixMilli = max(r.RevokedTokens[tokenName], unixMilli), max(r.UnixMilli, unixMilli)
}

func (r *restrictions) addIssuerRevocation(name string, unixMilli uint64) {
	allocateMap(&r.RevokedIssuers)
	r.RevokedIssuers[name], r.UnixMilli = max(r.RevokedIssuers[name], unixMilli), max(r.UnixMilli, unixMilli)
}

// getChangeAfter returns the restrictions that are later than policyVersion.
func (r *restrictions) getChangeAfter(policyVersion uint64) (change PolicyChange) {
	for id, unixMilli := range r.BlockedIDs {
		if unixMilli > policyVersion {
			change.Block = append(change.Block, id)
		}
	}
	for name, unixMilli := range r.RevokedTokens {
		if unixMilli > policyVersion {
			change.RevokeTokens = append(change.RevokeTokens, name)
		}
	}
	for name, unixMilli := range r.RevokedIssuers {
		if unixMilli > policyVersion {
			change.RevokeIssuers = append(change.RevokeIssuers, name)
		}
	}
	return change
}

func (c PolicyChange) isRestriction() bool {
	return len(c.Unblock) == 0 && c.AddToken == nil && c.AddIssuer == nil
}

func (c PolicyChange) isEmpty() bool { return c.isRestriction() && !c.removesAccess() }

func (c PolicyChange) removesAccess() bool {
	return len(c.Block)+len(c.RevokeTokens)+len(c.RevokeIssuers) > 0
}

// mergeRestrictions adds other to next.Restrictions, and applies the result.
func (e *stateEditor) mergeRestrictions(next *snapshot, other restrictions) {
	for id, unixMilli := range other.BlockedIDs {
		next.Restrictions.addBlock(id, unixMilli)
	}
	for name, unixMilli := range other.RevokedTokens {
		next.Restrictions.addRevocation(name, unixMilli)
	}
	for name, unixMilli := range other.RevokedIssuers {
		next.Restrictions.addIssuerRevocation(name, unixMilli)
	}
	if e.applyRestrictions(next); next.isRecovered {
		e.finishRestrictions(next)
	}
}

// mergePolicy merges the policy of other into next. Before its recovery, a leader cannot sign a merge, which might outrank a
// policy that it has yet to collect. So it keeps the policy of the latest leader, and collects a higher version again afterwards.
func (e *stateEditor) mergePolicy(next, other *snapshot) {
	ownRevision, otherRevision := next.policy.RecoveryRevision, other.policy.RecoveryRevision
	switch {
	case !next.isRecovered && membership.IsFromLaterLeader(ownRevision, otherRevision):
	case other.policy.Version > next.policy.Version, !next.isRecovered && membership.IsFromLaterLeader(otherRevision, ownRevision):
		e.adoptPolicy(next, other)
	}
}

// adoptPolicy replaces the policy of next with that of other, which follows it or has a higher version. A leader that has recovered holds every
// change that a quorum has stored, and other may precede those changes if its signer's clock was ahead. So other can only remove access.
func (e *stateEditor) adoptPolicy(next, other *snapshot) {
	own, merged := next.policy, other.policy
	next.policy, next.documents.Policy = other.policy, other.documents.Policy
	if !next.isRecovered || merged.Controllers.Version > own.Controllers.Version {
		return
	}
	merged = copyWithEdits(merged, PolicyChange{Block: own.Blocklist})
	maps.DeleteFunc(merged.Tokens, func(hash blob.Hash, _ membership.Token) bool {
		_, isKnown := own.Tokens[hash]
		return !isKnown
	})
	maps.DeleteFunc(merged.Issuers, func(name string, issuer membership.Issuer) bool { return !issuer.HasSameRights(own.Issuers[name]) })
	setRevokedIssuers(&merged, slices.Concat(getRevokedIssuers(other.policy), getRevokedIssuers(own)))
	merged.RecoveryRevision = max(merged.RecoveryRevision, own.RecoveryRevision)
	if !areRulesEqual(merged, other.policy) || merged.RecoveryRevision != other.policy.RecoveryRevision {
		e.replacePolicy(next, merged)
	}
}

// applyRestrictions adds to the policy those of next.Restrictions that it precedes.
func (e *stateEditor) applyRestrictions(next *snapshot) {
	if next.documents.Policy == nil || next.policy.Version >= next.Restrictions.UnixMilli {
		return
	}
	policy := copyWithEdits(next.policy, next.Restrictions.getChangeAfter(next.policy.Version))
	if !areRulesEqual(policy, next.policy) {
		policy.Version++
		next.setPolicy(policy, e.config.ClusterKey)
	}
}

// finishRestrictions gives the restricted policy of a leader that has recovered an ordinary version.
func (e *stateEditor) finishRestrictions(next *snapshot) {
	if next.policy.Version < next.Restrictions.UnixMilli {
		e.replacePolicy(next, next.policy)
	}
	next.Restrictions = restrictions{}
}

func areRulesEqual(a, b membership.Policy) bool {
	return slices.Equal(a.Blocklist, b.Blocklist) && maps.Equal(a.Tokens, b.Tokens) &&
		maps.EqualFunc(a.Issuers, b.Issuers, membership.Issuer.HasSameRights)
}
