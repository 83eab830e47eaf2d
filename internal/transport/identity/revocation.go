package identity

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"strconv"

	"github.com/vanterra/gimbal/internal/blob"
)

// ErrRevoked means that a certificate was revoked after its enrollment.
var ErrRevoked = errors.New("the certificate is revoked")

// Credential is what a certificate states about its holder. Renewal preserves it.
type Credential struct {
	Peer Peer
	// EnrollmentEpoch is the epoch in which the operator approved the holder, or 0 for a founding process.
	// A revocation applies to earlier enrollments only, so a name can be used again. No clock is involved.
	EnrollmentEpoch uint64
	// KeyHash is the hash of the certified key, in the encoding of PublicKeys.TLSKey. Signing ignores it.
	KeyHash blob.Hash
}

// RevocationSource returns the epoch in which the process id of role was last revoked, or 0.
type RevocationSource func(role, id string) uint64

// CheckRevocation returns an error that wraps ErrRevoked if source revokes c.
func (c Credential) CheckRevocation(source RevocationSource) error {
	if epoch := source(c.Peer.Role.String(), c.Peer.ID); epoch > c.EnrollmentEpoch {
		return fmt.Errorf("%w: %s lost its access in epoch %d, and must enroll again", ErrRevoked, c.Peer, epoch)
	}
	return nil
}

// SetPeerCheck makes CheckPeer call check, which must be safe for concurrent use and take no lock.
func (i *Identity) SetPeerCheck(check func(Credential) error) { i.peerCheck.Store(&check) }

// CheckPeer returns an error if peer has no access, such as one that wraps ErrRevoked.
func (i *Identity) CheckPeer(peer Credential) error {
	if check := i.peerCheck.Load(); check != nil {
		return (*check)(peer)
	}
	return nil
}

// GetCredential returns the credential of the remote process of a completed handshake.
func GetCredential(state tls.ConnectionState) (Credential, error) {
	if len(state.VerifiedChains) == 0 {
		return Credential{}, errors.New("the connection has no verified certificate")
	}
	return parseCredential(state.VerifiedChains[0][0])
}

func parseCredential(certificate *x509.Certificate) (Credential, error) {
	subject := certificate.Subject
	if len(subject.OrganizationalUnit) != 1 {
		return Credential{}, fmt.Errorf("certificate %q names %d roles, expected 1", subject, len(subject.OrganizationalUnit))
	}
	role, err := ParseRole(subject.OrganizationalUnit[0])
	if err != nil {
		return Credential{}, err
	}
	epoch, err := strconv.ParseUint(subject.SerialNumber, 10, 64)
	if err != nil {
		return Credential{}, fmt.Errorf("certificate %q names no enrollment epoch", subject)
	}
	peer := Peer{Role: role, ID: subject.CommonName}
	return Credential{Peer: peer, EnrollmentEpoch: epoch, KeyHash: blob.Sum(certificate.RawSubjectPublicKeyInfo)}, peer.Validate()
}
