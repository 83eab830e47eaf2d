package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/control/controltest"
	"github.com/vanterra/gimbal/internal/membership"
)

func TestIssuerStaysRevokedAfterAPolicyChangeOfAFormat3Leader(t *testing.T) {
	runClusterTest(t, 4, 0, nil, func(t *testing.T, c *testCluster) {
		addition := PolicyChange{AddIssuer: &membership.Issuer{Name: "shop", PublicKey: issuerKey}}
		c.changePolicy(addition)
		c.changePolicy(PolicyChange{RevokeIssuers: []string{"shop"}})

		// A leader of d74b435e signs the next version without the fields that it does not know.
		stored, store := c.getSnapshot(), &controltest.MemoryStore{}
		documents, policy := stored.documents, stored.policy
		documents.Policy = membership.SignDocument(testClusterKey, membership.Policy{
			Version: policy.Version + 1, Blocklist: policy.Blocklist, Tokens: policy.Tokens, Edges: policy.Edges, Issuers: policy.Issuers,
			Layout: policy.Layout, HasLayoutChanged: policy.HasLayoutChanged, Controllers: policy.Controllers, Admins: policy.Admins, Prewarms: policy.Prewarms,
		})
		_, err := store.CompareAndSwap(t.Context(), 0, codec.Marshal(documents))
		require.NoError(t, err)
		c.restartController(store)
		c.waitForHandover()

		_, err = retryCall(c, (*Controller).ChangePolicy, addition)
		require.ErrorContains(t, err, "was revoked with this key")
		require.Empty(t, requireCall(c, (*Controller).ChangePolicy, PolicyChange{RevokeIssuers: []string{membership.RevokedIssuersName}}).Issuers)
		_, err = retryCall(c, (*Controller).ChangePolicy, addition)
		require.ErrorContains(t, err, "was revoked with this key")
	})
}
