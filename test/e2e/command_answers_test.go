package e2e_test

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// addEd25519Issuer returns the path of the new issuer's private key.
func (c *localCluster) addEd25519Issuer(t *testing.T, name string) (keyPath string) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	privateKey, err := x509.MarshalPKCS8PrivateKey(key)
	require.NoError(t, err)
	publicKey, err := x509.MarshalPKIXPublicKey(key.Public())
	require.NoError(t, err)
	directory := writeTree(t, map[string]string{
		"private": string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: privateKey})),
		"public":  string(pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: publicKey})),
	})
	c.runOperatorCommand(t, "issuer", "add", name, "--public-key", filepath.Join(directory, "public"))
	return filepath.Join(directory, "private")
}

// Bugs 8284 to 8286.
func TestCommandsReportWhatTheyDid(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), smallClusterFlags...)
	studio := c.newCommandCaller(t, "studio")
	putBlob := func(content string, flags ...string) (id string) {
		return requireSuccess(t, content, studio.addFlags(append([]string{"put", "-"}, flags...)...)...)[:64]
	}
	privateID, publicID := putBlob(`{"draft": 1}`, "--visibility=private"), putBlob("public")
	stored := runCommand(t, "", studio.addFlags("site", "put", writeTree(t, map[string]string{"game": "game"}), "--visibility=private")...)
	require.NoError(t, stored.err)
	siteID := stored.stdout[:64]

	t.Run("sign", func(t *testing.T) {
		keyPath := c.addEd25519Issuer(t, "shop")
		signURL := func(issuer, owner string, arguments ...string) commandResult {
			return runCommand(t, "", append([]string{"sign", "--dir", c.directory, "--key-file", keyPath, "--issuer", issuer, "--owner", owner}, arguments...)...)
		}
		for _, arguments := range [][]string{{privateID}, {siteID, "--site"}, {privateID, "--not-before=2099-01-01T00:00:00Z"}} {
			waitUntil(t, func(collect *assert.CollectT) {
				result := signURL("shop", "studio", arguments...)
				require.NoError(collect, result.err, result.stderr)
				require.Empty(collect, result.stderr)
			})
		}
		for expectedCause, test := range map[string][]string{
			"401": {"other", "studio", publicID}, "pass --site": {"shop", "studio", siteID}, "not a valid manifest": {"shop", "studio", privateID, "--site"},
		} {
			waitUntil(t, func(collect *assert.CollectT) { // A check that times out only warns.
				result := signURL(test[0], test[1], test[2:]...)
				require.Error(collect, result.err, expectedCause)
				require.Contains(collect, result.stderr, expectedCause)
				require.Contains(collect, result.stdout, "/v1/signed/")
			})
		}
		waitUntil(t, func(collect *assert.CollectT) {
			require.Contains(collect, signURL("shop", "other", privateID).stderr, `gets 404 until the --owner "other" has a live reference`)
		})
		offline := signURL("shop", "studio", privateID, "--gateway", newClosedServerURL())
		require.NoError(t, offline.err)
		require.Contains(t, offline.stderr, "not checked")
	})
	t.Run("prewarm", func(t *testing.T) {
		requireFailure(t, "pass --site", "prewarm", siteID, "--dir", c.directory)
		require.Regexp(t, `^Prewarmed 2 blobs of \d+ B until 2`, c.runOperatorCommand(t, "prewarm", siteID, "--site"))
		require.Equal(t, "Released 2 blobs\n", c.runOperatorCommand(t, "prewarm", siteID, "--site", "--duration=0s"))
	})
	t.Run("references", func(t *testing.T) {
		require.Contains(t, stored.stderr, "the site is private")
		for _, command := range [][]string{{"delete"}, {"publish"}, {"extend", "--ttl=1h"}} {
			studio.requireFailure(t, "no live reference of this name", append(command, siteID)...)
		}
		studio.requireSuccess(t, "add-reference", publicID, "--reference=copy")
		require.Equal(t, publicID+"  deleted the unnamed reference\n", studio.requireSuccess(t, "delete", publicID))
		require.Contains(t, runCommand(t, "", "list", "--by=owner", "--dir", c.directory).stderr, "OWNER  REFERENCES  BLOBS  BYTES")
	})
}

// newClosedServerURL returns a loopback URL that refuses connections.
func newClosedServerURL() string {
	server := httptest.NewServer(http.NotFoundHandler())
	server.Close()
	return server.URL
}

// Bug 8283. It runs the command of docs/operations.md that deletes the files.
func TestTakedownOfASiteWithALostManifestFinishes(t *testing.T) {
	t.Parallel()
	manual, err := os.ReadFile("../../docs/operations.md")
	require.NoError(t, err)
	pipeline := regexp.MustCompile(`(?m)^gimbal list .*xargs.*`).Find(manual)
	require.NotNil(t, pipeline)

	c := startCluster(t, t.TempDir(), append(smallClusterFlags, "--cache-bytes=0")...)
	operator, pirate := commandCaller{c.Gateways[0].URL, c.Token}, c.newCommandCaller(t, "pirate")
	game := strings.Repeat("game", 100_000)
	id := pirate.requireSuccess(t, "site", "put", writeTree(t, map[string]string{"game": game}), "--visibility=public")[:64]
	c.loseThreeDisks(t, 2)
	requireSuccess(t, game, operator.addFlags("put", "-", "--visibility=private")...)

	operator.requireFailure(t, "is deleted, but its files may remain", "delete", id, "--all", "--force", "--retry-budget=5s")
	require.Empty(t, operator.requireSuccess(t, "references", id))
	c.waitForHealth(t, "healthy", 1)
	c.requirePublicStatus(t, http.StatusOK, game)

	shell := exec.CommandContext(t.Context(), "sh", "-c", string(pipeline))
	shell.Env = append(os.Environ(), "PATH="+filepath.Dir(executablePath)+":"+os.Getenv("PATH"), "GIMBAL_DIR="+c.directory, "ID="+id)
	output, err := shell.CombinedOutput()
	require.NoError(t, err, string(output))
	c.requirePublicStatus(t, http.StatusNotFound, game)
}
