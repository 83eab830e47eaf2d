// Package signedtoken creates and verifies the JSON Web Tokens that applications sign with the key of an issuer.
package signedtoken

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/golang-jwt/jwt/v5"

	"github.com/vanterra/gimbal/internal/blob"
)

const (
	// maxUnixTime is the end of the year 9999. It rejects a time in milliseconds, which would never expire.
	maxUnixTime = 253402300799
	// maxExactInteger is the largest value up to which a JSON number holds every integer.
	maxExactInteger = 1 << 53
	clusterIDSize   = 16
)

// Scope is a set of rights.
type Scope uint8

// The rights, in the order of scopeNames.
const (
	ScopeRead Scope = 1 << iota
	ScopeWrite
	ScopeDelete
)

var scopeNames = []string{"read", "write", "delete"}

// Includes reports whether s has every right of required.
func (s Scope) Includes(required Scope) bool { return s&required == required }

// String returns the value of the claim scope.
func (s Scope) String() string {
	var names []string
	for index, name := range scopeNames {
		if s.Includes(1 << index) {
			names = append(names, name)
		}
	}
	return strings.Join(names, " ")
}

// parseScope ignores unknown names, which a token may carry for other services.
func parseScope(text string) (scope Scope) {
	for name := range strings.FieldsSeq(text) {
		if index := slices.Index(scopeNames, name); index >= 0 {
			scope |= 1 << index
		}
	}
	return scope
}

// Claims are the content of a token. The first four fields are required.
type Claims struct {
	// Issuer is the name under which the cluster holds the public key.
	Issuer string
	// Owner is the owner for whom the token acts.
	Owner     string
	Scope     Scope
	ExpiresAt time.Time
	NotBefore time.Time
	// BlobID, unless nil, is the only blob on which the token acts.
	BlobID *blob.ID
	// MaxSize, unless nil, limits each upload, in bytes.
	MaxSize *int64
	// ClusterIDs, unless nil, names the only clusters that accept the token.
	ClusterIDs []string
}

// GetClusterID returns the name of a cluster in the claim aud.
func GetClusterID(clusterKey ed25519.PublicKey) string {
	hash := sha256.Sum256(clusterKey)
	return hex.EncodeToString(hash[:clusterIDSize])
}

// ValidateOwner returns an error unless a token may act for owner. The owner "/" is reserved for internal records.
// encoding/json turns every unpaired surrogate and invalid byte into U+FFFD, so that character would merge different owners.
func ValidateOwner(owner string) error {
	if owner == "" || owner == "/" || len(owner) > blob.MaxOwnerSize || strings.ContainsRune(owner, utf8.RuneError) || strings.ContainsFunc(owner, unicode.IsControl) {
		return fmt.Errorf(`the owner is %.40q, expected 1 to %d bytes of UTF-8 without control characters or U+FFFD, other than "/"`, owner, blob.MaxOwnerSize)
	}
	return nil
}

func (c *Claims) encodeFields() jwt.MapClaims {
	fields := jwt.MapClaims{"iss": c.Issuer, "sub": c.Owner, "scope": c.Scope.String(), "exp": c.ExpiresAt.Unix()}
	if !c.NotBefore.IsZero() {
		fields["nbf"] = c.NotBefore.Unix()
	}
	if c.BlobID != nil {
		fields["blob"] = c.BlobID.String()
	}
	if c.MaxSize != nil {
		fields["max_size"] = *c.MaxSize
	}
	if c.ClusterIDs != nil {
		fields["aud"] = c.ClusterIDs
	}
	return fields
}

// decodeClaims rejects an optional claim that is null or empty, since ignoring it would widen the token.
func decodeClaims(fields jwt.MapClaims) (claims Claims, err error) {
	claims.Issuer, _ = fields["iss"].(string)
	claims.Owner, _ = fields["sub"].(string)
	scopeText, _ := fields["scope"].(string)
	if claims.Scope = parseScope(scopeText); claims.Scope == 0 {
		return claims, errors.New("the claim scope must be a string with read, write or delete, separated by spaces")
	}
	if claims.Issuer == "" {
		return claims, errors.New("the claim iss must name an issuer")
	}
	if err := ValidateOwner(claims.Owner); err != nil {
		return claims, fmt.Errorf("the claim sub: %w", err)
	}
	if claims.ExpiresAt, err = decodeTime(fields, "exp"); err != nil {
		return claims, err
	}
	if _, isPresent := fields["nbf"]; isPresent {
		if claims.NotBefore, err = decodeTime(fields, "nbf"); err != nil {
			return claims, err
		}
	}
	if value, isPresent := fields["blob"]; isPresent {
		text, _ := value.(string)
		id, err := blob.ParseID(text)
		if err != nil {
			return claims, errors.New("the claim blob must be a blob ID")
		}
		claims.BlobID = &id
	}
	if value, isPresent := fields["max_size"]; isPresent {
		size, isNumber := value.(float64)
		if !isNumber || size < 0 || size != math.Trunc(size) {
			return claims, errors.New("the claim max_size must be a number of bytes")
		}
		claims.MaxSize = new(int64(min(size, maxExactInteger)))
	}
	if _, isPresent := fields["aud"]; isPresent {
		if claims.ClusterIDs, err = fields.GetAudience(); err != nil || len(claims.ClusterIDs) == 0 {
			return claims, errors.New("the claim aud must be a cluster ID, or a list with one")
		}
	}
	return claims, nil
}

func decodeTime(fields jwt.MapClaims, name string) (time.Time, error) {
	seconds, isNumber := fields[name].(float64)
	if !isNumber || seconds < 0 || seconds > maxUnixTime {
		return time.Time{}, fmt.Errorf("the claim %s must be a Unix time in seconds", name)
	}
	return time.UnixMilli(int64(seconds * 1000)), nil
}
