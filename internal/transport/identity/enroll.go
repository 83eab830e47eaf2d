package identity

import (
	"crypto/ed25519"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"
)

// PublicKeys is what the authority needs in order to certify a process whose keys it never sees.
type PublicKeys struct {
	TLSKey     []byte            `json:"tls_key"` // PKIX DER
	SigningKey ed25519.PublicKey `json:"signing_key"`
}

// CreateKeys generates private keys in directory, unless it already has them, and returns their public halves.
func CreateKeys(directory string) (PublicKeys, error) {
	if _, err := os.Stat(filepath.Join(directory, KeyFile)); errors.Is(err, fs.ErrNotExist) {
		key, signingKey, err := generateKeys()
		if err != nil {
			return PublicKeys{}, err
		}
		// KeyFile is written last, so that it marks a complete pair.
		if err := writePrivateKey(directory, signingKeyFile, signingKey); err != nil {
			return PublicKeys{}, err
		}
		if err := writePrivateKey(directory, KeyFile, key); err != nil {
			return PublicKeys{}, err
		}
	}
	key, signingKey, err := readKeys(directory, KeyFile, signingKeyFile)
	if err != nil {
		return PublicKeys{}, err
	}
	encoded, err := x509.MarshalPKIXPublicKey(key.Public())
	return PublicKeys{TLSKey: encoded, SigningKey: signingKey.Public().(ed25519.PublicKey)}, err
}

// SignMessage signs message with the signing key that CreateKeys generated in directory.
func SignMessage(directory string, message []byte) ([]byte, error) {
	_, signingKey, err := readKeys(directory, KeyFile, signingKeyFile)
	if err != nil {
		return nil, err
	}
	return ed25519.Sign(signingKey, message), nil
}

// SignKeys certifies that the holder of keys has credential.
func (a *Authority) SignKeys(credential Credential, keys PublicKeys) (Grant, error) {
	if len(keys.SigningKey) != ed25519.PublicKeySize {
		return Grant{}, fmt.Errorf("the signing key has %d bytes, expected %d", len(keys.SigningKey), ed25519.PublicKeySize)
	}
	key, err := x509.ParsePKIXPublicKey(keys.TLSKey)
	if err != nil {
		return Grant{}, fmt.Errorf("parse the TLS key: %w", err)
	}
	return a.Sign(credential, key)
}

// AcceptGrant completes the identity whose keys CreateKeys generated in directory. It refuses
// to move an existing identity to another cluster or name.
func AcceptGrant(directory string, grant Grant) (*Identity, error) {
	accepted, err := loadWithGrant(directory, grant)
	if err != nil {
		return nil, err
	}
	if existing, err := Load(directory); err == nil && (existing.Peer != accepted.Peer || !existing.ClusterKey.Equal(accepted.ClusterKey)) {
		return nil, fmt.Errorf("%s already holds %s, and the grant is for another name or cluster", directory, existing.Peer)
	}
	return accepted, accepted.saveCertificates(directory)
}

// IsRenewalDue reports whether less than half of the certificate's lifetime remains at now.
func (i *Identity) IsRenewalDue(now time.Time) bool {
	return i.GetCertificate().NotAfter.Sub(now) < CertificateLifetime/2
}

// ReplaceCertificate saves the renewed DER certificate in directory and uses it for all later handshakes.
func (i *Identity) ReplaceCertificate(directory string, encoded []byte) error {
	certificate, credential, err := i.parseCertificate(encoded)
	if err != nil {
		return err
	}
	if credential != i.Credential {
		return fmt.Errorf("the renewed certificate names %s of epoch %d, expected %s of epoch %d",
			credential.Peer, credential.EnrollmentEpoch, i.Peer, i.EnrollmentEpoch)
	}
	leaf, current, now := certificate.Leaf, i.GetCertificate(), time.Now()
	// The local clock may be as far behind as the signer's, so it cannot show that an earlier expiry is harmless.
	isShortened := leaf.NotAfter.Before(current.NotAfter)
	if now.Before(leaf.NotBefore) || isShortened {
		return fmt.Errorf("the renewed certificate is valid from %s to %s, the current one to %s, and it is %s: check the signer's clock",
			leaf.NotBefore.Format(time.RFC3339), leaf.NotAfter.Format(time.RFC3339), current.NotAfter.Format(time.RFC3339), now.UTC().Format(time.RFC3339))
	}
	if err := writePEM(directory, CertificateFile, "CERTIFICATE", encoded); err != nil {
		return err
	}
	i.certificate.Store(certificate)
	return nil
}
