package signedtoken

import (
	"crypto"
	"errors"
	"fmt"
	"strings"

	"github.com/golang-jwt/jwt/v5"
)

// MaxSize is the length of the longest token in bytes.
const MaxSize = 4096

var parser = jwt.NewParser(jwt.WithStrictDecoding())

// HasTokenSyntax reports whether secret is meant as a signed token. The secret of a stored token has no period.
func HasTokenSyntax(secret string) bool { return strings.Contains(secret, ".") }

// SignClaims returns a token, with the algorithm of key.
func SignClaims(claims Claims, key crypto.Signer) (string, error) {
	publicKey, err := newPublicKey(key.Public())
	if err != nil {
		return "", err
	}
	text, err := jwt.NewWithClaims(publicKey.method, claims.encodeFields()).SignedString(key)
	if err != nil {
		return "", err
	}
	if _, err := ParseToken(text); err != nil {
		return "", err
	}
	return text, nil
}

// UnverifiedToken is well formed. Its Claims count only once VerifySignature has succeeded.
type UnverifiedToken struct {
	Claims Claims
	parsed *jwt.Token
}

// ParseToken checks the syntax of text and of its claims. Its errors do not quote text.
func ParseToken(text string) (UnverifiedToken, error) {
	if len(text) > MaxSize {
		return UnverifiedToken{}, fmt.Errorf("the token has %d bytes, expected at most %d", len(text), MaxSize)
	}
	fields := jwt.MapClaims{}
	parsed, _, err := parser.ParseUnverified(text, fields)
	// Base64 decoding skips line breaks, which would give one signature any number of encodings.
	if err != nil || strings.ContainsAny(text, "\r\n") {
		return UnverifiedToken{}, errors.New("the token is not a JWT in the compact encoding, with a known algorithm")
	}
	if _, hasExtensions := parsed.Header["crit"]; hasExtensions {
		return UnverifiedToken{}, errors.New("the token has the header parameter crit, and no extension is supported")
	}
	claims, err := decodeClaims(fields)
	return UnverifiedToken{claims, parsed}, err
}

// VerifySignature uses the algorithm of key, whichever one the token names.
func (t UnverifiedToken) VerifySignature(key PublicKey) error {
	if algorithm := t.parsed.Method.Alg(); algorithm != key.GetAlgorithm() {
		return fmt.Errorf("the token has the algorithm %s, expected %s", algorithm, key.GetAlgorithm())
	}
	signedText := t.parsed.Raw[:strings.LastIndexByte(t.parsed.Raw, '.')]
	if !key.isValidSignature(signedText, t.parsed.Signature) {
		return errors.New("the signature does not match the issuer's key")
	}
	return nil
}
