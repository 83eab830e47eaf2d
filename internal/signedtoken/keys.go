package signedtoken

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rsa"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"strings"

	"github.com/golang-jwt/jwt/v5"
	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// The upper limit bounds the cost of a verification.
const minRSABits, maxRSABits = 2048, 4096

// PublicKey is an issuer's key, with the only algorithm that it verifies.
type PublicKey struct {
	key    crypto.PublicKey
	method jwt.SigningMethod
	// expanded is set for an Ed25519 key. Its precomputed table saves a third of the time of a verification.
	expanded *voi.ExpandedPublicKey
}

func newPublicKey(key crypto.PublicKey) (PublicKey, error) {
	switch typed := key.(type) {
	case ed25519.PublicKey:
		expanded, err := voi.NewExpandedPublicKey(voi.PublicKey(typed))
		return PublicKey{key, jwt.SigningMethodEdDSA, expanded}, err
	case *ecdsa.PublicKey:
		if typed.Curve != elliptic.P256() {
			return PublicKey{}, fmt.Errorf("the key has the curve %s, expected P-256", typed.Params().Name)
		}
		return PublicKey{key: key, method: jwt.SigningMethodES256}, nil
	case *rsa.PublicKey:
		if bitCount := typed.N.BitLen(); bitCount < minRSABits || bitCount > maxRSABits {
			return PublicKey{}, fmt.Errorf("the RSA key has %d bits, expected %d to %d", bitCount, minRSABits, maxRSABits)
		}
		return PublicKey{key: key, method: jwt.SigningMethodRS256}, nil
	}
	return PublicKey{}, fmt.Errorf("the key has the type %T, expected Ed25519, P-256 or RSA", key)
}

// decodeKeyBlock skips the parameters that "openssl ecparam -genkey" writes before the key.
func decodeKeyBlock(text string) (*pem.Block, error) {
	block, rest := pem.Decode([]byte(strings.TrimPrefix(text, "\ufeff")))
	if block != nil && block.Type == "EC PARAMETERS" {
		block, _ = pem.Decode(rest)
	}
	if block == nil {
		return nil, errors.New("expected a key in the PEM format")
	}
	return block, nil
}

// ParsePublicKey accepts PEM with PKIX or PKCS #1.
func ParsePublicKey(text string) (PublicKey, error) {
	block, err := decodeKeyBlock(text)
	if err != nil {
		return PublicKey{}, err
	}
	var key crypto.PublicKey
	switch block.Type {
	case "PUBLIC KEY":
		key, err = x509.ParsePKIXPublicKey(block.Bytes)
	case "RSA PUBLIC KEY":
		key, err = x509.ParsePKCS1PublicKey(block.Bytes)
	default:
		err = fmt.Errorf(`the PEM block has the type %q, expected "PUBLIC KEY", as from "openssl pkey -pubout"`, block.Type)
	}
	if err != nil {
		return PublicKey{}, err
	}
	return newPublicKey(key)
}

func (k PublicKey) isValidSignature(signedText string, signature []byte) bool {
	if k.expanded != nil {
		return voi.VerifyExpanded(k.expanded, []byte(signedText), signature)
	}
	return k.method.Verify(signedText, signature, k.key) == nil
}

// GetAlgorithm returns EdDSA, ES256 or RS256.
func (k PublicKey) GetAlgorithm() string { return k.method.Alg() }

// EncodePEM returns the canonical encoding of k.
func (k PublicKey) EncodePEM() string {
	encoded, _ := x509.MarshalPKIXPublicKey(k.key) // newPublicKey accepts only supported types.
	return string(pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: encoded}))
}

// ParsePrivateKey accepts unencrypted PEM with PKCS #8, PKCS #1 or SEC 1.
func ParsePrivateKey(text string) (crypto.Signer, error) {
	block, err := decodeKeyBlock(text)
	if err != nil {
		return nil, err
	}
	var key any
	switch block.Type {
	case "PRIVATE KEY":
		key, err = x509.ParsePKCS8PrivateKey(block.Bytes)
	case "RSA PRIVATE KEY":
		key, err = x509.ParsePKCS1PrivateKey(block.Bytes)
	case "EC PRIVATE KEY":
		key, err = x509.ParseECPrivateKey(block.Bytes)
	default:
		err = fmt.Errorf(`the PEM block has the type %q, expected "PRIVATE KEY"`, block.Type)
	}
	if err != nil {
		return nil, err
	}
	signer, isSigner := key.(crypto.Signer)
	if !isSigner {
		return nil, fmt.Errorf("a key of the type %T cannot sign", key)
	}
	return signer, nil
}
