package control

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

// callerKey is the context key of the identity.Credential behind a call of the control API.
type callerKey struct{}

// checkCaller returns an error if this controller knows that the caller in ctx is revoked. Only the
// leader knows, and one that lost its disk knows only after recovery, so getReadyTerm checks again.
func (c *Controller) checkCaller(ctx context.Context) error {
	t := c.term.Load()
	if t == nil {
		return nil
	}
	return t.getSnapshot().checkCredential(getCredential(ctx))
}

// getCredential returns the credential of the caller in ctx, or nil for a call from within the process.
func getCredential(ctx context.Context) *identity.Credential {
	if caller, hasCaller := ctx.Value(callerKey{}).(identity.Credential); hasCaller {
		return &caller
	}
	return nil
}

// checkCredential returns an error if s gives no access to credential, which may be nil.
func (s *snapshot) checkCredential(credential *identity.Credential) error {
	if credential == nil {
		return nil
	}
	err := membership.CheckCredential(*credential, s.committee, s.Admins)
	if errors.Is(err, membership.ErrUnlistedAdmin) && !s.isRecovered {
		return fmt.Errorf("%w: its list of admins lacks %s, but it has not heard from two thirds of the nodes", ErrUnavailable, credential.Peer)
	}
	return err
}

// queueRevocations adds peers to the pending changes. keys are the writer keys, which name the gateways.
func (s *snapshot) queueRevocations(peers []identity.Peer, keys []committee.WriterKey, isForced bool) error {
	for _, peer := range peers {
		_, isMember := s.findMember(committee.NodeID(peer.ID))
		_, isEdge := s.policy.Edges[peer.ID]
		hasWriterKey := slices.ContainsFunc(keys, func(key committee.WriterKey) bool { return key.Gateway == peer.ID })
		// A call that timed out is repeated, and its first attempt may have unregistered the node by then.
		wasRevoked := s.committee != nil && slices.ContainsFunc(s.committee.Revocations, func(revocation committee.Revocation) bool {
			return revocation.Name == committee.ProcessName{Role: peer.Role.String(), ID: peer.ID}
		})
		switch err := peer.Validate(); {
		case err != nil:
			return newInvalidError("%v", err)
		case peer.HoldsAuthority():
			return newInvalidError("%s holds the cluster's private keys, and cannot be revoked", peer)
		case peer.Role == identity.RoleAdmin:
			if err := s.revokeAdmin(peer.ID, isForced); err != nil {
				return err
			}
		case peer.Role == identity.RoleEdge && !isEdge && !isForced:
			return newInvalidError("no edge is named %q; if a restore has lost its enrollment, add --force", peer.ID)
		case peer.Role == identity.RoleNode && !isMember && !wasRevoked, peer.Role == identity.RoleGateway && !hasWriterKey:
			// Only a cluster that has skipped lost epochs can have issued a certificate to a name that it lacks.
			if s.MinEpoch == 0 {
				return newInvalidError("no %s is named %q", peer.Role, peer.ID)
			}
			if !isForced {
				return newInvalidError("no %s is named %q; if it enrolled in an epoch that was lost, add --force", peer.Role, peer.ID)
			}
		}
		if !slices.Contains(s.Changes.Revoke, peer) {
			s.Changes.Revoke = append(s.Changes.Revoke, peer)
		}
	}
	return nil
}

// getRevocations returns the revocations of draft, which succeeds the committee of s: the earlier
// ones, the pending ones, and one for each node that draft no longer lists.
func (s *snapshot) getRevocations(draft committee.Draft) []committee.Revocation {
	if s.committee == nil {
		return nil
	}
	var names []committee.ProcessName
	for _, peer := range s.Changes.Revoke {
		names = append(names, committee.ProcessName{Role: peer.Role.String(), ID: peer.ID})
	}
	return s.committee.GetNextRevocations(draft, names)
}
