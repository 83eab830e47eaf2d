package tlsrecord

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/sha512"
	"crypto/tls"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"strings"

	"golang.org/x/crypto/chacha20poly1305"
)

type suite struct {
	keySize int
	newHash func() hash.Hash
	newAEAD func(key []byte) (cipher.AEAD, error)
}

// suites has every cipher suite that crypto/tls negotiates for TLS 1.3.
var suites = map[uint16]suite{
	tls.TLS_AES_128_GCM_SHA256:       {16, sha256.New, newAES128GCM},
	tls.TLS_AES_256_GCM_SHA384:       {32, sha512.New384, newStandardGCM},
	tls.TLS_CHACHA20_POLY1305_SHA256: {32, sha256.New, chacha20poly1305.New},
}

func newStandardGCM(key []byte) (cipher.AEAD, error) {
	blockCipher, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCM(blockCipher)
}

// Secrets is the tls.Config.KeyLogWriter of one connection. It keeps the application traffic secrets in memory.
type Secrets struct{ client, server []byte }

// Write takes one line of the NSS key log format: a label, the client's random value and a secret.
func (s *Secrets) Write(line []byte) (_ int, err error) {
	switch fields := strings.Fields(string(line)); {
	case len(fields) != 3:
		err = fmt.Errorf("key log line has %d fields, expected 3", len(fields))
	case fields[0] == "CLIENT_TRAFFIC_SECRET_0":
		s.client, err = hex.DecodeString(fields[2])
	case fields[0] == "SERVER_TRAFFIC_SECRET_0":
		s.server, err = hex.DecodeString(fields[2])
	}
	return len(line), err
}

// TakeCiphers returns the ciphers for what the client and the server send, and forgets the secrets, so that no nonce is
// used twice. crypto/tls must not have used them, or use them later: that excludes session tickets and its Close.
func (s *Secrets) TakeCiphers(suiteID uint16) (client, server *Cipher, err error) {
	selected, isKnown := suites[suiteID]
	if !isKnown || len(s.client) == 0 || len(s.server) == 0 {
		return nil, nil, fmt.Errorf("tls: the handshake gave no TLS 1.3 traffic secrets for %s", tls.CipherSuiteName(suiteID))
	}
	client, server = &Cipher{suite: selected}, &Cipher{suite: selected}
	err = errors.Join(client.setSecret(s.client), server.setSecret(s.server))
	*s = Secrets{}
	return client, server, err
}

// setSecret derives the traffic key and IV (RFC 8446, section 7.3).
func (c *Cipher) setSecret(secret []byte) error {
	c.secret, c.sequenceNumber = secret, 0
	key, keyErr := c.expandLabel("key", c.suite.keySize)
	iv, ivErr := c.expandLabel("iv", nonceSize)
	err := errors.Join(keyErr, ivErr)
	if err == nil {
		c.iv = [nonceSize]byte(iv)
		c.aead, err = c.suite.newAEAD(key)
	}
	return err
}

// updateKey moves to the next traffic secret (RFC 8446, section 7.2).
func (c *Cipher) updateKey() error {
	secret, err := c.expandLabel("traffic upd", len(c.secret))
	if err != nil {
		return err
	}
	return c.setSecret(secret)
}

// expandLabel is HKDF-Expand-Label with an empty context.
func (c *Cipher) expandLabel(label string, size int) ([]byte, error) {
	label = "tls13 " + label
	return hkdf.Expand(c.suite.newHash, c.secret, string([]byte{0, byte(size), byte(len(label))})+label+"\x00", size)
}
