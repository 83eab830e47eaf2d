package gateway

import (
	"encoding/hex"
	"net/http"
	"strings"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/membership"
)

const (
	// ownerHeader names the owner for whom a service token acts.
	ownerHeader = "X-Owner"
	// fingerprintSize is the length in bytes of the prefix of its hash that identifies a service token.
	fingerprintSize = 8
)

var (
	errForeignOwner     = &apiError{http.StatusForbidden, "forbidden", ownerHeader + " names another owner, which needs a service token"}
	errForeignReference = &apiError{http.StatusForbidden, "forbidden",
		"a service token acts only on references whose names start with s3/, s3-part/, s3-deleted-key/ or s3-catalog/"}
)

func isS3Service(c *caller) bool { return c.IsS3Service }

// selectOwner returns token with the owner for whom a request acts, whose ownerHeader has the values owners.
// A service token has none without that header.
func selectOwner(token membership.Token, owners []string) (membership.Token, error) {
	switch {
	case len(owners) > 1:
		return membership.Token{}, newMalformedError("the header %s occurs %d times, expected once", ownerHeader, len(owners))
	case token.IsS3Service:
		token.Owner = strings.Join(owners, "")
		if err := (blob.Reference{Owner: token.Owner}).Validate(); err != nil {
			return membership.Token{}, newMalformedError("%s: %v", ownerHeader, err)
		}
	case len(owners) == 1 && owners[0] != token.Owner:
		return membership.Token{}, errForeignOwner
	}
	return token, nil
}

// checkServiceReference confines the writes of a service token. It refuses one without an owner, since a DELETE whose
// ownerHeader a proxy has dropped must not pass for that of an absent reference.
func checkServiceReference(sender membership.Token, reference blob.Reference) error {
	switch {
	case !sender.IsS3Service:
		return nil
	case !reference.IsS3():
		return errForeignReference
	case reference.Owner == "":
		return newMalformedError("a write with a service token needs the header %s", ownerHeader)
	}
	return nil
}

// describeServiceToken adds the fields by which a restore of S3's catalog checks that the earlier tokens are revoked.
func (g *Gateway) describeServiceToken(sender membership.Token, description map[string]any) {
	names := map[string]string{}
	for hash, token := range g.config.ListServiceTokens() {
		fingerprint := hex.EncodeToString(hash[:fingerprintSize])
		if names[fingerprint] = token.Name; token.Name == sender.Name {
			description["fingerprint"] = fingerprint
		}
	}
	description["is_s3_service"], description["service_token_names"] = true, names
}
