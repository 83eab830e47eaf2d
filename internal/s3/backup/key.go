package backup

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"filippo.io/age"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vanterra/gimbal/internal/base/durable"
	"github.com/vanterra/gimbal/internal/base/textfile"
)

// CreateKey writes a secret key in the format of age-keygen to a new file at path, and returns its public key.
func CreateKey(path string) (publicKey string, _ error) {
	identity, err := age.GenerateX25519Identity()
	if err != nil {
		return "", err
	}
	file, err := os.OpenFile(path, os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o600)
	if err != nil {
		return "", err
	}
	_, err = fmt.Fprintf(file, "# public key: %s\n%s\n", identity.Recipient(), identity)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return "", errors.Join(err, os.Remove(path))
	}
	return identity.Recipient().String(), durable.SyncDirectory(vfs.Default, filepath.Dir(path))
}

// LoadPublicKeys reads a file of age's public keys, or of secret ones.
func LoadPublicKeys(path string) (recipients []age.Recipient, _ error) {
	content, err := textfile.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if recipients, err := age.ParseRecipients(bytes.NewReader(content)); err == nil {
		return recipients, nil
	}
	identities, _ := age.ParseIdentities(bytes.NewReader(content)) // Its error could quote a part of a secret key.
	for _, identity := range identities {
		switch identity := identity.(type) {
		case *age.X25519Identity:
			recipients = append(recipients, identity.Recipient())
		case *age.HybridIdentity:
			recipients = append(recipients, identity.Recipient())
		}
	}
	if len(recipients) == 0 {
		return nil, fmt.Errorf("%s holds no key, expected lines that all start with age1 or AGE-SECRET-KEY-", path)
	}
	return recipients, nil
}

// LoadSecretKeys reads a file of age's secret keys.
func LoadSecretKeys(path string) ([]age.Identity, error) {
	content, err := textfile.ReadFile(path)
	if err != nil {
		return nil, err
	}
	identities, err := age.ParseIdentities(bytes.NewReader(content))
	if err != nil {
		return nil, fmt.Errorf("%s holds no secret key, expected lines that start with AGE-SECRET-KEY-", path)
	}
	return identities, nil
}
