package control

import (
	"fmt"
	"maps"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/membership"
)

// A leader that cannot recover does not know whether an absent node holds a newer policy. It still blocks blobs and
// revokes tokens, in a policy whose version only increments its predecessor's. Ordinary versions are Unix milliseconds,
// so a newer policy replaces that one. The restrictions are therefore in the checkpoint too, which the witnesses store:
// every later leader merges them, and applies each to the policies that precede it.

// restrictions are the blocks and token revocations that leaders have accepted before their recovery, each with its
// time in Unix milliseconds. A policy of at least that version includes it, or has undone it.
type restrictions struct {
	// UnixMilli is the time of the latest one.
	UnixMilli     uint64             `cbor:"1,keyasint"`
	BlockedIDs    map[blob.ID]uint64 `cbor:"4,keyasint,omitempty"`
	RevokedTokens map[string]uint64  `cbor:"5,keyasint,omitempty"`
}

func (r *restrictions) addBlock(id blob.ID, unixMilli uint64) {
	allocateMap(&r.BlockedIDs)
	r.BlockedIDs[id], r.UnixMilli = max(r.BlockedIDs[id], unixMilli), max(r.UnixMilli, unixMilli)
}

func (r *restrictions) addRevocation(tokenName string, unixMilli uint64) {
	allocateMap(&r.RevokedTokens)
	r.RevokedTokens[tokenName], r.UnixMilli = max(r.RevokedTokens[tokenName], unixMilli), max(r.UnixMilli, unixMilli)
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
	return change
}

func (c PolicyChange) isRestriction() bool { return len(c.Unblock) == 0 && c.AddToken == nil }

// allowsRestrictionsLocked reports whether a call may proceed to restrictPolicy. A restriction signs no committee, so
// beside f + 1 intact shards it need not wait for unmounted disks.
func (t *term) allowsRestrictionsLocked() bool {
	return t.checkGenesisLocked() == nil || t.countSessionVotesLocked(t.witnesses, (*session).isIntact).exceedsOneThird()
}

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
	for _, id := range change.Block {
		next.Restrictions.addBlock(id, now)
	}
	for _, name := range change.RevokeTokens {
		next.Restrictions.addRevocation(name, now)
	}
	t.applyRestrictions(next)
	return checkPolicySize(next.policy)
}

// checkRestrictionStored returns an error if a leader has accepted change before its recovery, and no more than
// f shards store changed, the snapshot that includes it. The quorum of a leader that has lost its disk could then miss it.
func (t *term) checkRestrictionStored(change PolicyChange, changed *snapshot) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	hasChange := func(s *session) bool {
		return s.policyVersion >= changed.policy.Version && s.storedSequence >= changed.sequence
	}
	if t.current.isRecovered || len(change.Block)+len(change.RevokeTokens) == 0 || t.countVotesLocked(t.witnesses, hasChange).exceedsOneThird() {
		return nil
	}
	return fmt.Errorf("%w: it has accepted the change, but a third of the nodes must store it to outlast the controller's disk", ErrUnavailable)
}

// mergeRestrictions adds other to next.Restrictions, and applies the result.
func (t *term) mergeRestrictions(next *snapshot, other restrictions) {
	for id, unixMilli := range other.BlockedIDs {
		next.Restrictions.addBlock(id, unixMilli)
	}
	for name, unixMilli := range other.RevokedTokens {
		next.Restrictions.addRevocation(name, unixMilli)
	}
	if t.applyRestrictions(next); next.isRecovered {
		t.finishRestrictions(next)
	}
}

// applyRestrictions adds to the policy those of next.Restrictions that it precedes.
func (t *term) applyRestrictions(next *snapshot) {
	if next.documents.Policy == nil || next.policy.Version >= next.Restrictions.UnixMilli {
		return
	}
	policy := copyWithEdits(next.policy, next.Restrictions.getChangeAfter(next.policy.Version))
	if !areRulesEqual(policy, next.policy) {
		policy.Version++
		next.setPolicy(policy, t.config.ClusterKey)
	}
}

// finishRestrictions gives the restricted policy of a leader that has recovered an ordinary version.
func (t *term) finishRestrictions(next *snapshot) {
	if next.policy.Version < next.Restrictions.UnixMilli {
		t.replacePolicy(next, next.policy)
	}
	next.Restrictions = restrictions{}
}

// storesRestrictionsLocked reports whether node gets the policy and the checkpoint of a leader that has not recovered.
// A node that lacks either gets neither, since it could then confirm an outdated one.
func (t *term) storesRestrictionsLocked(node committee.NodeID, poll membership.Heartbeat) bool {
	return t.current.Restrictions.UnixMilli != 0 && t.witnesses[node] > 0 && poll.CheckpointHash != blob.Hash{} && poll.PolicyVersion > 0
}

func areRulesEqual(a, b membership.Policy) bool {
	return maps.Equal(a.Blocklist, b.Blocklist) && maps.Equal(a.Tokens, b.Tokens)
}
