package e2e_test

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/client"
)

// newClient returns once the first gateway accepts token.
func (c *localCluster) newClient(t *testing.T, token string) *client.Client {
	created, err := client.New(client.Config{URL: c.Gateways[0].URL, Token: token})
	require.NoError(t, err)
	t.Cleanup(created.Close)
	waitUntil(t, func(collect *assert.CollectT) {
		_, err := created.DescribeToken(t.Context())
		require.NoError(collect, err)
	})
	return created
}

func TestServiceToken(t *testing.T) {
	t.Parallel()
	c, ctx := startCluster(t, t.TempDir(), smallClusterFlags...), t.Context()
	serviceToken, aliceToken := c.createToken(t, "service", "--s3-service"), c.createToken(t, "alice", "--allow-delete")
	service, alice := c.newClient(t, serviceToken), c.newClient(t, aliceToken)
	private := client.WithVisibility(client.Private)
	own, err := alice.PutBytes(ctx, []byte("content"), private)
	require.NoError(t, err)

	t.Run("reads as the named owner", func(t *testing.T) {
		_, err := service.ForOwner("alice").Stat(ctx, own.ID)
		require.NoError(t, err)
		for _, other := range []*client.Client{service, service.ForOwner("bob")} {
			_, err = other.Stat(ctx, own.ID)
			require.ErrorIs(t, err, client.ErrNotFound)
		}
	})
	t.Run("writes only the references of S3", func(t *testing.T) {
		for _, name := range []string{"s3/a", "s3-part/a", "s3-deleted-key/a"} {
			certificate, err := service.ForOwner("alice").AddReference(ctx, own.ID, private, client.WithReference(name))
			require.NoError(t, err)
			require.Equal(t, "alice", certificate.Owner)
			require.NoError(t, service.ForOwner("alice").Delete(ctx, own.ID, client.WithReference(name)))
		}
		for _, name := range []string{"", "s3", "s3-other/a", "site/a"} {
			require.ErrorIs(t, service.ForOwner("alice").Delete(ctx, own.ID, client.WithReference(name)), client.ErrUnauthorized)
			_, err := service.ForOwner("alice").Publish(ctx, own.ID, client.WithReference(name))
			require.ErrorIs(t, err, client.ErrUnauthorized)
		}
		require.ErrorIs(t, service.ForOwner("alice").DeleteAll(ctx, own.ID), client.ErrUnauthorized)
		require.ErrorContains(t, service.Delete(ctx, own.ID, client.WithReference("s3/a")), "needs the header X-Owner")
	})
	t.Run("another token acts only for its owner", func(t *testing.T) {
		initial := c.newClient(t, c.Token)
		_, err := initial.ForOwner("alice").Stat(ctx, own.ID)
		require.ErrorIs(t, err, client.ErrUnauthorized)
		_, err = initial.ForOwner("alice").PutBytes(ctx, nil, client.WithReference("s3/a"))
		require.ErrorIs(t, err, client.ErrUnauthorized)
		require.ErrorIs(t, initial.ListReferences(ctx, nil), client.ErrUnauthorized)
		_, err = alice.ForOwner("alice").Stat(ctx, own.ID)
		require.NoError(t, err)
		requireFailure(t, "no owner and no other right", "token", "create", "both", "--s3-service", "--allow-delete", "--dir", c.directory)
	})
	t.Run("a reservation check ends a write", func(t *testing.T) {
		asAlice, reference, errEnded := service.ForOwner("alice"), client.WithReference("s3/a"), errors.New("ended")
		_, err := asAlice.AddReference(ctx, own.ID, private, reference, client.WithReservationCheck(func(context.Context) error { return errEnded }))
		require.ErrorIs(t, err, errEnded)
		_, err = asAlice.GetCertificate(ctx, own.ID, reference)
		require.ErrorIs(t, err, client.ErrNotFound)
		_, err = asAlice.AddReference(ctx, own.ID, private, reference, client.WithReservationCheck(func(context.Context) error { return nil }))
		require.NoError(t, err)
	})
	t.Run("lists the references of S3", func(t *testing.T) {
		_, err := service.ForOwner("bob").PutBytes(ctx, []byte("other"), client.WithReference("s3/b"))
		require.NoError(t, err)
		killProcess(t, c.Nodes[0])
		var names []string
		require.NoError(t, service.ListReferences(ctx, func(page []client.ListedReference) error {
			for _, listed := range page {
				if listed.IsLive {
					names = append(names, strings.Join([]string{listed.Owner, listed.Reference, string(listed.Visibility)}, " "))
				}
			}
			return nil
		}))
		require.ElementsMatch(t, []string{"alice s3/a private", "bob s3/b public"}, names)
		gateway := newGatewayClient(c.Gateways[0].URL, serviceToken)
		gateway.sendRequest(t, http.MethodGet, "/v1/references?cursor=8", nil).requireStatus(t, http.StatusBadRequest)
	})
	t.Run("names the unrevoked service tokens", func(t *testing.T) {
		second := c.newClient(t, c.createToken(t, "second", "--s3-service"))
		first, err := service.DescribeToken(ctx)
		require.NoError(t, err)
		require.Len(t, first.ServiceTokenNames, 2)
		require.Equal(t, "service", first.ServiceTokenNames[first.Fingerprint])
		c.runOperatorCommand(t, "token", "revoke", "service")
		waitUntil(t, func(collect *assert.CollectT) {
			info, err := second.DescribeToken(ctx)
			require.NoError(collect, err)
			require.Equal(collect, map[string]string{info.Fingerprint: "second"}, info.ServiceTokenNames)
		})
	})
}
