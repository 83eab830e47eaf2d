package control

import (
	"fmt"
	"maps"
	"slices"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/membership"
)

// A leader that cannot recover does not know whether an absent node holds a newer policy. It still blocks blobs and
// revokes tokens, in a policy whose version only increments its predecessor's. Ordinary versions are Unix milliseconds,
// so a newer policy replaces that one, and the leader applies its restrictions again.

// restrictions are the blocks and token revocations that a leader has accepted before its recovery.
type restrictions struct {
	// UnixMilli is the time of the latest one. A policy with a higher version was made after it.
	UnixMilli     uint64           `cbor:"1,keyasint"`
	BlockedIDs    map[blob.ID]bool `cbor:"2,keyasint,omitempty"`
	RevokedTokens map[string]bool  `cbor:"3,keyasint,omitempty"`
}

func (c PolicyChange) isRestriction() bool { return len(c.Unblock) == 0 && c.AddToken == nil }

// restrictPolicy is editPolicy before recovery, for a change that isRestriction.
func (t *term) restrictPolicy(next *snapshot, change PolicyChange) error {
	t.mutex.Lock()
	// f + 1 shards intersect every quorum that has stored a policy or a revocation.
	hasWitnesses := t.countVotesLocked(t.witnesses, (*session).isIntact).exceedsOneThird()
	isStalled := t.isStalledLocked()
	t.mutex.Unlock()
	now := t.getUnixMilli()
	switch {
	case !isStalled:
		return fmt.Errorf("%w: it is still collecting the state from the nodes", ErrUnavailable)
	case !hasWitnesses || next.documents.Policy == nil:
		return fmt.Errorf("%w: it has not heard from a third of the nodes", ErrUnavailable)
	case len(change.Block)+len(change.RevokeTokens) == 0:
		return nil
	case next.policy.Version >= now:
		// The version of an unknown successor may then be an increment too.
		return fmt.Errorf("%w: it has not heard from two thirds of the nodes, and its clock is behind the policy's", ErrUnavailable)
	}
	pending := &next.Restrictions
	pending.UnixMilli = now
	allocateMap(&pending.BlockedIDs)
	allocateMap(&pending.RevokedTokens)
	for _, id := range change.Block {
		pending.BlockedIDs[id] = true
	}
	for _, name := range change.RevokeTokens {
		pending.RevokedTokens[name] = true
	}
	t.applyRestrictions(next)
	return checkPolicySize(next.policy)
}

// checkRestrictionStored returns an error if a leader has accepted change before its recovery, and no more than
// f shards store policyVersion. The quorum of a leader that has lost its disk could then miss it.
func (t *term) checkRestrictionStored(change PolicyChange, policyVersion uint64) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	hasVersion := func(s *session) bool { return s.policyVersion >= policyVersion }
	if t.current.isRecovered || len(change.Block)+len(change.RevokeTokens) == 0 || t.countVotesLocked(t.witnesses, hasVersion).exceedsOneThird() {
		return nil
	}
	return fmt.Errorf("%w: it has accepted the change, but a third of the nodes must store it to outlast the controller's disk", ErrUnavailable)
}

// applyRestrictions adds next.Restrictions to a policy that precedes them.
func (t *term) applyRestrictions(next *snapshot) {
	pending := next.Restrictions
	if next.policy.Version >= pending.UnixMilli {
		return
	}
	policy := copyWithEdits(next.policy, PolicyChange{
		Block: slices.Collect(maps.Keys(pending.BlockedIDs)), RevokeTokens: slices.Collect(maps.Keys(pending.RevokedTokens)),
	})
	if !areRulesEqual(policy, next.policy) {
		policy.Version++
		next.setPolicy(policy, t.config.ClusterKey)
	}
}

// finishRestrictions gives the restricted policy of a leader that has recovered an ordinary version.
func (t *term) finishRestrictions(next *snapshot) {
	if next.Restrictions.UnixMilli != 0 {
		next.Restrictions = restrictions{}
		t.replacePolicy(next, next.policy)
	}
}

func areRulesEqual(a, b membership.Policy) bool {
	return maps.Equal(a.Blocklist, b.Blocklist) && maps.Equal(a.Tokens, b.Tokens)
}
