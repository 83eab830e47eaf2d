package history

import "strings"

// Claim is what the claim `blob` of a signed token names. It is empty for a stored token.
type Claim string

// The claims.
const (
	ClaimsNoBlob Claim = "none"
	ClaimsBlob   Claim = "blob"
	ClaimsSite   Claim = "site"
)

// The prefixes of the names of references that not every token may use.
const (
	S3Prefix       = "s3/"
	RetainedPrefix = "s3/retained/"
	SitePrefix     = "site/"
)

// anonymousRead stands for the public.
var anonymousRead = &Operation{Kind: Get}

// IsS3Reference reports whether only a service token writes the reference with this name.
func IsS3Reference(name string) bool { return strings.HasPrefix(name, S3Prefix) }

// mayUse reports whether r lets the caller of o read, even if it is private.
func (o *Operation) mayUse(r reference) bool {
	if r.owner != o.Owner {
		return false
	}
	switch o.Claim {
	case ClaimsNoBlob:
		return !IsS3Reference(r.name)
	case ClaimsBlob:
		return !strings.HasPrefix(r.name, RetainedPrefix)
	case ClaimsSite:
		return r.name == SitePrefix+o.SiteID
	}
	return true
}

// includesAudience reports whether the caller of o may use every reference that the caller of other may.
func (o *Operation) includesAudience(other *Operation) bool {
	return other.Owner == "" || o.Owner == other.Owner && (o.Claim == "" || o.Claim == other.Claim && o.SiteID == other.SiteID)
}

// hasPrivateCacheControl reports whether no shared cache may keep the response. A browser may keep that of a signed path.
func (o *Operation) hasPrivateCacheControl() bool {
	return o.CacheControl == "private, no-store" || o.SiteID != "" && strings.HasPrefix(o.CacheControl, "private, ")
}
