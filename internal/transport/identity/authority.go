package identity

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"strconv"
	"time"
)

const (
	// CertificateLifetime is the validity period of a process's certificate.
	CertificateLifetime = 365 * 24 * time.Hour

	authorityLifetime = 30 * CertificateLifetime
)

// Authority holds a cluster's private keys. Only controllers have it.
type Authority struct {
	// ClusterKey signs committees.
	ClusterKey ed25519.PrivateKey

	certificate *x509.Certificate
	key         crypto.Signer
}

// NewAuthority generates the keys of a new cluster.
func NewAuthority() (*Authority, error) {
	key, clusterKey, err := generateKeys()
	if err != nil {
		return nil, err
	}
	template := newTemplate(pkix.Name{CommonName: "Gimbal cluster authority"}, authorityLifetime)
	template.IsCA, template.MaxPathLenZero = true, true
	template.KeyUsage = x509.KeyUsageCertSign
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, err
	}
	certificate, err := x509.ParseCertificate(encoded)
	return &Authority{ClusterKey: clusterKey, certificate: certificate, key: key}, err
}

// Grant is the public part of an identity, which the authority returns for a Request.
type Grant struct {
	Certificate          []byte            `json:"certificate"`           // DER
	AuthorityCertificate []byte            `json:"authority_certificate"` // DER
	ClusterKey           ed25519.PublicKey `json:"cluster_key"`
}

// Sign certifies that the holder of the TLS key publicKey has credential.
func (a *Authority) Sign(credential Credential, publicKey crypto.PublicKey) (Grant, error) {
	peer := credential.Peer
	if err := peer.Validate(); err != nil {
		return Grant{}, err
	}
	subject := pkix.Name{CommonName: peer.ID, OrganizationalUnit: []string{peer.Role.String()}, SerialNumber: strconv.FormatUint(credential.EnrollmentEpoch, 10)}
	template := newTemplate(subject, CertificateLifetime)
	template.KeyUsage = x509.KeyUsageDigitalSignature
	template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}
	template.DNSNames = []string{peer.GetServerName(), Peer{Role: peer.Role}.GetServerName()}
	certificate, err := x509.CreateCertificate(rand.Reader, template, a.certificate, publicKey, a.key)
	if err != nil {
		return Grant{}, fmt.Errorf("sign the certificate of %s: %w", peer, err)
	}
	return Grant{certificate, a.certificate.Raw, a.ClusterKey.Public().(ed25519.PublicKey)}, nil
}

// Issue generates the keys of peer and certifies them.
func (a *Authority) Issue(peer Peer) (*Identity, error) {
	key, signingKey, err := generateKeys()
	if err != nil {
		return nil, err
	}
	grant, err := a.Sign(Credential{Peer: peer}, key.Public())
	if err != nil {
		return nil, err
	}
	return newIdentity(key, signingKey, grant)
}

// newTemplate returns a certificate that is valid from 1970 on. A later start would protect nothing, and
// would make the certificate unusable if the signer's clock is ahead.
func newTemplate(subject pkix.Name, lifetime time.Duration) *x509.Certificate {
	return &x509.Certificate{
		Subject: subject, NotBefore: time.Unix(0, 0), NotAfter: time.Now().Add(lifetime), BasicConstraintsValid: true,
	}
}

// generateKeys returns a key for certificates and a separate one for Gimbal's own signatures.
func generateKeys() (crypto.Signer, ed25519.PrivateKey, error) {
	certificateKey, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	_, signingKey, err := ed25519.GenerateKey(nil)
	return certificateKey, signingKey, err
}
