package control

import (
	"maps"
	"slices"
	"strings"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/signedtoken"
)

const (
	// MaxIssuerCount limits the issuers of signed tokens.
	MaxIssuerCount = 1_000
	// maxRevokedIssuerCount refuses further issuers, so that no revocation needs to be refused or forgotten.
	maxRevokedIssuerCount = 100_000
)

// addIssuer adds issuer to the Issuers of policy, which must not be shared. Repeating an addition succeeds.
func addIssuer(policy *membership.Policy, issuer membership.Issuer, current *committee.Committee) error {
	if current.GetFormat() < committee.AccessFormat {
		return newInvalidError("an issuer needs format 3: finish the upgrade")
	}
	if !tokenNamePattern.MatchString(issuer.Name) {
		return newInvalidError("issuer name %q does not match %s", issuer.Name, tokenNamePattern)
	}
	key, err := signedtoken.ParsePublicKey(issuer.PublicKey)
	if err == nil && issuer.Owner != "" {
		err = signedtoken.ValidateOwner(issuer.Owner)
	}
	if err != nil {
		return newInvalidError("%v", err)
	}
	issuer.PublicKey = key.EncodePEM()
	revoked := getRevokedIssuers(*policy)
	switch known, isKnown := policy.Issuers[issuer.Name]; {
	case isKnown && known.HasSameRights(issuer):
		return nil
	case isKnown:
		return newInvalidError("an issuer named %q exists, with another key or owner", issuer.Name)
	case slices.Contains(revoked, issuer.GetFingerprint()):
		return newInvalidError("issuer %q was revoked with this key, and its tokens would be valid again: use another name or key", issuer.Name)
	case len(listIssuers(*policy)) >= MaxIssuerCount || len(revoked) >= maxRevokedIssuerCount:
		return newInvalidError("the limits are %d issuers and %d revoked ones", MaxIssuerCount, maxRevokedIssuerCount)
	}
	allocateMap(&policy.Issuers)
	policy.Issuers[issuer.Name] = issuer
	return nil
}

// listIssuers returns the issuers of policy that are not revoked, ordered by name.
func listIssuers(policy membership.Policy) []membership.Issuer {
	issuers := slices.SortedFunc(maps.Values(policy.Issuers), func(a, b membership.Issuer) int { return strings.Compare(a.Name, b.Name) })
	return slices.DeleteFunc(issuers, func(issuer membership.Issuer) bool { return issuer.Name == membership.RevokedIssuersName })
}

// getRevokedIssuers returns the fingerprints of the revoked issuers of policy.
func getRevokedIssuers(policy membership.Policy) []string {
	return strings.Fields(policy.Issuers[membership.RevokedIssuersName].PublicKey)
}

// setRevokedIssuers stores fingerprints, unless it is empty, in the Issuers of policy, which must not be shared.
func setRevokedIssuers(policy *membership.Policy, fingerprints []string) {
	if len(fingerprints) > 0 {
		allocateMap(&policy.Issuers)
		slices.Sort(fingerprints)
		policy.Issuers[membership.RevokedIssuersName] = membership.Issuer{
			Name: membership.RevokedIssuersName, PublicKey: strings.Join(slices.Compact(fingerprints), " "),
		}
	}
}
