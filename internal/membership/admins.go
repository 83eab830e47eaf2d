package membership

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

// ErrUnlistedAdmin means that the list of admins lacks the name or the key of an admin's certificate.
var ErrUnlistedAdmin = errors.New("the certificate is not on the list of admins")

// AdminList holds the latest enrollment of every admin but identity.RootOperator, by name. A revoked admin stays in it,
// so merging lists in any order loses neither an enrollment nor a revocation. It is immutable.
type AdminList map[string]Admin

// Admin is one enrollment of an admin.
type Admin struct {
	// KeyHash is the identity.Credential.KeyHash of its certificates.
	KeyHash         blob.Hash `cbor:"1,keyasint"`
	EnrollmentEpoch uint64    `cbor:"2,keyasint"`
	IsRevoked       bool      `cbor:"3,keyasint,omitempty"`
}

// supersedes orders the entries of one name. KeyHash decides between leaders that did not know of each other.
func (a Admin) supersedes(other Admin) bool {
	if a.EnrollmentEpoch == other.EnrollmentEpoch && a.IsRevoked != other.IsRevoked {
		return a.IsRevoked
	}
	return cmp.Or(cmp.Compare(a.EnrollmentEpoch, other.EnrollmentEpoch), bytes.Compare(a.KeyHash[:], other.KeyHash[:])) > 0
}

// Merge returns the union of l and other, with the later entry of each name.
func (l AdminList) Merge(other AdminList) AdminList {
	merged := AdminList{}
	maps.Copy(merged, l)
	for name, admin := range other {
		if known, isListed := merged[name]; !isListed || admin.supersedes(known) {
			merged[name] = admin
		}
	}
	return merged
}

// Admits reports whether credential is that of no revocable admin, or has the listed and unrevoked key of its name.
func (l AdminList) Admits(credential identity.Credential) bool {
	if credential.Peer.Role != identity.RoleAdmin || credential.Peer.HoldsAuthority() {
		return true
	}
	admin, isListed := l[credential.Peer.ID]
	return isListed && !admin.IsRevoked && admin.KeyHash == credential.KeyHash
}

// CheckCredential returns an error that wraps identity.ErrRevoked or ErrUnlistedAdmin if credential has no access.
// current may be nil. Before committee.AccessFormat, admins need not be complete, and refuses only those that it revokes.
func CheckCredential(credential identity.Credential, current *committee.Committee, admins AdminList) error {
	if err := credential.CheckRevocation(current.GetRevocationEpoch); err != nil || admins.Admits(credential) {
		return err
	}
	if admin := admins[credential.Peer.ID]; admin.IsRevoked && admin.KeyHash == credential.KeyHash {
		return fmt.Errorf("%w: %s lost its access, and must enroll again", identity.ErrRevoked, credential.Peer)
	}
	if current.GetFormat() < committee.AccessFormat {
		return nil
	}
	return fmt.Errorf("%w: %s", ErrUnlistedAdmin, DescribeAdminEnrollment(credential.Peer.ID))
}

// DescribeAdminEnrollment tells the unlisted admin name how to get on the list.
func DescribeAdminEnrollment(name string) string {
	return fmt.Sprintf("run 'gimbal enroll request admin %s' in its directory, 'gimbal enroll approve' in the one from gimbal init, "+
		"and then 'gimbal enroll accept'", name)
}

// CheckCredential applies the held committee and policy to the credential of a peer. It takes no lock.
func (a *Agent) CheckCredential(credential identity.Credential) error {
	return CheckCredential(credential, a.GetCommittee(), a.policy.Load().Admins)
}
