package e2e_test

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/client"
)

// newInterceptingClient returns a client whose requests pass through intercept. If that returns nil, the gateway answers.
func (c *localCluster) newInterceptingClient(t *testing.T, intercept func(*http.Request) *http.Response) *client.Client {
	transport := roundTripFunction(func(request *http.Request) (*http.Response, error) {
		if response := intercept(request); response != nil {
			return response, nil
		}
		return http.DefaultTransport.RoundTrip(request)
	})
	library, err := client.New(client.Config{URL: c.Gateways[0].URL, Token: c.Token, HTTPClient: &http.Client{Transport: transport}})
	require.NoError(t, err)
	return library
}

func putDirectory(t *testing.T, library *client.Client, directory string, list ...client.Option) (results []client.File) {
	files, _ := client.ListFiles(directory)
	for file := range library.PutFiles(t.Context(), files, 1, list...) {
		results = append(results, file)
	}
	return results
}

// Bug 7580.
func TestTokenThatCannotReadPublishesNoNewFileOfAPrivateDirectory(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), smallClusterFlags...)
	// A gateway answers so to a signed token without the scope read.
	library := c.newInterceptingClient(t, func(request *http.Request) *http.Response {
		if request.Method == http.MethodHead {
			return &http.Response{StatusCode: http.StatusForbidden, Body: http.NoBody}
		}
		return nil
	})
	for _, file := range putDirectory(t, library, writeTree(t, map[string]string{"a": "draft"}), client.WithVisibility(client.Private), client.WithReference("first")) {
		require.NoError(t, file.Err)
	}
	for _, file := range putDirectory(t, library, writeTree(t, map[string]string{"a": "draft", "b": "new draft"})) {
		require.ErrorIs(t, file.Err, client.ErrVisibilityRequired)
	}
	c.requirePublicStatus(t, http.StatusNotFound, "draft", "new draft")
}

// Bug 7582.
func TestFileThatChangesAfterItsCheckIsStoredUnlessBesideAPrivateOne(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), smallClusterFlags...)
	putChangingFile := func(files map[string]string) client.File {
		directory := writeTree(t, files)
		library := c.newInterceptingClient(t, func(request *http.Request) *http.Response {
			if request.Method == http.MethodHead && strings.HasSuffix(request.URL.Path, computeID([]byte(files["log"]))) {
				require.NoError(t, os.WriteFile(filepath.Join(directory, "log"), []byte(files["log"]+" and more"), 0o666))
			}
			return nil
		})
		return putDirectory(t, library, directory)[1]
	}
	require.NoError(t, putChangingFile(map[string]string{"a": "public", "log": "line"}).Err)
	c.requirePublicStatus(t, http.StatusOK, "line and more")

	drafts := map[string]string{"a": "private", "log": "secret"}
	commandCaller{c.Gateways[0].URL, c.Token}.requireSuccess(t, "put", writeTree(t, drafts), "--visibility", "private")
	require.Error(t, putChangingFile(drafts).Err)
	c.requirePublicStatus(t, http.StatusNotFound, "secret and more")
}
