package identity

import (
	"crypto"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vanterra/gimbal/internal/base/durable"
	"github.com/vanterra/gimbal/internal/base/textfile"
)

// Names of the PEM files in a process's directory.
const (
	AuthorityCertificateFile = "ca.crt"
	CertificateFile          = "tls.crt"
	KeyFile                  = "tls.key"
	ClusterPublicKeyFile     = "cluster.pub"

	signingKeyFile   = "signing.key"
	authorityKeyFile = "ca.key"
	clusterKeyFile   = "cluster.key"
)

// Save writes the identity to directory, which it creates if necessary.
func (i *Identity) Save(directory string) error {
	return errors.Join(
		writePrivateKey(directory, KeyFile, i.key),
		writePrivateKey(directory, signingKeyFile, i.SigningKey),
		i.saveCertificates(directory))
}

func (i *Identity) saveCertificates(directory string) error {
	clusterKey, err := x509.MarshalPKIXPublicKey(i.ClusterKey)
	if err != nil {
		return err
	}
	return errors.Join(
		writePEM(directory, ClusterPublicKeyFile, "PUBLIC KEY", clusterKey),
		writePEM(directory, AuthorityCertificateFile, "CERTIFICATE", i.authorityCertificate.Raw),
		writePEM(directory, CertificateFile, "CERTIFICATE", i.GetCertificate().Raw))
}

// Load reads the identity that Save wrote to directory.
func Load(directory string) (*Identity, error) {
	var grant Grant
	var err error
	if grant.Certificate, err = readPEM(directory, CertificateFile); err != nil {
		return nil, err
	}
	if grant.AuthorityCertificate, err = readPEM(directory, AuthorityCertificateFile); err != nil {
		return nil, err
	}
	if grant.ClusterKey, err = readKey[ed25519.PublicKey](directory, ClusterPublicKeyFile, x509.ParsePKIXPublicKey); err != nil {
		return nil, err
	}
	return loadWithGrant(directory, grant)
}

func loadWithGrant(directory string, grant Grant) (*Identity, error) {
	key, signingKey, err := readKeys(directory, KeyFile, signingKeyFile)
	if err != nil {
		return nil, err
	}
	return newIdentity(key, signingKey, grant)
}

// Save writes the authority to directory, which may also hold an Identity.
func (a *Authority) Save(directory string) error {
	return errors.Join(
		writePrivateKey(directory, authorityKeyFile, a.key),
		writePrivateKey(directory, clusterKeyFile, a.ClusterKey),
		writePEM(directory, AuthorityCertificateFile, "CERTIFICATE", a.certificate.Raw))
}

// LoadAuthority reads the authority that Save wrote to directory.
func LoadAuthority(directory string) (*Authority, error) {
	key, clusterKey, err := readKeys(directory, authorityKeyFile, clusterKeyFile)
	if err != nil {
		return nil, err
	}
	encoded, err := readPEM(directory, AuthorityCertificateFile)
	if err != nil {
		return nil, err
	}
	certificate, err := x509.ParseCertificate(encoded)
	return &Authority{ClusterKey: clusterKey, certificate: certificate, key: key}, err
}

// WritePrivateFile atomically and durably replaces the file at path with one that only its owner
// can read. It creates missing directories.
func WritePrivateFile(path string, data []byte) error {
	if _, err := os.Stat(filepath.Dir(path)); err != nil {
		if err := durable.CreateDirectory(vfs.Default, filepath.Dir(path)); err != nil {
			return err
		}
	}
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".*.tmp") // mode 0600
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	_, err = file.Write(data)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	return durable.SyncDirectory(vfs.Default, filepath.Dir(path))
}

func writePEM(directory, name, blockType string, data []byte) error {
	return WritePrivateFile(filepath.Join(directory, name), pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: data}))
}

func readPEM(directory, name string) ([]byte, error) {
	path := filepath.Join(directory, name)
	data, err := textfile.ReadFile(path)
	if err != nil {
		return nil, err
	}
	block, _ := pem.Decode(data)
	if block == nil {
		return nil, fmt.Errorf("%s is not a PEM file", path)
	}
	return block.Bytes, nil
}

func writePrivateKey(directory, name string, key crypto.PrivateKey) error {
	encoded, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	return writePEM(directory, name, "PRIVATE KEY", encoded)
}

func readKeys(directory, certificateKeyName, signingKeyName string) (crypto.Signer, ed25519.PrivateKey, error) {
	certificateKey, err := readKey[crypto.Signer](directory, certificateKeyName, x509.ParsePKCS8PrivateKey)
	if err != nil {
		return nil, nil, err
	}
	signingKey, err := readKey[ed25519.PrivateKey](directory, signingKeyName, x509.ParsePKCS8PrivateKey)
	return certificateKey, signingKey, err
}

func readKey[Key any](directory, name string, parse func([]byte) (any, error)) (key Key, err error) {
	encoded, err := readPEM(directory, name)
	if err != nil {
		return key, err
	}
	parsed, err := parse(encoded)
	if err != nil {
		return key, fmt.Errorf("parse %s: %w", filepath.Join(directory, name), err)
	}
	key, ok := parsed.(Key)
	if !ok {
		return key, fmt.Errorf("%s holds a key of the unsupported type %T", filepath.Join(directory, name), parsed)
	}
	return key, nil
}
