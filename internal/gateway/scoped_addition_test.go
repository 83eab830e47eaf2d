package gateway

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/signedtoken"
)

// Bug 7450: the uploader accepts any reference of the owner, and a cached result passed the only check of the scope.
func TestCachedResultAllowsNoAdditionOfAReference(t *testing.T) {
	for name, test := range map[string]struct {
		deletedName, remainingName string
		hasBlobClaim               bool
	}{
		"without blob": {"plain", "s3/key", false},
		"with blob":    {"s3/key", blob.RetainedPrefix + "key", true},
	} {
		t.Run(name, func(t *testing.T) {
			runWithIssuer(t, func(t *testing.T, g *edgeGroup) {
				b, h, claims := g.addPrivateBlob(100), g.gateways[0], signedtoken.Claims{Scope: scopeRead | scopeWrite}
				if test.hasBlobClaim {
					claims.BlobID = &b.id
				}
				header := []string{"Authorization", "Bearer " + signToken(t, claims)}
				g.setReferences(b, false, test.deletedName, test.remainingName)
				require.Equal(t, http.StatusOK, h.sendGet(b.path, header...).Code)
				g.setReferences(b, false, test.remainingName)
				time.Sleep(time.Millisecond)
				require.Equal(t, http.StatusOK, h.sendGet(b.path, header...).Code, "the result is cached")
				require.Equal(t, http.StatusNotFound, h.sendRequest(http.MethodPost, b.path+"/references?visibility=public", nil, header...).Code)
			})
		})
	}
}
