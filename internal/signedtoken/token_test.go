package signedtoken

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/pem"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
)

var (
	testKey    = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	testClaims = Claims{
		Issuer: "shop", Owner: "Zoë", Scope: ScopeRead | ScopeDelete, ExpiresAt: time.Unix(2e9, 0), NotBefore: time.Unix(1e9, 0),
		BlobID: &blob.ID{1}, MaxSize: new(int64(0)), ClusterIDs: []string{"cluster"},
	}
)

func generateKeys(t testing.TB) map[string]crypto.Signer {
	ecdsaKey, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	rsaKey, err := rsa.GenerateKey(rand.Reader, minRSABits)
	require.NoError(t, err)
	return map[string]crypto.Signer{"EdDSA": testKey, "ES256": ecdsaKey, "RS256": rsaKey}
}

func getPublicKey(t testing.TB, signer crypto.Signer) PublicKey {
	key, err := newPublicKey(signer.Public())
	require.NoError(t, err)
	key, err = ParsePublicKey(key.EncodePEM())
	require.NoError(t, err)
	return key
}

func TestOnlyTheSigningKeyVerifiesAToken(t *testing.T) {
	keys, otherKeys := generateKeys(t), generateKeys(t)
	otherKeys["EdDSA"] = ed25519.NewKeyFromSeed([]byte(strings.Repeat("1", ed25519.SeedSize)))
	for algorithm, key := range keys {
		encoded, err := x509.MarshalPKCS8PrivateKey(key)
		require.NoError(t, err)
		signer, err := ParsePrivateKey(string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encoded})))
		require.NoError(t, err)
		text, err := SignClaims(testClaims, signer)
		require.NoError(t, err)
		token, err := ParseToken(text)
		require.NoError(t, err)
		require.Equal(t, testClaims, token.Claims)
		require.Equal(t, algorithm, getPublicKey(t, key).GetAlgorithm())
		require.NoError(t, token.VerifySignature(getPublicKey(t, key)))
		for _, other := range otherKeys {
			require.Error(t, token.VerifySignature(getPublicKey(t, other)))
		}
	}
}

func TestTokenCannotSelectTheAlgorithm(t *testing.T) {
	signer := generateKeys(t)["RS256"]
	key := getPublicKey(t, signer)
	for method, secret := range map[jwt.SigningMethod]any{
		jwt.SigningMethodNone: jwt.UnsafeAllowNoneSignatureType, jwt.SigningMethodHS256: []byte(key.EncodePEM()),
		jwt.SigningMethodRS512: signer, jwt.SigningMethodPS256: signer,
	} {
		text, err := jwt.NewWithClaims(method, testClaims.encodeFields()).SignedString(secret)
		require.NoError(t, err)
		token, err := ParseToken(text)
		require.NoError(t, err)
		require.ErrorContains(t, token.VerifySignature(key), "expected RS256")
	}
}

func TestInvalidClaimsAreRefused(t *testing.T) {
	parseFields := func(fields jwt.MapClaims) error {
		text, err := jwt.NewWithClaims(jwt.SigningMethodEdDSA, fields).SignedString(testKey)
		require.NoError(t, err)
		_, err = ParseToken(text)
		return err
	}
	for name, values := range map[string][]any{
		"iss": {"", 1}, "sub": {"", "/", "a\nb", strings.Repeat("a", 256), 1}, "scope": {"", "admin", "read,write", []string{"read"}},
		"exp": {"2000000000", -1, 2e12}, "nbf": {"now", 1e300}, "blob": {"", "1234", []string{}},
		"max_size": {-1, 1.5, "100"}, "aud": {[]string{}, 1, []int{1}},
	} {
		for _, value := range append(values, nil) {
			fields := testClaims.encodeFields()
			fields[name] = value
			require.ErrorContains(t, parseFields(fields), "the claim "+name, "%v", value)
		}
	}
	required := jwt.MapClaims{"iss": "shop", "sub": "alice", "scope": "openid  read", "exp": 2e9 + 0.5}
	require.NoError(t, parseFields(required))
	for name := range required {
		fields := maps.Clone(required)
		fields[strings.ToUpper(name)] = fields[name]
		delete(fields, name)
		require.ErrorContains(t, parseFields(fields), "the claim "+name)
	}
	required["padding"] = strings.Repeat("a", MaxSize)
	require.ErrorContains(t, parseFields(required), "at most 4096")
}

func TestTokenHasOneEncodingAndNoExtensions(t *testing.T) {
	extended := jwt.NewWithClaims(jwt.SigningMethodEdDSA, testClaims.encodeFields())
	text, err := extended.SignedString(testKey)
	require.NoError(t, err)
	extended.Header["crit"] = []string{"b64"}
	extendedText, err := extended.SignedString(testKey)
	require.NoError(t, err)
	last := len(text) - 1
	for _, variant := range []string{extendedText, text + "\n", text + "==", text + ".", text[:last] + string(text[last]+1), "", ".."} {
		_, err := ParseToken(variant)
		require.Error(t, err, variant)
	}
}

func TestUnsuitableKeysAreRefused(t *testing.T) {
	ecdsaKey, err := ecdsa.GenerateKey(elliptic.P384(), rand.Reader)
	require.NoError(t, err)
	rsaKey, err := rsa.GenerateKey(rand.Reader, 1024)
	require.NoError(t, err)
	for expected, text := range map[string]string{
		"expected P-256": PublicKey{key: ecdsaKey.Public()}.EncodePEM(), "1024 bits": PublicKey{key: rsaKey.Public()}.EncodePEM(),
		"PEM format": "ssh-ed25519 AAAA", "-pubout": string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY"})),
	} {
		_, err := ParsePublicKey(text)
		require.ErrorContains(t, err, expected)
	}
}

func FuzzParseToken(f *testing.F) {
	valid, err := SignClaims(testClaims, testKey)
	require.NoError(f, err)
	key := getPublicKey(f, testKey)
	f.Add(valid)
	f.Add("e30.e30.")
	f.Add("eyJhbGciOiJFZERTQSJ9.bnVsbA.")
	f.Fuzz(func(t *testing.T, text string) {
		if token, err := ParseToken(text); err == nil {
			require.Equal(t, text == valid, token.VerifySignature(key) == nil)
		}
	})
}

func FuzzParsePublicKey(f *testing.F) {
	f.Add(getPublicKey(f, testKey).EncodePEM())
	f.Fuzz(func(t *testing.T, text string) {
		if key, err := ParsePublicKey(text); err == nil {
			parsed, err := ParsePublicKey(key.EncodePEM())
			require.NoError(t, err)
			require.Equal(t, key.EncodePEM(), parsed.EncodePEM())
		}
	})
}

func BenchmarkVerifyToken(b *testing.B) {
	for algorithm, signer := range generateKeys(b) {
		b.Run(algorithm, func(b *testing.B) {
			text, err := SignClaims(testClaims, signer)
			require.NoError(b, err)
			for key := getPublicKey(b, signer); b.Loop(); {
				token, _ := ParseToken(text)
				require.NoError(b, token.VerifySignature(key))
			}
		})
	}
}
