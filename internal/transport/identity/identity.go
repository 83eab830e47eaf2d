package identity

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"sync/atomic"
)

// Identity holds the keys of one process. It is safe for concurrent use.
type Identity struct {
	Credential
	// ClusterKey verifies committees and write certificates.
	ClusterKey ed25519.PublicKey
	// SigningKey signs a node's acknowledgements. On a gateway it is the writer key.
	SigningKey ed25519.PrivateKey

	key                  crypto.Signer
	authorityCertificate *x509.Certificate
	roots                *x509.CertPool
	certificate          atomic.Pointer[tls.Certificate]
	peerCheck            atomic.Pointer[func(Credential) error]
	getActiveFormat      atomic.Pointer[func() int]
}

func newIdentity(key crypto.Signer, signingKey ed25519.PrivateKey, grant Grant) (*Identity, error) {
	authorityCertificate, err := x509.ParseCertificate(grant.AuthorityCertificate)
	if err != nil {
		return nil, fmt.Errorf("parse the authority's certificate: %w", err)
	}
	if len(grant.ClusterKey) != ed25519.PublicKeySize {
		return nil, fmt.Errorf("the cluster key has %d bytes, expected %d", len(grant.ClusterKey), ed25519.PublicKeySize)
	}
	i := &Identity{ClusterKey: grant.ClusterKey, SigningKey: signingKey, key: key, authorityCertificate: authorityCertificate, roots: x509.NewCertPool()}
	i.roots.AddCert(authorityCertificate)
	certificate, credential, err := i.parseCertificate(grant.Certificate)
	if err != nil {
		return nil, err
	}
	i.Credential = credential
	i.certificate.Store(certificate)
	return i, nil
}

// parseCertificate checks that the authority issued the DER certificate for this identity's TLS key.
func (i *Identity) parseCertificate(encoded []byte) (*tls.Certificate, Credential, error) {
	leaf, err := x509.ParseCertificate(encoded)
	if err != nil {
		return nil, Credential{}, fmt.Errorf("parse the certificate: %w", err)
	}
	if err := leaf.CheckSignatureFrom(i.authorityCertificate); err != nil {
		return nil, Credential{}, fmt.Errorf("certificate %q is not from this cluster's authority: %w", leaf.Subject, err)
	}
	if publicKey, ok := leaf.PublicKey.(*ecdsa.PublicKey); !ok || !publicKey.Equal(i.key.Public()) {
		return nil, Credential{}, fmt.Errorf("certificate %q was issued for a different private key", leaf.Subject)
	}
	credential, err := parseCredential(leaf)
	return &tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: i.key, Leaf: leaf}, credential, err
}

// GetCertificate returns the current certificate.
func (i *Identity) GetCertificate() *x509.Certificate {
	return i.certificate.Load().Leaf
}

// GetSigningPublicKey returns the key that the committee lists for this node or gateway.
func (i *Identity) GetSigningPublicKey() ed25519.PublicKey {
	return i.SigningKey.Public().(ed25519.PublicKey)
}

// GetServerTLSConfig returns a configuration that requires a client certificate from the cluster's
// authority. The caller authorizes the client by the result of GetPeer.
func (i *Identity) GetServerTLSConfig() *tls.Config {
	return &tls.Config{
		MinVersion:     tls.VersionTLS13,
		ClientAuth:     tls.RequireAndVerifyClientCert,
		ClientCAs:      i.roots,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return i.certificate.Load(), nil },
	}
}

// GetClientTLSConfig returns a configuration that accepts only the server expected.
// An empty expected.ID accepts any server of expected.Role.
func (i *Identity) GetClientTLSConfig(expected Peer) *tls.Config {
	return &tls.Config{
		MinVersion:           tls.VersionTLS13,
		RootCAs:              i.roots,
		ServerName:           expected.GetServerName(),
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return i.certificate.Load(), nil },
	}
}
