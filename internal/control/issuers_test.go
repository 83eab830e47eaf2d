package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control/controltest"
	"github.com/vanterra/gimbal/internal/membership"
)

const issuerKey = "-----BEGIN PUBLIC KEY-----\nMCowBQYDK2VwAyEAO2onvM62pC1io6jQKm8Nc2UyFXcd4kOmOsBIoYtZ2ik=\n-----END PUBLIC KEY-----\n"

func TestIssuerReachesTheGatewaysUntilItIsRevoked(t *testing.T) {
	runClusterTest(t, 4, 0, nil, func(t *testing.T, c *testCluster) {
		issuer := membership.Issuer{Name: "shop", PublicKey: issuerKey, Owner: "alice"}
		version := c.changePolicy(PolicyChange{AddIssuer: &issuer}).Version
		require.Equal(t, version, c.changePolicy(PolicyChange{AddIssuer: &issuer}).Version, "a repeated request changes nothing")
		for _, invalid := range []membership.Issuer{
			{Name: "shop", PublicKey: issuerKey}, {Name: "a b", PublicKey: issuerKey}, {Name: "other"}, {Name: "other", PublicKey: issuerKey, Owner: "/"},
		} {
			_, err := retryCall(c, (*Controller).ChangePolicy, PolicyChange{AddIssuer: &invalid})
			require.Error(t, err, "%+v", invalid)
		}
		found, err := c.gateway.agent.FindIssuer("shop")
		require.NoError(t, err)
		require.True(t, found.HasSameRights(issuer))
		require.Empty(t, c.changePolicy(PolicyChange{RevokeIssuers: []string{"shop"}}).Issuers)
		_, err = c.gateway.agent.FindIssuer("shop")
		require.ErrorIs(t, err, membership.ErrUnknownIssuer)
	})
}

func TestIssuerRevocationOfAnUnrecoveredLeaderSurvivesTheLossOfItsDisk(t *testing.T) {
	runClusterTest(t, 4, 0, enrollOneGateway, func(t *testing.T, c *testCluster) {
		for _, name := range []string{"kept", "revoked"} {
			c.changePolicy(PolicyChange{AddIssuer: &membership.Issuer{Name: name, PublicKey: issuerKey}})
		}
		c.stopNodes(getNodeIDs(0, 2))
		c.restartController(c.store)
		listing := requireCall(c, (*Controller).ChangePolicy, PolicyChange{RevokeIssuers: []string{"revoked"}})
		require.Equal(t, []string{"revoked"}, listing.PendingIssuerRevocations)

		c.gateway.stop()
		c.restartController(&controltest.MemoryStore{})
		c.startNodes(getNodeIDs(0, 2))
		c.waitForHandover()
		listing = requireCall(c, (*Controller).ChangePolicy, PolicyChange{})
		require.Len(t, listing.Issuers, 1)
		require.Equal(t, "kept", listing.Issuers[0].Name)
	})
}

func TestIssuerNeedsFormat3(t *testing.T) {
	current := &committee.Committee{}
	current.Format = committee.ReferenceFormat
	require.ErrorContains(t, addIssuer(&membership.Policy{}, membership.Issuer{Name: "shop", PublicKey: issuerKey}, current), "format 3")
}
