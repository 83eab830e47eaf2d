package control

import (
	"context"
	"errors"
	"reflect"
	"slices"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

var errNoAuthority = errors.New("only the directory from gimbal init can add nodes, writer keys and admins")

func (c Change) isEnrollment() bool {
	return len(c.AddNodes)+len(c.AddWriterKeys) > 0 || c.IsReplacement
}

func checkAuthority(ctx context.Context) error {
	if caller := getCredential(ctx); caller != nil && !caller.Peer.HoldsAuthority() {
		return errNoAuthority
	}
	return nil
}

// checkEnrollment refuses a caller that may not approve requests. If no epoch can start and change would not alter the
// committee, it applies change and returns the stored epoch, and otherwise 0: the checkpoint replicas that an epoch lacks may be
// waiting for this enrollment.
func (c *Controller) checkEnrollment(ctx context.Context, change Change) (epoch uint64, _ error) {
	if err := checkAuthority(ctx); err != nil {
		return 0, err
	}
	if !reflect.DeepEqual(change, Change{AddNodes: change.AddNodes, AddWriterKeys: change.AddWriterKeys, IsForced: change.IsForced}) {
		return 0, nil
	}
	t, err := c.waitForTerm(ctx, true)
	if err != nil || t.guard.canStartEpoch() || !t.getSnapshot().isEnrolled(change) {
		return 0, err
	}
	err = t.commitState(func(next *snapshot) error {
		if next.isEnrolled(change) {
			next.cancelRemovals(change.AddNodes)
			epoch = next.getEpoch()
		}
		return nil
	})
	if err != nil {
		return 0, err
	}
	return epoch, nil
}

// approveReadOnly answers a change with IsReadOnly with the stored epoch, so that every later revocation voids the grant.
func (c *Controller) approveReadOnly(ctx context.Context, change Change) (ChangeResult, error) {
	if err := checkAuthority(ctx); err != nil {
		return ChangeResult{}, err
	}
	if !reflect.DeepEqual(change, Change{AddNodes: change.AddNodes, IsReadOnly: true, IsForced: change.IsForced}) {
		return ChangeResult{}, newInvalidError("read_only applies only to add_nodes")
	}
	t, err := c.waitForTerm(ctx, true)
	if err != nil {
		return ChangeResult{}, err
	}
	current := t.getSnapshot()
	for _, added := range change.AddNodes {
		if !current.isListedUnchanged(added) {
			return ChangeResult{}, newInvalidError("--read-only cannot register node %s, or change its address, zone, host or weight", added.ID)
		}
		if current.isRevocationQueued(added.ID) && !change.IsForced {
			return ChangeResult{}, newInvalidError("a revocation of node %s is queued, and will void the grant when its epoch starts; "+
				"if that epoch needs the node, add --force, start the node, and approve it again afterwards", added.ID)
		}
	}
	return ChangeResult{Epoch: current.getEpoch()}, nil
}

// isListedUnchanged reports whether the committee lists added with the same key and settings.
func (s *snapshot) isListedUnchanged(added committee.Member) bool {
	listed, isListed := s.committee.GetMember(added.ID)
	added.Lost, added.SinceEpoch = listed.Lost, listed.SinceEpoch
	return isListed && reflect.DeepEqual(added, listed)
}

func (s *snapshot) isRevocationQueued(node committee.NodeID) bool {
	return slices.Contains(s.Changes.Revoke, identity.Peer{Role: identity.RoleNode, ID: string(node)})
}

// isEnrolled reports whether the committee already lists the nodes and writer keys of change, and no pending change
// other than a removal would alter that.
func (s *snapshot) isEnrolled(change Change) bool {
	for _, added := range change.AddNodes {
		listed, _ := s.committee.GetMember(added.ID)
		pending, _ := s.findMember(added.ID)
		// A queued weight or loss does not concern the grant.
		pending.Lost, pending.Weight = listed.Lost, listed.Weight
		if !s.isListedUnchanged(added) || !reflect.DeepEqual(pending, listed) || s.isRevocationQueued(added.ID) {
			return false
		}
	}
	for _, added := range change.AddWriterKeys {
		isActive := func(listed committee.WriterKey) bool {
			return listed.PublicKey.Equal(added.PublicKey) && listed.Gateway == added.Gateway && !listed.Retired
		}
		if !slices.ContainsFunc(s.committee.WriterKeys, isActive) ||
			slices.Contains(s.Changes.Revoke, identity.Peer{Role: identity.RoleGateway, ID: added.Gateway}) {
			return false
		}
	}
	return true
}
