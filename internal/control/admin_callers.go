package control

import (
	"crypto/x509"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

// The state lacks the admins that an earlier release or a lost state enrolled, so a leader learns them from their calls.

// observeAdminCall keeps the key in certificate, which belongs to the admin caller, for recordAdminCallers.
func (c *Controller) observeAdminCall(caller identity.Credential, certificate *x509.Certificate) {
	t := c.term.Load()
	if t == nil {
		return
	}
	key := adminKey{Hash: blob.Sum(certificate.RawSubjectPublicKeyInfo), EnrollmentEpoch: caller.EnrollmentEpoch}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	allocateMap(&t.adminCallers)
	t.adminCallers[caller.Peer.ID] = key
}

// findUnrecordedAdmins returns the callers whose key is valid in s, and for whose name s records no valid key.
func (t *term) findUnrecordedAdmins(s *snapshot) (admins map[string]adminKey) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for name, key := range t.adminCallers {
		if !s.hasValidAdminKey(name) && !s.isAdminKeyRevoked(name, key) {
			allocateMap(&admins)
			admins[name] = key
		}
	}
	return admins
}

// recordAdminCallers adds the result of findUnrecordedAdmins to next.
func (t *term) recordAdminCallers(next *snapshot) {
	for name, key := range t.findUnrecordedAdmins(next) {
		allocateMap(&next.Admins)
		allocateMap(&next.AdminKeys)
		next.Admins[name], next.AdminKeys[name] = true, key
	}
}

// saveAdminCallers commits recordAdminCallers, if that changes the state.
func (t *term) saveAdminCallers() error {
	if len(t.findUnrecordedAdmins(t.getSnapshot())) == 0 {
		return nil
	}
	return t.commitState(func(next *snapshot) error {
		t.recordAdminCallers(next)
		return nil
	})
}

func (s *snapshot) hasValidAdminKey(name string) bool {
	key, isRecorded := s.AdminKeys[name]
	return isRecorded && !s.isAdminKeyRevoked(name, key)
}

func (s *snapshot) isAdminKeyRevoked(name string, key adminKey) bool {
	return s.committee.GetRevocationEpoch(identity.RoleAdmin.String(), name) > key.EnrollmentEpoch
}
