package e2e_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

func TestS3SignedURLDoesNotReadRetainedContent(t *testing.T) {
	t.Parallel()
	skipWithoutPyJWT(t)
	catalogtest.RunOnEachDatabase(t, func(t *testing.T, newLocation catalogtest.NewLocation) {
		// Without a cache, the gateway learns of a deletion at once.
		c := startCluster(t, t.TempDir(), append([]string{"--edges=1", "--cache-bytes=0"}, smallClusterFlags...)...)
		server := startS3Server(t, c, c.Gateways[0].URL, newLocation(t), "--retention=1h")
		token, issuer := c.createToken(t, "alice", "--allow-delete"), c.addIssuer(t, "EdDSA")
		b := createS3Bucket(t, server.url, server.createKey(t, token), "bucket", "")
		requireStatus := func(token, content string, expected int) {
			waitUntil(t, func(collect *assert.CollectT) {
				newGatewayClient(c.Gateways[0].URL, token).sendRequest(collect, http.MethodGet, "/v1/blobs/"+computeID([]byte(content)), nil).
					requireStatus(collect, expected)
			})
		}
		signedTokens := map[string]string{}
		for _, key := range []string{"deleted", "replaced"} {
			require.NoError(t, b.putObject(key, []byte(key)))
			signedTokens[key] = issuer.signToken(t, "alice", "read", map[string]any{"blob": computeID([]byte(key))})
			requireStatus(signedTokens[key], key, http.StatusOK)
		}
		require.NoError(t, b.deleteObject("deleted"))
		require.NoError(t, b.putObject("replaced", nil))
		server.waitUntilCollected(t)
		for key, signedToken := range signedTokens {
			requireStatus(signedToken, key, http.StatusNotFound)
			requireStatus(token, key, http.StatusOK)
		}

		output, err := server.runCommand("purge", "bucket")
		require.NoError(t, err, output)
		for key := range signedTokens {
			requireStatus(token, key, http.StatusNotFound)
		}
	})
}
