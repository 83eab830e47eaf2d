package e2e_test

import (
	"bytes"
	"compress/gzip"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/client"
)

// commandCaller runs client commands with one token.
type commandCaller struct {
	url, token string
}

func (c commandCaller) addFlags(arguments ...string) []string {
	return append(arguments, "--gateway", c.url, "--token", c.token)
}

func (c commandCaller) requireSuccess(t *testing.T, arguments ...string) string {
	t.Helper()
	return requireSuccess(t, "", c.addFlags(arguments...)...)
}

func (c commandCaller) requireFailure(t *testing.T, expectedCause string, arguments ...string) {
	t.Helper()
	requireFailure(t, expectedCause, c.addFlags(arguments...)...)
}

// newCommandCaller returns once the first gateway knows the new token.
func (c *localCluster) newCommandCaller(t *testing.T, owner string) commandCaller {
	caller := commandCaller{c.Gateways[0].URL, c.createToken(t, owner, "--allow-delete")}
	waitForStatusCode(t, newGatewayClient(caller.url, caller.token), http.MethodGet, "/v1/token", http.StatusOK)
	return caller
}

func (c *localCluster) requirePublicStatus(t *testing.T, expected int, contents ...string) {
	t.Helper()
	for _, content := range contents {
		newGatewayClient(c.Gateways[0].URL, "").sendRequest(t, http.MethodGet, "/v1/blobs/"+computeID([]byte(content)), nil).requireStatus(t, expected)
	}
}

// Bugs 7250, 7251 and 7252.
func TestOmittedFlagPublishesNoPrivateWork(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), smallClusterFlags...)
	studio, other := c.newCommandCaller(t, "studio"), c.newCommandCaller(t, "other")
	other.requireSuccess(t, "site", "put", writeTree(t, map[string]string{"engine": "engine"}), "--visibility", "public")

	t.Run("next version of a site", func(t *testing.T) {
		studio.requireSuccess(t, "site", "put", writeTree(t, map[string]string{"engine": "engine", "game": "version 1"}), "--visibility", "private")
		studio.requireFailure(t, "--visibility", "site", "put", writeTree(t, map[string]string{"engine": "engine", "game": "version 2"}))
		c.requirePublicStatus(t, http.StatusNotFound, "version 2")
	})
	t.Run("new files of a directory", func(t *testing.T) {
		for _, test := range []struct{ content, nextReference string }{{"draft", ""}, {"engine", ""}, {"draft", "next"}} {
			drafts := writeTree(t, map[string]string{"z": test.content})
			studio.requireSuccess(t, "put", drafts, "--visibility", "private")
			require.NoError(t, os.WriteFile(filepath.Join(drafts, "a"), []byte("new draft"), 0o666))
			studio.requireFailure(t, "--visibility", "put", drafts, "--parallel", "1", "--reference", test.nextReference)
			c.requirePublicStatus(t, http.StatusNotFound, "new draft")
		}
		studio.requireSuccess(t, "put", writeTree(t, map[string]string{"a": "public 1", "b": "public 2"}))
		studio.requireSuccess(t, "put", writeTree(t, map[string]string{"a": "public 1", "b": "draft"}))
		c.requirePublicStatus(t, http.StatusOK, "public 1", "public 2")
		c.requirePublicStatus(t, http.StatusNotFound, "draft")
	})
	t.Run("hidden files", func(t *testing.T) {
		game := writeTree(t, map[string]string{
			"index.html": "page", ".env": "secret", "lib/.git/config": "remote", "Icon\r": "icon", ".well-known/a": "known", ".well-known/.b": "unknown",
		})
		require.Contains(t, studio.requireSuccess(t, "site", "put", game, "--visibility", "public", "--json"), filepath.Join(game, "lib", ".git")+`"`)
		c.requirePublicStatus(t, http.StatusOK, "page", "known")
		c.requirePublicStatus(t, http.StatusNotFound, "secret", "remote", "icon", "unknown")

		game = writeTree(t, map[string]string{".config": "requested"})
		studio.requireSuccess(t, "site", "put", game, "--visibility", "public", "--include-hidden")
		c.requirePublicStatus(t, http.StatusOK, "requested")
		studio.requireSuccess(t, "site", "delete", "--from", game, "--include-hidden")
		c.requirePublicStatus(t, http.StatusNotFound, "requested")
	})
}

// Bugs 7253 and 7254.
func TestTakedownOfASiteDeletesItsFilesOrFails(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), smallClusterFlags...)
	operator := commandCaller{c.Gateways[0].URL, c.Token}
	creator, pirate := c.newCommandCaller(t, "creator"), c.newCommandCaller(t, "pirate")
	putSite := func(caller commandCaller, content, visibility string) (id string) {
		return caller.requireSuccess(t, "site", "put", writeTree(t, map[string]string{"game": content, "engine": "engine"}), "--visibility", visibility)[:64]
	}
	putSite(pirate, "own game", "public")

	id := putSite(creator, "paid", "private")
	putSite(pirate, "paid", "public")
	operator.requireSuccess(t, "delete", id, "--owner", "pirate")
	c.requirePublicStatus(t, http.StatusNotFound, "paid")
	creator.requireSuccess(t, "site", "get", id, "-o", t.TempDir())
	pirate.requireFailure(t, "--from", "site", "delete", id)

	// The operator cannot read a private manifest.
	operator.requireFailure(t, "files may remain", "delete", id, "--all", "--force")
	creator.requireFailure(t, "files may remain", "site", "delete", id)

	id = putSite(creator, "illegal", "public")
	putSite(pirate, "illegal", "private")
	operator.requireSuccess(t, "delete", id, "--all", "--force")
	require.Empty(t, operator.requireSuccess(t, "references", computeID([]byte("illegal"))))

	id = putSite(pirate, "blocked", "public")
	c.runOperatorCommand(t, "block", id)
	waitForStatusCode(t, c.getGateway(0), http.MethodGet, "/v1/blobs/"+id, http.StatusUnavailableForLegalReasons)
	operator.requireFailure(t, "files may remain", "delete", id, "--owner", "pirate")
	require.NotEmpty(t, operator.requireSuccess(t, "references", id))
	operator.requireSuccess(t, "delete", id, "--owner", "pirate", "--reference", "site/"+id)
	require.Empty(t, operator.requireSuccess(t, "references", id))
	c.requirePublicStatus(t, http.StatusOK, "own game", "engine")
}

type roundTripFunction func(*http.Request) (*http.Response, error)

func (f roundTripFunction) RoundTrip(request *http.Request) (*http.Response, error) {
	return f(request)
}

// Bug 7255.
func TestNoFileExpiresBeforeItsSite(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), smallClusterFlags...)
	library, err := client.New(client.Config{URL: c.Gateways[0].URL, Token: c.Token})
	require.NoError(t, err)
	directory := writeTree(t, map[string]string{"a": "first", "b": "second"})
	putSite := func(ttl time.Duration) *client.StoredSite {
		stored, err := library.PutSite(t.Context(), directory, client.WithVisibility(client.Public), client.WithTTL(ttl))
		require.NoError(t, err)
		return stored
	}
	startTime := time.Now()
	stored := putSite(time.Hour)
	require.False(t, stored.ExpiresAt.Before(startTime.Add(time.Hour).Truncate(time.Second)))
	reference := client.WithReference(stored.Reference)
	requireFilesOutlive := func(site *client.Certificate) {
		t.Helper()
		for path, file := range stored.Manifest.Files {
			certificate, err := library.GetCertificate(t.Context(), file.BlobID, reference)
			require.NoError(t, err)
			require.True(t, certificate.ExpiresAt == nil || site.ExpiresAt != nil && !certificate.ExpiresAt.Before(*site.ExpiresAt),
				"%s expires at %v, and its site at %v", path, certificate.ExpiresAt, site.ExpiresAt)
		}
	}
	requireFilesOutlive(stored.Certificate)
	extended, err := library.ExtendSite(t.Context(), stored.ID, 2*time.Hour)
	require.NoError(t, err)
	requireFilesOutlive(extended)

	// The manifest keeps a later expiry than the call asks for.
	require.NoError(t, library.Delete(t.Context(), stored.Manifest.Files["a"].BlobID, reference))
	requireFilesOutlive(putSite(time.Hour).Certificate)
	_, err = library.Extend(t.Context(), stored.ID, client.NoExpiry, reference)
	require.NoError(t, err)
	extended, err = library.ExtendSite(t.Context(), stored.ID, time.Hour)
	require.NoError(t, err)
	requireFilesOutlive(extended)
}

// Bug 7256.
func TestPrivateReferenceOfABlockedBlobIsExtendedInALaterEra(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), append([]string{"--tombstone-retention=2m"}, smallClusterFlags...)...)
	owner := commandCaller{c.Gateways[0].URL, c.Token}
	putBlob := func(visibility string) string {
		return requireSuccess(t, visibility, owner.addFlags("put", "-", "--visibility", visibility, "--ttl", "1h")...)[:64]
	}
	privateID, publicID := putBlob("private"), putBlob("public")
	getEra := func(t require.TestingT) string {
		return c.getGateway(0).sendRequest(t, http.MethodGet, "/v1/blobs/"+computeID(nil)+"/certificate", nil).header.Get("X-Era")
	}
	firstEra := getEra(t)
	c.runOperatorCommand(t, "block", privateID, publicID)
	waitForStatusCode(t, c.getGateway(0), http.MethodGet, "/v1/blobs/"+publicID, http.StatusUnavailableForLegalReasons)
	waitUntil(t, func(collect *assert.CollectT) { require.NotEqual(collect, firstEra, getEra(collect)) })

	require.Contains(t, owner.requireSuccess(t, "extend", privateID, "--ttl", "none"), "never expires")
	owner.requireFailure(t, "451", "extend", publicID, "--ttl", "none")
	log, err := os.ReadFile(filepath.Join(c.directory, "gateways", "g0", "log"))
	require.NoError(t, err)
	require.Regexp(t, "msg=write_intent .*/extend .*"+privateID, string(log))
	require.NotRegexp(t, "msg=write_intent .*/extend .*"+publicID, string(log))
}

// Bugs 7258 and 7259.
func TestSiteDownloadUpdatesAnEarlierVersionThroughADecompressingCache(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), smallClusterFlags...)
	decompress := roundTripFunction(func(request *http.Request) (*http.Response, error) {
		response, err := http.DefaultTransport.RoundTrip(request)
		if err == nil && response.Header.Get("Content-Encoding") == "gzip" && !strings.Contains(request.Header.Get("Accept-Encoding"), "gzip") {
			response.Body, err = gzip.NewReader(response.Body)
		}
		return response, err
	})
	library, err := client.New(client.Config{URL: c.Gateways[0].URL, Token: c.Token, HTTPClient: &http.Client{Transport: decompress}})
	require.NoError(t, err)
	var compressed bytes.Buffer
	compressor := gzip.NewWriter(&compressed)
	_, err = io.WriteString(compressor, strings.Repeat("script", 100))
	require.NoError(t, err)
	require.NoError(t, compressor.Close())

	output := t.TempDir()
	for _, files := range []map[string]string{{"levels": "all"}, {"levels/a/1": "first", "levels/a/2": "second", "main.js.gz": compressed.String()}} {
		stored, err := library.PutSite(t.Context(), writeTree(t, files), client.WithVisibility(client.Public))
		require.NoError(t, err)
		_, err = library.GetSite(t.Context(), stored.ID, output)
		require.NoError(t, err)
		require.Equal(t, files, readTree(t, output))
	}
}

// Bug 7257.
func TestUpRefusesAnOperatorDirectory(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(t.TempDir(), "production")
	requireSuccess(t, "", "init", "--dir", directory, "--controller", "127.0.0.1:17401", "--node", "127.0.0.1:17402", "--gateway", "127.0.0.1:17403")
	requireFailure(t, "operator's directory", "up", "--dir", directory, "--listen", "127.0.0.1:0")
	require.NoFileExists(t, filepath.Join(directory, "controllers", "c0", "log"))
}
