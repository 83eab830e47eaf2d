package control

import (
	"context"
	"fmt"
	"maps"
	"reflect"
	"slices"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

// maxAdminCount limits the names in state.Admins, revoked ones included.
const maxAdminCount = 10_000

// AdminListing is the result of Client.ListAdmins.
type AdminListing struct {
	Admins membership.AdminList
	// IsEnforced is false while the cluster's format still admits admins that the list lacks.
	IsEnforced bool
}

// ListAdmins returns the leader's list of admins. It reads the checkpoint, so a leader of format 2 answers too.
func (c *Client) ListAdmins(ctx context.Context) (AdminListing, error) {
	stored, err := c.getStoredSnapshot(ctx)
	if err != nil {
		return AdminListing{}, err
	}
	return AdminListing{Admins: stored.Admins, IsEnforced: stored.committee.GetFormat() >= committee.AccessFormat}, nil
}

// addAdmin applies a change with AddAdmin. It works while no epoch can start.
func (c *Controller) addAdmin(ctx context.Context, change Change) (result ChangeResult, _ error) {
	if err := checkAuthority(ctx); err != nil {
		return result, err
	}
	if err := (identity.Peer{Role: identity.RoleAdmin, ID: change.AddAdmin}).Validate(); err != nil {
		return result, newInvalidError("%v", err)
	}
	if !reflect.DeepEqual(change, Change{AddAdmin: change.AddAdmin, AdminKey: change.AdminKey}) {
		return result, newInvalidError("add_admin cannot be combined with another change")
	}
	t, err := c.waitForTerm(ctx, true)
	if err != nil || len(change.AdminKey) == 0 {
		return result, err
	}
	err = t.commitState(func(next *snapshot) error {
		result.Epoch = next.getEpoch()
		return next.enrollAdmin(change.AddAdmin, blob.Sum(change.AdminKey))
	})
	if err != nil {
		return result, err
	}
	listed := t.getSnapshot()
	delivery := PolicyListing{Version: listed.policy.Version}
	err = t.policy.waitForDelivery(ctx, &delivery)
	result.LacksReplicas = delivery.LacksReplicas || !listed.isRecovered
	return result, err
}

// enrollAdmin lists keyHash for name. Repeating an enrollment keeps its entry, which therefore never outranks
// a revocation that s lacks.
func (s *snapshot) enrollAdmin(name string, keyHash blob.Hash) error {
	known, isListed := s.Admins[name]
	switch {
	case isListed && !known.IsRevoked && known.KeyHash == keyHash:
		return nil
	case isListed && !known.IsRevoked:
		return newInvalidError("admin %s is already enrolled with other keys: choose another ID, or pass --replace to revoke them", name)
	case isListed && known.EnrollmentEpoch >= s.getEpoch():
		return newInvalidError("no epoch has started since the revocation of admin %s: pass --replace to start one", name)
	case !isListed && len(s.Admins) >= maxAdminCount:
		return newInvalidError("the list has %d admins, which is the limit: use the name of a revoked one", maxAdminCount)
	}
	s.Admins = s.Admins.Merge(membership.AdminList{name: {KeyHash: keyHash, EnrollmentEpoch: s.getEpoch()}})
	return nil
}

// revokeAdmin marks the entry of name as revoked. It refuses an unlisted name, which is probably misspelled, unless isForced.
func (s *snapshot) revokeAdmin(name string, isForced bool) error {
	if admin, isListed := s.Admins[name]; isListed {
		admin.IsRevoked = true
		s.Admins = s.Admins.Merge(membership.AdminList{name: admin})
	} else if !isForced && s.committee.GetRevocationEpoch(identity.RoleAdmin.String(), name) == 0 {
		return newInvalidError("no admin named %q is listed, only %q; --force revokes the name all the same", name, slices.Sorted(maps.Keys(s.Admins)))
	}
	return nil
}

// mergeAdmins adds lists to s.Admins, and marks the entries that the committee revokes.
func (s *snapshot) mergeAdmins(lists ...membership.AdminList) {
	for _, list := range lists {
		s.Admins = s.Admins.Merge(list)
	}
	revoked := membership.AdminList{}
	for name, admin := range s.Admins {
		if s.committee.GetRevocationEpoch(identity.RoleAdmin.String(), name) > admin.EnrollmentEpoch {
			admin.IsRevoked = true
			revoked[name] = admin
		}
	}
	s.Admins = s.Admins.Merge(revoked)
}

// describeUnlistedCaller returns a warning for an admin in ctx that has access only until the list is enforced, or nil.
func (s *snapshot) describeUnlistedCaller(ctx context.Context) []string {
	caller := getCredential(ctx)
	if caller == nil || s.Admins.Admits(*caller) {
		return nil
	}
	return []string{fmt.Sprintf("%s is not on the list of admins, and loses its access when format %d activates: %s",
		caller.Peer, committee.AccessFormat, membership.DescribeAdminEnrollment(caller.Peer.ID))}
}

// checkRevocableCaller refuses action to the admin in ctx if it is revoked, or may be: the leader's store may have been
// rolled back, and any checkpoint replicas short of a quorum may have been declared lost before the revocation.
func (s *snapshot) checkRevocableCaller(ctx context.Context, action string) error {
	if err := s.checkCredential(getCredential(ctx)); err != nil || checkAuthority(ctx) == nil || s.isRecovered {
		return err
	}
	return fmt.Errorf("%w: it has not heard from two thirds of the nodes, and the others may hold the revocation of an admin, "+
		"so only the directory from gimbal init can %s", ErrUnavailable, action)
}
